package rejoin

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A replica need not hear from a recovery peer from which its store had parted: every disk that control
// admits has all that the store did with that peer. See package parting. Two more things must hold.
//
// The replica must have caught up in the process that parted, or in a later one. Otherwise that
// process may itself have begun with an old disk, and never have got back what only the peer has.
//
// And every other voter must cover the peer. A leader may commit an entry that its two followers have
// synced before it has synced that itself. If it then crashes, only the peer and this store have
// the entry, and this store may have taken it after the parting.

// A cover is a recovery peer's word that a log which reaches end has every entry that it committed with the help of voter.
type cover struct {
	voter uint64
	end   logstore.Position
}

// parted reports whether r's disk has all that r has ever done with a recovery peer.
func (t *Tracker) parted(r Replica, peer uint64) bool {
	return slices.ContainsFunc(t.cfg.Partings, func(p *pb.Parting) bool {
		return (p.Peer == pb.EveryPeer || p.Peer == pb.StoreOf(peer)) && r.State.CaughtUpIn >= p.Incarnation
	})
}

// Covers returns the voters with whose help r has committed nothing that its log now lacks.
func (t *Tracker) Covers(r Replica) []uint64 {
	return slices.DeleteFunc(slices.Clone(r.Desc.GetVoters()), func(id uint64) bool { return !r.State.CaughtUp && !t.parted(r, id) })
}

// noteCovers keeps the shortest log with which the peer has covered each voter.
func (l *peerLog) noteCovers(voters []uint64, end logstore.Position) {
	for _, id := range voters {
		if !l.covers(id, end) {
			l.covered = append(slices.DeleteFunc(l.covered, func(c cover) bool { return c.voter == id }), cover{id, end})
		}
	}
}

// covers is false for the nil log of a peer that has not answered.
func (l *peerLog) covers(voter uint64, end logstore.Position) bool {
	return l != nil && slices.ContainsFunc(l.covered, func(c cover) bool { return c.voter == voter && !end.Before(c.end) })
}

// excused reports whether peer, which is one of voters, can have no entry beyond end that r has helped to commit.
func (t *Tracker) excused(r Replica, peer uint64, voters []uint64, end logstore.Position) bool {
	uncovered := func(id uint64) bool { return id != r.ID && id != peer && !r.State.logOf(id).covers(peer, end) }
	return t.parted(r, peer) && slices.Contains(voters, r.ID) && !slices.ContainsFunc(voters, uncovered)
}

// wantsCover reports whether another answer from a recovery peer could excuse one that is silent.
func (t *Tracker) wantsCover(r Replica, from uint64, end logstore.Position) bool {
	return len(t.cfg.Partings) > 0 && slices.ContainsFunc(t.recoveryPeers(r), func(id uint64) bool {
		return id != from && t.parted(r, id) && !t.vouches(r, id, end) && !r.State.logOf(from).covers(id, end)
	})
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

// unexcusedPeers is for reports. It leaves out the recovery peers that are excused among all the possible members at once.
func (t *Tracker) unexcusedPeers(r Replica, end logstore.Position) []uint64 {
	ids := t.recoveryPeers(r)
	voters := append([]uint64{r.ID}, ids...)
	return slices.DeleteFunc(ids, func(id uint64) bool { return t.excused(r, id, voters, end) })
}
