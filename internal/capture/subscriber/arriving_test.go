package subscriber

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/frontier"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAFrameThatIsSlowToArriveIsNotTakenForALostQuorum(t *testing.T) {
	c, began := New(Config{From: 1}).core, time.Now()
	c.Connect(&pb.StreamTarget{Store: 5}, began)
	c.Arriving(5, began.Add(5*time.Second))
	for after, want := range map[time.Duration]pb.Cause{5 * time.Second: pb.Cause_CAUSE_CATCHING_UP, 6 * time.Second: pb.Cause_CAUSE_NO_QUORUM} {
		var held frontier.Status
		held.Store = 5
		if got := c.explain(held, began.Add(after)).Cause; got != want {
			t.Errorf("%s after the last frame the cause is %s, want %s", after, got, want)
		}
	}
}
