package txn

import (
	"hash/maphash"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// markSeed keeps clients from choosing primaries whose marks collide.
var markSeed = maphash.MakeSeed()

// mark stands for an ID, whose primary may be long.
func (id ID) mark() uint64 { return maphash.Comparable(markSeed, id) }

// A claim is a transaction's locks in one range, for which some writer is charged. They may have gone since.
//
// The start alone does not name them. Anybody can take a lock with another's start, and keep it for an hour.
type claim struct {
	rangeID uint64
	start   timestamp.TS
	mark    uint64
}

func claimOf(e *Effects, t *Table) claim {
	return claim{rangeID: t.led, start: e.start, mark: ID{e.start, string(e.primary), e.owner}.mark()}
}

// heldIn reports whether t, which may be nil, has any of the locks.
func (c claim) heldIn(t *Table) bool {
	if t == nil {
		return false
	}
	for h := t.byStart[c.start]; h != nil; h = h.sibling {
		if h.mark() == c.mark {
			return true
		}
	}
	return false
}

// stands reports whether the claim's range has any of the locks, or may be about to.
func (q *Quota) stands(c claim, tableOf func(rangeID uint64) *Table) bool {
	return q.inFlightOf[c.start].Keys > 0 || c.heldIn(tableOf(c.rangeID))
}
