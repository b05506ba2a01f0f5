//go:build integration

package integration

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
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
	if knownbug.Expected(t, "A transaction that is open during a restore can still commit") {
		return
	}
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

func TestATransactionDoesNotCommitWithoutALockThatARestoreHasLost(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A transaction that is open during a restore can still commit") {
		return
	}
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
