package sim

import (
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

// It runs a tenth of -seeds, or with -seeds 1 just -seed.
func TestAWholeClusterIsSetBack(t *testing.T) {
	var mu sync.Mutex
	reached := map[string]int{}
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	count := max(*seeds/10, 1)
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		g.Go(func() error {
			result := RunSetBack(seed)
			if result.Err != nil {
				t.Errorf("seed %d: %v\nrepeat it: go test ./internal/lab/sim -run SetBack -seeds 1 -seed %[1]d", seed, result.Err)
			}
			mu.Lock()
			defer mu.Unlock()
			for what, n := range result.Reached {
				reached[what] += n
			}
			return nil
		})
	}
	_ = g.Wait() // None fails.
	// The first is excused from one audit, and the second presents no position, so they must stay the exception.
	disagree, down := reached["restores whose stores disagree"], reached["restores that did not come up"]
	t.Logf("%12d restores whose stores disagree", disagree)
	if count >= 100 && (disagree > int(count)/50 || down > int(count)/3) {
		t.Errorf("of %d restores, the stores disagree in %d, and %d did not come up", count, disagree, down)
	}
	for _, what := range []string{
		"positions: end, by control", "positions: end, by the stores", "positions: diverged, by control", "positions: diverged, by the stores",
		"restores that did not come up",
	} {
		if t.Logf("%12d %s", reached[what], what); reached[what] == 0 && count >= 100 {
			t.Errorf("no seed reached %q", what)
		}
	}
}
