package kv_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/commitcall"
	"github.com/rangefeed/rangefeed/internal/sequence"
)

func TestASecondCommitGivesTheOutcomeOfTheFirst(t *testing.T) {
	onBothWires(t, func(t *testing.T, s site) {
		var giveUp context.CancelFunc
		var committed kv.Timestamp
		db, _ := s.connect(t, kv.Sequenced, func(part *kvrpcpb.PrewriteRequest, send sending) (*tikvrpc.Response, error) {
			resp, err := send()
			if err != nil || len(part.Mutations) == 0 || resp.Resp.(*kvrpcpb.PrewriteResponse).OnePcCommitTs == 0 {
				return resp, err
			}
			committed = kv.Timestamp(resp.Resp.(*kvrpcpb.PrewriteResponse).OnePcCommitTs)
			giveUp()
			return nil, errLost
		})
		begin := func() *kv.Txn {
			txn, err := db.Begin(t.Context())
			succeed(t, err)
			succeed(t, txn.Set([]byte("a"), []byte("paid")))
			return txn
		}
		loser := begin()
		var winner *kv.Txn
		await(t, func() error { // It commits in two phases until the store has a session.
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			winner, giveUp = begin(), cancel
			for range 2 {
				_, err := winner.Commit(ctx)
				if _, unknown := errors.AsType[*kv.UnknownError](err); !unknown {
					return errors.Join(errors.New("the outcome is not unknown"), err)
				}
			}
			return nil
		})
		for range 2 {
			if ts, err := winner.Commit(t.Context()); err != nil || ts != committed {
				t.Errorf("a transaction that committed at %d was told %d, %v", committed, ts, err)
			}
			if _, err := loser.Commit(t.Context()); !kv.IsConflict(err) {
				t.Errorf("a transaction that lost a conflict was told %v", err)
			}
		}
	})
}

// A store refuses a part whose read, or else whose start, is from an earlier timeline.
func TestEveryAttemptOfATransactionThatHasReadIsBoundToItsRead(t *testing.T) {
	onBothWires(t, func(t *testing.T, s site) {
		var parts []*kvrpcpb.PrewriteRequest
		db, _ := s.connect(t, kv.Sequenced, func(part *kvrpcpb.PrewriteRequest, send sending) (*tikvrpc.Response, error) {
			if parts = append(parts, part); len(parts) == 1 {
				return &tikvrpc.Response{Resp: &kvrpcpb.PrewriteResponse{Errors: []*kvrpcpb.KeyError{{Retryable: sequence.Dropped}}}}, nil
			}
			return send()
		})
		for _, read := range []string{"Get", "Scan", "nothing"} {
			parts = nil
			txn, err := db.Begin(t.Context())
			succeed(t, err)
			switch read {
			case "Get":
				_, _, err = txn.Get(t.Context(), []byte("b"))
			case "Scan":
				err = txn.Scan(t.Context(), nil, nil, func(_, _ []byte) bool { return true })
			}
			succeed(t, errors.Join(err, txn.Overwrite(kv.Write{Key: []byte(read)})))
			_, err = txn.Commit(t.Context())
			succeed(t, err)
			want := uint64(txn.Start())
			if read == "nothing" {
				want = sequence.Blind
			}
			if parts[0].StartVersion != uint64(txn.Start())+1 || parts[1].ForUpdateTs != want {
				t.Errorf("after reading with %s at %d, the parts were %v", read, txn.Start(), parts)
			}
		}
	})
}

// The store cannot know that the lost copy never came, and "not committed" would be a guess.
func TestAPartThatIsLostUntilTheHorizonHasPassedHasAnUnknownOutcome(t *testing.T) {
	onBothWires(t, func(t *testing.T, s site) {
		var lose sync.Once
		var forgotten atomic.Bool
		db, _ := s.connect(t, kv.Sequenced, func(part *kvrpcpb.PrewriteRequest, send sending) (_ *tikvrpc.Response, err error) {
			lose.Do(func() {
				s.forceHorizon(t)
				await(t, func() error {
					if _, err := s.db.GetSnapshot(part.StartVersion).BatchGet(t.Context(), [][]byte{part.PrimaryLock}); err == nil {
						return errors.New("the store has not heard of the horizon")
					}
					return nil
				})
				err = errLost
			})
			if err != nil {
				return nil, err
			}
			resp, err := send()
			if err == nil && commitcall.OutcomeOf(resp.Resp.(*kvrpcpb.PrewriteResponse)) == commitcall.Forgotten {
				forgotten.Store(true)
			}
			return resp, err
		})
		_, err := db.Write(t.Context(), puts("paid", "a")...)
		if _, unknown := errors.AsType[*kv.UnknownError](err); !unknown || !forgotten.Load() {
			t.Errorf("the commit gave %v, and the store has said that it cannot tell: %t", err, forgotten.Load())
		}
		expectValues(t, db, nil, "a")
	})
}
