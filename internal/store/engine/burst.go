package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// A burst is some groups that Pebble is given as one batch, in the order of their keys. Each insertion into
// the memtable then begins near the last, and finds most of its path in the CPU's cache. See journal/the-plain-commit-call.md.
type burst struct {
	tasks []task
	ops   []op
	order []placed
}

// A placed is an operation's index, with the start of its key in a form that is quick to compare.
type placed struct {
	high, low uint64
	index     int
}

// gather takes the tasks at the head of the backlog that only set and delete keys, and returns them.
func (b *burst) gather(q *backlog) []task {
	const maxTasks = 1024
	q.mu.Lock()
	b.tasks = append(b.tasks[:0], q.tasks[:min(len(q.tasks), maxTasks)]...)
	q.mu.Unlock()
	size := 0
	for i, t := range b.tasks {
		if size += len(t.group); t.view != nil || size > 2*burstBytes || !b.add(t.group) {
			return b.tasks[:i]
		}
	}
	return b.tasks
}

// add reports false, and adds nothing, if the order of a group's operations matters beyond each single key.
func (b *burst) add(group []byte) bool {
	before := len(b.ops)
	for o := range opsOf(group) {
		switch o.kind {
		case opSet, opDelete:
			b.ops = append(b.ops, o)
		case opAppend, opTruncate: // These are the log's alone.
		default:
			b.ops = slices.Delete(b.ops, before, len(b.ops))
			return false
		}
	}
	return true
}

// drain yields the operations by key, and those of one key as they came. It then lets go of the groups.
func (b *burst) drain(yield func(op)) {
	b.order = b.order[:0]
	for i, o := range b.ops {
		var head [16]byte
		copy(head[:], o.key)
		b.order = append(b.order, placed{binary.BigEndian.Uint64(head[:]), binary.BigEndian.Uint64(head[8:]), i})
	}
	slices.SortFunc(b.order, func(x, y placed) int {
		switch {
		case x.high != y.high:
			return cmp.Compare(x.high, y.high)
		case x.low != y.low:
			return cmp.Compare(x.low, y.low)
		}
		return cmp.Or(bytes.Compare(b.ops[x.index].key, b.ops[y.index].key), x.index-y.index)
	})
	for _, p := range b.order {
		yield(b.ops[p.index])
	}
	clear(b.ops)
	clear(b.tasks)
	b.ops = b.ops[:0]
}
