package kv_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// Each call is told of a lock once, as if that had ended and the horizon had passed it while the reply was on its way.
func TestACallGoesOnPastALockWhoseOutcomeIsForgotten(t *testing.T) {
	onBothWires(t, func(t *testing.T, s site) {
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
			tamper := s.intercept(t, db)
			var untold atomic.Int32
			tamper(func(req *tikvrpc.Request, send sending) (*tikvrpc.Response, error) {
				if reply := replies[req.Type]; reply != nil && untold.Add(-1) >= 0 {
					return &tikvrpc.Response{Resp: reply}, nil
				}
				return send()
			})
			untold.Store(1)
			if _, err := db.Write(t.Context(), puts(how.String(), "z")...); err != nil || untold.Load() > 0 {
				t.Fatalf("a write in %s gave %v, or met no lock", how, err)
			}
			if untold.Store(2); s.older { // A quick read only gives way to TiKV's client, which must meet the lock too.
				untold.Store(1)
			}
			if expectValues(t, db, map[string]string{"z": how.String()}); untold.Load() > 0 {
				t.Error("the read met no lock")
			}
		}
	})
}
