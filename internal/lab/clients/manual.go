package clients

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/lab/rawtxn"
	"github.com/rangefeed/rangefeed/internal/region"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const lockTTL = time.Second

// A manualTxn is a two-phase commit sent request by request, so that it can stop
// anywhere and do what client-go will not. Its first mutation is the primary.
// Once a step has failed, the steps toward a commit do nothing.
type manualTxn struct {
	w         *Workload
	ctx       context.Context
	send      rawtxn.Sender
	record    history.Txn
	mutations []mutation
	minCommit uint64        // Zero, as the Python client sends, or just above the start.
	slack     time.Duration // How far ahead it asks its locks to live.
	roundTrip time.Duration // Added to each of its requests.
	era       uint64        // Stands for the timeline in which its time to live was last acknowledged.
	err       error
	unpin     func() // Nil until it is about to take a commit timestamp.
}

var errNoTimestamp = errors.New("the oracle gave no timestamp")

// runManual starts a transaction, lets act play it out, and records it. Without a start timestamp it does nothing.
func (w *Workload) runManual(ctx context.Context, kind string, mutations []mutation, sendMinCommit bool, act func(*manualTxn)) {
	call := w.Now()
	start, err := w.timestamp(ctx)
	if err != nil {
		return
	}
	t := &manualTxn{w: w, ctx: ctx, mutations: mutations, slack: lockTTL,
		record: history.Txn{Kind: kind, StartTS: start, Outcome: history.Aborted}}
	t.record.Call, t.send = call, t.sendFromAfar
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

func (t *manualTxn) pin() {
	if t.unpin == nil {
		t.unpin = t.w.pin()
	}
}

// sendFromAfar is t.send. Like timestamp, it takes as long as the client's distance adds.
func (t *manualTxn) sendFromAfar(ctx context.Context, key string, build func(string) *tikvrpc.Request) (any, error) {
	t.travel()
	defer t.travel()
	return t.w.send(ctx, key, build)
}

func (t *manualTxn) timestamp() (ts history.TS) {
	if t.err == nil {
		t.travel()
		ts, t.err = t.w.timestamp(t.ctx)
		t.travel()
	}
	return ts
}

func (t *manualTxn) travel() {
	if t.roundTrip > 0 {
		sleep.For(t.ctx, t.roundTrip/2)
	}
}

func (t *manualTxn) primary() string { return t.mutations[0].key }
func (t *manualTxn) start() uint64   { return uint64(t.record.StartTS) }

// ttl is counted from the start timestamp.
func (t *manualTxn) ttl() uint64 { return uint64((t.w.Now() - t.record.Call + t.slack).Milliseconds()) }

func (t *manualTxn) prewrite(mutations ...mutation) {
	for _, m := range mutations {
		if t.err == nil {
			t.err = t.lock(m)
		}
	}
}

func (t *manualTxn) lock(m mutation) error {
	req := t.prewriteOf(m)
	var tried eras
	refusal, err := tried.watch(t.send).Prewrite(t.ctx, req)
	if refusal != nil {
		err = errors.New(refusal.String())
	}
	if err == nil && m.key == t.primary() && t.record.AliveUntil == 0 { // A repeat changes nothing.
		if tried.first == tried.last {
			t.granted(req.LockTtl, tried.last)
		} else {
			t.heartbeat() // It is refused if the lock is from the earlier timeline.
		}
	}
	return err
}

func (t *manualTxn) prewriteOf(mutations ...mutation) *kvrpcpb.PrewriteRequest {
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

// eras stand for the timelines to which a request was first and last sent. A store serves only its own.
type eras struct{ first, last uint64 }

func (e *eras) watch(send rawtxn.Sender) rawtxn.Sender {
	return func(ctx context.Context, key string, build func(string) *tikvrpc.Request) (any, error) {
		var tries []*tikvrpc.Request
		reply, err := send(ctx, key, func(end string) *tikvrpc.Request {
			tries = append(tries, build(end))
			return tries[len(tries)-1]
		})
		for _, try := range tries { // One that was never sent has no epoch.
			e.last = region.Era(try.GetRegionEpoch())
			e.first = cmp.Or(e.first, e.last)
		}
		return reply, err
	}
}

// granted notes that the store has acknowledged a time to live for the primary.
func (t *manualTxn) granted(ttl, era uint64) {
	t.era = era
	t.record.AliveUntil = max(t.record.AliveUntil, history.TS(t.start()>>logicalBits+ttl)<<logicalBits)
}

// wait lets time pass in silence.
func (t *manualTxn) wait(d time.Duration) {
	if t.err == nil {
		sleep.For(t.ctx, d)
	}
}

// live lets time pass, with heartbeats.
func (t *manualTxn) live(d time.Duration) {
	for until := t.w.Now() + d; t.err == nil && t.w.Now() < until && sleep.For(t.ctx, lockTTL/4); {
		t.heartbeat()
	}
}

// heartbeat ignores a refusal. If it is too late, the commit will say so.
func (t *manualTxn) heartbeat() {
	ttl := t.ttl()
	var tried eras
	if refusal, err := tried.watch(t.w.send).Heartbeat(t.ctx, t.primary(), t.start(), ttl); err == nil && refusal == nil {
		t.granted(ttl, tried.last)
	}
}

// commitPrimary takes a commit timestamp, lets it go stale for a while, and sends
// it. When that is turned back it takes a fresh one, as client-go does. It gives
// up on an answer after patience.
func (t *manualTxn) commitPrimary(stale, patience time.Duration) {
	t.pin()
	for again := true; again; stale = 0 {
		ts := t.timestamp()
		t.live(stale)
		again = t.commitAt(ts, patience)
	}
}

// commitAt sends the primary's commit once, and reports whether it was turned back for a later timestamp.
func (t *manualTxn) commitAt(ts history.TS, patience time.Duration) (again bool) {
	if t.err != nil {
		return false
	}
	t.record.CommitTS = ts
	ctx, cancel := context.WithTimeout(t.ctx, patience)
	defer cancel()
	var tried eras
	switch refusal, err := tried.watch(t.send).Commit(ctx, t.primary(), t.start(), uint64(ts)); {
	case err != nil:
		t.record.Outcome, t.err = history.Unknown, err
	case refusal == nil:
		t.record.Outcome = history.Committed
	case refusal.CommitTsExpired != nil:
		return true
	default:
		t.err = errors.New(refusal.String())
		// A new timeline ends every open transaction, whatever its time to live.
		if now, err := t.w.timestamp(t.ctx); err == nil && tried.last == t.era {
			t.record.EvictedBy = now
		}
	}
	return false
}

// finish commits the secondaries or rolls everything back, as far as it can.
func (t *manualTxn) finish() {
	for _, m := range t.mutations {
		switch t.record.Outcome {
		case history.Committed:
			refusal, _ := t.send.Commit(t.ctx, m.key, t.start(), uint64(t.record.CommitTS))
			t.expectNone(refusal)
		case history.Aborted:
			_, _ = t.w.send.Rollback(t.ctx, m.key, t.start())
		case history.Unknown:
		}
	}
}

// expectNone notes the refusal of a committed transaction's key. The pin keeps
// the commit record, so nothing can excuse one.
func (t *manualTxn) expectNone(refusal *kvrpcpb.KeyError) {
	if refusal != nil {
		t.w.Expect("a committed transaction's keys are never refused", fmt.Errorf("transaction %d: %.200s", t.start(), refusal))
	}
}

// commit does all that follows the prewrite.
func (t *manualTxn) commit() {
	t.commitPrimary(0, callTimeout)
	t.finish()
}

// replayPrewrite sends the prewrite again, as a network might long after.
func (t *manualTxn) replayPrewrite() {
	for _, m := range slices.Backward(t.mutations) {
		_ = t.lock(m) // Whatever the answer, it must change nothing.
	}
}
