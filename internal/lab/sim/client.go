package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	callTimeout = 250 * ms
	callTries   = 8
)

func (w *world) runClient(a *actor) {
	for a.sleep(300 * ms); !w.healed; a.sleep(w.upTo(20 * ms)) {
		if w.oneIn(4) {
			a.read(pick(w, w.keys...))
		} else {
			a.transact(pick(w, "plain", "plain", "plain", "plain", "plain", "plain", "plain", "plain",
				"old client", "rolls back", "vanishes after prewrite", "vanishes after primary", "long", "stale commit", "repeats prewrite"))
		}
	}
	w.clients--
}

// runLoyalReader gives a deposed leader its chance to serve an old value.
func (w *world) runLoyalReader(a *actor) {
	w.clients++
	a.loyal = true
	for key := pick(w, w.keys...); !w.healed; a.sleep(w.upTo(60 * ms)) {
		a.read(key)
	}
	w.clients--
}

func (a *actor) timestamp() uint64 {
	for a.sleep(a.latency()); a.control.down; {
		a.sleep(50 * ms)
	}
	return uint64(a.control.timestamp())
}

// call sends a command to the range of key until it gets a reply. doubt says that
// some try may have taken effect unseen.
func call[Reply any](a *actor, key []byte, command txn.Command) (reply *Reply, from *pb.Range, doubt bool) {
	type answer struct {
		reply any
		err   error
	}
	for range callTries {
		state := a.control.locate(key)
		if a.loyal && a.route != nil && a.route.Range.Span().Contains(key) {
			state = a.route
		}
		a.route = state
		store := state.Leader
		if !a.loyal && a.oneIn(8) { // As a stale cache would. It may find a deposed leader.
			store = pick(a.world, a.machines...).id
		}
		got, answered := wait(a, callTimeout, func(reply func(answer)) {
			delay := a.latency()
			if !a.healed && a.oneIn(100) {
				delay = a.upTo(2 * time.Second)
			}
			if p := a.running(store); p != nil {
				done := func(r any, err error) { reply(answer{r, err}) }
				p.after(delay, func() {
					p.host.Submit(&replica.Request{Range: state.Range.Id, Version: state.Range.Version, Command: command, Done: done})
				})
			}
		})
		if answered && got.err == nil {
			return got.reply.(*Reply), state.Range, doubt
		}
		if answered || a.running(store) == nil {
			a.route = nil
		}
		doubt = doubt || !answered || errors.Is(got.err, replica.ErrUnknown) || errors.Is(got.err, txn.ErrForgotten)
		a.sleep(a.upTo(20 * ms))
	}
	return nil, nil, doubt
}

func (a *actor) transact(kind string) {
	t := history.Txn{Interval: history.Interval{Call: a.now}, Kind: kind, Outcome: history.Aborted}
	start := a.timestamp()
	t.StartTS, t.Return = history.TS(start), a.now
	mutations := a.mutations(&t)
	slot := len(a.history.Txns)
	a.history.Txns = append(a.history.Txns, t)
	keys := make([][]byte, len(mutations))
	for i, m := range mutations {
		keys[i] = m.Key
	}
	primary := pick(a.world, keys...)
	if kind == "repeats prewrite" { // After the end, and perhaps after its record has been collected.
		defer a.spawn(func(late *actor) {
			if late.sleep(late.upTo(2 * time.Second)); !late.healed {
				late.prewrite(mutations, primary, start, kind)
			}
		})
	}
	if !a.prewrite(mutations, primary, start, kind) || kind == "rolls back" {
		for _, key := range keys {
			call[kvrpcpb.BatchRollbackResponse](a, key, txn.Rollback(&kvrpcpb.BatchRollbackRequest{StartVersion: start, Keys: [][]byte{key}}))
		}
		return
	}
	if kind == "vanishes after prewrite" {
		return
	}
	for beat := 0; kind == "long" && beat < 4; beat++ {
		a.sleep(150 * ms)
		ttl := uint64((a.now-t.Call)/ms) + 1000
		call[kvrpcpb.TxnHeartBeatResponse](a, primary, txn.Heartbeat(&kvrpcpb.TxnHeartBeatRequest{PrimaryLock: primary, StartVersion: start, AdviseLockTtl: ttl}))
	}
	a.commitPrimary(&t, primary)
	t.Return = a.now
	a.history.Txns[slot] = t
	a.log("%s transaction %d on %q: %s at %d", kind, start, keys, t.Outcome, t.CommitTS)
	if t.Outcome == history.Committed && kind != "vanishes after primary" {
		for _, key := range keys {
			commit := &kvrpcpb.CommitRequest{StartVersion: start, CommitVersion: uint64(t.CommitTS), Keys: [][]byte{key}}
			if reply, _, _ := call[kvrpcpb.CommitResponse](a, key, txn.Commit(commit)); reply.GetError() != nil {
				panic(fmt.Sprintf("the commit of %d's secondary %q was refused: %v", start, key, reply.Error))
			}
		}
	}
}

func (a *actor) mutations(t *history.Txn) (mutations []*kvrpcpb.Mutation) {
	for _, i := range a.rand.Perm(len(a.keys))[:1+a.rand.IntN(3)] {
		m := &kvrpcpb.Mutation{Op: kvrpcpb.Op_Del, Key: a.keys[i]}
		write := history.Write{Key: history.Key(m.Key)}
		if !a.oneIn(4) {
			// Some values are empty, and some too long to stay in memory.
			m.Op, m.Value = kvrpcpb.Op_Put, bytes.Repeat(fmt.Append(nil, t.StartTS), pick(a.world, 0, 1, 1, 1, 5))
			write.Value = history.ValueOf(m.Value)
		}
		mutations, t.Writes = append(mutations, m), append(t.Writes, write)
	}
	return mutations
}

// prewrite locks the keys in any order, so the primary may be the last.
func (a *actor) prewrite(mutations []*kvrpcpb.Mutation, primary []byte, start uint64, kind string) bool {
	for len(mutations) > 0 {
		n, sp := 1, a.control.locate(mutations[0].Key).Range.Span()
		for n < len(mutations) && sp.Contains(mutations[n].Key) {
			n++
		}
		req := &kvrpcpb.PrewriteRequest{Mutations: mutations[:n], PrimaryLock: primary, StartVersion: start, LockTtl: pick[uint64](a.world, 50, 400, 1000)}
		if kind != "old client" {
			req.MinCommitTs = start + 1
		}
		reply, _, _ := call[kvrpcpb.PrewriteResponse](a, mutations[0].Key, txn.Prewrite(req))
		if reply == nil || len(reply.Errors) > 0 && !a.clear(reply.Errors[0].Locked, start, nil) {
			return false
		}
		if len(reply.Errors) == 0 {
			mutations = mutations[n:]
		}
		if kind == "long" {
			a.sleep(a.upTo(300 * ms))
		}
	}
	return true
}

func (a *actor) commitPrimary(t *history.Txn, primary []byte) {
	for range callTries {
		commit := a.timestamp()
		if t.Kind == "stale commit" {
			a.sleep(a.upTo(500 * ms))
		}
		t.CommitTS = history.TS(commit)
		req := &kvrpcpb.CommitRequest{StartVersion: uint64(t.StartTS), CommitVersion: commit, Keys: [][]byte{primary}}
		switch reply, _, doubt := call[kvrpcpb.CommitResponse](a, primary, txn.Commit(req)); {
		case reply == nil && doubt:
			t.Outcome = history.Unknown
		case reply != nil && reply.Error == nil:
			t.Outcome = history.Committed
		case reply.GetError().GetCommitTsExpired() != nil:
			a.count("commits turned back", 1)
			continue
		}
		return
	}
}

// clear tries to get a lock out of the way, as a TiKV client does. A reader
// passes known, to note what it may pass.
func (a *actor) clear(lock *kvrpcpb.LockInfo, caller uint64, known *kvrpcpb.Context) bool {
	if lock == nil {
		return false
	}
	now := a.timestamp()
	expired := timestamp.TS(now).Sub(timestamp.TS(lock.LockVersion)) > time.Duration(lock.LockTtl)*ms
	req := &kvrpcpb.CheckTxnStatusRequest{PrimaryKey: lock.PrimaryLock, LockTs: lock.LockVersion, CurrentTs: now, RollbackIfNotExist: expired}
	if known != nil {
		req.CallerStartTs = caller
	}
	status, _, _ := call[kvrpcpb.CheckTxnStatusResponse](a, lock.PrimaryLock, txn.CheckStatus(req))
	switch {
	case status == nil || status.Error != nil:
		return false
	case status.Action == kvrpcpb.Action_MinCommitTSPushed:
		known.ResolvedLocks = append(known.ResolvedLocks, lock.LockVersion)
	case status.LockTtl != 0:
		return false
	case known != nil && status.CommitVersion != 0 && status.CommitVersion <= caller && a.oneIn(2):
		known.CommittedLocks = append(known.CommittedLocks, lock.LockVersion)
	default:
		call[kvrpcpb.ResolveLockResponse](a, lock.Key, txn.Resolve(&kvrpcpb.ResolveLockRequest{StartVersion: lock.LockVersion, CommitVersion: status.CommitVersion}))
	}
	a.count("locks cleared by clients", 1)
	return true
}

// read records what one key, or all keys if that is nil, hold at a recent timestamp.
func (a *actor) read(key []byte) (ok bool) {
	read := history.Read{Interval: history.Interval{Call: a.now}, Final: a.healed && key == nil}
	ts, known := a.timestamp(), &kvrpcpb.Context{}
	if !a.healed && a.oneIn(3) {
		ts = uint64(timestamp.TS(ts).Add(-a.upTo(2 * time.Second)))
	}
	if !a.loyal && a.oneIn(8) {
		key = nil
	}
	for from, tries := key, 0; ; {
		req := &kvrpcpb.ScanRequest{Context: known, StartKey: from, Limit: 100, Version: ts}
		if key != nil {
			req.EndKey = append(bytes.Clone(key), 0)
		}
		reply, desc, _ := call[kvrpcpb.ScanResponse](a, from, txn.Scan(req))
		if reply == nil || reply.Error != nil || tries > callTries {
			return false
		}
		if i := slices.IndexFunc(reply.Pairs, func(p *kvrpcpb.KvPair) bool { return p.Error != nil }); i >= 0 {
			tries++
			a.clear(reply.Pairs[i].Error.Locked, ts, known)
			continue
		}
		for _, p := range reply.Pairs {
			read.Rows = append(read.Rows, history.Write{Key: history.Key(p.Key), Value: history.ValueOf(p.Value)})
		}
		if from = desc.End; key != nil || len(from) == 0 {
			read.TS, read.Return, read.Scan = history.TS(ts), a.now, &history.Span{Start: history.Key(key), End: history.Key(req.EndKey)}
			a.history.Reads = append(a.history.Reads, read)
			return true
		}
	}
}
