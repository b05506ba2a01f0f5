package lockquota

import (
	"hash/maphash"

	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// markSeed keeps clients from choosing primaries whose marks collide.
var markSeed = maphash.MakeSeed()

// markOf returns a hash that stands for an ID, whose primary may be long.
func markOf(id txn.ID) uint64 { return maphash.Comparable(markSeed, id) }

// A claim is a transaction's locks in one range, for which some writer is charged. They may have gone since.
//
// The start alone does not name them. Anybody can take a lock with another's start, and keep it for an hour.
type claim struct {
	rangeID uint64
	start   timestamp.TS
	mark    uint64
}

func claimOf(e *txn.Effects, t *txn.Table) claim {
	return claim{rangeID: t.Led(), start: e.Start(), mark: markOf(e.ID())}
}

// heldIn reports whether t, which may be nil, has any of the locks.
func (c claim) heldIn(t *txn.Table) bool {
	return t != nil && t.HasHolder(c.start, func(id txn.ID) bool { return markOf(id) == c.mark })
}

// stands reports whether the claim's range has any of the locks, or may be about to.
func (q *Quota) stands(c claim) bool {
	return q.inFlightOf[c.start].Keys > 0 || c.heldIn(q.tables.Table(c.rangeID))
}
