package rejoin

import (
	"slices"
	"sort"

	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A replica need not hear from a recovery peer from which its store had parted: every disk that control
// admits has all that the store did with that peer. See package parting.

// parted reports whether r's disk has all that r has ever done with a recovery peer.
//
// The replica must have caught up in the process that parted, or in a later one. Otherwise that
// process may itself have begun with an old disk, and never have got back what only the peer has.
func (t *Tracker) parted(r Replica, peer uint64) bool {
	return slices.ContainsFunc(t.cfg.Partings, func(p *pb.Parting) bool {
		return (p.Peer == pb.EveryPeer || p.Peer == pb.StoreOf(peer)) && r.State.CaughtUpIn >= p.Incarnation
	})
}

// excused reports whether r may do without the answer of peer, which is one of voters.
// All the others must have answered, since only they can know of a move that came after the parting.
func (t *Tracker) excused(r Replica, peer uint64, voters []uint64, vouches func(peer uint64) bool) bool {
	silent := func(id uint64) bool { return id != r.ID && id != peer && (t.Lost(pb.StoreOf(id)) || !vouches(id)) }
	return t.parted(r, peer) && slices.Contains(voters, r.ID) && !slices.ContainsFunc(voters, silent)
}

// unexcusedPeers is for reports. It leaves out a recovery peer that is excused among all the possible members at once.
func (t *Tracker) unexcusedPeers(r Replica) []uint64 {
	ids := t.recoveryPeers(r)
	voters := append([]uint64{r.ID}, ids...)
	vouches := func(id uint64) bool { return t.vouches(r, id, r.State.Through) }
	return slices.DeleteFunc(ids, func(id uint64) bool { return t.excused(r, id, voters, vouches) })
}

// MarkCaughtUp sets CaughtUpIn if the replica has caught up and has applied all that its recovery peers had.
// Until then its log may hold a split, whose new ranges would inherit the mark without having caught up themselves.
// It reports whether that is a change, which the caller must save with the replica.
func (s *State) MarkCaughtUp(incarnation uint64, applied logstore.Position) bool {
	if !s.CaughtUp || applied.Before(s.Through) || s.CaughtUpIn == incarnation {
		return false
	}
	s.CaughtUpIn = incarnation
	return true
}

// A mark is the CaughtUpIn of a replica that was on the disk when this process began.
type mark struct {
	desc       *pb.Range
	caughtUpIn uint64
}

// Found must be told of each replica that the disk has at the start, in the order of their keys.
func (t *Tracker) Found(desc *pb.Range, s *State) {
	if len(t.cfg.Partings) > 0 {
		t.marks = append(t.marks, mark{desc, s.CaughtUpIn})
	}
}

// inheritMark is AfterSplit for an empty replica, whose split a snapshot may skip. A range that begins
// among the keys of a marked replica, and has a later version, did not exist when that replica was marked.
func (t *Tracker) inheritMark(r Replica, a Answer) {
	after := sort.Search(len(t.marks), func(i int) bool { return string(t.marks[i].desc.Start) > a.Start })
	if r.Desc != nil || after == 0 {
		return
	}
	if m := t.marks[after-1]; m.desc.Id != r.Range && m.desc.Version < a.Version && m.desc.Span().Contains([]byte(a.Start)) {
		r.State.CaughtUpIn = max(r.State.CaughtUpIn, m.caughtUpIn)
	}
}
