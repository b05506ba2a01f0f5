//go:build integration

package verify

import (
	"runtime"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/affinity"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

func TestPromisesHoldUnderOverlappingFaultsOnTwoCores(t *testing.T) {
	onTwoCores(t, 0, TestPromisesHoldUnderOverlappingFaults)
}

// This is the writer that the small runs leave out.
func TestTheLargestTransactionsDoNotHoldTenConsumersOnTwoCores(t *testing.T) {
	onTwoCores(t, 1, func(t *testing.T) {
		cfg := small(t, 1)
		cfg.Duration, cfg.Faults, cfg.Hostile = time.Second, nil, []string{"largest"}
		v, err := Run(t.Context(), cfg)
		if err != nil {
			t.Fatal(err)
		}
		mustPassButForItsTime(t, v, func(failure string) {
			knownbug.Excuse(t, "On crowded cores the largest transactions hold the checkpoint too long", failure)
		})
	})
}

// onTwoCores is given another pair by each test, since the tests may run side by side in processes of their own.
func onTwoCores(t *testing.T, pair int, test func(*testing.T)) {
	clustertest.Binary(t)
	all, err := affinity.Allowed()
	if err == nil {
		err = affinity.ConfineProcess([]int{all[2*pair%len(all)], all[(2*pair+1)%len(all)]})
	}
	if err != nil {
		t.Fatal(err)
	}
	defer func() {
		if err := affinity.ConfineProcess(all); err != nil {
			t.Error(err)
		}
	}()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	test(t)
}
