package kv_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// Each call is told of a lock once, as if that had ended and the horizon had passed it while the reply was on its way.
func TestACallGoesOnPastALockWhoseOutcomeIsForgotten(t *testing.T) {
	s := startSite(t, cluster.Config{})
	old := s.now(t)
	s.forceHorizon(t)
	await(t, func() error { // One who asks for the outcome itself must still hear the truth.
		asker, err := kv.Open(t.Context(), kv.Config{Control: s.ControlAddrs()}) // A client remembers a rollback.
		succeed(t, err)
		defer asker.Close()
		if status, err := asker.GetLockResolver().GetTxnStatus(old, s.now(t), []byte("a")); !strings.Contains(fmt.Sprint(err), txn.ErrForgotten.Error()) {
			return fmt.Errorf("the transaction's status is %+v: %w", status, err)
		}
		return nil
	})
	locked := &kvrpcpb.KeyError{Locked: &kvrpcpb.LockInfo{Key: []byte("z"), PrimaryLock: []byte("a"), LockVersion: old, LockTtl: 3000}}
	replies := map[tikvrpc.CmdType]any{
		tikvrpc.CmdGet:      &kvrpcpb.GetResponse{Error: locked},
		tikvrpc.CmdBatchGet: &kvrpcpb.BatchGetResponse{Error: locked},
		tikvrpc.CmdPrewrite: &kvrpcpb.PrewriteResponse{Errors: []*kvrpcpb.KeyError{locked}},
	}
	for _, how := range []kv.Protocol{kv.Sequenced, kv.TwoPhase} {
		db, _ := s.connect(t, how, nil)
		db.SendPartsThroughTiKV()
		var told atomic.Bool
		db.TiKV().SetTiKVClient(wire{db.TiKV().GetTiKVClient(), func(req *tikvrpc.Request, send sending) (*tikvrpc.Response, error) {
			if reply := replies[req.Type]; reply != nil && !told.Swap(true) {
				return &tikvrpc.Response{Resp: reply}, nil
			}
			return send()
		}})
		if _, err := db.Write(t.Context(), puts(how.String(), "z")...); err != nil || !told.Swap(false) {
			t.Fatalf("a write in %s gave %v, or met no lock", how, err)
		}
		if expectValues(t, db, map[string]string{"z": how.String()}); !told.Load() {
			t.Error("the read met no lock")
		}
	}
}
