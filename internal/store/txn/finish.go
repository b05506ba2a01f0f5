package txn

import (
	"fmt"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// These bound one step of ending a transaction's locks, since a few bytes of
// request may move megabytes of value.
const (
	maxResolvedLocks  = 4096
	maxCommittedBytes = 1 << 20
)

// Commit turns a transaction's locks on some distinct keys into versions. If
// their values are large it leaves some of the secondaries to the resolver.
func Commit(req *kvrpcpb.CommitRequest) Command {
	return Command{Keys: req.Keys, Eval: func(r *Range) Outcome { return r.commit(req) }}
}

func (r *Range) commit(req *kvrpcpb.CommitRequest) Outcome {
	e := &Effects{op: opCommit, start: timestamp.TS(req.StartVersion), ts: timestamp.TS(req.CommitVersion)}
	var holder *Holder
	decides := false
	for _, key := range req.Keys {
		if l := r.Table.heldBy(key, e.start); l != nil {
			if refusal := r.turnBack(l, e.ts); refusal != nil {
				return Outcome{Reply: &kvrpcpb.CommitResponse{Error: refusal}}
			}
			if e.Bytes < maxCommittedBytes || l.primary {
				e.add(Write{Key: key}, l.valueBytes)
			}
			holder, decides = l.holder, decides || l.primary
			continue
		}
		end, err := r.ending(key, e.start)
		switch {
		case err != nil:
			return Outcome{Err: err}
		case end.Kind != 0 && end.Kind != mvcc.Rollback:
			// An earlier try, or someone who met the lock, has committed it. This
			// may be a late copy of a try that was turned back, so its timestamp yields.
			e.ts = end.TS
		case e.ts <= r.Horizon:
			return Outcome{Err: ErrForgotten}
		default:
			why := fmt.Sprintf("TxnLockNotFound: transaction %d holds no lock on %q; it was rolled back", e.start, key)
			return Outcome{Reply: &kvrpcpb.CommitResponse{Error: &kvrpcpb.KeyError{Retryable: why}}}
		}
	}
	if holder != nil && !decides {
		// The primary has committed at e.ts, whatever becomes of this request. So the
		// feed may go up to there at once, a round of Raft before the locks are gone.
		holder.MinCommit = max(holder.MinCommit, e.ts)
	}
	return Outcome{Reply: &kvrpcpb.CommitResponse{CommitVersion: uint64(e.ts)}, Effects: unlessEmpty(e)}
}

// turnBack refuses to commit a primary at a timestamp that readers or the feed
// have been told it is above. A secondary is never refused: its fate is sealed.
func (r *Range) turnBack(l *lock, commit timestamp.TS) *kvrpcpb.KeyError {
	if !l.primary {
		return nil
	}
	least := max(l.leastCommit(), r.Resolved+1)
	if commit >= least {
		r.Leeway.admit(commit, r.Confirmed)
		return nil
	}
	// A timestamp that the last refusal had ruled out is a repeat, or a broken client's.
	// It says nothing of how slow the client is, and earns it no more time.
	if h := l.holder; commit >= h.refusedBelow {
		h.refusedBelow, h.heardAt, h.turnedBack = least, r.Now, min(h.turnedBack+1, maxTurnedBack)
		r.Leeway.turnedBack++
	}
	return &kvrpcpb.KeyError{CommitTsExpired: &kvrpcpb.CommitTsExpired{
		StartTs: uint64(l.holder.Start), AttemptedCommitTs: uint64(commit), Key: l.Key, MinCommitTs: uint64(least),
	}}
}

// Rollback removes a transaction's locks on some distinct keys, and bars it
// from locking them later.
func Rollback(req *kvrpcpb.BatchRollbackRequest) Command {
	return Command{Keys: req.Keys, Eval: func(r *Range) Outcome {
		e := &Effects{op: opRollback, start: timestamp.TS(req.StartVersion)}
		for _, key := range req.Keys {
			var end mvcc.Version
			var err error
			if r.Table.heldBy(key, e.start) == nil {
				end, err = r.ending(key, e.start)
			}
			switch {
			case err != nil:
				return Outcome{Err: err}
			case end.Kind == 0:
				e.Writes = append(e.Writes, Write{Key: key})
			case end.Kind != mvcc.Rollback:
				refusal := Abort("transaction %d cannot roll back: it committed at %d", e.start, end.TS)
				return Outcome{Reply: &kvrpcpb.BatchRollbackResponse{Error: refusal}, Certain: true}
			}
		}
		return Outcome{Reply: &kvrpcpb.BatchRollbackResponse{}, Effects: unlessEmpty(e)}
	}}
}

// Resolve finishes the locks of transactions whose fate the caller has learnt
// from their primaries: those on the request's keys, or else all in the range.
func Resolve(req *kvrpcpb.ResolveLockRequest) Command {
	fates := req.TxnInfos
	if req.StartVersion != 0 {
		fates = []*kvrpcpb.TxnInfo{{Txn: req.StartVersion, Status: req.CommitVersion}}
	}
	return Command{Keys: req.Keys, Eval: func(r *Range) Outcome {
		for _, fate := range fates {
			start := timestamp.TS(fate.Txn)
			if locks := r.locksOf(start, req.Keys); len(locks) > 0 {
				return r.finish(locks, start, timestamp.TS(fate.Status))
			}
		}
		return finished()
	}}
}

// Finish is Resolve for the feed, with a commit of zero for a rollback. It leaves alone
// any locks that began at start but name another primary.
func Finish(start timestamp.TS, primary string, commit timestamp.TS) Command {
	return Command{Eval: func(r *Range) Outcome {
		own := func(h *Holder) bool { return h.Start == start && string(h.Primary) == primary }
		if locks := r.Table.of(own, maxResolvedLocks); len(locks) > 0 {
			return r.finish(locks, start, commit)
		}
		return finished()
	}}
}

// finished is certain: at worst a deposed leader leaves a lock, which is met again.
func finished() Outcome { return Outcome{Reply: &kvrpcpb.ResolveLockResponse{}, Certain: true} }

// finish ends as many of the locks as fit one step.
func (r *Range) finish(locks []*lock, start, commit timestamp.TS) Outcome {
	e := &Effects{op: opCommit, start: start, ts: commit}
	for _, l := range locks {
		if commit == 0 {
			e.op = opRollback
			e.add(Write{Key: l.Key}, 0)
		} else if refusal := r.turnBack(l, commit); refusal != nil {
			return Outcome{Reply: &kvrpcpb.ResolveLockResponse{Error: refusal}}
		} else if e.Bytes < maxCommittedBytes || l.primary {
			e.add(Write{Key: l.Key}, l.valueBytes)
		}
	}
	return Outcome{Effects: e, Again: true}
}

func (r *Range) locksOf(start timestamp.TS, keys [][]byte) (locks []*lock) {
	if len(keys) == 0 {
		return r.Table.of(func(h *Holder) bool { return h.Start == start }, maxResolvedLocks)
	}
	for _, key := range keys {
		if l := r.Table.heldBy(key, start); l != nil {
			locks = append(locks, l)
		}
	}
	return locks
}
