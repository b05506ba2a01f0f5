package cursor

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/span"
)

// routes finds the streams that want a key, in time that depends on how many do, and hardly on how many there are.
type routes struct {
	// spans are distinct and sorted. They are also a binary tree, whose root is the middle one.
	spans []spanRoute
	stale bool // The reach of some.
}

type spanRoute struct {
	span.Span
	reach span.Span // Its End is the highest of this span's subtree.
	// splits has an entry for each count of partitions that is in use. A count of 0 is for readers of no partition.
	splits []split
}

type split struct {
	of      uint32
	streams map[uint32][]*stream // By the partition's index.
}

func (t *routes) find(sp span.Span) (int, bool) {
	return slices.BinarySearchFunc(t.spans, sp, func(r spanRoute, sp span.Span) int {
		if c := bytes.Compare(r.Start, sp.Start); c != 0 {
			return c
		}
		return span.CompareEnds(r.End, sp.End)
	})
}

func (t *routes) add(f log.Filter, s *stream) {
	for _, sp := range f.Keys.Spans() {
		i, found := t.find(sp)
		if !found {
			t.spans, t.stale = slices.Insert(t.spans, i, spanRoute{Span: sp}), true
		}
		r := &t.spans[i]
		j := slices.IndexFunc(r.splits, func(sp split) bool { return sp.of == f.Partition.Of })
		if j < 0 {
			j, r.splits = len(r.splits), append(r.splits, split{f.Partition.Of, map[uint32][]*stream{}})
		}
		r.splits[j].streams[f.Partition.Index] = append(r.splits[j].streams[f.Partition.Index], s)
	}
}

func (t *routes) remove(f log.Filter, s *stream) {
	for _, sp := range f.Keys.Spans() {
		i, _ := t.find(sp)
		r := &t.spans[i]
		j := slices.IndexFunc(r.splits, func(sp split) bool { return sp.of == f.Partition.Of })
		streams, index := r.splits[j].streams, f.Partition.Index
		if streams[index] = slices.DeleteFunc(streams[index], func(other *stream) bool { return other == s }); len(streams[index]) == 0 {
			delete(streams, index)
		}
		if len(streams) == 0 {
			r.splits = slices.Delete(r.splits, j, j+1)
		}
		if len(r.splits) == 0 {
			t.spans, t.stale = slices.Delete(t.spans, i, i+1), true
		}
	}
}

// match appends the streams that want key. Each comes once, since its own spans are disjoint.
func (t *routes) match(key []byte, found []*stream) []*stream {
	if t.stale {
		measure(t.spans)
		t.stale = false
	}
	return matchIn(t.spans, key, found)
}

func measure(tree []spanRoute) *span.Span {
	if len(tree) == 0 {
		return nil
	}
	root := &tree[len(tree)/2]
	root.reach = root.Span
	for _, below := range [...]*span.Span{measure(tree[:len(tree)/2]), measure(tree[len(tree)/2+1:])} {
		if below != nil && span.CompareEnds(below.End, root.reach.End) > 0 {
			root.reach = *below
		}
	}
	return &root.reach
}

func matchIn(tree []spanRoute, key []byte, found []*stream) []*stream {
	for len(tree) > 0 {
		middle := len(tree) / 2
		root := &tree[middle]
		if bytes.Compare(root.Start, key) > 0 {
			tree = tree[:middle]
			continue
		}
		if !root.reach.EndsAfter(key) {
			break
		}
		if root.EndsAfter(key) {
			found = root.match(key, found)
		}
		found, tree = matchIn(tree[:middle], key, found), tree[middle+1:]
	}
	return found
}

func (r *spanRoute) match(key []byte, found []*stream) []*stream {
	var hash uint64
	for _, s := range r.splits {
		var index uint32
		if s.of > 1 {
			if hash == 0 {
				hash = xxhash.Sum64(key)
			}
			index = uint32(hash % uint64(s.of))
		}
		found = append(found, s.streams[index]...)
	}
	return found
}
