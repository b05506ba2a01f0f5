package witness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	lockTTL        = time.Second
	rpcTimeout     = 5 * time.Second
	backoffMillis  = 5000
	maxRangeErrors = 50
)

// send calls the range that holds key, following it wherever it goes. build is
// told the range's end, which is empty for the last.
func (w *Witness) send(ctx context.Context, key string, build func(end string) *tikvrpc.Request) (any, error) {
	backoff := tikv.NewBackoffer(ctx, backoffMillis)
	for tries := 1; ; tries++ {
		place, err := w.db.GetRegionCache().LocateKey(backoff, []byte(key))
		if err != nil {
			return nil, err
		}
		reply, err := w.db.SendReq(backoff, build(string(place.EndKey)), place.Region, rpcTimeout)
		if err != nil {
			return nil, err
		}
		refusal, err := reply.GetRegionError()
		if refusal == nil {
			return reply.Resp, err
		}
		if tries == maxRangeErrors || !sleep.For(ctx, time.Duration(tries)*2*time.Millisecond) {
			return nil, fmt.Errorf("no leader took the request: %s", refusal)
		}
	}
}

// call is send for a request about one key.
func (w *Witness) call(ctx context.Context, key string, cmd tikvrpc.CmdType, request any) (any, error) {
	return w.send(ctx, key, func(string) *tikvrpc.Request { return tikvrpc.NewRequest(cmd, request) })
}

// A handTxn is a two-phase commit sent request by request, so that it can stop
// anywhere and do what client-go will not. Its first mutation is the primary.
// Once a step has failed, the steps toward a commit do nothing.
type handTxn struct {
	w         *Witness
	ctx       context.Context
	record    history.Txn
	mutations []mutation
	minCommit uint64        // Zero, as the Python client sends, or just above the start.
	slack     time.Duration // How far ahead it asks its locks to live.
	roundTrip time.Duration // Added to each of its requests.
	err       error
	unpin     func() // Nil until it is about to take a commit timestamp.
}

var errNoTimestamp = errors.New("the oracle gave no timestamp")

// byHand starts a transaction, lets act play it out, and records it. Without a start timestamp it does nothing.
func (w *Witness) byHand(ctx context.Context, kind string, mutations []mutation, sendMinCommit bool, act func(*handTxn)) {
	call := w.Now()
	start, err := w.timestamp(ctx)
	if err != nil {
		return
	}
	t := &handTxn{w: w, ctx: ctx, mutations: mutations, slack: lockTTL,
		record: history.Txn{Kind: kind, StartTS: start, Outcome: history.Aborted}}
	t.record.Call = call
	if sendMinCommit {
		t.minCommit = uint64(start) + 1
	}
	for _, m := range mutations {
		t.record.Writes = append(t.record.Writes, m.write())
	}
	act(t)
	if t.record.Return = w.Now(); t.err != nil {
		t.record.Error = brief(t.err)
	}
	t.pin()
	w.conclude(t.record, t.primary(), t.unpin)
}

func (t *handTxn) pin() {
	if t.unpin == nil {
		t.unpin = t.w.pin()
	}
}

// call and timestamp are the witness's, from as far away as the client is.
func (t *handTxn) call(ctx context.Context, key string, cmd tikvrpc.CmdType, request any) (any, error) {
	t.travel()
	defer t.travel()
	return t.w.call(ctx, key, cmd, request)
}

func (t *handTxn) timestamp() (ts history.TS) {
	if t.err == nil {
		t.travel()
		ts, t.err = t.w.timestamp(t.ctx)
		t.travel()
	}
	return ts
}

func (t *handTxn) travel() {
	if t.roundTrip > 0 {
		sleep.For(t.ctx, t.roundTrip/2)
	}
}

func (t *handTxn) primary() string { return t.mutations[0].key }
func (t *handTxn) start() uint64   { return uint64(t.record.StartTS) }

// ttl is counted from the start timestamp.
func (t *handTxn) ttl() uint64 { return uint64((t.w.Now() - t.record.Call + t.slack).Milliseconds()) }

func (t *handTxn) prewrite(mutations ...mutation) {
	for _, m := range mutations {
		if t.err == nil {
			t.err = t.lock(m)
		}
	}
}

func (t *handTxn) lock(m mutation) error {
	req := t.prewriteOf(m)
	reply, err := t.call(t.ctx, m.key, tikvrpc.CmdPrewrite, req)
	if refusal := refusalIn(reply); refusal != nil {
		err = errors.New(refusal.String())
	}
	if err == nil && m.key == t.primary() && t.record.AliveUntil == 0 { // A repeat changes nothing.
		t.granted(req.LockTtl)
	}
	return err
}

func (t *handTxn) prewriteOf(mutations ...mutation) *kvrpcpb.PrewriteRequest {
	req := &kvrpcpb.PrewriteRequest{PrimaryLock: []byte(t.primary()), StartVersion: t.start(),
		LockTtl: t.ttl(), MinCommitTs: t.minCommit, TxnSize: uint64(len(mutations))}
	for _, m := range mutations {
		op := kvrpcpb.Op_Put
		if m.value == nil {
			op = kvrpcpb.Op_Del
		}
		req.Mutations = append(req.Mutations, &kvrpcpb.Mutation{Op: op, Key: []byte(m.key), Value: m.value})
	}
	return req
}

// refusalIn returns the first key error of any reply, or nil.
func refusalIn(reply any) *kvrpcpb.KeyError {
	switch reply := reply.(type) {
	case interface{ GetError() *kvrpcpb.KeyError }:
		return reply.GetError()
	case *kvrpcpb.PrewriteResponse:
		if len(reply.Errors) > 0 {
			return reply.Errors[0]
		}
	}
	return nil
}

// granted notes that the store has acknowledged a time to live for the primary.
func (t *handTxn) granted(ttl uint64) {
	t.record.AliveUntil = max(t.record.AliveUntil, history.TS(t.start()>>logicalBits+ttl)<<logicalBits)
}

// wait lets time pass in silence.
func (t *handTxn) wait(d time.Duration) {
	if t.err == nil {
		sleep.For(t.ctx, d)
	}
}

// live lets time pass, with heartbeats.
func (t *handTxn) live(d time.Duration) {
	for until := t.w.Now() + d; t.err == nil && t.w.Now() < until && sleep.For(t.ctx, lockTTL/4); {
		t.heartbeat()
	}
}

// heartbeat ignores a refusal. If it is too late, the commit will say so.
func (t *handTxn) heartbeat() {
	ttl := t.ttl()
	reply, err := t.w.call(t.ctx, t.primary(), tikvrpc.CmdTxnHeartBeat,
		&kvrpcpb.TxnHeartBeatRequest{PrimaryLock: []byte(t.primary()), StartVersion: t.start(), AdviseLockTtl: ttl})
	if err == nil && reply.(*kvrpcpb.TxnHeartBeatResponse).Error == nil {
		t.granted(ttl)
	}
}

// commitPrimary takes a commit timestamp, lets it go stale for a while, and sends
// it. When that is turned back it takes a fresh one, as client-go does. It gives
// up on an answer after patience.
func (t *handTxn) commitPrimary(stale, patience time.Duration) {
	t.pin()
	for again := true; again; stale = 0 {
		ts := t.timestamp()
		t.live(stale)
		again = t.commitAt(ts, patience)
	}
}

// commitAt sends the primary's commit once, and reports whether it was turned back for a later timestamp.
func (t *handTxn) commitAt(ts history.TS, patience time.Duration) (again bool) {
	if t.err != nil {
		return false
	}
	t.record.CommitTS = ts
	ctx, cancel := context.WithTimeout(t.ctx, patience)
	defer cancel()
	switch refusal, err := t.commitKey(ctx, t.primary()); {
	case err != nil:
		t.record.Outcome, t.err = history.Unknown, err
	case refusal == nil:
		t.record.Outcome = history.Committed
	case refusal.CommitTsExpired != nil:
		return true
	default:
		t.err = errors.New(refusal.String())
		if now, err := t.w.timestamp(t.ctx); err == nil {
			t.record.EvictedBy = now
		}
	}
	return false
}

func (t *handTxn) commitKey(ctx context.Context, key string) (*kvrpcpb.KeyError, error) {
	reply, err := t.call(ctx, key, tikvrpc.CmdCommit,
		&kvrpcpb.CommitRequest{Keys: [][]byte{[]byte(key)}, StartVersion: t.start(), CommitVersion: uint64(t.record.CommitTS)})
	if err != nil {
		return nil, err
	}
	return reply.(*kvrpcpb.CommitResponse).Error, nil
}

// finish commits the secondaries or rolls everything back, as far as it can.
func (t *handTxn) finish() {
	for _, m := range t.mutations {
		switch t.record.Outcome {
		case history.Committed:
			refusal, _ := t.commitKey(t.ctx, m.key)
			t.expectNone(refusal)
		case history.Aborted:
			_, _ = t.w.call(t.ctx, m.key, tikvrpc.CmdBatchRollback,
				&kvrpcpb.BatchRollbackRequest{Keys: [][]byte{[]byte(m.key)}, StartVersion: t.start()})
		case history.Unknown:
		}
	}
}

// expectNone notes the refusal of a committed transaction's key. The pin keeps
// the commit record, so nothing can excuse one.
func (t *handTxn) expectNone(refusal *kvrpcpb.KeyError) {
	if refusal != nil {
		t.w.Expect("a committed transaction's keys are never refused", fmt.Errorf("transaction %d: %.200s", t.start(), refusal))
	}
}

// commit does all that follows the prewrite.
func (t *handTxn) commit() {
	t.commitPrimary(0, callTimeout)
	t.finish()
}

// replayPrewrite sends the prewrite again, as a network might long after.
func (t *handTxn) replayPrewrite() {
	for _, m := range slices.Backward(t.mutations) {
		_ = t.lock(m) // Whatever the answer, it must change nothing.
	}
}
