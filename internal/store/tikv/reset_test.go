package tikv

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
)

// gRPC loses a reply that is queued just after its call's reset, and never gives its buffer back.
func TestAClientThatGivesUpOnCallsKeepsItsConnection(t *testing.T) {
	s := newStore()
	s.limits.Stall, s.limits.PressedStall = 3*time.Second, 3*time.Second
	client := tikvpb.NewTikvClient(s.dial(t))
	var callers sync.WaitGroup
	for range 16 {
		callers.Go(func() {
			var patience time.Duration
			for range 3000 {
				ctx, cancel := context.WithCancel(t.Context())
				giveUp := time.AfterFunc(rand.N(patience+1), cancel)
				// About half of the calls are to be answered in time.
				if _, err := client.KvGet(ctx, &kvrpcpb.GetRequest{Key: []byte("k"), Version: 1}); err != nil {
					patience += patience/8 + time.Microsecond
				} else {
					patience -= patience / 8
				}
				giveUp.Stop()
				cancel()
			}
		})
	}
	callers.Wait()
	s.awaitNothingHeld(t)
	if n := s.refused(stalled); n > 0 {
		t.Errorf("the client was cut off %d times, although it read all that it was sent", n)
	}
}
