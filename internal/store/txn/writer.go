package txn

import (
	"bytes"
	"slices"
)

// Anyone who meets a lock learns its transaction's start, and the protocol lets anyone end it. If a store
// took every client's word for a secondary, one writer could tear another's commit. If it asked the
// primary every time, each commit would cost a call between two stores. So it takes the word of the
// writer that took the lock, who can harm only itself, and for all others it asks the primary.

// A Writer names the sender of a request, as far as a store can tell senders apart.
// Zero is a sender that is like no other, and not even like itself.
type Writer uint64

// Credit records that w sent the prewrite whose effects have just been applied.
func (t *Table) Credit(e *Effects, w Writer) {
	for _, write := range e.Writes {
		if l := t.heldBy(write.Key, e.start); l != nil {
			l.writer = w
		}
	}
}

// forgetWriters follows a time in which another leader may have acknowledged the locks to
// other writers, or promised the feed more of them than this one knows.
func (t *Table) forgetWriters() {
	for _, h := range t.holders {
		for _, l := range h.locks {
			l.writer = 0
		}
	}
}

// unvouched returns the first of some locks that the request may not end until a push has
// brought its primary's word, or nil. The request ends the keys of along in the same entry.
func (r *Range) unvouched(locks []*lock, along [][]byte) *lock {
	var vouched []*Holder
	for _, l := range locks {
		h := l.holder
		switch {
		case l.primary || h.decided || r.Writer != 0 && l.writer == r.Writer || slices.Contains(vouched, h):
		case slices.ContainsFunc(along, func(key []byte) bool { return string(key) == h.Primary }):
			vouched = append(vouched, h)
		default:
			return l
		}
	}
	return nil
}

func primariesAmong(locks []*lock) (keys [][]byte) {
	for _, l := range locks {
		if l.primary {
			keys = append(keys, l.Key)
		}
	}
	return keys
}

// askPrimary waits for the word of l's primary.
func askPrimary(l *lock) Outcome {
	out := waitFor(l, maxLockWait)
	out.Wait.Push = l.holder
	return out
}

// repeats reports whether a prewrite of w would take the very lock that l is.
func (l *lock) repeats(w Write, primary []byte) bool {
	return l.kind == w.kind && bytes.Equal(l.value, w.value) && l.holder.Primary == string(primary)
}
