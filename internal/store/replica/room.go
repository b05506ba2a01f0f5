package replica

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/support"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// Every write takes room, a delete and a rollback too. So a client's write that frees no lock needs room on the leader's disk
// and on those of a quorum. What ends a lock is never refused: there are only so many, and garbage is not collected past them.

// A roomError refuses a write for lack of room. Like any overload, that may pass.
type roomError string

func (e roomError) Error() string { return string(e) }
func (roomError) Unwrap() error   { return ErrOverloaded }

const (
	errDiskFull    roomError = "the store's disk is nearly full: delete data, collect garbage or add stores"
	errQuorumFull  roomError = "too many of the range's stores have disks that are nearly full: delete data, collect garbage or add stores"
	errDiskSpent   roomError = "the store's disk is nearly full, and has no room even for deletes: collect garbage or add stores"
	errQuorumSpent roomError = "too many of the range's stores have disks that are nearly full, and have no room even for deletes: collect garbage or add stores"
)

func fullnessOf(room engine.Room) support.Fullness {
	switch room {
	case engine.Spent:
		return support.Spent
	case engine.Full:
		return support.Full
	default:
		return support.Roomy
	}
}

// lackOfRoom returns why c may not write to r unless it frees a lock, or nil.
func (sch *scheduler) lackOfRoom(r *replica, c *txn.Command) error {
	own := fullnessOf(sch.storage.room.level)
	// Disks of one size fill at about the same time. A leader that is nearly there does not end the first of them for the little that it could still take.
	outruns := sch.storage.room.level == engine.Short && slices.ContainsFunc(r.desc.Voters, func(id uint64) bool { return sch.peers.Full(id) && sch.peers.Alive(id) })
	switch {
	case own >= support.Spent:
		return errDiskSpent
	case !sch.storage.fits(len(sch.proposed)+c.Bytes, engine.Needed):
		return errDiskFull
	case own == support.Roomy && !outruns && sch.peers.HasRoom(r.desc, support.Full):
		return nil
	case !sch.peers.HasRoom(r.desc, support.Spent):
		return errQuorumSpent
	case !c.Puts && !c.Rollback:
		// The first part of the reserve is for deletes, which are the way to more room. A rollback follows each refusal, and would use it up.
		return nil
	case own == support.Full:
		return errDiskFull
	}
	return errQuorumFull
}
