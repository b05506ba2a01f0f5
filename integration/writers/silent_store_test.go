//go:build integration

package writers

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// A write that asks the silent store takes at least firstTry, unless its connection is given up just then.
// So two quicker writes in a row show that their routes had been forgotten.
func TestAWriterWaitsForASilentStoreOnceAndNotForEachOfItsRanges(t *testing.T) {
	t.Parallel()
	const ranges, firstTry = 30, 2 * time.Second
	l := startLab(t, kv.Sequenced, cluster.Config{Captures: 1})
	var starts [][]byte
	for i := range ranges {
		starts = append(starts, fmt.Appendf(nil, "r%02d", i))
	}
	await(t, "the ranges split", func() bool { return l.admin.SplitAndScatter(t.Context(), starts...) == nil })
	status, err := l.admin.WaitReady(t.Context(), len(l.Stores), 1)
	must(t, err)
	leaders := func() (found []client.RangeStatus) {
		await(t, "control lists the ranges", func() bool {
			found, err = l.admin.Ranges(t.Context(), starts[0], nil)
			return err == nil
		})
		return found
	}
	writers, led := l.writers(120), map[uint64][]string{}
	await(t, "the writers have learnt where the leaders rest", func() bool {
		before := leaders()
		for _, do := range writers {
			do.commits(t, "write", listOf("r%02d=1", ranges), "")
		}
		clear(led)
		for i, r := range leaders() {
			if led[r.Leader] = append(led[r.Leader], string(starts[i])); r.Leader == 0 || r.Leader != before[i].Leader {
				return false
			}
		}
		return true
	})
	silent := status.Stores[0]
	for _, s := range status.Stores {
		if len(led[s.ID]) > len(led[silent.ID]) {
			silent = s
		}
	}
	l.Stores[slices.IndexFunc(l.Stores, func(n *cluster.Node) bool { return n.Addr() == silent.Address })].Pause()
	await(t, "other stores lead", func() bool {
		return !slices.ContainsFunc(leaders(), func(r client.RangeStatus) bool { return r.Leader == silent.ID || r.Leader == 0 })
	})

	for name, do := range writers {
		var took []time.Duration
		forgot := false
		for i, key := range led[silent.ID] {
			began := time.Now()
			do.commits(t, "write", key+"=2", "")
			took = append(took, time.Since(began))
			forgot = forgot || i > 0 && max(took[i-1], took[i]) < firstTry
		}
		if !forgot {
			t.Errorf("%s waited for the silent store at each of its ranges: %v", name, took)
		}
	}
}
