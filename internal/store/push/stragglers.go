package push

import (
	"container/heap"

	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// stragglers is a queue of entries that has each holder at most once. The first is the one that had the lowest
// MinCommit when it came.
type stragglers struct {
	heap    []straggler
	holders map[*txn.Holder]bool
}

type straggler struct {
	entry     *entry
	minCommit timestamp.TS
}

func (q *stragglers) add(e *entry) {
	if q.holders == nil {
		q.holders = map[*txn.Holder]bool{}
	}
	if !e.done() && !q.holders[e.holder] {
		q.holders[e.holder] = true
		heap.Push(q, straggler{e, e.holder.MinCommit()})
	}
}

// below reports whether the first had a MinCommit below ts when it came.
func (q *stragglers) below(ts timestamp.TS) bool { return len(q.heap) > 0 && q.heap[0].minCommit < ts }

func (q *stragglers) take() *entry {
	e := heap.Pop(q).(straggler).entry
	delete(q.holders, e.holder)
	return e
}

func (q *stragglers) dropDone() {
	all := q.heap
	*q = stragglers{}
	for _, s := range all {
		q.add(s.entry)
	}
}

// The rest is heap.Interface.

func (q *stragglers) Len() int           { return len(q.heap) }
func (q *stragglers) Less(i, j int) bool { return q.heap[i].minCommit < q.heap[j].minCommit }
func (q *stragglers) Swap(i, j int)      { q.heap[i], q.heap[j] = q.heap[j], q.heap[i] }
func (q *stragglers) Push(x any)         { q.heap = append(q.heap, x.(straggler)) }

func (q *stragglers) Pop() any {
	last := len(q.heap) - 1
	s := q.heap[last]
	q.heap[last], q.heap = straggler{}, q.heap[:last]
	return s
}
