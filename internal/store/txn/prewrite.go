package txn

import (
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Prewrite locks all of the request's keys, or none. They must be distinct.
// Requests for one-phase or asynchronous commit get an ordinary reply, which
// makes clients fall back to two phases.
func Prewrite(req *kvrpcpb.PrewriteRequest) Command {
	keys := make([][]byte, len(req.Mutations))
	for i, m := range req.Mutations {
		keys[i] = m.Key
	}
	return Command{Keys: keys, Eval: func(r *Range) Outcome { return r.prewrite(req) }}
}

func (r *Range) prewrite(req *kvrpcpb.PrewriteRequest) Outcome {
	start := timestamp.TS(req.StartVersion)
	reply := &kvrpcpb.PrewriteResponse{}
	// Stamping above the fence is what keeps a transaction that began long ago
	// from holding the checkpoint there.
	e := &Effects{
		op: opLock, start: start, ts: max(start, r.Fence) + 1, ttlMillis: req.LockTtl,
		pushable: req.MinCommitTs > req.StartVersion, primary: req.PrimaryLock, Writes: make([]Write, 0, len(req.Mutations)),
	}
	for _, m := range req.Mutations {
		needed, refusal, err := r.admit(m, req)
		if err != nil {
			return Outcome{Err: err}
		}
		if refusal != nil {
			reply.Errors = append(reply.Errors, refusal)
			if refusal.Locked == nil { // A client can clear many locks at once, but nothing else.
				return Outcome{Reply: &kvrpcpb.PrewriteResponse{Errors: []*kvrpcpb.KeyError{refusal}}, Certain: refusal.AlreadyExist == nil}
			}
		}
		if needed {
			e.add(writeOf(m), len(m.Value))
			if string(m.Key) == string(req.PrimaryLock) {
				e.ts = max(e.ts, timestamp.TS(req.MinCommitTs))
			}
		}
	}
	if reply.Errors != nil {
		return Outcome{Reply: reply, Certain: true}
	}
	return Outcome{Reply: reply, Effects: unlessEmpty(e)}
}

// admit reports whether m needs a new lock, or why it may not have one.
func (r *Range) admit(m *kvrpcpb.Mutation, req *kvrpcpb.PrewriteRequest) (needed bool, refusal *kvrpcpb.KeyError, err error) {
	start := timestamp.TS(req.StartVersion)
	l := r.Table.get(m.Key)
	if l != nil && l.holder.Start == start {
		return false, nil, nil
	}
	if !r.untouchedSince(m.Key, start) {
		var committed bool
		if committed, refusal, err = r.conflict(m.Key, req); committed || refusal != nil || err != nil {
			return false, refusal, err
		}
	}
	if l != nil {
		return false, &kvrpcpb.KeyError{Locked: l.info()}, nil
	}
	if start <= r.Horizon {
		return false, Abort("transaction %d began at or below the garbage-collection horizon %d; begin it again", start, r.Horizon), nil
	}
	if m.Op == kvrpcpb.Op_Insert || m.Op == kvrpcpb.Op_CheckNotExists {
		if _, exists, err := mvcc.Get(r.Applier.Engine, m.Key, start); exists || err != nil {
			return false, &kvrpcpb.KeyError{AlreadyExist: &kvrpcpb.AlreadyExist{Key: m.Key}}, err
		}
	}
	return m.Op != kvrpcpb.Op_CheckNotExists, nil, nil
}

// conflict looks for what has happened to key since the transaction began: its
// own commit, its own rollback, or another's commit.
func (r *Range) conflict(key []byte, req *kvrpcpb.PrewriteRequest) (committed bool, refusal *kvrpcpb.KeyError, err error) {
	start := timestamp.TS(req.StartVersion)
	err = mvcc.Since(r.Applier.Engine, key, start, func(v mvcc.Version) bool {
		own := v.Start == start
		if v.Kind == mvcc.Rollback && !own {
			return true
		}
		if committed = own && v.Kind != mvcc.Rollback; committed {
			return false
		}
		refusal = &kvrpcpb.KeyError{Conflict: &kvrpcpb.WriteConflict{
			StartTs: req.StartVersion, Key: key, Primary: req.PrimaryLock,
			ConflictTs: uint64(v.Start), ConflictCommitTs: uint64(v.TS), Reason: kvrpcpb.WriteConflict_Optimistic,
		}}
		if own {
			refusal.Conflict.Reason = kvrpcpb.WriteConflict_SelfRolledBack
		}
		return false
	})
	return committed, refusal, err
}

func writeOf(m *kvrpcpb.Mutation) Write {
	switch m.Op {
	case kvrpcpb.Op_Del:
		return Write{Key: m.Key, kind: mvcc.Delete}
	case kvrpcpb.Op_Lock:
		return Write{Key: m.Key, kind: mvcc.Touch}
	default:
		return Write{Key: m.Key, kind: mvcc.Put, value: m.Value}
	}
}
