package txn

// A part is stuck if its end waits for a range that does not answer. One that shares a key with it commits in its other
// ranges, and can then neither roll back nor end here. So it is stuck too, with all its keys.

// stuck reports whether a part has been in doubt for more than a moment, or waits for one that is stuck.
func (r *Range) stuck(h *Holder) bool {
	inDoubt := !h.decided && (h.anchor == nil || h.anchor.Sealed())
	return h.behindStuck || inDoubt && r.Now >= h.since+maxLockWait
}

// contagious returns the stuck locks that a blind part may not join. It may join them
// if that makes no further key stuck, and if the range has few transactions open.
func (r *Range) contagious(writes []Write) (locks []*lock) {
	for _, w := range writes {
		for l := r.Table.locks.get(w.Key); l != nil; l = l.next {
			if r.stuck(l.holder) {
				locks = append(locks, l)
				break
			}
		}
	}
	if len(locks) == len(writes) && len(r.Table.holders) < maxSharers {
		return nil
	}
	return locks
}
