package txn

import (
	"errors"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// ErrForgotten answers a commit whose record may have been collected as garbage.
// It must not reach the client as a refusal: the transaction may have committed.
var ErrForgotten = errors.New("the commit timestamp is below the garbage-collection horizon, so its outcome is no longer known")

// A Command is one request, ready to be evaluated any number of times.
type Command struct {
	// Keys must all be in the range, and have no effects in flight.
	Keys [][]byte
	Eval func(*Range) Outcome
}

// A Range is what the leader knows when it evaluates a command.
type Range struct {
	Span    span.Span
	Table   *Table
	Applier *Applier
	Leeway  *Leeway
	// Fence is a recent timestamp from the oracle. A transaction that is still
	// taking locks will commit above it.
	Fence timestamp.TS
	// Confirmed is a fence that was taken before any later leader was elected.
	Confirmed timestamp.TS
	// Resolved is what the feed has been promised: no commit at or below it.
	Resolved timestamp.TS
	Horizon  timestamp.TS
	Now      time.Duration
}

// An Outcome is what a command decided. Without Effects it holds only if the
// leader was still the leader after the request arrived, unless it is Certain.
type Outcome struct {
	Reply any
	// Effects must be applied before Reply is sent.
	Effects *Effects
	// Again asks for another evaluation after Effects, instead of the reply.
	Again bool
	// Read makes the reply from a view taken now. It may take long.
	Read func(engine.Reader, Room) (any, error)
	// Certain marks a reply that even a deposed leader may give.
	Certain bool
	// Err is ErrForgotten, or a failure of the engine.
	Err error
}

// untouchedSince reports whether key is known, without a read, to have no
// version at or above ts.
func (r *Range) untouchedSince(key []byte, ts timestamp.TS) bool {
	return ts > r.Table.LastWrite || ts > r.Table.LastLoaded && ts > r.Applier.recent.bound(key)
}

// ending returns the version that ends the transaction on key, without its
// value. Its Kind is zero if there is none.
func (r *Range) ending(key []byte, start timestamp.TS) (end mvcc.Version, err error) {
	if r.untouchedSince(key, start) {
		return end, nil
	}
	err = mvcc.Since(r.Applier.Engine, key, start, func(v mvcc.Version) bool {
		if v.Start == start {
			end = mvcc.Version{TS: v.TS, Kind: v.Kind}
		}
		// Its rollback would sort first, and its commit before any other's.
		return end.Kind == 0 && (v.TS == start || v.Kind == mvcc.Rollback)
	})
	return end, err
}

func (l *lock) info() *kvrpcpb.LockInfo {
	info := &kvrpcpb.LockInfo{
		Key: l.Key, PrimaryLock: l.holder.Primary, LockVersion: uint64(l.holder.Start),
		LockTtl: l.ttlMillis, TxnSize: uint64(l.holder.locks), MinCommitTs: uint64(l.leastCommit()),
	}
	switch l.kind {
	case mvcc.Delete:
		info.LockType = kvrpcpb.Op_Del
	case mvcc.Touch:
		info.LockType = kvrpcpb.Op_Lock
	}
	return info
}

// Abort returns the error that makes a client give up its transaction.
func Abort(format string, args ...any) *kvrpcpb.KeyError {
	return &kvrpcpb.KeyError{Abort: fmt.Sprintf(format, args...)}
}

func oneKey(op op, start timestamp.TS, key []byte) *Effects {
	return &Effects{op: op, start: start, Writes: []Write{{Key: key}}}
}

// unlessEmpty returns e if it writes anything.
func unlessEmpty(e *Effects) *Effects {
	if len(e.Writes) == 0 {
		return nil
	}
	return e
}
