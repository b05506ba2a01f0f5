package control_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// An oracle that has been idle for five seconds leaves a gap, as do two changes in a row. A busy machine may cause either, so the test tries again.
func TestNeitherCaptureNorTheStoresHearOfAGapWhenTheOracleChanges(t *testing.T) {
	r := newLogRig(t, 1, control.Config{})
	var mu sync.Mutex
	var since, head timestamp.TS // The complete batches have followed one another between these.
	ctx, stop := context.WithCancel(t.Context())
	var following sync.WaitGroup
	defer following.Wait()
	defer stop()
	following.Go(func() {
		r.link.FollowDecisions(ctx, func(b *sequence.Batch) {
			mu.Lock()
			defer mu.Unlock()
			if b.After != head || !b.Complete {
				since = b.Fence
			}
			head = b.Fence
		})
	})
	// commitAmidComplete returns a stamp that the follower has heard of amid complete batches, and since when those have come.
	commitAmidComplete := func() (stamp, from timestamp.TS) {
		controltest.Eventually(t, func() error {
			previous := stamp
			_, stamp = r.commit()
			mu.Lock()
			defer mu.Unlock()
			if from = since; since >= previous || head < previous {
				return errors.New("the follower has not heard of the last stamp in a complete batch")
			}
			stamp = previous
			return nil
		})
		return stamp, from
	}
	var why error
	for range 10 {
		before, _ := commitAmidComplete()
		holder := -1
		controltest.Eventually(t, func() error {
			if holder = slices.Index(r.Addresses(), r.Nodes[0].Status().Oracle); holder < 0 {
				return errors.New("no node is the oracle")
			}
			return nil
		})
		oracle := r.Nodes[holder]
		check(t, oracle.Stop())
		_, from := commitAmidComplete()
		if from < before && r.link.Gap().End < before {
			return
		}
		why = fmt.Errorf("after the stamp %d, the batches are complete only from %d, and the stores know of the gap %+v", before, from, r.link.Gap())
		oracle.Start()
	}
	t.Error(why)
}
