package txn

import (
	"fmt"

	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/wire"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// An Anchor is the lowest lock of a part, with what its leader may do about the part. The part's other locks in the same
// range end with it. Those that a split has parted from it, or that outlive it, are pushed like any secondaries.
type Anchor struct {
	lock    *lock
	anchors []byte // Those of all parts, encoded.
	count   int
	// lift is awaiting, and then the stamp, for as long as this leader may act on a stamp. It is zero once the part is sealed.
	lift timestamp.TS
	// logged says that any leader may commit the part on the word of the log of decisions. See logged.go.
	logged bool
	stance Stance
}

const awaiting = timestamp.Max

func newAnchor(l *lock, e *Effects) *Anchor {
	a := &Anchor{lock: l, anchors: e.anchors, logged: e.logged}
	for in := wire.NewReader(e.anchors); in.More() && in.Err() == nil; in.Bytes() {
		a.count++
	}
	return a
}

// Sequenced reports whether the locks belong to a part.
func (id ID) Sequenced() bool { return id.Digest != "" }

// Anchor returns the anchor among the holder's locks, or nil.
func (h *Holder) Anchor() *Anchor { return h.anchor }

// Hold returns the timestamp below which the locks keep their range's resolved timestamp.
func (h *Holder) Hold() timestamp.TS {
	if h.anchor == nil {
		return h.minCommit
	}
	return max(h.minCommit, h.anchor.lift)
}

// Lift follows the effects that have locked a part, on the leader that proposed them and in the same term.
// The locks then hold nothing back, and the caller may vote for them once.
func (t *Table) Lift(e *Effects) *Anchor {
	a := t.lockOf(e.primary, ID{Start: e.start, Digest: e.digest}).anchor
	a.setLift(awaiting)
	return a
}

func (a *Anchor) setLift(lift timestamp.TS) {
	if a.lift = lift; a.lock.holder != nil {
		a.lock.holder.table.fix(a.lock.holder)
	}
}

// Holder returns the holder of the anchor's lock, or nil once the part has ended.
func (a *Anchor) Holder() *Holder { return a.lock.holder }

// Led reports whether the anchor is still locked, in a range that this store leads.
func (a *Anchor) Led() bool { return a.lock.holder != nil && a.lock.holder.Range() != 0 }

// Awaiting reports whether the part waits for the oracle's answer, and has not been sealed.
func (a *Anchor) Awaiting() bool { return a.lift == awaiting }

// Sealed reports whether this leader may not act on a stamp.
func (a *Anchor) Sealed() bool { return a.lift == 0 }

// Seal makes the part forget any stamp, and hold its range as two-phase locks do.
func (a *Anchor) Seal() { a.setLift(0) }

// Stamp gives its commit timestamp to a part that is awaiting. That decides nothing until the commit is replicated.
func (a *Anchor) Stamp(commit timestamp.TS) { a.setLift(commit) }

// Drop tells a part that is awaiting that no vote of its transaction is ever stamped.
func (a *Anchor) Drop() {
	a.lock.holder.Learn(Status{MinCommit: timestamp.Max, Decided: true})
	a.Seal()
}

// Recover decides a sealed part, from the answers of the other anchors. With zero, it rolls back. It then holds its
// range to the end, since a deposed leader may have asked after the commits had been collected as garbage.
func (a *Anchor) Recover(commit timestamp.TS) {
	if commit < a.lock.minCommit { // After a loss of data, the lock may be newer than the commit.
		a.lock.holder.Learn(disowned)
		return
	}
	a.lock.holder.Learn(Status{MinCommit: commit, Decided: true, Commit: commit})
}

// Others names the anchors of the transaction's other parts.
func (a *Anchor) Others() []ID {
	own, others := a.lock.holder.ID, make([]ID, 0, a.count)
	in := wire.NewReader(a.anchors)
	for range a.count {
		if key := string(in.Bytes()); key != own.Primary {
			others = append(others, ID{Start: own.Start, Primary: key, Digest: own.Digest})
		}
	}
	return others
}

// Conclude ends a part that has been stamped or decided, or is refusing. Its reply is for the part's client.
func Conclude(a *Anchor) Command {
	return Command{Kind: Continues, Start: a.lock.holder.Start, Keys: [][]byte{a.lock.Key}, Eval: func(r *Range) Outcome {
		h := a.lock.holder
		if h == nil || h.table != r.Table || a.Sealed() && !h.decided && a.stance != Refusing {
			return Outcome{Err: ErrInDoubt}
		}
		locks, commit := r.oldest(h), max(a.lift, h.commit)
		if commit == 0 {
			return Outcome{Reply: Dropped(), Effects: r.step(locks, h.Start, 0)}
		}
		if commit <= r.Resolved {
			panic(fmt.Sprintf("txn: %d was stamped %d, but its locks were resolved to %d", h.Start, commit, r.Resolved))
		}
		if wait := r.awaitEarlierSharers(locks, commit); wait != nil {
			return Outcome{Wait: wait}
		}
		return Outcome{Reply: committedAt(commit), Effects: r.step(locks, h.Start, commit)}
	}}
}

// lowestStamp returns a timestamp below which the locks of a part will not commit.
func (r *Range) lowestStamp(h *Holder) timestamp.TS {
	if h.commit != 0 { // A merge may since have lowered its bound.
		return h.commit
	}
	if h.anchor != nil && h.anchor.Awaiting() {
		return max(h.minCommit, r.Sequenced+1)
	}
	return h.Hold()
}

// awaitEarlierSharers keeps the commits of a shared key in timestamp order. It returns a wait
// if another lock on one of the keys might commit below commit, and later in the log.
func (r *Range) awaitEarlierSharers(locks []*lock, commit timestamp.TS) *Wait {
	for _, own := range locks {
		if !own.shared {
			return nil
		}
		for l := r.Table.locks.get(own.Key); l != nil; l = l.next {
			r.Examined++
			rolledBack := l.holder.decided && l.holder.commit == 0
			if l != own && !rolledBack && !l.aheadInLog && r.lowestStamp(l.holder) < commit {
				own.holder.behindStuck = r.stuck(l.holder)
				// At the next tick, all who wait can follow one another into the log.
				return waitFor(l, 0).Wait
			}
		}
	}
	return nil
}

// awaitPart returns what a read at ts must wait for before it passes the lock of a part, or nil.
// Its client is never told of the lock, since it could do nothing about it.
func (r *Range) awaitPart(l *lock, ts timestamp.TS) *Wait {
	if ts == timestamp.Max && r.Came != 0 {
		ts = r.Came
	}
	switch h := l.holder; {
	case h.minCommit == timestamp.Max || r.lowestStamp(h) > ts:
		return nil
	case h.anchor == nil && !l.releasing:
		return &Wait{Key: l.Key, Owner: h.Start, AtMost: pushWait, Push: h}
	case h.anchor != nil && h.anchor.Awaiting():
		return &Wait{Fence: true}
	}
	return waitFor(l, pushWait).Wait
}

// pushAnchor is [Range.Push] for a sequenced transaction. To a question, a rollback means only that this
// anchor has not committed and will act on no stamp. To any other push, it is the transaction's outcome.
func (r *Range) pushAnchor(p Push) Pushed {
	key, undecided := []byte(p.Primary), Status{MinCommit: noBound}
	if l := r.Table.lockOf(key, p.ID); l != nil && l.anchor != nil {
		switch h := l.holder; {
		case h.commit != 0:
			return Pushed{Status: Status{MinCommit: h.commit, Decided: true, Commit: h.commit}}
		case !p.Question:
			return Pushed{Status: Status{MinCommit: r.lowestStamp(h), Decided: h.minCommit == timestamp.Max}}
		case l.releasing && !h.decided: // Its stamp is in flight.
			return Pushed{Status: undecided}
		case l.anchor.logged && !h.decided:
			return Pushed{Status: Status{MinCommit: noBound, Willing: l.anchor.stance == Willing && !l.anchor.First()}}
		}
		return Pushed{Status: disowned, Seal: l.anchor}
	}
	tooOld := p.Start <= r.Table.barred
	undecided.Decided = tooOld
	if r.untouchedSince(key, p.Start) {
		return Pushed{Status: undecided, Abandoned: !tooOld}
	}
	return Pushed{Abandoned: !tooOld, Read: func(cursor *mvcc.Cursor) Status {
		switch rec := readRecord(cursor, key, p.Start); {
		case rec.digest == p.Digest:
			return Status{MinCommit: rec.stamp, Decided: true, Commit: rec.stamp}
		case rec.barsAnchor():
			return disowned
		}
		return undecided
	}}
}

// barAnchor is [Expire] for a sequenced transaction. It makes sure that an anchor that is not locked never will be.
func (r *Range) barAnchor(id ID, keys [][]byte) Outcome {
	if l := r.Table.lockOf(keys[0], id); l != nil && l.anchor != nil || id.Start <= r.Table.barred {
		return finished()
	}
	past := r.records(keys, id.Start)
	if past.of(keys[0]).barsAnchor() && id.Start > r.Horizon {
		return past.close(finished())
	}
	return past.close(Outcome{Effects: r.forbidAnchor(id.Start, keys[0])})
}

// awaitOwnPart makes a two-phase command wait if it names a part that has a lock on key. The part ends by itself.
func (r *Range) awaitOwnPart(key []byte, start timestamp.TS) *Wait {
	for l := r.Table.locks.get(key); l != nil; l = l.next {
		if l.holder.Start == start && l.holder.Sequenced() {
			return waitFor(l, maxLockWait).Wait
		}
	}
	return nil
}
