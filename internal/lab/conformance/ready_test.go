package conformance

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestReadyDoesNotFlickerWhileLeadersAreHandedOver(t *testing.T) {
	const lanes, rangesPerLane, samples = 4, 50, 30
	s := startSite(t, cluster.Config{Captures: 1})
	admin := s.admin(s.control)
	var keys [][]byte
	for i := range lanes * rangesPerLane {
		keys = append(keys, fmt.Appendf(nil, "%04d", i))
	}
	if err := admin.SplitAndScatter(s.context(), keys...); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	var transfers atomic.Int64
	for lane := range lanes {
		wg.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				if _, err := admin.Transfer(ctx, keys[lane*rangesPerLane+i%rangesPerLane], 0); err == nil {
					transfers.Add(1)
				}
			}
		})
	}
	s.eventually("leaders are moving", func() bool { return transfers.Load() > lanes })
	before, sampling := transfers.Load(), s.context()
	for i := 0; i < samples || transfers.Load()-before < samples; i++ {
		if status, err := admin.Status(sampling); err != nil || !status.Ready {
			t.Fatalf("not ready after %d samples and %d transfers: %v", i, transfers.Load()-before, err)
		}
	}
}
