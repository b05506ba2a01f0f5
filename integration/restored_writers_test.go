//go:build integration

package integration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// backUpWhole copies every node's directory, and returns a function that starts the cluster from that copy.
func (l *lab) backUpWhole(t *testing.T) (restore func()) {
	backup := t.TempDir()
	l.restart(t, func(n *cluster.Node) error { return n.BackUp(backup) })
	return func() { l.restart(t, func(n *cluster.Node) error { return n.Restore(backup) }) }
}

func (l *lab) splitAt(t *testing.T, key string) {
	l.rangefeed(t, "range", "split", key, "--control", l.ControlAddrs()[0]).expectExit(t, 0, "")
}

func TestATransactionDoesNotCommitOnAReadThatARestoreHasLost(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	must(t, l.commit(t.Context(), map[string]string{"account/1": "100"}))
	restore := l.backUpWhole(t)
	eventually(t, "the deposit commits", func() error { return l.commit(t.Context(), map[string]string{"account/1": "5000"}) })
	txn, err := l.db.Begin()
	must(t, err)
	read, err := txn.Get(t.Context(), []byte("account/1"))
	must(t, err, txn.Set([]byte("account/copy"), read.Value))
	restore()
	if txn.Commit(t.Context()) == nil {
		t.Errorf("the transaction has committed the value %s, which this cluster never had: %v", read.Value, l.scan(t, "account/", l.now(t)))
	}
}

func TestATransactionDoesNotCommitOnAReadThatAQuickRestoreHasLost(t *testing.T) {
	t.Parallel()
	l, backup := startLab(t), t.TempDir()
	must(t, l.commit(t.Context(), map[string]string{"account/1": "100"}))
	l.restart(t, func(n *cluster.Node) error { return n.BackUp(backup) })
	// Each new oracle puts timestamps further ahead of the clock.
	for i := 0; i < 20 && time.Until(l.now(t).Time()) < 3*time.Second; i++ {
		l.Controls[0].Kill()
		must(t, l.Start())
	}
	must(t, l.WaitReady(t.Context()))
	eventually(t, "the deposit commits", func() error { return l.commit(t.Context(), map[string]string{"account/1": "5000"}) })
	txn, err := l.db.Begin()
	must(t, err)
	read, err := txn.Get(t.Context(), []byte("account/1"))
	must(t, err, txn.Set([]byte("account/copy"), read.Value))
	l.restart(t, func(n *cluster.Node) error { return n.Restore(backup) })
	time.Sleep(time.Until(client.Timestamp(txn.StartTS()).Time()))
	if txn.Commit(t.Context()) == nil {
		t.Errorf("the transaction has committed the value %s, which this cluster never had: %v", read.Value, l.scan(t, "account/", l.now(t)))
	}
}

func TestATransactionDoesNotCommitWithoutALockThatARestoreHasLost(t *testing.T) {
	t.Parallel()
	const primary, secondary = "account/1", "account/9"
	l := startLab(t)
	l.splitAt(t, "account/5")
	restore := l.backUpWhole(t)
	eventually(t, "the client knows both ranges", func() error { return l.commit(t.Context(), map[string]string{primary: "100", secondary: "100"}) })
	txn, err := l.db.Begin()
	must(t, err)
	must(t, txn.Set([]byte(primary), []byte("60")), txn.Set([]byte(secondary), []byte("140")))

	// The primary's prewrite waits, as it does when its leader is the first node to stop.
	locked, restored, committed := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	noteLocked := sync.OnceFunc(func() { close(locked) })
	txn.SetRPCInterceptor(interceptor.NewRPCInterceptor("hold", func(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
		return func(store string, req *tikvrpc.Request) (*tikvrpc.Response, error) {
			if req.Type != tikvrpc.CmdPrewrite {
				return next(store, req)
			}
			if string(req.Prewrite().GetMutations()[0].GetKey()) == primary {
				select {
				case <-restored:
				case <-t.Context().Done():
				}
				return next(store, req)
			}
			resp, err := next(store, req)
			if err == nil {
				if refusal, _ := resp.GetRegionError(); refusal == nil {
					noteLocked()
				}
			}
			return resp, err
		}
	}))
	go func() { committed <- txn.Commit(t.Context()) }()
	select {
	case <-locked:
	case err := <-committed:
		t.Fatalf("the commit ended before the restore: %v", err)
	}
	restore()
	close(restored)
	err = <-committed
	if rows := l.scan(t, "account/", l.now(t)); (rows[primary] == "60") != (rows[secondary] == "140") {
		t.Errorf("the commit returned %v, and the store has half of it: %v", err, rows)
	}
}

// A plainTxn sends its requests one by one.
type plainTxn struct {
	*lab
	t       *testing.T
	start   uint64
	primary string
}

func (h plainTxn) send(key string, cmd tikvrpc.CmdType, request any) (reply any) {
	eventually(h.t, "a store answers", func() error {
		backoff := tikv.NewBackoffer(h.t.Context(), 20_000)
		place, err := h.db.GetRegionCache().LocateKey(backoff, []byte(key))
		if err != nil {
			return err
		}
		resp, err := h.db.SendReq(backoff, tikvrpc.NewRequest(cmd, request), place.Region, time.Minute)
		if err != nil {
			return err
		}
		if refusal, _ := resp.GetRegionError(); refusal != nil {
			return errors.New(refusal.String())
		}
		reply = resp.Resp
		return nil
	})
	return reply
}

func (h plainTxn) lock(key string) {
	req := &kvrpcpb.PrewriteRequest{
		Mutations:   []*kvrpcpb.Mutation{{Key: []byte(key), Value: []byte("new")}},
		PrimaryLock: []byte(h.primary), StartVersion: h.start, MinCommitTs: h.start + 1, LockTtl: 3600_000,
	}
	if refusals := h.send(key, tikvrpc.CmdPrewrite, req).(*kvrpcpb.PrewriteResponse).Errors; refusals != nil {
		h.t.Fatal(refusals)
	}
}

func (h plainTxn) commit() (refusal *kvrpcpb.KeyError) {
	for again := true; again; again = refusal.GetCommitTsExpired() != nil {
		req := &kvrpcpb.CommitRequest{Keys: [][]byte{[]byte(h.primary)}, StartVersion: h.start, CommitVersion: uint64(h.now(h.t))}
		refusal = h.send(h.primary, tikvrpc.CmdCommit, req).(*kvrpcpb.CommitResponse).Error
	}
	return refusal
}

func TestARestartOfEveryNodeAbortsALockedTransactionCleanly(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	txn := plainTxn{l, t, uint64(l.now(t)), "account/1"}
	txn.lock("account/1")
	txn.lock("account/9")
	l.restart(t, func(*cluster.Node) error { return nil })
	if refusal := txn.commit(); refusal.GetRetryable() == "" || len(l.scan(t, "account/", l.now(t))) != 0 {
		t.Errorf("the commit got %v, and the store has %v", refusal, l.scan(t, "account/", l.now(t)))
	}
}

func TestAPutWaitsOutARestartOfEveryStore(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	for _, n := range l.Stores {
		n.Kill()
	}
	put := l.rangefeed(t, "kv", "put", "k", "v", "--timeout", "0", "--control", l.ControlAddrs()[0])
	time.Sleep(time.Second) // If it has not begun by then, the test shows nothing.
	must(t, l.Start())
	put.expectExit(t, 0, "committed at")
}

// backUpFrozen is backUpWhole for a cluster that runs on.
func (l *lab) backUpFrozen(t *testing.T) (restore func()) {
	backup, frozen := t.TempDir(), slices.Concat(l.Stores, l.Controls)
	for _, n := range frozen {
		n.Pause()
	}
	for _, n := range frozen {
		must(t, n.BackUp(backup))
	}
	for _, n := range frozen {
		n.Resume()
	}
	return func() {
		l.restart(t, func(n *cluster.Node) error {
			if n.Role == cluster.Capture {
				return nil
			}
			return n.Restore(backup)
		})
	}
}

func (l *lab) commitAcrossARunningCopy(t *testing.T) {
	txn := plainTxn{l, t, uint64(l.now(t)), "account/1"}
	txn.lock("account/1")
	restore := l.backUpFrozen(t)
	txn.lock("account/9")
	restore()
	refusal := txn.commit()
	if rows := l.scan(t, "account/", l.now(t)); refusal == nil && len(rows) != 2 || refusal != nil && len(rows) != 0 {
		t.Errorf("the commit got %v, and the store has %v", refusal, rows)
	}
}

func TestATransactionDoesNotCommitWithoutALockThatARunningCopyLacks(t *testing.T) {
	t.Parallel()
	startLab(t).commitAcrossARunningCopy(t)
}

func TestAStockClientDoesNotCommitWithoutALockThatARunningCopyLacks(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	stock, err := txnkv.NewClient(l.ControlAddrs())
	must(t, err, l.db.Close())
	l.db = stock // The lab closes it.
	l.commitAcrossARunningCopy(t)
}

// Each writer has two transactions. The copy has all the locks of one, and only the primary of the other.
func TestOurWritersAbortCleanlyAcrossARunningCopy(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	l.splitAt(t, "m")
	var callers []caller
	for _, copied := range []string{"whole", "part"} {
		callers = append(callers,
			caller{name: "python/" + copied, do: drive(t, l.pythonCalls("ours", outside.Root("python")))},
			caller{name: "java/" + copied, do: drive(t, l.javaCalls("ours", "tikv"))})
	}
	for _, who := range callers { // None may be slow to start while another's time to live runs.
		_, err := who.do(storeCall{"scan", l.now(t), "a", "zz"})
		must(t, err)
	}
	// Their second prewrites wait for an older transaction.
	older := plainTxn{l, t, uint64(l.now(t)), "z/older"}
	for _, key := range []string{older.primary, "z/python/part", "z/java/part"} {
		older.lock(key)
	}
	locked := make(chan error, len(callers))
	for _, who := range callers {
		go func() {
			_, err := who.do(storeCall{"lock", 0, fmt.Sprintf("a/%s=new,z/%[1]s=new", who.name), ""})
			locked <- err
		}()
	}
	must(t, <-locked, <-locked)
	eventually(t, "the primaries are locked", func() error {
		listed := older.send("a", tikvrpc.CmdScanLock, &kvrpcpb.ScanLockRequest{MaxVersion: uint64(l.now(t))})
		return atLeast(len(listed.(*kvrpcpb.ScanLockResponse).Locks), len(callers))
	})
	restore := l.backUpFrozen(t)
	older.send(older.primary, tikvrpc.CmdBatchRollback, &kvrpcpb.BatchRollbackRequest{
		StartVersion: older.start, Keys: [][]byte{[]byte(older.primary), []byte("z/python/part"), []byte("z/java/part")},
	})
	must(t, <-locked, <-locked)
	restore()
	for _, who := range callers {
		told, err := who.do(storeCall{"finish", 0, "", ""})
		must(t, err)
		now, aborted := l.now(t), strings.HasPrefix(told, "aborted")
		rows := len(l.scan(t, "a/"+who.name, now)) + len(l.scan(t, "z/"+who.name, now))
		if !aborted || rows != 0 {
			t.Errorf("%s was told %q, and the store has %d of its 2 rows", who.name, told, rows)
		}
	}
}

func TestAClientReadsOnAfterARestoreHasUndoneASplit(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	must(t, l.commit(t.Context(), map[string]string{"load/1": "open", "load/9": "open"}))
	restore := l.backUpWhole(t)
	l.splitAt(t, "load/5")
	l.scan(t, "load/", l.now(t))
	restore()
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if _, err := l.db.GetSnapshot(uint64(l.now(t))).Get(ctx, []byte("load/1")); err != nil {
		t.Errorf("the cluster is ready, and the client cannot read: %v", err)
	}
}
