package lean

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, attempt func() error) {
	t.Helper()
	for deadline, err := time.Now().Add(time.Minute), attempt(); err != nil; err = attempt() {
		if time.Sleep(20 * time.Millisecond); time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// A rig is a client of a real cluster, whose requests in TiKV's protocol pass through tamper.
type rig struct {
	*Client
	t       *testing.T
	cluster *cluster.Cluster
}

type (
	sending   = func() (*tikvrpc.Response, error)
	tampering = func(*tikvrpc.Request, sending) (*tikvrpc.Response, error)
)

type wire struct {
	tikv.Client
	tamper tampering
}

func (w wire) SendRequest(ctx context.Context, addr string, req *tikvrpc.Request, timeout time.Duration) (*tikvrpc.Response, error) {
	// As the last interceptor, it sees only what a play lets through.
	last := interceptor.NewRPCInterceptor("wire", func(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
		return func(store string, req *tikvrpc.Request) (*tikvrpc.Response, error) {
			return w.tamper(req, func() (*tikvrpc.Response, error) { return next(store, req) })
		}
	})
	return w.Client.SendRequest(interceptor.WithRPCInterceptor(ctx, last), addr, req, timeout)
}

func start(t *testing.T, how kv.Protocol, tamper tampering) rig {
	c := clustertest.Start(t, cluster.Config{})
	admin, err := client.NewAdmin(client.AdminConfig{Control: c.ControlAddrs()})
	must(t, err)
	defer admin.Close()
	await(t, func() error { return admin.Split(t.Context(), []byte("100"), []byte("200"), []byte("b"), []byte("d")) })
	db, err := Open(t.Context(), Config{Config: kv.Config{Control: c.ControlAddrs(), Commit: how}, Patience: 5 * time.Minute})
	must(t, err)
	t.Cleanup(db.Close)
	if tamper != nil {
		db.db.TiKV().SetTiKVClient(wire{db.db.TiKV().GetTiKVClient(), tamper})
	}
	return rig{db, t, c}
}

func (r rig) runOne(txn *Txn, keys ...string) (result Result) {
	for _, key := range keys {
		txn.Writes = append(txn.Writes, Write{Key: []byte(key), Value: []byte("v")})
	}
	txn.Done = func(got Result) { result = got }
	r.Submit(txn)
	must(r.t, r.Drain(r.t.Context()))
	return result
}

// locked returns the keys that have locks.
func (r rig) locked() (keys []string) {
	locks, err := tikv.StoreProbe{KVStore: r.db.TiKV().KVStore}.ScanLocks(r.t.Context(), nil, []byte("z"), uint64(timestamp.Max))
	must(r.t, err)
	for _, l := range locks {
		keys = append(keys, string(l.Key))
	}
	return keys
}

func (r rig) awaitLocks(want ...string) {
	r.t.Helper()
	await(r.t, func() error {
		if got := r.locked(); !slices.Equal(got, want) {
			return fmt.Errorf("the keys %q are locked, want %q", got, want)
		}
		return nil
	})
}

func (r rig) valueAt(key string, ts timestamp.TS) string {
	values, err := r.db.TiKV().GetSnapshot(uint64(ts)).BatchGet(r.t.Context(), [][]byte{[]byte(key)})
	must(r.t, err)
	return string(values[key].Value)
}

func (r rig) now() timestamp.TS {
	now, err := r.db.TiKV().GetTimestamp(r.t.Context())
	must(r.t, err)
	return timestamp.TS(now)
}

// The locks of its rollbacks would live for an hour if it left them.
func TestReportedOutcomesAreExactlyTheStores(t *testing.T) {
	for _, how := range []kv.Protocol{kv.Sequenced, kv.TwoPhase} {
		t.Run(how.String(), func(t *testing.T) {
			t.Parallel()
			var calls atomic.Int64
			r := start(t, how, func(req *tikvrpc.Request, send sending) (*tikvrpc.Response, error) {
				resp, err := send()
				if decides := req.Type == tikvrpc.CmdPrewrite || req.Type == tikvrpc.CmdCommit; decides && calls.Add(1)%25 == 0 {
					return nil, errors.New("the reply was lost")
				}
				return resp, err
			})
			reported, random := map[string]map[timestamp.TS]string{}, rand.New(rand.NewPCG(2, 2))
			var seen Result
			for round := range 8 {
				for i := range 20 {
					txn := &Txn{Intent: map[int]Intent{0: RollBack, 1: RollBack}[i], Reads: i%5 == 2, TTL: time.Hour}
					if i%10 == 1 || i%10 == 4 {
						txn.Hold = 50 * time.Millisecond // That takes two phases in any case.
					}
					for _, k := range random.Perm(30)[:1+i%4] {
						key := fmt.Sprintf("%03d", 10*k)
						if txn.Writes = append(txn.Writes, Write{Key: []byte(key), Value: fmt.Append(nil, round, i)}); reported[key] == nil {
							reported[key] = map[timestamp.TS]string{}
						}
					}
					txn.Done = func(got Result) {
						if want := map[Intent]Outcome{RollBack: Aborted}[txn.Intent]; got.Outcome != want {
							t.Errorf("intent %d ended as %+v", txn.Intent, got)
						}
						for _, w := range txn.Writes {
							if got.Outcome == Committed {
								reported[string(w.Key)][got.CommitTS] = string(w.Value)
							}
						}
						seen.Retries, seen.Pushed = seen.Retries+got.Retries, seen.Pushed+got.Pushed
					}
					r.Submit(txn)
				}
				if round == 3 { // Its parts are in doubt, and go again to a new leader.
					r.cluster.Stores[0].Kill()
				}
				must(t, r.Drain(t.Context()))
			}
			r.awaitLocks()
			for key, values := range reported {
				before := ""
				for _, ts := range slices.Sorted(maps.Keys(values)) {
					if was, is := r.valueAt(key, ts-1), r.valueAt(key, ts); was != before || is != values[ts] {
						t.Errorf("%s went from %q to %q at %d, and was reported to go from %q to %q", key, was, is, ts, before, values[ts])
					}
					before = values[ts]
				}
				if is := r.valueAt(key, r.now()); is != before {
					t.Errorf("%s has %q, and the last that was reported is %q", key, is, before)
				}
			}
			if seen.Retries == 0 || calls.Load() < 25 {
				t.Errorf("the test missed a path: %+v after %d calls", seen, calls.Load())
			}
		})
	}
}

func TestAClientThatVanishesLeavesWhatItsIntentSays(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var ended []string // The keys that the client has committed or rolled back.
	r := start(t, kv.Sequenced, func(req *tikvrpc.Request, send sending) (*tikvrpc.Response, error) {
		if end, ok := req.Req.(interface{ GetKeys() [][]byte }); ok && req.Type != tikvrpc.CmdBatchGet {
			mu.Lock()
			for _, key := range end.GetKeys() {
				ended = append(ended, string(key))
			}
			mu.Unlock()
		}
		return send()
	})
	half := r.runOne(&Txn{Intent: AbandonSecondaries, TTL: time.Hour}, "a", "b")
	r.runOne(&Txn{Intent: AbandonLocks, TTL: time.Hour}, "c", "d")
	r.awaitLocks("c", "d") // The stores finish what has committed, and respect what may be alive.
	mu.Lock()
	if half.Outcome != Committed || !slices.Equal(slices.Compact(ended), []string{"a"}) {
		t.Errorf("after %+v, the client has ended the locks of %q", half, ended)
	}
	mu.Unlock()
	if was, is := r.valueAt("b", half.CommitTS-1), r.valueAt("b", half.CommitTS); was != "" || is != "v" {
		t.Errorf("the secondary went from %q to %q", was, is)
	}
	if got := r.runOne(&Txn{Deadline: time.Now().Add(time.Second)}, "b", "d"); got.Outcome == Committed {
		t.Errorf("fresh locks were not respected: %+v", got)
	}

	r.runOne(&Txn{Intent: AbandonLocks, TTL: 100 * time.Millisecond}, "a1", "e")
	if got := r.runOne(&Txn{}, "e"); got.Outcome != Committed || r.valueAt("a1", r.now()) != "" {
		t.Errorf("past stale locks it got %+v, or those have committed", got)
	}
	r.awaitLocks("c", "d")
}

func TestATransactionThatIsRefusedUntilItsDeadlineLeavesNoLocks(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	rolledBack := map[uint64]bool{} // Of each try that has locked a.
	r := start(t, kv.TwoPhase, func(req *tikvrpc.Request, send sending) (*tikvrpc.Response, error) {
		prewrite, _ := req.Req.(*kvrpcpb.PrewriteRequest)
		if prewrite != nil && string(prewrite.Mutations[0].Key) == "b" {
			time.Sleep(20 * time.Millisecond)
			return &tikvrpc.Response{Resp: txn.BeginAgain(replica.ErrShed)}, nil
		}
		resp, err := send()
		mu.Lock()
		defer mu.Unlock()
		if rollback, _ := req.Req.(*kvrpcpb.BatchRollbackRequest); err == nil && rollback != nil && string(rollback.Keys[0]) == "a" {
			rolledBack[rollback.StartVersion] = true
		} else if prewrite != nil && !rolledBack[prewrite.StartVersion] {
			rolledBack[prewrite.StartVersion] = false
		}
		return resp, err
	})
	await(t, func() error { // In a stall it may not get as far as a refusal.
		got := r.runOne(&Txn{Deadline: time.Now().Add(2 * time.Second), BusyPause: 2 * time.Millisecond}, "a", "b")
		if got.Outcome != TimedOut {
			t.Fatalf("got %+v", got)
		} else if got.Busy == 0 || got.Reason == "" {
			return fmt.Errorf("it was never refused: %+v", got)
		}
		return nil
	})
	await(t, func() error {
		mu.Lock()
		defer mu.Unlock()
		if len(rolledBack) == 0 || slices.Contains(slices.Collect(maps.Values(rolledBack)), false) {
			return fmt.Errorf("the client has not rolled back all of its tries: %v", rolledBack)
		}
		return nil
	})
	if r.awaitLocks(); r.valueAt("a", r.now()) != "" {
		t.Error("it has committed")
	}
}
