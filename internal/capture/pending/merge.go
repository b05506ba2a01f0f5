package pending

import (
	"container/heap"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Merge calls emit with each change above after and at or below upTo, once and
// in the feed's order. However much is spilled, it holds one block of each run
// that overlaps the change in hand. If it fails, what it emitted has no gap.
func (v View) Merge(after, upTo timestamp.TS, emit func(change.Record) error) error {
	memory := sortChunks(v.chunks(), after, upTo)
	spilled := openRuns(v.runs, change.Position{TS: after})

	last := change.Position{TS: after}
	emitNew := func(r change.Record) error {
		if !last.Before(r) {
			return nil
		}
		last = change.Position{TS: r.TS(), Key: r.Key()}
		return emit(r)
	}
	for _, e := range memory.entries {
		r := memory.record(e)
		if err := spilled.drain(change.Position{TS: e.ts, Key: r.Key()}, emitNew); err != nil {
			return err
		}
		if err := emitNew(r); err != nil {
			return err
		}
	}
	return spilled.drain(change.Position{TS: upTo}, emitNew)
}

// chunks returns every chunk, oldest first, in a list of the caller's own.
func (v View) chunks() []chunk { return append(v.full[:len(v.full):len(v.full)], v.open) }

// maxReusedBytes keeps a reader from holding on to the memory of a large value.
const maxReusedBytes = 64 << 10

// A runReader loads a block only when its first change is wanted, which the
// index tells. Runs that are far ahead, and large values, thus cost nothing.
type runReader struct {
	run   *Run
	next  int             // The block to load once rest is empty.
	rest  change.Block    // What is left of the loaded block.
	head  change.Position // Of the next change, loaded or not.
	ended bool
	// If it reuses its memory, then a record lasts only until the next pop.
	reuses bool
	buf    []byte
}

func (r *runReader) pop() (record change.Record, err error) {
	if len(r.rest) == 0 {
		if r.rest, err = r.run.read(r.next, r.buf); err != nil {
			return nil, err
		}
		if r.reuses && len(r.rest) <= maxReusedBytes {
			r.buf = r.rest
		}
		r.next++
	}
	record, r.rest = r.rest.Cut()
	switch {
	case len(r.rest) > 0:
		following := r.rest.First()
		r.head = change.Position{TS: following.TS(), Key: following.Key()}
	case r.next < len(r.run.blocks):
		r.rest, r.head = nil, r.run.blocks[r.next].first
	default:
		r.ended, r.buf = true, nil
	}
	return record, nil
}

type runHeap []*runReader

// openRuns begins each run at the first block that may hold a change after the position.
func openRuns(runs []*Run, after change.Position) *runHeap {
	h := &runHeap{}
	for _, run := range runs {
		if i := run.seek(after); i < len(run.blocks) {
			*h = append(*h, &runReader{run: run, next: i, head: run.blocks[i].first})
		}
	}
	heap.Init(h)
	return h
}

// drain emits the runs' changes up to and including limit, in order.
func (h *runHeap) drain(limit change.Position, emit func(change.Record) error) error {
	for len(*h) > 0 && (*h)[0].head.Compare(limit) <= 0 {
		reader := (*h)[0]
		record, err := reader.pop()
		if err != nil {
			return err
		}
		if reader.ended {
			heap.Pop(h)
		} else {
			heap.Fix(h, 0)
		}
		if err := emit(record); err != nil {
			return err
		}
	}
	return nil
}

func (h *runHeap) Len() int           { return len(*h) }
func (h *runHeap) Less(i, j int) bool { return (*h)[i].head.Compare((*h)[j].head) < 0 }
func (h *runHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *runHeap) Push(x any)         { *h = append(*h, x.(*runReader)) }

func (h *runHeap) Pop() any {
	last := len(*h) - 1
	reader := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return reader
}
