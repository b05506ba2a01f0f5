package txn

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/store/wire"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// This file takes the locks of a sequenced transaction, and anchor.go ends them. Package parts describes the protocol.
//
// A part's locks conflict with two-phase locks, but no two-phase command can end or extend them, even with the same start.
// Their versions have no start timestamp, so no two-phase transaction can take one for its own commit.

// maxSharers is about how many blind parts may have a lock on one key at once.
const maxSharers = 256

// ErrInDoubt says that the outcome of a part is not known here. Its client must send it again.
var ErrInDoubt = errors.New("the transaction's outcome is not known yet")

var errReadTooOld = errors.New("the transaction has read at or below the garbage-collection horizon")

// A Part is one range's share of a sequenced transaction, as its client has sent it.
type Part struct {
	req *kvrpcpb.PrewriteRequest
	// readAt is the timestamp at which the transaction has read. Nothing conflicts with one that is blind.
	readAt       timestamp.TS
	blind        bool
	anchors      []byte // Encoded.
	index, count uint8
	digest       string // Empty until it is needed.
}

// digestBy returns the hash that, with the start, names the transaction. Different lists of anchors make different transactions.
func (p *Part) digestBy(owner Owner) string {
	if p.digest == "" {
		sum := sha256.Sum256(append(wire.AppendUints(make([]byte, 0, 256), uint64(owner), p.req.StartVersion), p.anchors...))
		p.digest = string(sum[:])
	}
	return p.digest
}

// Name returns the name under which the oracle knows the part.
func (p *Part) Name(owner Owner) sequence.Part {
	name := sequence.Part{Name: sequence.Name{Start: timestamp.TS(p.req.StartVersion)}, Index: p.index, Count: p.count}
	copy(name.Digest[:], p.digestBy(owner))
	return name
}

// Alone reports whether the part is its transaction's only one.
func (p *Part) Alone() bool { return p.count == 1 }

// IsPart reports whether a prewrite is a part.
func IsPart(req *kvrpcpb.PrewriteRequest) bool { return req.MaxCommitTs == sequence.Marker }

// CheckPart refuses a part that is malformed or too large. Its size is the Bytes of its command.
func CheckPart(req *kvrpcpb.PrewriteRequest, size int) *kvrpcpb.KeyError {
	if len(req.Secondaries) > sequence.MaxParts || len(req.Mutations) > sequence.MaxWrites || size > sequence.MaxBytes {
		return Abort("a sequenced transaction may have %d parts, each of %d keys and %d KiB: commit this one in two phases",
			sequence.MaxParts, sequence.MaxWrites, sequence.MaxBytes>>10)
	}
	for i := 1; i < len(req.Secondaries); i++ {
		if bytes.Compare(req.Secondaries[i-1], req.Secondaries[i]) >= 0 {
			return Abort("a part's secondaries must list each anchor of its transaction once, in ascending order")
		}
	}
	_, listed := slices.BinarySearchFunc(req.Secondaries, req.PrimaryLock, bytes.Compare)
	var lowest []byte
	for _, m := range req.Mutations {
		if m.Op != kvrpcpb.Op_CheckNotExists && (lowest == nil || bytes.Compare(m.Key, lowest) < 0) {
			lowest = m.Key
		}
	}
	switch {
	case !listed:
		return Abort("a part's primary_lock must be among the anchors that its secondaries list")
	case len(req.Mutations) > 0 && !bytes.Equal(lowest, req.PrimaryLock):
		return Abort("a part's primary_lock must be the lowest key that it locks, and CheckNotExists takes no lock")
	case req.ForUpdateTs > req.StartVersion && req.ForUpdateTs != sequence.Blind:
		return Abort("a part's for_update_ts is the timestamp at which its transaction has read, and cannot be above its start")
	}
	return nil
}

// Prepare locks a part that has passed [CheckPart]. The caller must then vote, and has no reply until the part has ended.
// A part with no mutations is a cancel: it makes sure that the anchor never will be locked, unless it has been.
// A cancel that comes too late, and a copy of a part, wait for the transaction's outcome.
func Prepare(req *kvrpcpb.PrewriteRequest) Command {
	c := Prewrite(req)
	index, _ := slices.BinarySearchFunc(req.Secondaries, req.PrimaryLock, bytes.Compare)
	p := &Part{req: req, readAt: min(cmp.Or(timestamp.TS(req.ForUpdateTs), c.Start), c.Start), index: uint8(index), count: uint8(len(req.Secondaries))}
	p.blind = req.ForUpdateTs == sequence.Blind &&
		!slices.ContainsFunc(req.Mutations, func(m *kvrpcpb.Mutation) bool { return m.Op != kvrpcpb.Op_Put && m.Op != kvrpcpb.Op_Del })
	p.anchors = make([]byte, 0, 96)
	for _, key := range req.Secondaries {
		if c.Bytes += len(key); c.Bytes <= sequence.MaxBytes {
			p.anchors = wire.AppendBytes(p.anchors, key)
		}
	}
	anchor := [][]byte{req.PrimaryLock}
	if len(req.Mutations) == 0 {
		c.Kind, c.Bars, c.Keys = Continues, true, anchor
	}
	keys, start := c.Keys, c.Start
	c.Part, c.Shares, c.Latest, c.Eval = p, p.blind, start, func(r *Range) Outcome {
		id := ID{Start: start, Digest: p.digestBy(r.Owner)}
		if wait := r.awaitOwnPart(req.PrimaryLock, start); wait != nil { // Whatever its digest: see earlierOutcome.
			return Outcome{Wait: wait}
		}
		past := r.records(anchor, start)
		out, ended := r.earlierOutcome(req.PrimaryLock, id, past.of(req.PrimaryLock))
		switch {
		case errors.Is(out.Err, ErrForgotten) && len(req.Mutations) > 0 && start > r.Horizon && start < r.First:
			out = r.refuseEarlier() // This speaks only of this copy. A client that has lost another sends a cancel.
		case ended:
		case len(req.Mutations) == 0:
			out = Outcome{Reply: Dropped(), Effects: r.forbidAnchor(start, req.PrimaryLock), Idle: req.PrimaryLock}
		default:
			sinceRead := r.records(keys, p.readAt)
			out = sinceRead.close(r.lockPart(p, &sinceRead))
		}
		return past.close(out)
	}
	return c
}

// Dropped returns the reply to a part whose transaction never will commit.
func Dropped() *kvrpcpb.PrewriteResponse { return refusePart(sequence.Dropped) }

// Unavailable returns the reply to a part that the store cannot vote for.
func Unavailable() *kvrpcpb.PrewriteResponse { return refusePart(sequence.Unavailable) }

func refusePart(reasons ...string) *kvrpcpb.PrewriteResponse {
	reply := &kvrpcpb.PrewriteResponse{}
	for _, why := range reasons {
		reply.Errors = append(reply.Errors, &kvrpcpb.KeyError{Retryable: why})
	}
	return reply
}

func committedAt(stamp timestamp.TS) *kvrpcpb.PrewriteResponse {
	return &kvrpcpb.PrewriteResponse{OnePcCommitTs: uint64(stamp)}
}

// earlierOutcome answers for an anchor that is not locked, if it may have been. An anchor is never locked twice.
func (r *Range) earlierOutcome(anchor []byte, id ID, rec record) (out Outcome, ended bool) {
	switch {
	case rec.digest == id.Digest:
		return Outcome{Reply: committedAt(rec.stamp), Certain: true}, true
	case r.forgot(id.Start):
		return Outcome{Err: ErrForgotten}, true
	case rec.stamp != 0: // That was an impostor, or this very writer under another name.
		return Outcome{Err: ErrCommittedApart}, true
	case rec.barsAnchor():
		return Outcome{Reply: Dropped(), Certain: true, Idle: anchor}, true
	}
	return Outcome{}, false
}

// barsAnchor reports whether no part with the record's start can lock its key as an anchor.
// Another transaction's commit does not show that, since the part may be blind.
func (rec record) barsAnchor() bool { return rec.rolledBack || rec.commit != 0 || rec.stamp != 0 }

// noDigest is the digest of no lock.
var noDigest = string(make([]byte, sha256.Size))

// forbidAnchor returns the effects that bar an anchor. Anyone can name another's start, so they leave any lock on the key alone.
func (r *Range) forbidAnchor(start timestamp.TS, anchor []byte) *Effects {
	e := r.bar(start, anchor)
	e.digest = noDigest
	return e
}

// lockPart checks a part for conflicts since its transaction has read, and locks all its keys or none.
func (r *Range) lockPart(p *Part, past *records) Outcome {
	req, start := p.req, timestamp.TS(p.req.StartVersion)
	switch {
	case p.readAt < r.First:
		return r.refuseEarlier()
	case p.readAt <= r.Horizon:
		return Outcome{Reply: BeginAgain(errReadTooOld), Certain: true}
	}
	e := &Effects{
		op: opLock, start: start, ts: max(start, r.Fence) + 1, ttlMillis: ttlFor(maxSilence, start, r.Fence), primary: req.PrimaryLock,
		digest: p.digest, anchors: p.anchors, shared: p.blind, Questions: sequence.Questions(int(p.count)), Writes: make([]Write, 0, len(req.Mutations)),
	}
	var inTheWay []*lock
	for _, m := range req.Mutations {
		if p.blind && !r.untouchedSince(m.Key, r.Fence+1) {
			// The vote's floor must cover the key's newest version, which a later oracle than the session's may have stamped.
			return Outcome{Wait: &Wait{Fence: true}}
		}
		if !p.blind {
			if rec := past.of(m.Key); rec.commit != 0 || rec.winner.Kind != 0 {
				return conflict(req, m.Key, rec.winner.Start, max(rec.commit, rec.winner.TS))
			}
		}
		if l := r.Table.locks.get(m.Key); l != nil && (!p.blind || !r.mayShare(l, start)) {
			inTheWay = append(inTheWay, l)
			continue
		}
		if refusal := checkAbsent(m, past); refusal != nil {
			return Outcome{Reply: refusal}
		}
		if m.Op != kvrpcpb.Op_CheckNotExists {
			e.add(writeOf(m), len(m.Value)+len(req.PrimaryLock))
		}
	}
	if p.blind && len(inTheWay) == 0 {
		inTheWay = r.contagious(e.Writes)
	}
	switch e.Bytes += len(e.anchors); {
	case len(inTheWay) == 0:
		return Outcome{Effects: e}
	case p.blind:
		return r.queue(p, inTheWay)
	}
	return r.contend(req, inTheWay)
}

// mayShare reports whether a blind part may add its lock to those of a key, given the first.
func (r *Range) mayShare(first *lock, start timestamp.TS) bool {
	sharers := 0
	for l := first; l != nil; l = l.next {
		if sharers++; !l.shared || l.holder.Start == start {
			return false
		}
	}
	r.Examined += sharers
	return sharers < maxSharers
}

// queue is contend for a blind part, which has no conflict to report. Where it may not wait,
// it is dropped. Its client then sends it again with a later start, which may.
func (r *Range) queue(p *Part, locks []*lock) Outcome {
	// A transaction of one part holds no lock while it waits, so nobody can be waiting for it.
	if h := locks[0].holder; p.Alone() && !r.Impatient && (h.Sequenced() || r.Now < h.since+maxLockWait) {
		return waitFor(locks[0], maxLockWait/2)
	}
	out := r.contend(p.req, locks)
	if reply, _ := out.Reply.(*kvrpcpb.PrewriteResponse); reply != nil && (reply.Errors[0].Conflict != nil || locks[0].holder.Sequenced()) {
		// That reply is final, and another copy of the part may be on its way.
		return Outcome{Reply: refusePart(sequence.Dropped, sequence.Contended), Effects: r.forbidAnchor(timestamp.TS(p.req.StartVersion), p.req.PrimaryLock), Lost: out.Lost}
	}
	return out
}
