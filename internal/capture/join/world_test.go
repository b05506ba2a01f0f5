package join

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	worldRanges = 3
	epoch       = timestamp.TS(1 << 40)
)

// A world is stores and an oracle that keep their rules, and the streams from them to one capture node.
// Each range has a store of its own.
type world struct {
	*rand.Rand
	now timestamp.TS
	// twoPhase, gaps and losses say which troubles this world has.
	twoPhase, gaps, losses bool

	ranges [worldRanges]*worldRange
	// locked has the transactions whose parts await a decision.
	locked [][]lockedPart
	open   sequence.Batch
	log    []sequence.Batch // On their way.
	// committed has every change. One that is stamped counts, whether or not its store has applied it.
	committed []change.Record
	unvouched timestamp.TS
}

type lockedPart struct {
	origin  sequence.Serial
	changes change.Block
}

type worldRange struct {
	id   int
	keys span.Span

	incarnation, serial uint64
	unsent              *pb.PartsFrame
	frames              []*pb.PartsFrame // On their way.

	// stamped are to be applied, and applied to be sent.
	stamped, applied []change.Record
	// lock is the min_commit_ts of a two-phase lock, or 0. The range is not resolved to guardEnd while it has one.
	lock, guardEnd timestamp.TS
	resolved       timestamp.TS
	// frontier is what capture has heard, and stuckUntil when it may hear more.
	frontier, stuckUntil timestamp.TS
}

func newWorld(seed uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), now: epoch}
	w.twoPhase, w.gaps, w.losses = w.IntN(3) > 0, w.IntN(2) > 0, w.IntN(2) > 0
	w.open = sequence.Batch{After: w.now, Complete: true}
	for i := range w.ranges {
		w.ranges[i] = &worldRange{id: i, keys: span.Prefix([]byte{byte('a' + i)}), incarnation: 1, resolved: w.now}
	}
	return w
}

// Checkpoint, Resolved and Unvouched make the world a Frontier.
func (w *world) Checkpoint() timestamp.TS { return w.Resolved(span.Span{}) }
func (w *world) Unvouched() timestamp.TS  { return w.unvouched }

func (w *world) Resolved(keys span.Span) timestamp.TS {
	oldest := timestamp.Max
	for _, r := range w.ranges {
		if r.keys.Overlaps(keys) {
			oldest = min(oldest, r.frontier)
		}
	}
	return oldest
}

func (w *world) next() timestamp.TS { w.now++; return w.now }

func (w *world) anyRange() *worldRange { return w.ranges[w.IntN(worldRanges)] }

func (w *world) write(r *worldRange, ts timestamp.TS, n int) change.Change {
	return change.Change{TS: ts, Key: fmt.Appendf(nil, "%s%d", r.keys.Start, n), Value: fmt.Append(nil, w.Uint64())}
}

// lockParts begins a sequenced transaction. Some of its parts have no key in the shard.
func (w *world) lockParts() {
	var txn []lockedPart
	for _, i := range w.Perm(worldRanges)[:1+w.IntN(worldRanges)] {
		r := w.ranges[i]
		r.serial++
		part := lockedPart{origin: sequence.Serial{Store: uint64(i), Incarnation: r.incarnation, Number: r.serial}}
		for n := range w.IntN(3) {
			part.changes = part.changes.Append(w.write(r, 0, n))
		}
		if r.unsent == nil {
			r.unsent = &pb.PartsFrame{Incarnation: r.incarnation, First: r.serial}
		}
		r.unsent.Sizes, r.unsent.Changes = append(r.unsent.Sizes, uint32(len(part.changes))), append(r.unsent.Changes, part.changes...)
		txn = append(txn, part)
	}
	w.locked = append(w.locked, txn)
}

func (w *world) sendParts(r *worldRange) {
	if r.unsent != nil && (!w.losses || w.IntN(100) > 0) {
		r.frames = append(r.frames, r.unsent)
	}
	r.unsent = nil
}

// restart has a store use the same serials for other parts.
func (w *world) restart(r *worldRange) {
	w.sendParts(r)
	r.incarnation, r.serial = r.incarnation+1, 0
}

// decide stamps or drops a transaction. An incomplete batch leaves the stamp out.
func (w *world) decide() {
	if len(w.locked) == 0 {
		return
	}
	i := w.IntN(len(w.locked))
	txn := w.locked[i]
	if w.locked = slices.Delete(w.locked, i, i+1); w.IntN(8) == 0 {
		return
	}
	commit, serials := w.next(), []sequence.Serial(nil)
	for _, part := range txn {
		r := w.ranges[part.origin.Store]
		for record := range part.changes.Stamp(commit).Records() {
			r.stamped, w.committed = append(r.stamped, record), append(w.committed, record)
		}
		serials = append(serials, part.origin)
	}
	if w.open.Complete {
		w.open.Add(sequence.Name{}, commit, serials)
	}
}

func (w *world) endBatch() {
	w.open.Fence = w.next()
	if !w.gaps || w.IntN(150) > 0 {
		w.log = append(w.log, w.open)
	}
	w.open = sequence.Batch{After: w.now, Complete: !w.gaps || w.IntN(150) > 0}
}

// lockTwoPhase takes a lock under a new guard, of the range's keys or of all.
func (w *world) lockTwoPhase(r *worldRange) {
	if r.lock != 0 || !w.twoPhase {
		return
	}
	g := sequence.Guard{Span: r.keys, Life: sequence.MaxGuardLife / time.Duration(1+w.IntN(4))}
	if w.IntN(5) == 0 {
		g.Span = span.Span{}
	}
	if w.open.Complete {
		w.open.Guards = append(w.open.Guards, g)
	}
	w.endBatch()
	r.guardEnd = w.now.Add(g.Life)
	r.lock = w.next()
}

// commitTwoPhase may commit far in the past, or far beyond the guard's end.
func (w *world) commitTwoPhase(r *worldRange) {
	if r.lock == 0 {
		return
	}
	ts := r.lock + timestamp.TS(w.Uint64N(uint64(w.now-r.lock+1)))
	record := change.Block(nil).Append(w.write(r, ts, 9)).First()
	r.lock, r.applied, w.committed = 0, append(r.applied, record), append(w.committed, record)
}

// resolve applies some stamps, perhaps pushes the lock, and raises the range as far as it may go.
func (w *world) resolve(r *worldRange) {
	n := len(r.stamped) - w.IntN(min(len(r.stamped), 2)+1)
	r.applied, r.stamped = append(r.applied, r.stamped[:n]...), r.stamped[n:]
	limit := w.now
	if len(r.stamped) > 0 {
		limit = r.stamped[0].TS() - 1
	}
	if r.lock != 0 {
		if w.IntN(2) == 0 {
			r.lock = w.next()
		}
		limit = min(limit, r.lock-1, r.guardEnd-1)
	}
	r.resolved = max(r.resolved, limit)
}

// take returns what a range has applied up to some timestamp.
func (r *worldRange) take(upTo timestamp.TS) (changes change.Block) {
	r.applied = slices.DeleteFunc(r.applied, func(record change.Record) bool {
		if record.TS() <= upTo {
			changes = changes.AppendRecord(record)
		}
		return record.TS() <= upTo
	})
	return changes
}

// work takes one random step of the cluster's.
func (w *world) work() {
	switch r, n := w.anyRange(), w.IntN(200); {
	case n < 25:
		w.now = w.now.Add(time.Duration(w.IntN(150)) * time.Millisecond)
	case n < 50:
		w.lockParts()
	case n < 90:
		w.sendParts(r)
	case n < 120:
		w.decide()
	case n < 145:
		w.endBatch()
	case n < 148:
		w.lockTwoPhase(r)
	case n < 153:
		w.commitTwoPhase(r)
	case n < 154:
		w.restart(r)
	case n < 155 && w.IntN(3) == 0:
		r.stuckUntil = w.now.Add(time.Duration(w.IntN(8000)) * time.Millisecond)
	default:
		w.resolve(r)
	}
}

// setFrontier sets that of all ranges.
func (w *world) setFrontier(to timestamp.TS) {
	for _, r := range w.ranges {
		r.frontier = to
	}
}
