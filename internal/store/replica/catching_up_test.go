package replica

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A stalledSender's snapshots are under way until the test ends them.
type stalledSender struct {
	*node
	transfers []Transfer
}

func (s *stalledSender) SendSnapshot(t Transfer) { s.transfers = append(s.transfers, t) }

func TestAStepTellsALearnerThatIsBeingSentItsSnapshotFromOneThatIsStuck(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	leader := c.nodes[1]
	sender := &stalledSender{node: leader}
	leader.host.env = sender
	c.put("k")
	c.run(time.Second)
	c.order("k", addLearner(4))
	c.until("the snapshot begins", func() bool { return len(sender.transfers) > 0 })
	for _, want := range []pb.StepResponse_Refusal{catchingUp, catchingUp, busy} {
		response := c.begin("k", enterJoint(1, 2, 4))
		for range catchUpTime/time.Second + 1 {
			if c.run(time.Second); want == busy {
				leader.host.SnapshotSent(sender.transfers[0], false)
			}
		}
		if (*response).GetRefusal() != want {
			t.Fatalf("the answer is %v, want %s", *response, want)
		}
	}
}
