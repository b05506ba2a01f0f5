package replica

import (
	"testing"
	"time"
)

// In a surge most parts wait that long, and their pushes came to several for each commit.
func TestAPartThatWaitsLongForItsStampIsNotPushed(t *testing.T) {
	c := newPartsRig(t)
	c.left.host.SetClusterSize(400)
	c.runInSession(time.Second)
	c.blind("a", "z").vote(0)
	if c.runInSession(3 * time.Second); c.left.host.Stats().Pushes > 0 {
		t.Errorf("its store has sent %d pushes", c.left.host.Stats().Pushes)
	}
}
