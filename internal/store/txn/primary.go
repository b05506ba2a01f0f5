package txn

import (
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// maxSilence is how long the feed waits, by this store's clock, before it
// believes the oracle's that a transaction is past its time to live.
const maxSilence = 3 * time.Second

func expired(start timestamp.TS, ttlMillis uint64, now timestamp.TS) bool {
	return now > start && uint64(now>>timestamp.LogicalBits-start>>timestamp.LogicalBits) > ttlMillis
}

// Abandoned reports whether the feed may roll the transaction back. Waiting
// costs the feed nothing, since it can raise the transaction meanwhile.
func (h *Holder) Abandoned(fence timestamp.TS, now time.Duration) bool {
	silence := uint64((now - h.heardAt).Milliseconds())
	return expired(h.Start, h.ttlMillis, fence) && silence >= min(h.ttlMillis, uint64(maxSilence.Milliseconds()))
}

// An Ask is a store's question about a transaction whose locks hold it back.
type Ask struct {
	Start   timestamp.TS
	Primary []byte
	// Fence is the oracle's time, against which the time to live is measured.
	Fence timestamp.TS
	// Abandoned is the asker's own view, which decides if the primary is absent.
	Abandoned bool
}

// A Status answers an Ask. The zero Status says nothing.
type Status struct {
	// MinCommit is at or below the commit timestamp.
	MinCommit timestamp.TS
	// Final says that the transaction has committed at MinCommit, or rolled back
	// if that is zero.
	Final bool
}

// rolledBack gives no bound, so the asker advances only once its own rollback
// has gone through Raft. A deposed leader may hold a lock that was committed and
// then collected long ago, and must not advance past it.
var rolledBack = Status{Final: true}

// Push answers an Ask with a Status, moving the transaction out of the feed's
// way if it can do so without harming a live one.
func Push(ask Ask) Command {
	return Command{Keys: [][]byte{ask.Primary}, Eval: func(r *Range) Outcome {
		rollBack := Outcome{Reply: rolledBack, Effects: oneKey(opRollback, ask.Start, ask.Primary)}
		if l := r.Table.heldBy(ask.Primary, ask.Start); l != nil {
			switch {
			case !l.primary:
				// The asker's locks name a secondary, which can neither be raised nor turn a
				// commit back. Only a broken client does that, and they must not hold the feed.
				return Outcome{Reply: rolledBack, Certain: true}
			case l.holder.Abandoned(ask.Fence, r.Now):
				return rollBack
			}
			return Outcome{Reply: Status{MinCommit: r.raise(l)}, Certain: true}
		}
		end, err := r.ending(ask.Primary, ask.Start)
		switch {
		case err != nil:
			return Outcome{Err: err}
		case end.Kind == mvcc.Rollback:
			return Outcome{Reply: rolledBack, Certain: true}
		case end.Kind != 0:
			return Outcome{Reply: Status{MinCommit: end.TS, Final: true}, Certain: true}
		case ask.Abandoned, ask.Start <= r.Horizon:
			return rollBack
		}
		// The commit timestamp is taken after the primary is locked. Whichever leader
		// locks it does so after the last fence that was confirmed here.
		return Outcome{Reply: Status{MinCommit: r.Confirmed + 1}, Certain: true}
	}}
}

// CheckStatus is Push for a client that has met one of the transaction's locks.
func CheckStatus(req *kvrpcpb.CheckTxnStatusRequest) Command {
	key, start := req.PrimaryKey, timestamp.TS(req.LockTs)
	return Command{Keys: [][]byte{key}, Eval: func(r *Range) Outcome {
		if l := r.Table.heldBy(key, start); l != nil {
			return r.checkLocked(l, req)
		}
		end, err := r.ending(key, start)
		reply := &kvrpcpb.CheckTxnStatusResponse{}
		switch {
		case err != nil:
			return Outcome{Err: err}
		case end.Kind == mvcc.Rollback:
		case end.Kind != 0:
			reply.CommitVersion = uint64(end.TS)
		case req.RollbackIfNotExist:
			reply.Action = kvrpcpb.Action_LockNotExistRollback
			return Outcome{Reply: reply, Effects: oneKey(opRollback, start, key)}
		default:
			reply.Error = notFound(key, start)
		}
		return Outcome{Reply: reply, Certain: end.Kind != 0}
	}}
}

func (r *Range) checkLocked(l *lock, req *kvrpcpb.CheckTxnStatusRequest) Outcome {
	start, caller := l.holder.Start, timestamp.TS(req.CallerStartTs)
	if !l.primary {
		mismatch := &kvrpcpb.KeyError{PrimaryMismatch: &kvrpcpb.PrimaryMismatch{LockInfo: l.info()}}
		return Outcome{Reply: &kvrpcpb.CheckTxnStatusResponse{Error: mismatch}}
	}
	if expired(start, l.ttlMillis, timestamp.TS(req.CurrentTs)) {
		reply := &kvrpcpb.CheckTxnStatusResponse{Action: kvrpcpb.Action_TTLExpireRollback}
		return Outcome{Reply: reply, Effects: oneKey(opRollback, start, l.Key)}
	}
	// Clients read a time to live of zero as a rollback.
	reply := &kvrpcpb.CheckTxnStatusResponse{LockTtl: max(l.ttlMillis, 1), LockInfo: l.info()}
	if !l.holder.pushable || caller == 0 {
		return Outcome{Reply: reply}
	}
	// The reader may now pass the transaction's locks. One that reads the latest
	// value may do so as things stand.
	reply.Action = kvrpcpb.Action_MinCommitTSPushed
	if caller == timestamp.Max || l.minCommit > caller {
		return Outcome{Reply: reply}
	}
	e := oneKey(opExtend, start, l.Key)
	e.ts = caller + 1
	return Outcome{Reply: reply, Effects: e}
}

// Heartbeat lengthens the life of a transaction that is still running.
func Heartbeat(req *kvrpcpb.TxnHeartBeatRequest) Command {
	key, start := req.PrimaryLock, timestamp.TS(req.StartVersion)
	return Command{Keys: [][]byte{key}, Eval: func(r *Range) Outcome {
		l := r.Table.heldBy(key, start)
		if l == nil || !l.primary {
			return Outcome{Reply: &kvrpcpb.TxnHeartBeatResponse{Error: notFound(key, start)}}
		}
		l.holder.heardAt = r.Now
		e := oneKey(opExtend, start, key)
		e.ttlMillis = max(l.ttlMillis, req.AdviseLockTtl)
		return Outcome{Reply: &kvrpcpb.TxnHeartBeatResponse{LockTtl: e.ttlMillis}, Effects: e}
	}}
}

func notFound(primary []byte, start timestamp.TS) *kvrpcpb.KeyError {
	return &kvrpcpb.KeyError{TxnNotFound: &kvrpcpb.TxnNotFound{StartTs: uint64(start), PrimaryKey: primary}}
}
