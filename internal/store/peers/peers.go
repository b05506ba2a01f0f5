// Package peers is what a store knows of the other stores, and what it says to them.
//
// All of a turn's messages for one peer go in one [Frame]. Each frame also carries the sender's
// latest probe and echoes the receiver's. From those echoes a [Set] judges which peers are alive
// (liveness.go) and which are slow (slow.go), so no range needs heartbeats of its own. A wrong
// judgement costs only time. Package support says what an echo proves about leadership.
//
// Stores are named by their ids, and most methods take the id of any replica on the store.
// The package does no I/O, and is not safe for concurrent use.
package peers

import (
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/clock"
	"github.com/rangefeed/rangefeed/internal/store/support"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Peer is another store.
type Peer struct {
	support.Link
	// Active says that we share a range with the peer, and so probe it.
	Active bool
	// Suspected says that it has been silent for too long.
	Suspected bool
	// OutOfReach says that its frames keep coming, but far too late. See [Set.FindOutOfReach].
	OutOfReach bool
	// Fence is the latest that it has taken itself.
	Fence timestamp.TS

	debt
	out               outbox
	fullness          support.Fullness // Its disk, as of its latest frame.
	echoes            echoTimer
	silences          recentMax
	freshAt, steadyAt time.Duration // See [Set.HalfKeepUp].
	falseUntil        time.Duration // See alarms.go.
}

// Self is what every frame says of its sender. The caller keeps it up to date.
type Self struct {
	support.Process
	// Synced is the count of synced writes.
	Synced uint64
	// LastRange is the highest id of any range that the store has, or has had.
	LastRange uint64
	Fullness  support.Fullness
	// Returns counts this store's absences that control has ended.
	Returns uint64
}

// Config is what a Set needs.
type Config struct {
	Store, Incarnation uint64
	Clock              *clock.Clock
	// Send takes a frame for a peer. Frames may be lost, but not reordered.
	Send func(store uint64, frame []byte)
	// Grants returns all the support that this store's replicas give to leaders on a peer.
	Grants func(store uint64) []Grant
	// BecameSlow is called when a peer has become slow.
	BecameSlow func()
}

// A Set is all the peers of one store.
type Set struct {
	Self Self
	// Probe is the latest that this store has made. It is only to be read.
	Probe support.Probe
	// Gone reports whether control has removed a store for good.
	Gone func(store uint64) bool
	// Frames counts those sent, and Suspicions the times that a peer was given up on.
	Frames, Suspicions uint64

	cfg    Config
	clock  *clock.Clock
	all    []*Peer  // In order of store.
	stores []uint64 // Theirs, so that a search reads no Peer.

	roundWanted               bool
	fenceDue                  time.Duration // When the next is, or 0 if fences come too often for a rest between them.
	probeAt, forgetSilencesAt time.Duration
	alarmedAt, alarmsPaidAt   time.Duration // See alarms.go.
	usualEcho                 time.Duration // The longest that the quicker peers have lately taken.
}

// NewSet returns a Set that knows of no peer.
func NewSet(cfg Config) *Set {
	return &Set{
		Self: Self{Process: support.Process{Store: cfg.Store, Incarnation: cfg.Incarnation}},
		Gone: func(uint64) bool { return false },
		cfg:  cfg, clock: cfg.Clock,
	}
}

// All returns the peers in order of store. The slice is valid until one is added or removed.
func (s *Set) All() []*Peer { return s.all }

// Get returns a store's Peer, which it adds if need be.
func (s *Set) Get(store uint64) *Peer {
	i, found := slices.BinarySearch(s.stores, store)
	if !found {
		s.all = slices.Insert(s.all, i, &Peer{Link: support.Link{Store: store}})
		s.stores = slices.Insert(s.stores, i, store)
	}
	return s.all[i]
}

// Of is Get for a replica's store.
func (s *Set) Of(replica uint64) *Peer { return s.Get(pb.StoreOf(replica)) }

// Local reports whether a replica is on this store.
func (s *Set) Local(replica uint64) bool { return pb.StoreOf(replica) == s.Self.Store }

// Meet starts probing the stores of a range.
func (s *Set) Meet(desc *pb.Range) {
	for _, id := range desc.Replicas() {
		s.Activate(id)
	}
}

// Activate starts probing a replica's store.
func (s *Set) Activate(replica uint64) {
	if s.Local(replica) {
		return
	}
	if p := s.Of(replica); !p.Active {
		p.Active, p.Suspected, p.HeardAt, p.freshAt = true, false, s.clock.Now, s.clock.Now
		p.silences.add(SuspectAfter)
	}
}

// Prune stops probing the stores that share no range with this one. It removes, and returns, those of them that are gone.
func (s *Set) Prune(shared map[uint64]bool) (removed []uint64) {
	s.all = slices.DeleteFunc(s.all, func(p *Peer) bool {
		p.Active = p.Active && shared[p.Store]
		remove := !shared[p.Store] && s.Gone(p.Store)
		if remove {
			removed = append(removed, p.Store)
		}
		return remove
	})
	s.stores = slices.DeleteFunc(s.stores, func(store uint64) bool { return slices.Contains(removed, store) })
	return removed
}

// Receive takes in a frame's header, and returns its sender. If the news is Ignore, that may be nil.
func (s *Set) Receive(header *support.Header) (*Peer, support.News) {
	// The frame may be for a store that once had our address. Of a store that
	// is gone, we may have forgotten that its disk is an old one.
	if header.To != s.Self.Store || s.Gone(header.From.Store) {
		return nil, support.News{Ignore: true}
	}
	p := s.Get(header.From.Store)
	heardAt := p.HeardAt
	news := p.Receive(header, s.Self.Process, s.Probe, s.clock.Now)
	p.silences.add(p.HeardAt - heardAt)
	p.out.due = p.out.due || news.Reply
	if !news.Ignore && !news.Behind {
		s.clock.Observe(header.HighestFence)
		p.Fence, p.fullness = header.Probe.Fence, header.Fullness
	}
	return p, news
}

// HasRoom reports whether a quorum of a range's voters is alive and less full than limit.
// Without this a leader with a larger disk would propose what no quorum can store.
func (s *Set) HasRoom(desc *pb.Range, limit support.Fullness) bool {
	return desc.HasQuorum(func(id uint64) bool { return s.Local(id) || s.Alive(id) && s.Of(id).fullness < limit })
}

// Full reports whether the disk of a replica's store, which may be this one, has only its reserve left.
func (s *Set) Full(replica uint64) bool {
	if s.Local(replica) {
		return s.Self.Fullness >= support.Full
	}
	return s.Of(replica).fullness >= support.Full
}

// Spent reports whether the store of another replica has no room for writes that can be done without.
func (s *Set) Spent(replica uint64) bool { return s.Of(replica).fullness >= support.Spent }
