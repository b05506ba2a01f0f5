package push

import (
	"github.com/rangefeed/rangefeed/internal/routecache"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// maxRoutes bounds the cache of leaders. A full cache is emptied.
const maxRoutes = 16384

// routes remembers which stores lead the ranges of recent primaries.
type routes struct {
	*routecache.Cache[*pb.RangeState]
}

func newRoutes() routes { return routes{routecache.New[*pb.RangeState]()} }

// leader returns 0 if none is known.
func (rs routes) leader(key []byte) uint64 {
	r, _ := rs.Find(key)
	return r.Target.GetLeader()
}

// forget drops key's route, unless it has changed since it led to store.
func (rs routes) forget(key []byte, store uint64) {
	if r, ok := rs.Find(key); ok && r.Target.GetLeader() == store {
		rs.Delete(r)
	}
}

func (rs routes) learn(known *pb.RangeState) {
	if rs.Len() >= maxRoutes {
		rs.Clear()
	}
	rs.Put(known.Range.Span(), known)
}
