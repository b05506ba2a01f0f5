package hostile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikvrpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// The primary and the secondary lie in different ranges.
const primary, secondary = "a", "n"

func TestNoLateCommitChangesAClosedInterval(t *testing.T) {
	commit := func(txn handTxn, ts uint64) *kvrpcpb.KeyError { return txn.commit(secondary, ts) }
	resolve := func(txn handTxn, ts uint64) *kvrpcpb.KeyError { return txn.resolve(secondary, ts) }
	// What closed the interval was known only to the secondary's leader. These
	// take that leader, or its range, away just before the late commit.
	transfer := func(t target) {
		t.insist("transfer", func(ctx context.Context) error {
			_, err := t.admin.Transfer(ctx, []byte(secondary), 0)
			return err
		})
	}
	split := func(t target) {
		t.insist("split", func(ctx context.Context) error { return t.admin.Split(ctx, []byte(secondary)) })
	}
	restart := func(t target) {
		for _, n := range t.cluster.Stores {
			n.Kill()
		}
		check(t, t.cluster.Start())
	}
	for _, c := range []struct {
		name    string
		disturb func(target)
		late    func(handTxn, uint64) *kvrpcpb.KeyError
	}{
		{"by Commit", func(target) {}, commit},
		{"by ResolveLock", func(target) {}, resolve},
		{"under a new leader", transfer, commit},
		{"after a split", split, commit},
		{"after every store has restarted", restart, commit},
	} {
		t.Run(c.name, func(t *testing.T) {
			tg := startTarget(t)
			txn := tg.begin(primary)
			txn.mustLock(primary, secondary)
			stale := tg.now()
			closed := tg.agreed(txn.start, stale)
			if txn.commit(primary, stale) == nil {
				t.Fatal("the primary was committed in a closed interval")
			}
			c.disturb(tg)
			if c.late(txn, stale) == nil {
				t.Error("the secondary's commit in a closed interval was acknowledged")
			}
			tg.mustServe()
			if after := tg.agreed(txn.start, stale); after != closed {
				t.Fatalf("a closed interval went from %v to %v", closed, after)
			}
		})
	}
}

// Here the client sends no late commit at all. The store itself would finish
// the lock at its primary's timestamp, and so would any reader that met it.
func TestLockTakenAfterItsPrimaryCommittedNeitherChangesThePastNorStays(t *testing.T) {
	for _, key := range []string{secondary, primary + "-same-range"} {
		t.Run(key, func(t *testing.T) {
			tg := startTarget(t)
			txn := tg.begin(primary)
			txn.mustLock(primary)
			ts := txn.mustCommit()
			closed := tg.agreed(txn.start, ts)
			t.Log("the late prewrite's refusal:", txn.prewrite(txn.prewriteOf([]byte("v"), key)))
			tg.mustServe()
			tg.put(key, []byte("the next writer's"))
			if after := tg.agreed(txn.start, ts); after != closed {
				t.Fatalf("a closed interval went from %v to %v", closed, after)
			}
		})
	}
}

// commitAlone sends a commit as a unary call, which TiKV's client does not repeat, and reports whether its outcome is unknown.
func (t handTxn) commitAlone(ts uint64, keys ...string) (refusal *kvrpcpb.KeyError, unknown bool) {
	t.Helper()
	t.insist("commit", func(ctx context.Context) error {
		leader, region := t.leader(keys[0])
		conn, err := rpc.Dial(leader.Listen, nil)
		check(t, err)
		defer conn.Close()
		reply, err := tikvpb.NewTikvClient(conn).KvCommit(ctx, &kvrpcpb.CommitRequest{Context: region, Keys: asBytes(keys), StartVersion: t.start, CommitVersion: ts})
		if refusal, unknown = reply.GetError(), status.Code(err) == codes.OutOfRange; unknown {
			return nil
		} else if reply.GetRegionError() != nil {
			return errors.New(reply.String())
		}
		return err
	})
	return refusal, unknown
}

// A commit that finds one of its secondaries committed must not take that key's timestamp for the others.
func TestCommitCannotBorrowATimestampFromThePast(t *testing.T) {
	tg := startTarget(t)
	txn := tg.begin(primary)
	txn.mustLock(primary, "b")
	ts := txn.mustCommit()
	closed := tg.agreed(txn.start, ts)
	txn.primary = "A" // It sorts first, and so is judged by the timestamp that the request gives.
	txn.mustLock(txn.primary)
	if refusal, unknown := txn.commitAlone(tg.now(), "b", txn.primary); refusal == nil && !unknown {
		t.Error("a commit succeeded although one of its keys has committed at another timestamp")
	}
	tg.mustServe()
	if after := tg.agreed(txn.start, ts); after != closed {
		t.Fatalf("a closed interval went from %v to %v", closed, after)
	}
}

// The commit of one secondary proves to the store when the others will commit,
// but only if the client is honest.
func TestSecondariesCommittedAtSeveralTimestampsLeaveAllInAgreement(t *testing.T) {
	tg := startTarget(t)
	txn := tg.begin(primary)
	txn.mustLock(primary)
	var store tikvpb.TikvClient // A store takes the word only of the connection that took the locks.
	lock := txn.prewriteOf([]byte("v"), "n1", "n2", "n3")
	tg.insist("lock the secondaries", func(ctx context.Context) error {
		leader, region := tg.leader("n1")
		conn, err := rpc.Dial(leader.Listen, nil)
		check(t, err)
		t.Cleanup(func() { conn.Close() })
		store, lock.Context = tikvpb.NewTikvClient(conn), region
		reply, err := store.KvPrewrite(ctx, lock)
		if reply.Size() > 0 {
			return errors.New(reply.String())
		}
		return err
	})
	txn.mustCommit()
	for _, key := range []string{"n1", "n2"} {
		reply, err := store.KvCommit(t.Context(), &kvrpcpb.CommitRequest{Context: lock.Context, Keys: [][]byte{[]byte(key)}, StartVersion: txn.start, CommitVersion: tg.now()})
		t.Log("the commit of", key, "got", reply, err)
	}
	tg.mustServe()
	tg.put("n3", []byte("the next writer's"))
	tg.agreed(txn.start, tg.now())
}

// A rollback is recorded at its start timestamp. If a key has a version at that
// very timestamp, the record must not take its place.
func TestRollbackAtAnotherTransactionsCommitTimestampErasesNothing(t *testing.T) {
	tg := startTarget(t)
	honest := tg.begin(primary)
	honest.mustLock(primary)
	ts := honest.mustCommit()
	closed := tg.agreed(honest.start, ts)
	t.Log("the rollback's refusal:", handTxn{tg, ts, primary}.rollBack(primary))
	if after := tg.agreed(honest.start, ts); after != closed {
		t.Fatalf("a closed interval went from %v to %v", closed, after)
	}
	tg.mustServe()
}

func TestTransactionsThatShareTheirTimestampsStopNoNode(t *testing.T) {
	tg := startTarget(t)
	first := tg.begin(primary)
	second := handTxn{tg, first.start, secondary}
	first.mustLock(primary, "n-first")
	second.mustLock(secondary, "a-second")
	t.Log("the second's refusal:", second.commit(secondary, first.mustCommit()))
	tg.mustServe()
	tg.agreed(first.start, tg.now())
}

func TestTimestampsFromTheFutureAreRefused(t *testing.T) {
	status := func(txn handTxn, req kvrpcpb.CheckTxnStatusRequest) *kvrpcpb.KeyError {
		req.PrimaryKey = []byte(txn.primary)
		return call[kvrpcpb.CheckTxnStatusResponse](txn.target, txn.primary, tikvrpc.CmdCheckTxnStatus, &req).Error
	}
	// Each acts on a transaction that has locked its primary, but not yet other.
	fields := []struct {
		name string
		send func(txn handTxn, other string, ts uint64) *kvrpcpb.KeyError
	}{
		{"a prewrite's start", func(txn handTxn, other string, ts uint64) *kvrpcpb.KeyError {
			txn.start, txn.primary = ts, other
			return txn.prewrite(txn.prewriteOf([]byte("v"), other))
		}},
		{"min_commit_ts", func(txn handTxn, other string, ts uint64) *kvrpcpb.KeyError {
			txn.primary = other
			req := txn.prewriteOf([]byte("v"), other)
			req.MinCommitTs = ts
			return txn.prewrite(req)
		}},
		{"a primary's commit", func(txn handTxn, _ string, ts uint64) *kvrpcpb.KeyError { return txn.commit(txn.primary, ts) }},
		{"a secondary's commit", func(txn handTxn, other string, ts uint64) *kvrpcpb.KeyError {
			txn.mustLock(other)
			return txn.commit(other, ts)
		}},
		{"ResolveLock's commit", func(txn handTxn, _ string, ts uint64) *kvrpcpb.KeyError { return txn.resolve(txn.primary, ts) }},
		{"a batched ResolveLock's commit", func(txn handTxn, _ string, ts uint64) *kvrpcpb.KeyError {
			return call[kvrpcpb.ResolveLockResponse](txn.target, txn.primary, tikvrpc.CmdResolveLock,
				&kvrpcpb.ResolveLockRequest{TxnInfos: []*kvrpcpb.TxnInfo{{Txn: txn.start, Status: ts}}}).Error
		}},
		{"a rollback's start", func(txn handTxn, other string, ts uint64) *kvrpcpb.KeyError {
			txn.start = ts
			return txn.rollBack(other)
		}},
		{"lock_ts", func(txn handTxn, other string, ts uint64) *kvrpcpb.KeyError {
			txn.primary = other
			return status(txn, kvrpcpb.CheckTxnStatusRequest{LockTs: ts, RollbackIfNotExist: true})
		}},
		{"caller_start_ts", func(txn handTxn, _ string, ts uint64) *kvrpcpb.KeyError {
			return status(txn, kvrpcpb.CheckTxnStatusRequest{LockTs: txn.start, CallerStartTs: ts})
		}},
		{"current_ts", func(txn handTxn, _ string, ts uint64) *kvrpcpb.KeyError {
			return status(txn, kvrpcpb.CheckTxnStatusRequest{LockTs: txn.start, CurrentTs: ts})
		}},
	}
	const maxSlowTries = 3
	tg := startTarget(t)
	ahead := func(d time.Duration) func() uint64 {
		return func() uint64 { return tg.now() + oracle.ComposeTS(d.Milliseconds(), 0) }
	}
	for i, future := range []struct {
		name string
		ts   func() uint64
	}{
		{"ten seconds ahead", ahead(10 * time.Second)},
		{"ten years ahead", ahead(10 * 365 * 24 * time.Hour)},
		{"all but the last", func() uint64 { return math.MaxUint64 - 1 }},
	} {
		for j, field := range fields {
			t.Run(future.name+"/"+field.name, func(t *testing.T) {
				tg := tg
				tg.T = t
				var txn handTxn
				var other string
				// On a machine so slow that the timestamp is no longer ahead, a try shows nothing.
				for try := 0; ; try++ {
					txn, other = tg.begin(fmt.Sprintf("a/%d/%d/%d", i, j, try)), fmt.Sprintf("n/%d/%d/%d", i, j, try)
					txn.mustLock(txn.primary)
					ts := future.ts()
					refusal := field.send(txn, other, ts)
					if refusal.GetAbort() != "" {
						break
					}
					if now := tg.now(); now < ts || try == maxSlowTries {
						t.Fatalf("the answer to %d was not an abort but %v, and the oracle is at %d", ts, refusal, now)
					}
				}
				txn.mustCommit()
				tg.put(txn.primary, []byte("the next writer's"))
				tg.put(other, []byte("the next writer's"))
			})
		}
	}
	tg.mustServe()
}

// The rollback of a shed transaction is answered without the loop, which is what judges timestamps.
func TestAShedRollbackIsRefusedOnlyIfItIsFromTheFuture(t *testing.T) {
	tg := startTarget(t)
	rollBack := func(ahead time.Duration) (refusal *kvrpcpb.KeyError) {
		start := timestamp.At(timestamp.TS(tg.now()).Time().Add(ahead)) + timestamp.ShedFrom
		tg.insist("roll back", func(ctx context.Context) error { // Our own client would answer this itself.
			leader, region := tg.leader(primary)
			conn, err := rpc.Dial(leader.Listen, nil)
			check(t, err)
			defer conn.Close()
			reply, err := tikvpb.NewTikvClient(conn).KvBatchRollback(ctx, &kvrpcpb.BatchRollbackRequest{Context: region, StartVersion: uint64(start), Keys: [][]byte{[]byte(primary)}})
			if refusal = reply.GetError(); reply.GetRegionError() != nil || refusal.GetRetryable() != "" {
				return errors.New(reply.String())
			}
			return err
		})
		return refusal
	}
	if refusal := rollBack(time.Hour); refusal.GetAbort() == "" {
		t.Errorf("the answer to a timestamp an hour ahead was not an abort but %v", refusal)
	}
	if refusal := rollBack(0); refusal != nil {
		t.Errorf("the answer to a present timestamp was %v", refusal)
	}
}

// An oracle that is ahead of the clock expires locks and collects history early.
func TestLargestBatchesDoNotRunTheOracleAhead(t *testing.T) {
	const (
		largestBatch = 1 << 17 // Half of a millisecond's timestamps.
		streams      = 8
		// Twenty seconds' worth, which an oracle that does not refuse or wait hands out in a moment.
		batchesEach = 20_000 * 2 / streams
		maxAhead    = 2 * time.Second
	)
	tg := startTarget(t)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	conn, err := rpc.Dial(tg.cluster.Controls[0].Listen, nil)
	check(t, err)
	defer conn.Close()
	var greedy sync.WaitGroup
	for range streams {
		stream, err := pdpb.NewPDClient(conn).Tso(ctx)
		check(t, err)
		greedy.Go(func() {
			req := &pdpb.TsoRequest{Header: &pdpb.RequestHeader{ClusterId: tg.db.GetClusterID()}, Count: largestBatch}
			for sent := 0; sent < batchesEach && stream.Send(req) != io.EOF; sent++ {
				if _, err := stream.Recv(); err != nil {
					return
				}
			}
		})
	}
	greedy.Wait()
	if ahead := time.Until(oracle.GetTimeFromTS(tg.now())); ahead > maxAhead {
		t.Errorf("the oracle is %s ahead of the clock", ahead)
	}
	tg.mustServe()
}
