package live

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// Repair gives a dead store's ranges to stores that have yet to suspect it. Their word would stop that repair.
func TestOnlyAPeerThatHasHadTimeToSuspectAStoreVouchesForIt(t *testing.T) {
	s, now := New(), time.Now()
	witness, other := s.storeLocked(1), s.storeLocked(2)
	for i, step := range []struct {
		suspected bool
		lasts     time.Duration
		cutOff    bool
	}{{false, 3 * time.Second, false}, {true, time.Minute, false}, {false, 3 * time.Second, false}, {false, 3 * time.Second, true}, {true, 3 * time.Second, false}} {
		for range step.lasts / time.Second {
			now = now.Add(time.Second)
			s.hearOfPeersLocked(witness, []*pb.PeerStats{{StoreId: 2, Suspected: step.suspected}}, now)
		}
		if got := other.cutOff(now); got != step.cutOff {
			t.Errorf("after step %d, that others hear the store is %t", i, got)
		}
	}
}
