package uplink

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A View is what control has pushed so far. It must not be modified.
type View struct {
	// ClusterID is 0, and the rest empty, until control has been heard.
	ClusterID uint64
	// Horizons are durably published, but may be behind; Link.Horizons are not.
	Horizons horizons.Map
	// Stores holds the stores that are not gone, by id. Dial only those that are Reachable.
	Stores map[uint64]*pb.StoreInfo
	// Gone are the stores that never return.
	Gone *pb.GoneStores
	// Captures are the live capture nodes, by address.
	Captures []*pb.CaptureInfo
	// FirstRange is nil until three stores have joined, and then never changes.
	FirstRange *pb.Range
	// Timelines may be behind; after Link.Horizon, only in their settled timestamps and marks.
	Timelines timeline.Chain
	// Lineage is at least as late as Timelines.
	Lineage timeline.Lineage
	// Secret is empty unless nodes have certificates.
	Secret timeline.Secret
	// DecisionLog is nil until the log of decisions is first switched on. Its getters allow for that.
	DecisionLog *pb.DecisionLog
}

// NeverReturns reports whether a store is gone, or has been written off while ranges still name it.
func (v *View) NeverReturns(store uint64) bool { return v.Gone.Has(store) || v.Lineage.WroteOff(store) }

// StoreAddresses lists the addresses of the stores that may be dialled, in no order. Its
// length is the size of the cluster, while Stores also has disks that are being replaced.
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

// Timeline returns the id of the view's current timeline, or 0 if it has none.
func (l *Link) Timeline() uint64 {
	view, _ := l.View()
	return view.Timelines.Current()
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
	if shown := l.view.ClusterID; shown != 0 && shown != n.ClusterId && l.ClusterID() != n.ClusterId {
		return // The node has followed a restore since it received this.
	}
	old := l.view
	timelines, news := mergeTimelines(old.Timelines, n.Timelines)
	if l.cache {
		l.witnessLocked(n, timelines)
	}
	if l.cache && timelines.Current() != old.Timelines.Current() {
		// If the cluster was restored, then its roster, its horizon and its
		// timestamps have gone back, and what is remembered would mask them.
		setBack := old.ClusterID == n.ClusterId && timelines.PartedFrom(old.Timelines)
		if setBack {
			l.log.Error("control lacks a history that this node has heard, so its disks were swapped for others: `rangefeed status` shows any loss that it declares for that")
		}
		old = &View{}
		l.memory.forget(setBack)
	}
	next := *old
	next.ClusterID, next.Timelines = n.ClusterId, timelines
	if timelines.Current() != old.Timelines.Current() {
		next.Lineage.Lineage, next.DecisionLog = n.Lineage, nil // A restore may have set its revision back.
	}
	if n.DecisionLog.GetRevision() > next.DecisionLog.GetRevision() && timeline.Chain(n.Timelines).Current() == timelines.Current() {
		next.DecisionLog, news = n.DecisionLog, true
	}
	next.Horizons = old.Horizons.Max(horizons.Of(n.Horizon, n.Spared))
	next.FirstRange = cmp.Or(old.FirstRange, n.FirstRange)
	next.Secret = cmp.Or(timeline.Secret(n.Secret), old.Secret)
	changed := news || next.ClusterID != old.ClusterID || !next.Horizons.Equal(old.Horizons) || next.FirstRange != old.FirstRange || next.Secret != old.Secret

	if n.Gone.Count() > old.Gone.Count() {
		next.Gone = n.Gone
	}
	later := slices.DeleteFunc(n.Stores, func(s *pb.StoreInfo) bool {
		return s.Version <= old.Stores[s.Id].GetVersion() || next.Gone.Has(s.Id)
	})
	if len(later) > 0 || next.Gone != old.Gone {
		changed = true
		next.Stores = make(map[uint64]*pb.StoreInfo, len(old.Stores)+len(later))
		maps.Copy(next.Stores, old.Stores)
		for _, s := range later {
			next.Stores[s.Id] = s
		}
		maps.DeleteFunc(next.Stores, func(id uint64, _ *pb.StoreInfo) bool { return next.Gone.Has(id) })
	}
	if n.Captures != nil {
		l.captures[from] = n.Captures.Captures
		next.Captures = l.capturesLocked()
		changed = changed || !slices.EqualFunc(next.Captures, old.Captures, func(a, b *pb.CaptureInfo) bool { return proto.Equal(a, b) })
	}
	if news {
		l.memory.hearTimelines(timelines)
	}
	if changed {
		l.view = &next
		close(l.changed)
		l.changed = make(chan struct{})
	}
}

// mergeTimelines returns the later of two chains, and whether that is the one
// heard. A chain whose current timeline is unknown is the later even if it is
// shorter, since it may be that of a restored cluster.
func mergeTimelines(known, heard timeline.Chain) (timeline.Chain, bool) {
	switch id := heard.Current(); {
	case id == 0:
		return known, false
	case id == known.Current():
		old, next := known[len(known)-1], heard[len(heard)-1]
		return known.Raise(timestamp.TS(next.Settled), timestamp.TS(next.Mark)), next.Settled > old.Settled || next.Mark > old.Mark
	case known.Has(id):
		return known, false
	}
	return heard, true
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

// witnessLocked keeps the last history that may have commits, and that control has since lost. Old disks of
// control that the stores refuse never open to writers, so the latest disks lose nothing by taking their place again.
func (l *Link) witnessLocked(n *pb.Notice, timelines timeline.Chain) {
	if l.view.ClusterID != n.ClusterId { // That restore has declared its own loss.
		l.opened, l.lost = nil, nil
	} else if timelines.Current() != l.view.Timelines.Current() && !timelines.Follows(l.opened) {
		l.lost = l.opened
	}
	if n.Open && timeline.Chain(n.Timelines).Current() == timelines.Current() {
		l.opened = timelines
	}
}

// lostTimelines returns that history, or nil. Every greeting has it, since a control that has heard it may be set back again.
func (l *Link) lostTimelines() timeline.Chain {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lost
}
