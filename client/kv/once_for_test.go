package kv_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestOnceConfirmsOnlyTheRequestThatItsKeyWasUsedFor(t *testing.T) {
	db, _ := startSite(t, cluster.Config{}).connect(t, kv.Sequenced, nil)
	ctx, errRepeat := t.Context(), errors.New("it is a repeat")
	type request func(txn *kv.Txn, id, value []byte) (kv.Timestamp, error)
	withContent := func(txn *kv.Txn, id, value []byte) (kv.Timestamp, error) { return txn.OnceFor(ctx, id, value) }
	afterWrite := func(txn *kv.Txn, id, value []byte) (kv.Timestamp, error) {
		succeed(t, txn.Set([]byte("k"), value))
		return txn.Once(ctx, id)
	}
	afterRead := func(txn *kv.Txn, id, value []byte) (kv.Timestamp, error) {
		_, _, err := txn.Get(ctx, []byte("k"))
		succeed(t, err)
		return afterWrite(txn, id, value)
	}
	for id, test := range map[string]struct {
		first, later request
		tells        bool
	}{
		"with content":                          {withContent, withContent, true},
		strings.Repeat("l", change.MaxKeyBytes): {withContent, withContent, true},
		"after its writes":                      {afterWrite, afterWrite, true},
		"after a read":                          {afterRead, afterRead, false},
		"first without content":                 {afterRead, withContent, false},
	} {
		send := func(r request, value string) (first kv.Timestamp, _ error) {
			ts, err := db.Update(ctx, func(txn *kv.Txn) (err error) {
				if first, err = r(txn, []byte(id), []byte(value)); first != 0 {
					return errRepeat
				}
				return err
			})
			return max(first, ts), err
		}
		commit, err := send(test.first, "1")
		succeed(t, err)
		if ts, err := send(test.later, "1"); ts != commit || !errors.Is(err, errRepeat) {
			t.Errorf("%.24s: a repeat of %d got %d, %v", id, commit, ts, err)
		}
		ts, err := send(test.later, "2")
		if reused, ok := errors.AsType[*kv.ReusedError](err); ok != test.tells || ok && reused.Commit != commit || !ok && ts != commit {
			t.Errorf("%.24s: other content got %d, %v", id, ts, err)
		}
	}
}

func TestOnceForIsNotMisledByALaterRivalThatStillHasLocks(t *testing.T) {
	s := startSite(t, cluster.Config{})
	db, _ := s.connect(t, kv.TwoPhase, nil)
	rival, _ := s.connect(t, kv.TwoPhase, nil)
	ctx, key, released := t.Context(), []byte("id"), make(chan struct{})
	defer close(released)
	rival.TiKV().SetTiKVClient(wire{rival.TiKV().GetTiKVClient(), func(req *tikvrpc.Request, send sending) (*tikvrpc.Response, error) {
		if req.Type == tikvrpc.CmdCommit && string(req.Commit().Keys[0]) != string(key) {
			<-released
		}
		return send()
	}})
	txn, err := db.Begin(ctx)
	succeed(t, err)
	_, err = rival.Update(ctx, func(txn *kv.Txn) error {
		_, err := txn.OnceFor(ctx, key, []byte("pay 1"))
		for i := range 100 { // These keep the request's keys out of the primary's batch.
			err = errors.Join(err, txn.Lock(fmt.Appendf(nil, "id!%01000d", i)))
		}
		return err
	})
	succeed(t, err)
	if ts, err := txn.OnceFor(ctx, key, []byte("pay 2")); !kv.IsConflict(err) && !errors.As(err, new(*kv.ReusedError)) {
		t.Errorf("another request was told %d, %v", ts, err)
	}
}

func TestARepeatThatIsNotAbandonedWritesNothing(t *testing.T) {
	db, _ := startSite(t, cluster.Config{}).connect(t, kv.Sequenced, nil)
	send := func(value string, ids ...string) error {
		_, err := db.Update(t.Context(), func(txn *kv.Txn) error {
			for _, id := range ids {
				if _, err := txn.Once(t.Context(), []byte(id)); err != nil || value == "" {
					return err
				}
			}
			return txn.Set([]byte("invoice"), []byte(value))
		})
		return err
	}
	succeed(t, errors.Join(send("due", "issue"), send("paid", "pay"), send("", "issue")))
	if err := send("due", "issue"); err == nil {
		t.Error("the repeat has committed")
	}
	expectValues(t, db, map[string]string{"invoice": "paid"})
	succeed(t, send("refunded", "pay", "refund")) // A batch may leave out only the requests that it repeats.
	expectValues(t, db, map[string]string{"invoice": "refunded"})
}

func TestAKeyIsNotRecordedAfterOnceHasFailed(t *testing.T) {
	db, _ := startSite(t, cluster.Config{}).connect(t, kv.Sequenced, nil)
	ctx, key := t.Context(), []byte("id")
	ended, end := context.WithCancel(ctx)
	end()
	send := func(asksAgain bool) (told, committed kv.Timestamp, err error) {
		committed, err = db.Update(ctx, func(txn *kv.Txn) (err error) {
			if _, err := txn.Once(ended, key); err == nil || txn.AssumeNew(key) == nil {
				t.Errorf("a call that was cancelled gave %v, or its key may count as new", err)
			}
			if asksAgain {
				told, err = txn.Once(ctx, key)
				return err
			}
			return txn.Set([]byte("another request"), nil)
		})
		return told, committed, err
	}
	if _, ts, err := send(false); !errors.Is(err, context.Canceled) {
		t.Errorf("a transaction that left the request out committed at %d: %v", ts, err)
	}
	told, first, err := send(true)
	if told != 0 || first == 0 || err != nil {
		t.Fatalf("a request that was never applied is told %d, and committed at %d: %v", told, first, err)
	}
	if told, again, err := send(true); told != first || again != 0 || err != nil {
		t.Errorf("a repeat of %d is told %d, and committed at %d: %v", first, told, again, err)
	}
}

func TestARequestThatIsTwiceInOneTransactionIsNewOnlyOnce(t *testing.T) {
	db, _ := startSite(t, cluster.Config{}).connect(t, kv.Sequenced, nil)
	ctx := t.Context()
	once := func(txn *kv.Txn, key []byte, content string) (kv.Timestamp, error) {
		if content == "" {
			return txn.Once(ctx, key)
		}
		return txn.OnceFor(ctx, key, []byte(content))
	}
	for _, test := range []struct {
		first, second string
		reused        bool
	}{{"", "", false}, {"", "pay 1", false}, {"pay 1", "", false}, {"pay 1", "pay 1", false}, {"pay 1", "pay 2", true}} {
		key := fmt.Append(nil, test)
		committed, err := db.Update(ctx, func(txn *kv.Txn) error {
			if _, err := once(txn, key, test.first); err != nil {
				return err
			}
			if ts, err := once(txn, key, test.second); errors.Is(err, kv.ErrClaimed) == test.reused || errors.As(err, new(*kv.ReusedError)) != test.reused {
				t.Errorf("%s: the second was told %d, %v", key, ts, err)
			}
			return nil // It is left out, and comes again.
		})
		succeed(t, err)
		_, err = db.Update(ctx, func(txn *kv.Txn) error {
			told, err := once(txn, key, test.second)
			if err == nil && (told != committed || test.reused) {
				t.Errorf("%s: the first committed at %d, and the second is told %d", key, committed, told)
			}
			return err
		})
		if err != nil && (!test.reused || !errors.As(err, new(*kv.ReusedError))) {
			t.Errorf("%s: %v", key, err)
		}
	}
}

func TestARepeatDoesNotCommitItsKeyAgain(t *testing.T) {
	db, _ := startSite(t, cluster.Config{}).connect(t, kv.Sequenced, nil)
	for _, isRepeat := range []bool{false, true} {
		ts, err := db.Update(t.Context(), func(txn *kv.Txn) error {
			_, err := txn.OnceFor(t.Context(), []byte("id"), []byte("pay 1"))
			return err
		})
		if err != nil || isRepeat != (ts == 0) {
			t.Errorf("as a repeat (%t) it committed at %d: %v", isRepeat, ts, err)
		}
	}
}

func TestOnceForConfirmsNoOtherRequestAsTheHorizonPassesTheFirst(t *testing.T) {
	onBothWires(t, func(t *testing.T, s site) {
		db, _ := s.connect(t, kv.Sequenced, nil)
		ctx, key := t.Context(), []byte("id")
		_, err := db.Update(ctx, func(txn *kv.Txn) error {
			_, err := txn.OnceFor(ctx, key, []byte("pay 1"))
			return err
		})
		succeed(t, err)
		forget := sync.OnceFunc(func() {
			s.forceHorizon(t)
			for first := kv.Timestamp(1); first != 0; time.Sleep(20 * time.Millisecond) {
				txn, err := db.Begin(ctx)
				succeed(t, err)
				first, err = txn.Once(ctx, key)
				succeed(t, err)
			}
		})
		later, _ := s.connect(t, kv.Sequenced, nil)
		tamper := s.intercept(t, later)
		tamper(func(req *tikvrpc.Request, send sending) (*tikvrpc.Response, error) {
			if req.Type == tikvrpc.CmdPrewrite && len(req.Prewrite().PrimaryLock) > len(key) {
				forget()
			}
			return send()
		})
		txn, err := later.Begin(ctx)
		succeed(t, err)
		if ts, err := txn.OnceFor(ctx, key, []byte("pay 2")); err == nil || !strings.Contains(err.Error(), "the horizon has just passed") {
			t.Errorf("another request was told %d, %v", ts, err)
		}
	})
}
