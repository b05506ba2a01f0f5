package oracle

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestNoSequencedCommitIsStampedAboveTheFinalTimestamp(t *testing.T) {
	o := &Oracle{cfg: Config{Quorum: startQuorum(t), MayStamp: func() bool { return true }}, started: time.Now()}
	// So close to the mark, timestamps are consecutive whatever the time.
	floor := timestamp.At(time.Now())
	for _, c := range []struct {
		final timestamp.TS
		count uint32
		want  bool
	}{{0, 11, true}, {floor + 10, 10, true}, {floor + 10, 11, false}, {floor, 1, false}} {
		o.final.Store(uint64(c.final))
		holder := office{&term{oracle: o, clock: newClock(floor, floor+100, 0), confirmedAt: time.Now().Add(time.Hour)}}
		if last, ok := holder.Take(c.count); ok != c.want {
			t.Errorf("with the final timestamp %d, a batch of %d after %d gets %d and %t, want %t", c.final, c.count, floor, last, ok, c.want)
		}
	}
}
