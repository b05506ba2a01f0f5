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
	if h := l.holder; commit != h.refused { // One request is evaluated more than once.
		h.refused, h.heardAt, h.turnedBack = commit, r.Now, min(h.turnedBack+1, maxTurnedBack)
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
			e := &Effects{op: opCommit, start: timestamp.TS(fate.Txn), ts: timestamp.TS(fate.Status)}
			if e.ts == 0 {
				e.op = opRollback
			}
			for _, l := range r.locksOf(e.start, req.Keys) {
				if e.op == opCommit {
					if refusal := r.turnBack(l, e.ts); refusal != nil {
						return Outcome{Reply: &kvrpcpb.ResolveLockResponse{Error: refusal}}
					}
				}
				if e.op == opRollback {
					e.add(Write{Key: l.Key}, 0)
				} else if e.Bytes < maxCommittedBytes || l.primary {
					e.add(Write{Key: l.Key}, l.valueBytes)
				}
			}
			if len(e.Writes) > 0 {
				return Outcome{Effects: e, Again: true}
			}
		}
		// At worst a deposed leader leaves a lock, which the client meets again.
		return Outcome{Reply: &kvrpcpb.ResolveLockResponse{}, Certain: true}
	}}
}

func (r *Range) locksOf(start timestamp.TS, keys [][]byte) (locks []*lock) {
	if len(keys) == 0 {
		return r.Table.of(start, maxResolvedLocks)
	}
	for _, key := range keys {
		if l := r.Table.heldBy(key, start); l != nil {
			locks = append(locks, l)
		}
	}
	return locks
}
