package control_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	storetxn "github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The tests in this file run real processes, with real stores and the stock client.

func adminOf(t testing.TB, c *cluster.Cluster) *client.Admin {
	admin := must(client.NewAdmin(client.AdminConfig{Control: c.ControlAddrs(), Certs: c.AdminCerts}))(t)
	t.Cleanup(admin.Close)
	return admin
}

func oracleOf(t testing.TB, c *cluster.Cluster) *cluster.Node {
	for _, n := range c.Controls {
		check(t, n.WaitHealthy(bounded(t)))
	}
	return c.NodeAt(must(adminOf(t, c).WaitReady(bounded(t), 0, 0))(t).Oracle)
}

func stockClient(t *testing.T, c *cluster.Cluster) *txnkv.Client {
	db := must(txnkv.NewClient(c.ControlAddrs()))(t)
	t.Cleanup(func() { db.Close() })
	return db
}

func put(ctx context.Context, db *txnkv.Client, keys ...[]byte) (timestamp.TS, error) {
	txn, err := db.Begin()
	if err != nil {
		return 0, err
	}
	for _, key := range keys {
		_ = txn.Set(key, key) // It fails only for an empty value.
	}
	if err = txn.Commit(ctx); storetxn.Restarted(err) {
		return put(ctx, db, keys...)
	}
	return timestamp.TS(transaction.TxnProbe{KVTxn: txn}.GetCommitTS()), err
}

// The request waits in the paused oracle's socket, and is the first thing that it
// sees on waking, long before any timeout tells it that it was replaced.
func TestAPausedOracleHandsOutNothingStaleWhenItWakes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Controls: 3})
	ctx := bounded(t)
	ask := func(n *cluster.Node, forwarded bool) func() (uint64, error) {
		conn := must(controltest.Dial(n.Addr()))(t)
		t.Cleanup(func() { conn.Close() })
		stream := must(pb.NewControlClient(conn).Timestamps(ctx))(t)
		return func() (uint64, error) {
			_ = stream.Send(&pb.TimestampsRequest{Count: 1, Forwarded: forwarded}) // Recv has the error.
			if forwarded {
				n.Resume()
			}
			reply, err := stream.Recv()
			return reply.GetLast(), err
		}
	}
	for range 4 {
		old := oracleOf(t, c)
		askOld := ask(old, true)
		old.Pause()
		var newer uint64
		controltest.Eventually(t, func() (err error) {
			newer, err = ask(c.Controls[(old.Index+1)%3], false)()
			return err
		})
		if ts, err := askOld(); err == nil && ts <= newer {
			t.Fatalf("the old oracle answered %d after its successor had answered %d", ts, newer)
		}
	}
}

// It cannot tell dead peers from ones that have replaced it. A woken oracle often
// hears of its successor first, so the test above may not put it to the question.
func TestAnOracleThatReachesNoPeerAnswersNothingThoughItsMarkHasRoom(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Controls: 3})
	oracle := oracleOf(t, c)
	conn := must(controltest.Dial(oracle.Addr()))(t)
	defer conn.Close()
	stream := must(pb.NewControlClient(conn).Timestamps(bounded(t)))(t)
	for _, n := range c.Controls {
		if n != oracle {
			n.Kill()
		}
	}
	_ = stream.Send(&pb.TimestampsRequest{Count: 1, Forwarded: true}) // Recv has the error.
	if reply, err := stream.Recv(); err == nil {
		t.Fatalf("it answered %v", reply)
	}
}

func TestTheStockClientWorksThroughReshapingAndLostControlDisks(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Controls: 3, Stores: 4})
	ctx, admin, db := bounded(t), adminOf(t, c), stockClient(t, c)
	all := append(keys(40), []byte{0}, []byte("k000010\x00"), []byte("12345678"), []byte{0xff, 0xff})
	check(t, admin.SplitAndScatter(ctx, all...))
	from := must(admin.Status(ctx))(t).Now
	var want change.Sum
	var until timestamp.TS
	for i := range 3 {
		n := oracleOf(t, c)
		n.Kill()
		check(t, os.RemoveAll(n.Dir))
		check(t, n.Start())
		oracleOf(t, c)
		must(admin.Move(ctx, all[i], 0, 0))(t)
		must(admin.Merge(ctx, all[10+2*i]))(t)
		until = must(put(ctx, db, all...))(t)
		for _, key := range all {
			record, _ := change.Block{}.Append(change.Change{TS: until, Key: key, Value: key}).Cut()
			want.Add(record)
		}
	}
	if got, err := admin.Audit(ctx, from, until, client.Keys{}); err != nil || got != want {
		t.Errorf("the audit gives %v, %v, want %v", got, err, want)
	}
	var got []string
	for it := must(db.GetSnapshot(uint64(until)).Iter(nil, nil))(t); it.Valid(); check(t, it.Next()) {
		got = append(got, string(it.Key()))
	}
	if len(got) != len(all) || !slices.IsSorted(got) {
		t.Errorf("a scan found %d of %d keys", len(got), len(all))
	}
	db.GetRegionCache().InvalidateCachedRegion(must(db.GetRegionCache().LocateKey(tikv.NewBackoffer(ctx, 5000), all[29]))(t).Region)
	if before := must(db.GetRegionCache().LocateEndKey(tikv.NewBackoffer(ctx, 5000), all[30]))(t); !slices.Equal(before.StartKey, all[29]) {
		t.Errorf("the range that ends at %q starts at %q", all[30], before.StartKey)
	}
	must(admin.ForceGC(ctx, until))(t)
	if _, err := admin.Audit(ctx, until-1, until, client.Keys{}); err == nil || !strings.Contains(err.Error(), until.String()) {
		t.Errorf("an audit from below the horizon gave %v", err)
	}
}

func TestConcurrentRequestsAllTakeEffectOnRealStoresUnderWrites(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Stores: 5})
	db, all := stockClient(t, c), keys(12)
	writing, stop := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	var commits atomic.Int64
	for i := range 4 {
		wg.Go(func() {
			for writing.Err() == nil {
				if _, err := put(writing, db, all[i], all[i+4], all[i+8]); err == nil {
					commits.Add(1)
				}
			}
		})
	}
	reshapeAtOnce(t, all, adminOf(t, c))
	stop()
	if wg.Wait(); commits.Load() == 0 {
		t.Error("nothing was committed meanwhile")
	}
}

func TestAWipedStoreIsReplacedUnderTLS(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Controls: 3, TLS: true})
	ctx, admin := bounded(t), adminOf(t, c)
	check(t, admin.SplitAndScatter(ctx, keys(50)...))
	for _, n := range []*cluster.Node{c.Controls[0], c.Stores[0]} {
		n.Kill()
		check(t, os.RemoveAll(n.Dir))
		check(t, n.Start())
		check(t, n.WaitHealthy(ctx))
	}
	controltest.Eventually(t, func() error {
		s, err := admin.Status(ctx)
		if err == nil && (!s.Ready || len(s.Stores) != 3 || s.Stores[2].ID != 4 || s.Stores[2].Replicas != 51) {
			return fmt.Errorf("the status is %+v", s)
		}
		return err
	})
}

func TestAbortRollsBackALiveTransactionAndLeavesACommittedOne(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{})
	ctx, admin, db, all := bounded(t), adminOf(t, c), stockClient(t, c), keys(6)
	check(t, admin.Split(ctx, all...))
	for _, hint := range [][]byte{nil, all[4]} {
		txn := must(db.Begin())(t)
		for _, key := range all[2:5] {
			check(t, txn.Set(key, key))
		}
		committer := must(transaction.TxnProbe{KVTxn: txn}.NewCommitter(1))(t)
		committer.SetLockTTL(600_000)
		check(t, committer.PrewriteAllMutations(ctx))
		check(t, admin.AbortTransaction(ctx, timestamp.TS(txn.StartTS()), hint))
		committer.SetCommitTS(must(db.GetTimestamp(ctx))(t))
		if committer.CommitMutations(ctx) == nil {
			t.Error("an aborted transaction committed")
		}
	}
	txn := must(db.Begin())(t)
	check(t, txn.Set(all[0], all[0]))
	check(t, txn.Commit(ctx))
	conflict(t, admin.AbortTransaction(ctx, timestamp.TS(txn.StartTS()), nil), "holds no lock")
}
