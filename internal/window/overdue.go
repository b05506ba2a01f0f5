package window

import (
	"container/heap"
	"time"
)

// A limit is the moment at which a waiter is to be refused, for one reason.
type limit struct {
	at     time.Time
	ticket *ticket
	index  int // In its heap.
}

// limits are a heap with the earliest first, so that no tick need go through a long line.
type limits []*limit

func (l *limits) add(next *limit)    { heap.Push(l, next) }
func (l *limits) remove(gone *limit) { heap.Remove(l, gone.index) }

// overdue returns a waiter whose limit has passed, or nil.
func (l *limits) overdue(now time.Time) *ticket {
	if len(*l) == 0 || !now.After((*l)[0].at) {
		return nil
	}
	return (*l)[0].ticket
}

// Len implements heap.Interface.
func (l *limits) Len() int { return len(*l) }

// Less implements heap.Interface.
func (l *limits) Less(i, j int) bool { return (*l)[i].at.Before((*l)[j].at) }

// Swap implements heap.Interface.
func (l *limits) Swap(i, j int) {
	all := *l
	all[i], all[j] = all[j], all[i]
	all[i].index, all[j].index = i, j
}

// Push implements heap.Interface.
func (l *limits) Push(x any) {
	next := x.(*limit)
	next.index, *l = len(*l), append(*l, next)
}

// Pop implements heap.Interface.
func (l *limits) Pop() any {
	all, last := *l, len(*l)-1
	gone := all[last]
	all[last], *l = nil, all[:last]
	return gone
}
