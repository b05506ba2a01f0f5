package lean

import (
	"bytes"
	"time"

	"github.com/google/btree"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/rangefeed/rangefeed/internal/span"
)

// A route says where the calls for a span of keys go.
type route struct {
	span.Span
	region  *metapb.Region   // Nil for a span whose range is not known.
	context *kvrpcpb.Context // Names the presumed leader. Replaced, never changed.
	link    *link

	retired bool // Whether a newer route has taken its place.
	// While a route is doubted its calls are parked, and one of them at a time
	// looks for the leader. An outage thus costs messages per range, not per call.
	doubted bool
	parked  []*call
	tries   int
	stale   bool // Whether the directory should be asked before the next try.
}

func (r *route) pause() time.Duration { return min(firstRetryPause<<min(r.tries, 16), maxScoutPause) }

// A routeTable tiles the keyspace with routes.
type routeTable struct{ byStart *btree.BTreeG[tile] }

type tile struct {
	start []byte
	route *route
}

func newRouteTable() routeTable {
	t := routeTable{btree.NewG(32, func(a, b tile) bool { return bytes.Compare(a.start, b.start) < 0 })}
	t.put(&route{})
	return t
}

func (t routeTable) put(r *route) { t.byStart.ReplaceOrInsert(tile{r.Start, r}) }

func (t routeTable) find(key []byte) (r *route) {
	t.byStart.DescendLessOrEqual(tile{start: key}, func(found tile) bool {
		r = found.route
		return false
	})
	return r
}

// insert adds r unless the table knows as much or more, and returns the routes that it retired.
func (t routeTable) insert(r *route) (retired []*route) {
	t.byStart.AscendGreaterOrEqual(tile{start: t.find(r.Start).Start}, func(next tile) bool {
		if !r.EndsAfter(next.start) {
			return false
		}
		retired = append(retired, next.route)
		return true
	})
	for _, old := range retired {
		if old.region != nil && !newer(r.region.GetRegionEpoch(), old.region.GetRegionEpoch()) {
			return nil
		}
	}
	for _, old := range retired {
		old.retired = true
		t.byStart.Delete(tile{start: old.Start})
	}
	t.put(r)
	if first := retired[0]; bytes.Compare(first.Start, r.Start) < 0 {
		t.put(&route{Span: span.Span{Start: first.Start, End: r.Start}})
	}
	if last := retired[len(retired)-1]; span.CompareEnds(r.End, last.End) < 0 {
		t.put(&route{Span: span.Span{Start: r.End, End: last.End}})
	}
	return retired
}

func newer(a, b *metapb.RegionEpoch) bool {
	return a.GetVersion() > b.GetVersion() || a.GetVersion() == b.GetVersion() && a.GetConfVer() > b.GetConfVer()
}
