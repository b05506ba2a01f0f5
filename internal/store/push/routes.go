package push

import (
	"bytes"

	"github.com/google/btree"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// maxRoutes bounds the memory of leaders. It then starts afresh.
const maxRoutes = 16384

// routes remembers which stores lead the ranges of recent primaries.
type routes struct {
	byStart *btree.BTreeG[*pb.RangeState]
}

func newRoutes() routes {
	return routes{btree.NewG(16, func(a, b *pb.RangeState) bool { return bytes.Compare(a.Range.Start, b.Range.Start) < 0 })}
}

func (rs routes) find(key []byte) (found *pb.RangeState) {
	rs.byStart.DescendLessOrEqual(&pb.RangeState{Range: &pb.Range{Start: key}}, func(r *pb.RangeState) bool {
		if r.Range.Span().Contains(key) {
			found = r
		}
		return false
	})
	return found
}

// leader returns 0 if none is known.
func (rs routes) leader(key []byte) uint64 { return rs.find(key).GetLeader() }

// forget drops key's route, unless it has changed since it led to store.
func (rs routes) forget(key []byte, store uint64) {
	if r := rs.find(key); r.GetLeader() == store {
		rs.byStart.Delete(r)
	}
}

func (rs routes) learn(known *pb.RangeState) {
	if rs.byStart.Len() >= maxRoutes {
		rs.byStart.Clear(false)
	}
	// A range that it has absorbed would hide the keys after its own.
	var absorbed []*pb.RangeState
	rs.byStart.AscendGreaterOrEqual(known, func(r *pb.RangeState) bool {
		inside := known.Range.Span().Contains(r.Range.Start)
		if inside {
			absorbed = append(absorbed, r)
		}
		return inside
	})
	for _, r := range absorbed {
		rs.byStart.Delete(r)
	}
	rs.byStart.ReplaceOrInsert(known)
}
