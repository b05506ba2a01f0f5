package sequence

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestAGapIsNamedOnlyOnceEverySuccessorWillFindIt(t *testing.T) {
	for name, end := range map[string]func(*loggedWorld){
		"idle":         func(w *loggedWorld) { w.run(maxIdle) },
		"switched off": func(w *loggedWorld) { w.terms.Complete = false },
		"too large":    func(w *loggedWorld) { w.terms.Logs = false },
	} {
		w := newLoggedWorld(t, 1)
		w.voteLogged(0, part(1, 0, 1))
		w.run(100 * time.Millisecond)
		w.slow = true
		end(w)
		w.run(100 * time.Millisecond)
		w.terms.Complete, w.terms.Logs = true, true
		w.voteLogged(0, part(2, 0, 1))
		if w.run(100 * time.Millisecond); len(w.stretches) != 1 || w.stretches[0][1] != 0 {
			t.Errorf("%s: with nothing more on disk, the stores have been told of %v", name, w.stretches)
		}
		w.slow = false
		if w.run(100 * time.Millisecond); w.stretches[0][1] == 0 || Bridge(w.batches, 1, w.batches[0].Fence, w.last) != nil {
			t.Errorf("%s: the stores have been told of %v, or a successor would bridge that", name, w.stretches)
		}
	}
}

func TestAnEpochThatContinuesIsCompleteFromItsFloor(t *testing.T) {
	w := newLoggedWorld(t, 1)
	floor := w.last
	w.q.Continue(floor, w.now)
	if w.step(); len(w.published) != 1 || !w.published[0].Complete || w.published[0].After != floor || len(w.stretches) > 0 {
		t.Errorf("it has published %+v, and has begun the stretches %v", w.published, w.stretches)
	}
}

func TestABridgeSpansOnlyWhatWasComplete(t *testing.T) {
	logged := []*Batch{
		{Timeline: 1, After: 10, Fence: 20, Complete: true},
		{Timeline: 1, After: 25, Fence: 30},
		{Timeline: 1, After: 40, Fence: 50, Complete: true},
		{Timeline: 1, After: 55, Fence: 60, Complete: true},
		{Timeline: 1, After: 60, Fence: 70, Complete: true},
	}
	for _, c := range []struct {
		logged       []*Batch
		timeline     uint64
		after, floor timestamp.TS
		want         []string
	}{
		{logged, 1, 50, 100, []string{"50-55", "55-60", "60-70", "70-100"}},
		{logged, 1, 55, 100, []string{"55-60", "60-70", "70-100"}},
		{logged, 1, 80, 100, []string{"80-100"}},
		{logged, 1, 57, 100, nil},
		{logged, 1, 40, 100, nil},
		{logged, 1, 20, 100, nil},
		{logged[:2], 1, 35, 100, nil},
		{logged[3:], 1, 50, 100, nil},
		{logged, 2, 70, 100, nil},
		{logged, 1, 50, 65, nil},
		{nil, 1, 50, 100, nil},
	} {
		var got []string
		for _, b := range Bridge(c.logged, c.timeline, c.after, c.floor) {
			got = append(got, fmt.Sprintf("%d-%d", b.After, b.Fence))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("from %d to %d over %d batches, the bridge is %v, want %v", c.after, c.floor, len(c.logged), got, c.want)
		}
	}
}
