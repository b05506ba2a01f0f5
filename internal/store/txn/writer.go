package txn

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Anyone who meets a lock learns its transaction's start, and the protocol lets anyone end it. If a store
// took every client's word for a secondary, one writer could tear another's commit. If it asked the
// primary every time, each commit would cost a call between two stores. So it takes the word of the
// writer that took the lock, who can harm only itself, and for all others it asks the primary.
//
// That is only for pushable locks, whose clients end a secondary only once the primary's store has acknowledged the same end.
// The others let a program end secondaries while the reply to its primary's commit is lost, so their word is never taken.

// A Writer names the sender of a request, as far as a store can tell senders apart.
// Zero is a sender that is like no other, and not even like itself.
type Writer uint64

// An Origin names the host from which a request came. Zero is one that is not known, and is lent nothing.
type Origin uint64

// An Owner names who took a lock, by its certificate and the secret that our own writers send. It is the
// same on every store and at all times, and zero for a writer that has neither.
//
// Only the client knows when all of a transaction's keys are locked, so nobody else may commit its primary.
// An impostor can still lock that key first, and commit its own lock. So the commit of a primary is
// signed, and a lock whose primary has another owner is rolled back.
type Owner uint64

func (o Owner) signature() []byte { return binary.BigEndian.AppendUint64(nil, uint64(o)) }

// forged reports whether it was not id's owner that committed its primary at commit. At or below the horizon the
// signature may have been collected, but no lock is left there that the commit could take along.
func forged(c *mvcc.Cursor, id ID, commit, horizon timestamp.TS) bool {
	return id.Owner != 0 && commit > horizon && !bytes.Equal(c.Signature([]byte(id.Primary), commit), id.Owner.signature())
}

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

// unvouched returns the first of some locks that a request by a writer may not end until a push has
// brought its primary's word, or nil. along says whether it ends a transaction's primary in the same entry.
func unvouched(locks []*lock, along func(ID) bool, by Writer) *lock {
	var vouched []*Holder
	for _, l := range locks {
		h := l.holder
		switch {
		case l.primary || h.decided || h.pushable && by != 0 && l.writer == by || slices.Contains(vouched, h):
		case along(h.ID):
			vouched = append(vouched, h)
		default:
			return l
		}
	}
	return nil
}

func primariesAmong(locks []*lock) func(ID) bool {
	return func(id ID) bool {
		return slices.ContainsFunc(locks, func(l *lock) bool { return l.primary && l.holder.ID == id })
	}
}

func namedIn(keys [][]byte) func(ID) bool {
	return func(id ID) bool {
		return slices.ContainsFunc(keys, func(key []byte) bool { return string(key) == id.Primary })
	}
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
