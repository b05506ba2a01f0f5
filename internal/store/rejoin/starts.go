package rejoin

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/store/support"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Stores that all start from old copies vouch for each other, and begin a second history. A later disk of one
// of them then belongs to neither, though it has counted more writes. Only control can keep it out.
//
// So a replica rejoins only once control has recorded this start, and the starts of the recovery peers
// whose answers it relies on. Control is asked only when the replica lacks nothing else: a copy that
// its peers refuse has begun nothing, and must not shut out the latest disk.

// starts has the one request to control that is under way, and the next. Both give incarnations by store.
type starts struct {
	asked, wanted map[uint64]uint64
	ownRecorded   bool
}

func (s *starts) want(store, incarnation uint64) {
	if s.wanted == nil {
		s.wanted = map[uint64]uint64{}
	}
	s.wanted[store] = incarnation
}

// A storeState is what another store has told this process, for all ranges.
type storeState struct {
	// met says that the store knows of this process. When it first did, it had had no range above lastRange.
	met       bool
	lastRange uint64
	// unrecorded is the store's incarnation that has answered us, until control records it, and then 0.
	// Replicas that rely on it cannot rejoin before then. recorded is the last that control has recorded.
	unrecorded, recorded uint64
}

// neverHad reports whether the store vouches for a range without being asked, even after it has failed.
func (s *storeState) neverHad(rangeID uint64) bool { return s.met && rangeID > s.lastRange }

func (t *Tracker) store(id uint64) *storeState {
	s := t.stores[id]
	if s == nil {
		s = &storeState{}
		t.stores[id] = s
	}
	return s
}

// ForgetStore frees what is kept of a store that is gone for good.
func (t *Tracker) ForgetStore(id uint64) { delete(t.stores, id) }

// SawFrame must be called for each frame that is accepted. restarted says that it is the first of its sender's process.
func (t *Tracker) SawFrame(header *support.Header, restarted bool) {
	s := t.store(header.From.Store)
	if restarted && s.unrecorded != 0 {
		t.discardAnswers(header.From.Store)
	}
	if !s.met && header.Addressee == t.peers.Self.Incarnation {
		s.met, s.lastRange = true, header.LastRange
		t.relyOn(header.From.Store)
	}
}

// relyOn notes that replicas may rejoin on what a store has just said. A first start has no earlier disk.
func (t *Tracker) relyOn(store uint64) {
	if s, incarnation := t.store(store), t.peers.Get(store).Incarnation; incarnation > max(s.recorded, 1) {
		s.unrecorded = incarnation
	}
}

// discardAnswers has a store asked again, since its process ended before its start was known to be on record.
func (t *Tracker) discardAnswers(store uint64) {
	if t.cfg.RecordStarts == nil {
		return
	}
	t.store(store).unrecorded, t.store(store).met = 0, false
	for s := range t.cfg.States {
		if !s.Rejoined {
			s.logs = slices.DeleteFunc(s.logs, func(l peerLog) bool { return pb.StoreOf(l.peer) == store })
		}
	}
}

// startsOnRecord reports whether control has all the starts that r relies on, and otherwise asks for them.
func (t *Tracker) startsOnRecord(r Replica) bool {
	if t.cfg.RecordStarts == nil {
		return true
	}
	all := t.starts.ownRecorded
	if !all {
		t.starts.want(t.peers.Self.Store, t.peers.Self.Incarnation)
	}
	for _, id := range t.recoveryPeers(r) {
		if incarnation := t.store(pb.StoreOf(id)).unrecorded; incarnation != 0 {
			t.starts.want(pb.StoreOf(id), incarnation)
			all = false
		}
	}
	return all
}

// OnRecord reports whether control is known to refuse the disks from before this start.
func (t *Tracker) OnRecord() bool { return t.cfg.First || t.tookPart }

// Recording reports whether some replica waits only for control to record a start.
func (t *Tracker) Recording() bool { return t.starts.wanted != nil || t.starts.asked != nil }

// Flush ends a turn. It asks control to record the starts that are wanted, unless it is asking already.
func (t *Tracker) Flush() {
	if s := &t.starts; s.wanted != nil && s.asked == nil {
		s.asked, s.wanted = s.wanted, nil
		t.cfg.RecordStarts(s.asked)
	}
}

// StartsRecorded takes control's answer, which has those of the starts that are on record.
// The caller should then try to rejoin every replica that waits.
func (t *Tracker) StartsRecorded(recorded map[uint64]uint64) {
	asked, self := t.starts.asked, t.peers.Self
	t.starts = starts{ownRecorded: t.starts.ownRecorded || recorded[self.Store] == self.Incarnation}
	for _, p := range t.peers.All() {
		switch s := t.store(p.Store); {
		case s.unrecorded == 0 || s.unrecorded != asked[p.Store]:
		case s.unrecorded == recorded[p.Store]:
			s.unrecorded, s.recorded = 0, s.unrecorded
		default:
			t.discardAnswers(p.Store)
		}
	}
}
