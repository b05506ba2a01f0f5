package committer

import (
	"bytes"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/rangefeed/rangefeed/internal/routecache"
	"github.com/rangefeed/rangefeed/internal/span"
)

// A route says where the calls for a span of keys go.
type route struct {
	span.Span
	region  *metapb.Region // Nil for a span whose range is not known.
	peer    *metapb.Peer   // The presumed leader.
	context []byte         // Encoded for that peer, once it is needed.
	retired bool           // A newer route has taken its place.
	*search                // Nil unless the leader is in doubt.
}

// A search is for a route's leader. Calls are parked meanwhile, so an outage costs messages for each range and not for each call.
type search struct {
	key      []byte // Of the route, which somebody wants.
	wantedAt time.Time
	found    chan struct{}
	waiting  []*call
	obstacle string

	running bool
	tries   int
	probe   *probe // The latest.
	hinted  bool   // The route's peer has been named since it last failed.
	stale   bool   // The directory should be asked.
}

func (r *route) park(call *call) {
	call.parked, r.waiting = r, append(r.waiting, call)
}

// A routeTable tiles the keyspace with routes. Keys of unknown ranges have a route too.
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
// A route that its stores have disowned gives way to any other, since a copy of a cluster may have lower epochs.
func (t routeTable) insert(r *route) (retired []*route) {
	for _, overlap := range t.cache.Overlapping(r.Span) {
		old := overlap.Target
		if old.region != nil && !newer(r.region.GetRegionEpoch(), old.region.GetRegionEpoch()) && (old.search == nil || !old.stale || alike(r.region, old.region)) {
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

// alike reports whether a is b, or an earlier state of it. The ids of peers name the timeline.
func alike(a, b *metapb.Region) bool {
	for _, p := range a.GetPeers() {
		if same := peerOn(b, p.GetStoreId()); same != nil {
			return same.GetId() == p.GetId()
		}
	}
	return false
}

func peerOn(r *metapb.Region, store uint64) *metapb.Peer {
	for _, p := range r.GetPeers() {
		if p.GetStoreId() == store {
			return p
		}
	}
	return nil
}
