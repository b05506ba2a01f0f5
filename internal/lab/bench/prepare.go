package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	maxSplitTries = 3
	pollInterval  = 100 * time.Millisecond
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
	made := 1
	for keys := range slices.Chunk(workload.Boundaries(ranges), adminapi.MaxSplitKeys) {
		made += len(keys)
		fmt.Fprintf(progress, "splitting and scattering to %d ranges\n", made)
		for try := 1; ; try++ {
			err := admin.SplitAndScatter(ctx, keys...)
			if err == nil {
				break
			} else if try == maxSplitTries || ctx.Err() != nil {
				return 0, fmt.Errorf("split and scatter: %w", err)
			}
			fmt.Fprintln(progress, "trying again:", err)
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
		if !sleep.For(ctx, pollInterval) {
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
