package bench

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
)

const (
	// Each range is split where it lies. So a first, coarse round spreads the
	// work of a large second one over all stores.
	coarseStep   = 25
	coarseAbove  = 10_000
	pollInterval = 100 * time.Millisecond
)

// Prepare waits for the cluster to be ready with at least so many stores, cuts
// the workload's tables into ranges and scatters them. It returns how long the
// cutting took, until the cluster was ready again. Repeating it does no harm.
func Prepare(ctx context.Context, target Target, stores, ranges int, progress io.Writer) (time.Duration, error) {
	admin, err := target.admin()
	if err != nil {
		return 0, err
	}
	defer admin.Close()
	ready := func(s *client.ClusterStatus) bool { return s.Ready && len(upStores(s)) >= stores }
	if err := awaitStatus(ctx, admin, ready); err != nil {
		return 0, fmt.Errorf("wait for a ready cluster of %d stores: %w", stores, err)
	}
	began := time.Now()
	keys := workload.Boundaries(ranges)
	for _, step := range []int{coarseStep, 1} {
		if step > 1 && len(keys) < coarseAbove {
			continue
		}
		var round [][]byte
		for i := 0; i < len(keys); i += step {
			round = append(round, keys[i])
		}
		fmt.Fprintf(progress, "splitting and scattering to %d ranges\n", len(round)+1)
		if err := admin.SplitAndScatter(ctx, round...); err != nil {
			return 0, fmt.Errorf("split and scatter: %w", err)
		}
	}
	if err := awaitStatus(ctx, admin, ready); err != nil {
		return 0, fmt.Errorf("wait for the new ranges: %w", err)
	}
	return time.Since(began), nil
}

func awaitStatus(ctx context.Context, admin *client.Admin, met func(*client.ClusterStatus) bool) error {
	last := "control has not answered"
	for {
		if s, err := admin.Status(ctx); err == nil && met(s) {
			return nil
		} else if err == nil {
			last = fmt.Sprintf("%d stores are up, and of %d ranges %d lack a leader and %d a replica", len(upStores(s)), s.Ranges, s.Leaderless, s.UnderReplicated)
		}
		if !sleep(ctx, pollInterval) {
			return fmt.Errorf("%s: %w", last, ctx.Err())
		}
	}
}

// upStores returns the stores that are up, by address.
func upStores(s *client.ClusterStatus) map[string]client.StoreStatus {
	up := map[string]client.StoreStatus{}
	for _, store := range s.Stores {
		if store.Up {
			up[store.Address] = store
		}
	}
	return up
}
