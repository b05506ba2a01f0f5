package uplink

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A View is what control has pushed so far. It must not be modified.
type View struct {
	// ClusterID is 0, and the rest empty, until control has been heard.
	ClusterID uint64
	// Horizon is durably published, but may be behind; Link.Horizon is not.
	Horizon timestamp.TS
	// Stores holds every store that ever joined, by id. Dial only those that
	// are Reachable. Those that are Gone never return.
	Stores map[uint64]*pb.StoreInfo
	// Captures are the live capture nodes, by address.
	Captures []*pb.CaptureInfo
	// FirstRange is nil until three stores have joined, and then never changes.
	FirstRange *pb.Range
}

// StoreAddresses lists the addresses of the stores that may be dialled, in no order. Its
// length is the size of the cluster, while that of Stores rises with each replaced disk.
func (v *View) StoreAddresses() []string {
	var addresses []string
	for _, s := range v.Stores {
		if s.Reachable() {
			addresses = append(addresses, s.Address)
		}
	}
	return addresses
}

// View returns the latest view, and a channel that closes when it is replaced.
func (l *Link) View() (*View, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.view, l.changed
}

// Watch calls f with the view once control has been heard, and again after each
// change, until ctx ends. Views that pass while f runs are skipped.
func (l *Link) Watch(ctx context.Context, f func(*View)) {
	for {
		view, changed := l.View()
		if view.ClusterID != 0 {
			f(view)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// absorb merges a notice into the view. Notices of different control nodes
// interleave, so each part is taken only if it is later than what is known.
func (l *Link) absorb(from *control, n *pb.Notice) {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.view
	next := *old
	next.ClusterID = n.ClusterId
	next.Horizon = max(old.Horizon, timestamp.TS(n.Horizon))
	next.FirstRange = cmp.Or(old.FirstRange, n.FirstRange)
	changed := next.ClusterID != old.ClusterID || next.Horizon != old.Horizon || next.FirstRange != old.FirstRange

	later := slices.DeleteFunc(n.Stores, func(s *pb.StoreInfo) bool { return s.Version <= old.Stores[s.Id].GetVersion() })
	if len(later) > 0 {
		changed = true
		next.Stores = make(map[uint64]*pb.StoreInfo, len(old.Stores)+len(later))
		maps.Copy(next.Stores, old.Stores)
		for _, s := range later {
			next.Stores[s.Id] = s
		}
	}
	if n.Captures != nil {
		l.captures[from] = n.Captures.Captures
		next.Captures = l.capturesLocked()
		changed = changed || !slices.EqualFunc(next.Captures, old.Captures, func(a, b *pb.CaptureInfo) bool { return proto.Equal(a, b) })
	}
	if changed {
		l.view = &next
		close(l.changed)
		l.changed = make(chan struct{})
	}
}

// forgetCaptures drops what a silent control node said, unless it is all there is.
func (l *Link) forgetCaptures(from *control) {
	l.mu.Lock()
	_, said := l.captures[from]
	others := false
	for c, list := range l.captures {
		others = others || c != from && len(list) > 0
	}
	cluster := l.view.ClusterID
	l.mu.Unlock()
	if said && others {
		l.absorb(from, &pb.Notice{ClusterId: cluster, Captures: &pb.CaptureList{}})
	}
}

// capturesLocked returns the capture nodes that any control node hears.
func (l *Link) capturesLocked() []*pb.CaptureInfo {
	var all []*pb.CaptureInfo
	for _, c := range l.controls {
		all = append(all, l.captures[c]...)
	}
	slices.SortStableFunc(all, func(a, b *pb.CaptureInfo) int { return cmp.Compare(a.Address, b.Address) })
	return slices.CompactFunc(all, func(a, b *pb.CaptureInfo) bool { return a.Address == b.Address })
}
