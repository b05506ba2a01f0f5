package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv/txnlock"

	"github.com/rangefeed/rangefeed/internal/sequence"
)

// A transaction commits in two phases once it has been dropped so often, or has met a store with no session.
// Those wait for a slow range for as long as it takes.
const maxSetbacks = 5

var errNeedsTwoPhases = errors.New("the transaction cannot commit in one call")

// A oneCall is a transaction that is sent as one part to each of its ranges. See docs/commit-call.md.
type oneCall struct {
	db        *DB
	read      uint64
	mutations []*kvrpcpb.Mutation // By key.
	blind     map[string]bool     // The keys that need no check for conflicts.
	hasRead   bool
}

// An attempt is a oneCall under one start timestamp.
type attempt struct {
	oneCall
	start   Timestamp
	anchors [][]byte
}

// A verdict is what one part has found out about its attempt. If nothing is set, the attempt was dropped.
type verdict struct {
	commit Timestamp
	locks  []*txnlock.Lock // Of other transactions, which are in the way.
	err    error
	// unknown says that the attempt may have committed in spite of err.
	unknown bool
	// contended says that other writers of a key were the cause of a drop.
	contended bool
}

// commit makes attempts until one commits or meets a lasting obstacle. The first has the given start, unless that is zero.
func (c oneCall) commit(ctx context.Context, start Timestamp) (_ Timestamp, err error) {
	began, setbacks := time.Now(), 0
	for tries := 0; setbacks < maxSetbacks; tries, start = tries+1, 0 {
		if tries > 0 && c.hasRead && len(c.blind) == len(c.mutations) {
			// The new start may be of a later timeline than the reads, and a blind part does not name those.
			c.blind = nil
		}
		parts, anchors, err := c.divide(ctx)
		if err == nil && start == 0 {
			start, err = c.db.timestamps(ctx, 1)
		}
		if err != nil {
			return 0, err
		}
		a := attempt{c, start, anchors}
		switch v := a.sendAll(ctx, parts); {
		case v.unknown:
			return 0, &UnknownError{withEnd(ctx, v.err), a.resolve}
		case tries == 0 && c.read == sequence.Blind && v.err != nil && strings.Contains(v.err.Error(), horizonText):
			// Its start was taken beforehand, and a forced collection has passed it.
		case v.commit != 0 || v.err != nil:
			return v.commit, withEnd(ctx, v.err)
		case len(v.locks) > 0 && time.Since(began) < maxBackoff:
			if _, err := c.db.stock.GetLockResolver().ResolveLocks(newBackoff(ctx), uint64(start), v.locks); err != nil {
				return 0, withEnd(ctx, err)
			}
		case v.contended && time.Since(began) < maxBackoff: // See [sequence.Contended].
		default:
			setbacks++
		}
		if !pause(ctx, tries) {
			return 0, ctx.Err()
		}
	}
	return 0, errNeedsTwoPhases
}

// withEnd adds the end of ctx to an error that it may have caused. The stock client gives only its last obstacle.
func withEnd(ctx context.Context, err error) error {
	if err == nil || ctx.Err() == nil || errors.Is(err, ctx.Err()) {
		return err
	}
	return fmt.Errorf("%w: %w", ctx.Err(), err)
}

func (c oneCall) divide(ctx context.Context) (parts [][]*kvrpcpb.Mutation, anchors [][]byte, err error) {
	var place *tikv.KeyLocation
	backoff := newBackoff(ctx)
	// A part also ends at the last blind key. So a key for [Txn.Once] that sorts last never makes the others conflict.
	blindLeft, afterBlind := len(c.blind), false
	parts, anchors = sequence.Divide(c.mutations, func(key []byte) bool {
		cut := afterBlind && blindLeft == 0
		if afterBlind = c.blind[string(key)]; afterBlind {
			blindLeft--
		}
		if err != nil || place != nil && place.Contains(key) && !cut {
			return false
		}
		place, err = c.db.stock.GetRegionCache().LocateKey(backoff, key)
		return true
	})
	if err == nil && parts == nil {
		return nil, nil, errNeedsTwoPhases
	}
	return parts, anchors, cmp.Or(withEnd(ctx, err), ctx.Err())
}

// sendAll returns as soon as one part has committed or met a lasting obstacle. After a drop it waits
// for all parts, since one of them knows the cause, and another attempt would only wait for the same range.
func (a attempt) sendAll(ctx context.Context, parts [][]*kvrpcpb.Mutation) verdict {
	if len(parts) == 1 {
		return a.send(ctx, a.anchors[0], parts[0])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	verdicts := make(chan verdict, len(parts))
	for i, part := range parts {
		go func() { verdicts <- a.send(ctx, a.anchors[i], part) }()
	}
	all := verdict{unknown: true}
	for range parts {
		v := <-verdicts
		if v.commit != 0 || v.err != nil && !v.unknown {
			return v
		}
		all.locks, all.err, all.unknown = append(all.locks, v.locks...), cmp.Or(all.err, v.err), all.unknown && v.unknown
		all.contended = all.contended || v.contended
	}
	return all
}

// readFor returns the timestamp since which a part's keys must not have been written.
func (c oneCall) readFor(part []*kvrpcpb.Mutation) uint64 {
	if len(part) == 0 || slices.ContainsFunc(part, func(m *kvrpcpb.Mutation) bool { return !c.blind[string(m.Key)] }) {
		return c.read
	}
	return sequence.Blind
}

// send takes one part to its range. With no mutations it sends a cancel.
func (a attempt) send(ctx context.Context, anchor []byte, part []*kvrpcpb.Mutation) verdict {
	courier := a.db.newCourier(ctx)
	courier.lost = part == nil
	for tries := 0; ; tries, part = tries+1, nil {
		reply, err := courier.deliver(anchor, func(inRange func([]byte) bool) *tikvrpc.Request {
			if part != nil && !inRange(part[len(part)-1].Key) { // The range has split.
				part = nil
			}
			return tikvrpc.NewRequest(tikvrpc.CmdPrewrite, sequence.Request(a.start, a.readFor(part), a.anchors, anchor, part))
		})
		if err != nil {
			return verdict{err: err, unknown: courier.lost && !a.start.Shed()}
		}
		v, final := verdictOf(reply.(*kvrpcpb.PrewriteResponse))
		if final || !courier.lost || a.start.Shed() {
			return v
		}
		// This copy was refused, but an earlier one may have been locked. Only a cancel can tell.
		if _, overloaded := errors.AsType[*tikverr.ErrRetryable](v.err); part == nil && (v.err != nil && !overloaded || tries > maxCancels || !pause(ctx, tries)) {
			return verdict{err: cmp.Or(v.err, errors.New(sequence.Unavailable)), unknown: true}
		}
	}
}

// maxCancels bounds how often a cancel is sent to a store that refuses it for the time being.
const maxCancels = int(maxBackoff / maxRetryPause)

// verdictOf reads a reply. It is final if it holds for every copy of the part, and not only for this one.
func verdictOf(reply *kvrpcpb.PrewriteResponse) (v verdict, final bool) {
	if reply.OnePcCommitTs != 0 {
		return verdict{commit: Timestamp(reply.OnePcCommitTs)}, true
	}
	for _, refusal := range reply.Errors {
		switch {
		case refusal.Retryable == sequence.Dropped:
			return verdict{contended: reply.Errors[len(reply.Errors)-1].Retryable == sequence.Contended}, true
		case refusal.Retryable == sequence.Unavailable:
		case refusal.Locked != nil:
			v.locks = append(v.locks, txnlock.NewLock(refusal.Locked))
		default:
			return verdict{err: tikverr.ExtractKeyErr(refusal)}, false
		}
	}
	return v, false
}

// resolve cancels every part, since any one of them can tell the outcome.
func (a attempt) resolve(ctx context.Context) (Timestamp, error) {
	v := a.sendAll(ctx, make([][]*kvrpcpb.Mutation, len(a.anchors)))
	if v.unknown {
		return 0, withEnd(ctx, v.err)
	}
	return v.commit, nil
}
