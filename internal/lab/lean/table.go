package lean

import (
	"bytes"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/rangefeed/rangefeed/internal/routecache"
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

// A routeTable tiles the keyspace with routes. Keys of unknown ranges have a route too, where their calls are parked.
type routeTable struct{ cache *routecache.Cache[*route] }

func newRouteTable() routeTable {
	t := routeTable{routecache.New[*route]()}
	t.put(&route{})
	return t
}

func (t routeTable) put(r *route) { t.cache.Put(r.Span, r) }

func (t routeTable) find(key []byte) *route {
	r, _ := t.cache.Find(key)
	return r.Target
}

// insert adds r unless the table knows as much or more, and returns the routes that it retired.
func (t routeTable) insert(r *route) (retired []*route) {
	for _, overlap := range t.cache.Overlapping(r.Span) {
		old := overlap.Target
		if old.region != nil && !newer(r.region.GetRegionEpoch(), old.region.GetRegionEpoch()) {
			return nil
		}
		retired = append(retired, old)
	}
	for _, old := range retired {
		old.retired = true
	}
	t.cache.Evict(r.Span)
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
