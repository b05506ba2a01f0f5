package oracle

import (
	"testing"
	"time"
)

func TestAHolderThatIsNeededOutwaitsASlowWriteWhileItsRoundsAreConfirmed(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		needed             bool
		confirmedFor, want time.Duration
	}{
		{false, time.Hour, raiseTimeout},
		{true, 0, raiseTimeout},
		{true, 2 * time.Second, 2*time.Second + neededPatience},
		{true, time.Hour, maxRaiseTime},
	} {
		var w slowWrite
		waited := raiseInterval
		for ; !w.hopeless(uint64(min(waited, c.confirmedFor)), c.needed); waited += raiseInterval {
		}
		if waited != c.want {
			t.Errorf("with %+v it resigns after %s", c, waited)
		}
	}
}
