package kv_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

func TestAnOverwriteConflictsOnlyIfItsKeyIsAlsoSetOrLocked(t *testing.T) {
	s := startSite(t, cluster.Config{})
	db, _ := s.connect(t, kv.Sequenced, nil)
	key, mine := []byte("a"), puts("mine", "a")[0]
	afterRival := func(stage func(*kv.Txn) error) error {
		txn, err := db.Begin(t.Context())
		succeed(t, err)
		_, err = db.Write(t.Context(), puts("rival", "a")...)
		succeed(t, errors.Join(err, txn.Lock([]byte("z")), stage(txn)))
		_, err = txn.Commit(t.Context())
		return err
	}
	for name, stage := range map[string]func(*kv.Txn) error{
		"locked before": func(txn *kv.Txn) error { return errors.Join(txn.Lock(key), txn.Overwrite(mine)) },
		"locked after":  func(txn *kv.Txn) error { return errors.Join(txn.Overwrite(mine), txn.Lock(key)) },
		"set before":    func(txn *kv.Txn) error { return errors.Join(txn.Set(key, nil), txn.Overwrite(mine)) },
		"set after":     func(txn *kv.Txn) error { return errors.Join(txn.Overwrite(mine), txn.Set(key, nil)) },
	} {
		if err := afterRival(stage); !kv.IsConflict(err) {
			t.Errorf("a key that was %s got %v", name, err)
		}
	}
	succeed(t, afterRival(func(txn *kv.Txn) error { return txn.Overwrite(mine) }))
	expectValues(t, db, map[string]string{"a": "mine"})
}

func TestALargeWriteCommitsBesideABlindWriterOfItsKey(t *testing.T) {
	if knownbug.Expected(t, "A large blind write can keep losing to another writer of one of its keys", "a large write has lost") {
		return
	}
	s := startSite(t, cluster.Config{})
	db, _ := s.connect(t, kv.Sequenced, nil)
	rival, _ := s.connect(t, kv.Sequenced, nil)
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var tries atomic.Int32
	db.TiKV().SetTiKVClient(wire{db.TiKV().GetTiKVClient(), func(req *tikvrpc.Request, send sending) (*tikvrpc.Response, error) {
		if req.Type != tikvrpc.CmdPrewrite {
			return send()
		} else if tries.Add(1) > 10 {
			giveUp()
			return nil, ctx.Err()
		} else if _, err := rival.Write(ctx, puts("rival", "a")...); err != nil {
			return nil, err
		}
		return send()
	}})
	if _, err := db.Write(ctx, kv.Write{Key: []byte("a"), Value: make([]byte, 200<<10)}); err != nil {
		t.Errorf("a large write has lost each try: %v", err)
	}
}
