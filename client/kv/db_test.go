package kv_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

type sending = func() (*tikvrpc.Response, error)

// connect returns a DB whose parts go through tamper, if that is set, and a count of its two-phase commit requests.
func (s site) connect(t *testing.T, how kv.Protocol, tamper func(*kvrpcpb.PrewriteRequest, sending) (*tikvrpc.Response, error)) (*kv.DB, *atomic.Int64) {
	db, err := kv.Connect(t.Context(), kv.Config{Control: s.ControlAddrs(), Commit: how})
	succeed(t, err)
	t.Cleanup(func() { db.Close() })
	secondPhases := new(atomic.Int64)
	pass := func(req *tikvrpc.Request, send sending) (*tikvrpc.Response, error) {
		if req.Type == tikvrpc.CmdCommit {
			secondPhases.Add(1)
		}
		if part, _ := req.Req.(*kvrpcpb.PrewriteRequest); tamper != nil && part.GetMaxCommitTs() == sequence.Marker {
			return tamper(part, send)
		}
		return send()
	}
	if tamper != nil {
		s.intercept(t, db)(pass)
	} else {
		db.TiKV().SetTiKVClient(wire{db.TiKV().GetTiKVClient(), pass})
	}
	return db, secondPhases
}

func puts(value string, keys ...string) (writes []kv.Write) {
	for _, key := range keys {
		writes = append(writes, kv.Write{Key: []byte(key), Value: []byte(value)})
	}
	return writes
}

func expectValues(t *testing.T, db *kv.DB, want map[string]string, absent ...string) {
	t.Helper()
	var keys [][]byte
	for key := range want {
		keys = append(keys, []byte(key))
	}
	for _, key := range absent {
		keys = append(keys, []byte(key))
	}
	got, err := db.BatchGet(t.Context(), keys...)
	if succeed(t, err); !maps.EqualFunc(got, want, func(a []byte, b string) bool { return string(a) == b }) {
		t.Fatalf("read %.40q, want %.40q", got, want)
	}
}

// increment adds one to each of some counters.
func increment(ctx context.Context, db *kv.DB, keys ...string) (kv.Timestamp, error) {
	return db.Update(ctx, func(txn *kv.Txn) error {
		for _, key := range keys {
			value, _, err := txn.Get(ctx, []byte(key))
			n, _ := strconv.Atoi(string(value))
			if err := errors.Join(err, txn.Set([]byte(key), fmt.Append(nil, n+1))); err != nil {
				return err
			}
		}
		return nil
	})
}

func refusal(text string) (*tikvrpc.Response, error) {
	return &tikvrpc.Response{Resp: &kvrpcpb.PrewriteResponse{Errors: []*kvrpcpb.KeyError{{Retryable: text}}}}, nil
}

// checkWritesAmidAScan needs a cluster whose only key above "b" is "n", with an empty value. It commits nothing.
func checkWritesAmidAScan(t *testing.T, db *kv.DB) {
	txn, err := db.Begin(t.Context())
	succeed(t, err)
	for _, key := range []string{"b", "k", "l", "m", "n", "o", "z"} {
		succeed(t, txn.Set([]byte(key), nil))
	}
	var rows []string
	succeed(t, txn.Scan(t.Context(), []byte("k"), []byte("z"), func(key, value []byte) bool {
		rows = append(rows, fmt.Sprintf("%s=%s", key, value))
		succeed(t, errors.Join(txn.Set([]byte("c"), nil), txn.Delete([]byte("l")), txn.Set([]byte("n"), []byte("new")),
			txn.Scan(t.Context(), nil, nil, func(_, _ []byte) bool { return false })))
		return true
	}))
	if strings.Join(rows, " ") != "k= m= n=new o=" {
		t.Errorf("a scan that writes and scans as it goes gave %q", rows)
	}
}

func TestADBDoesTheSameInWhicheverProtocolTheClusterAsksFor(t *testing.T) {
	for _, how := range []kv.Protocol{kv.Sequenced, kv.TwoPhase} {
		t.Run(how.String(), func(t *testing.T) {
			s := startSite(t, cluster.Config{Args: map[cluster.Role][]string{cluster.Control: {"--commit", how.String()}}})
			ctx := t.Context()
			db, secondPhases := s.connect(t, "", nil)
			await(t, func() error {
				secondPhases.Store(0)
				_, err := db.Write(ctx, append(puts("", "a", "n"), puts("\x00", "b", "u")...)...)
				if n := secondPhases.Load(); err == nil && (n == 0) != (how == kv.Sequenced) {
					err = fmt.Errorf("there were %d commit requests", n)
				}
				return err
			})
			expectValues(t, db, map[string]string{"a": "", "n": "", "b": "\x00", "u": "\x00"}, "c")

			own, err := db.Begin(ctx)
			succeed(t, errors.Join(err, own.Set([]byte("c"), nil), own.Delete([]byte("n")), own.Lock([]byte("u"))))
			var rows []string
			succeed(t, own.Scan(ctx, nil, nil, func(key, value []byte) bool {
				rows = append(rows, fmt.Sprintf("%s=%s", key, value))
				return true
			}))
			if _, found, _ := own.Get(ctx, []byte("n")); found || strings.Join(rows, " ") != "a= b=\x00 c= u=\x00" {
				t.Errorf("the transaction scans %q, and finds what it has deleted: %t", rows, found)
			}
			_, err = db.Write(ctx, kv.Write{Key: []byte("u"), Delete: true})
			succeed(t, err)
			if _, err := own.Commit(ctx); !kv.IsConflict(err) {
				t.Errorf("a key that it had locked has changed, and its commit gave %v", err)
			}
			expectValues(t, db, map[string]string{"n": ""}, "c", "u")
			checkWritesAmidAScan(t, db)

			_, err = db.Write(ctx, puts("", "spare")...)
			succeed(t, err)
			s.forceHorizon(t)
			_, err = db.Write(ctx, puts("", "spare")...)
			succeed(t, err)

			large := strings.Repeat("x", sequence.MaxBytes)
			_, err = db.Write(ctx, append(puts(large, "large"), puts("", "with it")...)...)
			succeed(t, err)
			var writers sync.WaitGroup
			for range 4 {
				writers.Go(func() {
					for range 5 {
						if _, err := increment(ctx, db, "count", "tally"); err != nil {
							t.Error(err)
						}
					}
				})
			}
			writers.Wait()
			expectValues(t, db, map[string]string{"count": "20", "tally": "20", "large": large, "with it": ""})
		})
	}
}

func TestASequencedCommitIsAppliedOnceWhateverBecomesOfItsParts(t *testing.T) {
	onBothWires(t, func(t *testing.T, s site) {
		type tampering = func(copies int, part *kvrpcpb.PrewriteRequest, send sending) (*tikvrpc.Response, error)
		lose := func(send sending) (*tikvrpc.Response, error) {
			_, err := send()
			return nil, errors.Join(errLost, err)
		}
		for name, tamper := range map[string]tampering{
			"lost answers": func(copies int, _ *kvrpcpb.PrewriteRequest, send sending) (*tikvrpc.Response, error) {
				if copies == 1 {
					return lose(send)
				}
				return send()
			},
			"lost answers and refused copies": func(copies int, part *kvrpcpb.PrewriteRequest, send sending) (*tikvrpc.Response, error) {
				if copies == 1 {
					return lose(send)
				} else if copies == 2 || copies == 3 && len(part.Mutations) == 0 {
					return refusal("the store is overloaded")
				}
				return send()
			},
			"late part": func(copies int, part *kvrpcpb.PrewriteRequest, send sending) (*tikvrpc.Response, error) {
				if copies == 1 && part.PrimaryLock[0] == 'z' {
					time.Sleep(time.Second)
				}
				return send()
			},
			"split": func(copies int, part *kvrpcpb.PrewriteRequest, send sending) (*tikvrpc.Response, error) {
				if copies == 1 && part.PrimaryLock[0] == 'a' {
					if err := s.admin.Split(t.Context(), []byte("b")); err != nil {
						t.Error(err)
					}
				}
				return send()
			},
			"no session": func(int, *kvrpcpb.PrewriteRequest, sending) (*tikvrpc.Response, error) {
				return refusal(sequence.Unavailable)
			},
		} {
			t.Run(name, func(t *testing.T) {
				var copies sync.Map
				db, _ := s.connect(t, kv.Sequenced, func(part *kvrpcpb.PrewriteRequest, send sending) (*tikvrpc.Response, error) {
					n, _ := copies.LoadOrStore(string(part.PrimaryLock), new(atomic.Int64))
					return tamper(int(n.(*atomic.Int64).Add(1)), part, send)
				})
				db.SetSetbackTime(time.Second)
				_, err := increment(t.Context(), db, "a"+name, "b"+name, "z"+name)
				succeed(t, err)
				expectValues(t, db, map[string]string{"a" + name: "1", "b" + name: "1", "z" + name: "1"})
			})
		}
	})
}

func TestSetbacksLeadToTwoPhasesOnlyIfTheyLastOrTheTransactionIsBulky(t *testing.T) {
	onBothWires(t, func(t *testing.T, s site) {
		succeed(t, s.admin.Split(t.Context(), []byte("b")))
		bulky := strings.Repeat("v", sequence.MaxBytes*2/3)
		for name, c := range map[string]struct {
			value     string
			lasting   bool
			reasons   []string
			twoPhases bool
		}{
			"drops":            {"1", false, []string{sequence.Dropped}, false},
			"no session":       {"1", false, []string{sequence.Unavailable}, false},
			"lasting drops":    {"1", true, []string{sequence.Dropped}, true},
			"bulky":            {bulky, false, []string{sequence.Dropped}, true},
			"lasting conflict": {bulky, true, []string{sequence.Dropped, sequence.Contended}, false},
		} {
			var parts atomic.Int64
			db, secondPhases := s.connect(t, kv.Sequenced, func(part *kvrpcpb.PrewriteRequest, _ sending) (*tikvrpc.Response, error) {
				reply := &kvrpcpb.PrewriteResponse{Errors: []*kvrpcpb.KeyError{{Retryable: c.reasons[0]}}}
				if parts.Add(1) > 14 {
					reply = &kvrpcpb.PrewriteResponse{OnePcCommitTs: part.StartVersion + 1}
				} else if len(c.reasons) > 1 && part.PrimaryLock[0] == 'a' {
					reply.Errors = append(reply.Errors, &kvrpcpb.KeyError{Retryable: c.reasons[1]})
				}
				return &tikvrpc.Response{Resp: reply}, nil
			})
			if db.SetSetbackTime(time.Hour); c.lasting {
				db.SetSetbackTime(0)
			}
			_, err := db.Write(t.Context(), puts(c.value, "a", "z")...)
			if succeed(t, err); c.twoPhases != (secondPhases.Load() > 0) {
				t.Errorf("%s: %d parts were followed by %d two-phase commit requests", name, parts.Load(), secondPhases.Load())
			}
		}
	})
}

func TestATransactionThatFitsInItsPartsCommitsInOneCall(t *testing.T) {
	db, secondPhases := startSite(t, cluster.Config{}).connect(t, kv.Sequenced, nil)
	for _, size := range []struct{ rows, bytes int }{{1024, 200}, {3000, 1000}, {20000, 10}} {
		want := map[string]string{}
		for i := range size.rows {
			want[fmt.Sprintf("%d/%05d", size.rows, i)] = strings.Repeat("v", size.bytes)
		}
		await(t, func() error { // On a crowded machine its parts may not arrive together.
			secondPhases.Store(0)
			_, err := db.Write(t.Context(), puts(strings.Repeat("v", size.bytes), slices.Collect(maps.Keys(want))...)...)
			if succeed(t, err); secondPhases.Load() > 0 {
				return fmt.Errorf("%+v took two phases", size)
			}
			return nil
		})
		expectValues(t, db, want)
	}
}

func TestAnUnknownOutcomeCanBeResolvedLater(t *testing.T) {
	onBothWires(t, func(t *testing.T, s site) {
		for _, how := range []kv.Protocol{kv.Sequenced, kv.TwoPhase} {
			for _, arrives := range []bool{true, false} {
				db, _ := s.connect(t, how, nil)
				tamper := s.intercept(t, db)
				_, err := db.Write(t.Context(), puts("", "key")...)
				succeed(t, err)
				ctx, giveUp := context.WithCancel(t.Context())
				tamper(func(req *tikvrpc.Request, send sending) (*tikvrpc.Response, error) {
					if decisive := req.Type == tikvrpc.CmdCommit || how == kv.Sequenced; !decisive || ctx.Err() != nil {
						return send()
					}
					if arrives {
						_, _ = send()
					}
					giveUp()
					return nil, errLost
				})
				key := fmt.Append(nil, "key", how, arrives)
				_, err = db.Write(ctx, kv.Write{Key: key, Value: key})
				giveUp()
				unknown, ok := errors.AsType[*kv.UnknownError](err)
				if !ok || !tikverr.IsErrorUndetermined(err) {
					t.Fatalf("%s: the commit gave %v", key, err)
				}
				ts, err := unknown.Resolve(t.Context())
				succeed(t, err)
				values, err := db.BatchGet(t.Context(), key)
				if succeed(t, err); (ts != 0) != bytes.Equal(values[string(key)], key) || ts != 0 && !arrives {
					t.Errorf("%s: it was resolved to %d, and the key has %q", key, ts, values)
				}
			}
		}
	})
}

func TestARestartOfTheClusterCountsAsAConflict(t *testing.T) {
	if err := tikverr.ExtractKeyErr(txn.BeginAgain(txn.ErrRestarted).Errors[0]); !kv.IsConflict(err) {
		t.Errorf("%v is not retried", err)
	}
}
