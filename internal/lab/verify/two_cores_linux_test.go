//go:build integration

package verify

import (
	"os"
	"runtime"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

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
	var all, two unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		t.Fatal(err)
	}
	var cores []int
	for core := 0; len(cores) < all.Count(); core++ {
		if all.IsSet(core) {
			cores = append(cores, core)
		}
	}
	two.Set(cores[2*pair%len(cores)])
	two.Set(cores[(2*pair+1)%len(cores)])
	confine(t, &two)
	defer confine(t, &all)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	test(t)
}

// confine keeps this process, and those that it starts, to some cores.
func confine(t *testing.T, cores *unix.CPUSet) {
	for range 2 { // A thread may begin during the first pass.
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			t.Fatal(err)
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			_ = unix.SchedSetaffinity(id, cores) // It may have ended.
		}
	}
}
