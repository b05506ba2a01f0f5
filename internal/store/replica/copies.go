package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A snapshot is of use only with the entries that follow it. So those are kept apart from the limit
// on logs, within Limits.CopyBytes. At that limit the range takes no new locks until its follower has
// caught up, which it then must, however slow its link and however busy the range.

const (
	// copyPatience is how long a follower that has its snapshot may take no entry, and still be waited for.
	copyPatience = 15 * time.Second
	// A follower that writers wait for has caught up once it lags by under maxCopyLag. It may never
	// have the very last entry, since each prewrite that is refused is followed by a rollback.
	maxCopyLag = 500 * time.Millisecond
)

var errCopying = fmt.Errorf("%w: the range is written faster than a new replica of it can be filled", ErrOverloaded)

// A rangeCopy lasts from the opening of a snapshot until its follower has caught up.
type rangeCopy struct {
	Transfer
	r *replica
	// has is the last entry that the follower has, or will have with the snapshot.
	has       uint64
	installed bool
	movedAt   time.Duration
	holding   bool // It keeps the range from taking locks.
	// goal is what the leader had applied, maxCopyLag before dueAt.
	goal  uint64
	dueAt time.Duration
}

func (h *Host) beginCopy(r *replica, t Transfer) {
	h.endCopy(t)
	h.copies = append(h.copies, &rangeCopy{Transfer: t, r: r, has: r.applied})
}

func (h *Host) endCopy(t Transfer) {
	h.copies = slices.DeleteFunc(h.copies, func(c *rangeCopy) bool { return c.Transfer == t })
}

func (h *Host) copySent(t Transfer, installed bool) {
	if !installed {
		h.endCopy(t)
	} else if i := slices.IndexFunc(h.copies, func(c *rangeCopy) bool { return c.Transfer == t }); i >= 0 {
		h.copies[i].installed, h.copies[i].movedAt = true, h.clock.Now
	}
}

// copyIsOver also notes how far c has got.
func (h *Host) copyIsOver(c *rangeCopy) bool {
	r := c.r
	if r.gone || r.leader == nil || r.leader.term != c.term || !slices.Contains(r.desc.Replicas(), c.To) {
		return true
	}
	match := r.progress(c.To).Match
	if match > c.has {
		c.has, c.movedAt = match, h.clock.Now
	}
	if c.holding && h.clock.Now >= c.dueAt {
		if c.dueAt != 0 && match >= c.goal {
			return true
		}
		c.goal, c.dueAt = r.applied, h.clock.Now+maxCopyLag
	}
	return match >= r.applied || c.installed && h.clock.Now-c.movedAt > copyPatience
}

// copied returns the ranges that are being copied, the longest log first, and the size of their logs.
func (h *Host) copied() (ranges []*replica, bytes int) {
	for _, c := range h.copies {
		if !slices.Contains(ranges, c.r) {
			ranges, bytes = append(ranges, c.r), bytes+c.r.log.Bytes
		}
	}
	slices.SortStableFunc(ranges, func(a, b *replica) int { return cmp.Compare(b.log.Bytes, a.log.Bytes) })
	return ranges, bytes
}

// tendCopies is their tick.
func (h *Host) tendCopies() {
	h.copies = slices.DeleteFunc(h.copies, h.copyIsOver)
	ranges, bytes := h.copied()
	if bytes <= h.limits.CopyBytes {
		return
	}
	for _, r := range ranges {
		unwanted := r.applied
		for _, c := range h.copies {
			if c.r == r {
				unwanted = min(unwanted, c.has)
			}
		}
		if !r.gone {
			h.logBytes -= r.log.Forget(unwanted)
		}
	}
	ranges, bytes = h.copied()
	if bytes > 2*h.limits.CopyBytes {
		// Ends of transactions cannot be refused. If they alone fill the room, the copy must begin again.
		h.copies = slices.DeleteFunc(h.copies, func(c *rangeCopy) bool { return c.r == ranges[0] })
	} else if bytes > h.limits.CopyBytes {
		for _, c := range h.copies {
			c.holding = c.holding || c.r.log.Bytes >= bytes/len(ranges)
		}
	}
}

func (h *Host) heldForCopy(r *replica) bool {
	return slices.ContainsFunc(h.copies, func(c *rangeCopy) bool { return c.r == r && c.holding })
}
