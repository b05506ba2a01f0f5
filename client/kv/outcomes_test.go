package kv_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A site is a cluster with ranges that begin at "m" and "t".
type site struct {
	*cluster.Cluster
	db    *txnkv.Client
	admin *client.Admin
	older bool // A DB that is intercepted finds no commit call.
}

func startSite(t *testing.T, cfg cluster.Config) site {
	c := clustertest.Start(t, cfg)
	admin, err := client.NewAdmin(client.AdminConfig{Control: c.ControlAddrs()})
	succeed(t, err)
	t.Cleanup(admin.Close)
	await(t, func() error { return admin.Split(t.Context(), []byte("m"), []byte("t")) })
	s := site{Cluster: c, admin: admin}
	s.db = s.open(t)
	return s
}

func (s site) open(t *testing.T) *txnkv.Client {
	db, err := kv.Open(t.Context(), kv.Config{Control: s.ControlAddrs()})
	succeed(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, attempt func() error) {
	t.Helper()
	for deadline, err := time.Now().Add(time.Minute), attempt(); err != nil; err = attempt() {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func write(ctx context.Context, db *txnkv.Client, value string, keys ...string) error {
	txn, err := db.Begin()
	if err != nil {
		return err
	}
	for _, key := range keys {
		err = errors.Join(err, txn.Set([]byte(key), []byte(value)))
	}
	return errors.Join(err, txn.Commit(ctx))
}

func (s site) now(t *testing.T) uint64 {
	ts, err := s.db.CurrentTimestamp(oracle.GlobalTxnScope)
	succeed(t, err)
	return ts
}

func (s site) forceHorizon(t *testing.T) (horizon client.Timestamp) {
	horizon = client.Timestamp(s.now(t))
	await(t, func() error {
		_, err := s.admin.ForceGC(t.Context(), horizon)
		return err
	})
	return horizon
}

// A wire lies between TiKV's client and the stores, and may lose or delay what passes.
type wire struct {
	tikv.Client
	pass func(req *tikvrpc.Request, send func() (*tikvrpc.Response, error)) (*tikvrpc.Response, error)
}

func (w wire) SendRequest(ctx context.Context, addr string, req *tikvrpc.Request, timeout time.Duration) (*tikvrpc.Response, error) {
	return w.pass(req, func() (*tikvrpc.Response, error) { return w.Client.SendRequest(ctx, addr, req, timeout) })
}

var errLost = errors.New("the reply was lost")

// Stores take this client's word for the end of a secondary. That is safe only while it never
// sends one before the primary's store has acknowledged the same end.
func TestTheGoClientEndsNoSecondaryBeforeItsPrimaryUnderLostAndLateReplies(t *testing.T) {
	s := startSite(t, cluster.Config{})
	db := s.open(t)
	var mu sync.Mutex
	primaries, ended, tries := map[uint64]string{}, map[uint64]tikvrpc.CmdType{}, map[uint64]int{}
	secondaries := map[tikvrpc.CmdType]int{}
	db.SetTiKVClient(wire{db.GetTiKVClient(), func(req *tikvrpc.Request, send func() (*tikvrpc.Response, error)) (*tikvrpc.Response, error) {
		if prewrite, ok := req.Req.(*kvrpcpb.PrewriteRequest); ok {
			mu.Lock()
			primaries[prewrite.StartVersion] = string(prewrite.PrimaryLock)
			mu.Unlock()
		}
		if req.Type != tikvrpc.CmdCommit && req.Type != tikvrpc.CmdBatchRollback {
			return send()
		}
		ending := req.Req.(interface {
			GetStartVersion() uint64
			GetKeys() [][]byte
		})
		start := ending.GetStartVersion()
		mu.Lock()
		primary, known := primaries[start]
		if known && string(ending.GetKeys()[0]) != primary {
			if secondaries[req.Type]++; ended[start] != req.Type {
				t.Errorf("transaction %d sent %s for a secondary before its primary had acknowledged that", start, req.Type)
			}
			mu.Unlock()
			return send()
		}
		tries[start]++
		lose := tries[start] == 1 && len(tries)%2 == 0
		mu.Unlock()
		resp, err := send()
		if time.Sleep(10 * time.Millisecond); err != nil || lose {
			return nil, errors.Join(err, errLost)
		}
		refusal, _ := resp.GetRegionError()
		if refusal == nil && resp.Resp.(interface{ GetError() *kvrpcpb.KeyError }).GetError() == nil {
			mu.Lock()
			ended[start] = req.Type
			mu.Unlock()
		}
		return resp, nil
	}})
	await(t, func() error {
		var writers sync.WaitGroup
		for i := range 8 { // They conflict, and some deadlines pass amid a commit.
			writers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 4*time.Millisecond<<i)
				defer cancel()
				_ = write(ctx, db, fmt.Sprint(s.now(t)), fmt.Sprint("a", i/2), fmt.Sprint("n", i/2))
			})
		}
		writers.Wait()
		mu.Lock()
		defer mu.Unlock()
		if min(secondaries[tikvrpc.CmdCommit], secondaries[tikvrpc.CmdBatchRollback]) < 8 {
			return fmt.Errorf("too few secondaries have ended: %v", secondaries)
		}
		return nil
	})
	ts := s.now(t)
	for i := range 4 {
		pair := [][]byte{fmt.Append(nil, "a", i), fmt.Append(nil, "n", i)}
		got, err := s.db.GetSnapshot(ts).BatchGet(t.Context(), pair)
		if err != nil || !slices.Equal(got[string(pair[0])].Value, got[string(pair[1])].Value) {
			t.Errorf("a transaction is torn: %v, %v", got, err)
		}
	}
}

func TestACommitWhoseReplyWasLostIsUndeterminedAtOnceAfterTheHorizonHasPassedIt(t *testing.T) {
	s := startSite(t, cluster.Config{})
	db := s.open(t)
	lost, repeats := false, 0
	db.SetTiKVClient(wire{db.GetTiKVClient(), func(req *tikvrpc.Request, send func() (*tikvrpc.Response, error)) (*tikvrpc.Response, error) {
		resp, err := send()
		if req.Type != tikvrpc.CmdCommit {
			return resp, err
		}
		if lost {
			repeats++
		}
		if lost || err != nil || resp.Resp.(*kvrpcpb.CommitResponse).CommitVersion == 0 {
			return resp, err
		}
		lost = true
		await(t, func() error { return write(t.Context(), s.db, "later", "a") })
		s.forceHorizon(t)
		await(t, func() error { // The leader has heard of the horizon once it no longer finds the commit.
			if again, err := send(); err == nil && again.Resp.(*kvrpcpb.CommitResponse).CommitVersion != 0 {
				return errors.New("the store still finds the commit")
			}
			return nil
		})
		return nil, errLost
	}})
	var err error
	await(t, func() error { // On a crowded machine it may abort before it gets so far.
		if err = write(t.Context(), db, "first", "a"); lost {
			return nil
		}
		return fmt.Errorf("no reply was lost: %w", err)
	})
	if !errors.Is(err, tikverr.ErrResultUndetermined) || repeats > 10 {
		t.Errorf("after %d repeats the commit got %v", repeats, err)
	}
}

func backward(db *txnkv.Client, ts uint64, upper []byte) (keys string, err error) {
	it, err := db.GetSnapshot(ts).IterReverse(upper, nil)
	for ; err == nil && it.Valid(); err = it.Next() {
		keys += string(it.Key())
	}
	return keys, err
}

func TestAScanThatDoesNotBeginInItsRangeIsRefusedAndNotClipped(t *testing.T) {
	s := startSite(t, cluster.Config{})
	await(t, func() error { return write(t.Context(), s.db, "v", "a", "n", "u") })
	ts := s.now(t)
	if keys, err := backward(s.db, ts, []byte("z")); err != nil || keys != "una" {
		t.Errorf("a reverse scan gave %q, %v", keys, err)
	}
	if keys, err := backward(s.db, ts, nil); err == nil || !strings.Contains(err.Error(), "give it an upper bound") {
		t.Errorf("a reverse scan without an upper bound gave %q, %v", keys, err)
	}
	// A merge between the client's two look-ups makes it send such scans.
	for _, scan := range []*kvrpcpb.ScanRequest{{StartKey: []byte("z"), Reverse: true}, {StartKey: []byte("m"), Reverse: true}, {StartKey: []byte("a")}} {
		scan.Limit, scan.Version = 9, ts
		await(t, func() error {
			backoff := tikv.NewBackoffer(t.Context(), 20_000)
			middle, err := s.db.GetRegionCache().LocateKey(backoff, []byte("n"))
			succeed(t, err)
			resp, err := s.db.SendReq(backoff, tikvrpc.NewRequest(tikvrpc.CmdScan, scan), middle.Region, time.Minute)
			succeed(t, err)
			if page := resp.Resp.(*kvrpcpb.ScanResponse); page.RegionError == nil {
				t.Errorf("the range from m to t answered %v with %v", scan, page)
			}
			return nil
		})
	}
	if _, err := s.db.SplitRegions(t.Context(), [][]byte{[]byte("b")}, false, nil); err == nil || !strings.Contains(err.Error(), "rangefeed range split") {
		t.Errorf("a split through the client gave %v", err)
	}
}

func TestAScanOfTheLatestValuesPassesALiveLockWithAnEmptyValue(t *testing.T) {
	s := startSite(t, cluster.Config{})
	await(t, func() error { return write(t.Context(), s.db, "v", "b", "n") })
	await(t, func() error {
		start, backoff := s.now(t), tikv.NewBackoffer(t.Context(), 20_000)
		for _, key := range []string{"a", "o"} {
			req := &kvrpcpb.PrewriteRequest{PrimaryLock: fmt.Append(nil, "a", start), StartVersion: start, MinCommitTs: start + 1, LockTtl: 1800_000}
			req.Mutations = []*kvrpcpb.Mutation{{Key: fmt.Append(nil, key, start)}}
			place, err := s.db.GetRegionCache().LocateKey(backoff, []byte(key))
			succeed(t, err)
			resp, err := s.db.SendReq(backoff, tikvrpc.NewRequest(tikvrpc.CmdPrewrite, req), place.Region, time.Minute)
			succeed(t, err)
			if r := resp.Resp.(*kvrpcpb.PrewriteResponse); r.RegionError != nil || r.Errors != nil {
				return errors.New(r.String())
			}
		}
		return nil
	})
	if keys, err := backward(s.db, math.MaxUint64, []byte("z")); err != nil || keys != "nb" {
		t.Errorf("the scan gave %q, %v", keys, err)
	}
}

func TestAControlNodeThatKnowsLittleGivesNeitherAnOldHorizonNorRangesWithHoles(t *testing.T) {
	s := startSite(t, cluster.Config{Controls: 3})
	horizon := s.forceHorizon(t)
	for _, n := range s.Nodes() {
		n.Kill()
	}
	conn, err := rpc.Dial(s.Controls[0].Listen, nil)
	succeed(t, err)
	defer conn.Close()

	succeed(t, s.Controls[0].Start())
	await(t, func() error { // Without its peers it cannot know the horizon.
		got, err := etcdserverpb.NewKVClient(conn).Range(t.Context(), &etcdserverpb.RangeRequest{Key: []byte(tikv.GcSavedSafePoint)})
		if err == nil && string(got.Kvs[0].Value) != horizon.String() {
			t.Errorf("the horizon fell from %d to %s", horizon, got.Kvs[0].Value)
		}
		if err != nil && strings.Contains(err.Error(), "connection") {
			return err
		}
		return nil
	})

	succeed(t, errors.Join(s.Controls[1].Start(), s.Controls[2].Start()))
	control := pdpb.NewPDClient(conn)
	await(t, func() error {
		_, err := control.GetGCSafePoint(t.Context(), &pdpb.GetGCSafePointRequest{})
		return err
	})
	if got, err := control.ScanRegions(t.Context(), &pdpb.ScanRegionsRequest{}); err == nil { //nolint:staticcheck // Clients still send it.
		t.Errorf("with no store up, a scan of the ranges gave %v", got)
	}
	if got, err := control.BatchScanRegions(t.Context(), &pdpb.BatchScanRegionsRequest{Ranges: []*pdpb.KeyRange{{}}, ContainAllKeyRange: true}); err == nil {
		t.Errorf("with no store up, a scan of all ranges gave %v", got)
	}
}

func TestControlHoldsALookUpOfAnUnreportedRangeUnlessAskedNotTo(t *testing.T) {
	s := startSite(t, cluster.Config{})
	for _, n := range s.Nodes() {
		n.Kill()
	}
	succeed(t, s.Controls[0].Start())
	conn, err := rpc.Dial(s.Controls[0].Listen, nil)
	succeed(t, err)
	defer conn.Close()
	for ctx, held := range map[context.Context]bool{t.Context(): true, metadata.AppendToOutgoingContext(t.Context(), pb.AtOnceHeader, "1"): false} {
		await(t, func() error {
			began := time.Now()
			got, err := pdpb.NewPDClient(conn).GetRegion(ctx, &pdpb.GetRegionRequest{})
			if took := time.Since(began); err != nil || got.Region != nil || (took >= time.Second) != held {
				return errors.Join(fmt.Errorf("after %s control answered %v", took, got), err)
			}
			return nil
		})
	}

	// Ten rounds of look-ups take over two seconds only if a client that Open returns has them take turns.
	control := s.db.GetPDClient()
	await(t, func() error {
		began := time.Now()
		var callers sync.WaitGroup
		for range 10 * 32 {
			callers.Go(func() { _, _ = control.GetRegion(t.Context(), []byte("a")) })
		}
		if callers.Wait(); time.Since(began) < 2*time.Second {
			return fmt.Errorf("the look-ups took only %s", time.Since(began))
		}
		return nil
	})
}
