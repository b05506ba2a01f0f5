// Package parting lets a store restart while one of its peers is away.
//
// A restarted replica waits to hear from all the other voters of its range, because its disk may be an
// old copy (see package rejoin). Parting makes control stand in for one of them.
//
// Control numbers each store's absences. During one, every store that does not hear the absent peer
// either parts from it: it stops listening to the peer, syncs, and has control record its count of synced
// writes. Control admits no disk with a lower count. So any disk that starts later has all that the store
// ever did with that peer. A store that is stopping parts from every peer in the same way.
//
// # Invariants
//
//   - While control may hold a parting from one peer, no process of the store listens to that peer. Control drops the
//     parting when the absence ends, and the store learns of that from control or from the peer's own frames.
//   - A process that has parted from every peer never listens again, and control hands that parting only to the next start.
//   - A store parts only once its start is on record. An old copy that was started by mistake must not shut out the latest disk.
//
// The package does no I/O, and is not safe for concurrent use. journal/parting.md has the reasons.
package parting

import (
	"github.com/rangefeed/rangefeed/internal/store/peers"
	"github.com/rangefeed/rangefeed/internal/store/support"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Tracker holds the partings of one process.
type Tracker struct {
	peers  *peers.Set
	stores map[uint64]*absences

	leaving bool
	// A request waits in next until the store has synced as many writes as it names. Only one is sent at a time.
	next, sent *pb.PartRequest
}

// absences has the numbers of some of one peer's absences, each the latest of its kind.
type absences struct {
	begun, ended uint64 // As far as this process knows.
	parted       uint64 // In which it has stopped listening.
	heard        uint64 // In which it has asked control to take the peer back.
}

// NewTracker returns the Tracker of a process to which control has handed some partings.
func NewTracker(set *peers.Set, inherited []*pb.Parting) *Tracker {
	t := &Tracker{peers: set, stores: map[uint64]*absences{}}
	for _, p := range inherited {
		t.of(p.Peer).parted = p.Absence
	}
	return t
}

func (t *Tracker) of(store uint64) *absences {
	if t.stores[store] == nil {
		t.stores[store] = &absences{}
	}
	return t.stores[store]
}

// Learn takes a store's entry in the roster, which may be out of date.
func (t *Tracker) Learn(s *pb.StoreInfo) {
	if self := &t.peers.Self; s.Id == self.Store {
		self.Returns = max(self.Returns, s.Returns())
	} else if s.Absences > 0 {
		a := t.of(s.Id)
		a.begun, a.ended = max(a.begun, s.Absences), max(a.ended, s.Returns())
	}
}

// Listens reports whether the store may act on what a peer sends.
func (t *Tracker) Listens(store uint64) bool {
	a := t.stores[store]
	return !t.leaving && (a == nil || a.parted <= a.ended)
}

// Admits is Listens for a frame, which may itself show that its sender's absence has ended.
// If it does not, and the link works both ways, control is asked to end the absence.
func (t *Tracker) Admits(h *support.Header) bool {
	store := h.From.Store
	if a := t.stores[store]; a != nil {
		a.ended = max(a.ended, h.Returns)
		if a.parted > max(a.ended, a.heard) && !h.Deaf {
			a.heard, t.request().Heard[store] = a.parted, a.parted
		}
	}
	return t.Listens(store)
}

func (t *Tracker) request() *pb.PartRequest {
	if t.next == nil {
		self := t.peers.Self
		t.next = &pb.PartRequest{Store: self.Store, Incarnation: self.Incarnation, Absent: map[uint64]uint64{}, Heard: map[uint64]uint64{}}
	}
	return t.next
}

// PartFromAbsent stops listening to the suspected peers that control calls away, and reports whether there were any.
// The caller must then write all that it has heard from them, and call AwaitSync.
func (t *Tracker) PartFromAbsent() (parted bool) {
	for _, p := range t.peers.All() {
		if a := t.stores[p.Store]; p.Active && p.Suspected && a != nil && a.begun > max(a.ended, a.parted) {
			a.parted, t.request().Absent[p.Store], parted = a.begun, a.begun, true
		}
	}
	return parted
}

// PartFromAll is like PartFromAbsent for every peer, and for good.
func (t *Tracker) PartFromAll() { t.leaving, t.request().Stopping = true, true }

// AwaitSync holds the new partings back until the store has so many synced writes.
func (t *Tracker) AwaitSync(count uint64) { t.next.Synced = count }

// Apart reports whether the store has parted from a peer with which it still shares a range.
func (t *Tracker) Apart() bool {
	for _, p := range t.peers.All() {
		if p.Active && !t.Listens(p.Store) {
			return true
		}
	}
	return false
}

// TakeRequest returns what to send to control now, or nil.
func (t *Tracker) TakeRequest() *pb.PartRequest {
	if t.next == nil || t.sent != nil || t.peers.Self.Synced < t.next.Synced {
		return nil
	}
	t.sent, t.next = t.next, nil
	return t.sent
}

// Recorded says that control has carried out the last request.
func (t *Tracker) Recorded() {
	for store, absence := range t.sent.Heard {
		t.of(store).ended = max(t.of(store).ended, absence)
	}
	t.sent = nil
}
