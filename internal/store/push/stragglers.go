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
	if !q.holders[e.holder] {
		q.holders[e.holder] = true
		heap.Push(q, straggler{e, e.holder.MinCommit()})
	}
}

func (q *stragglers) take() *entry {
	e := heap.Pop(q).(straggler).entry
	delete(q.holders, e.holder)
	return e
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
