package hostile

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// patience bounds each wait for something that takes a moment on a calm machine.
	patience   = time.Minute
	retryPause = 20 * time.Millisecond
	// longTTL is an hour, in milliseconds, which is the most that a client may ask for.
	longTTL = 3600 * 1000
)

// A target is a cluster of real processes, with ranges that begin at "m" and "t".
type target struct {
	*testing.T
	cluster *cluster.Cluster
	db      *txnkv.Client
	admin   *client.Admin

	maxTxnKeys, maxTxnBytes int // The stores' limits.
}

func openClient(t *testing.T, c *cluster.Cluster) *txnkv.Client {
	db, err := kv.Open(t.Context(), kv.Config{Control: c.ControlAddrs()})
	check(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}

func startTarget(t *testing.T) target { return startTargetWith(t) }

// startRoomyTarget has stores whose operator has raised their limits on locks.
func startRoomyTarget(t *testing.T) target {
	tg := startTargetWith(t, "--max-txn-keys", "1000000", "--max-txn-size", "256MiB")
	tg.maxTxnKeys, tg.maxTxnBytes = 1_000_000, 256<<20
	return tg
}

// atBothLimits runs a test at the default limits on locks, and at raised ones.
func atBothLimits(t *testing.T, name string, test func(*testing.T, target)) {
	t.Run(name, func(t *testing.T) { test(t, startTarget(t)) })
	t.Run(name+", with raised limits", func(t *testing.T) { test(t, startRoomyTarget(t)) })
}

func startTargetWith(t *testing.T, storeArgs ...string) target {
	c := clustertest.Start(t, cluster.Config{Captures: 2, Args: map[cluster.Role][]string{cluster.Store: storeArgs}})
	db := openClient(t, c)
	admin, err := client.NewAdmin(client.AdminConfig{Control: c.ControlAddrs()})
	check(t, err)
	t.Cleanup(admin.Close)
	tg := target{T: t, cluster: c, db: db, admin: admin, maxTxnKeys: 32 << 10, maxTxnBytes: 32 << 20}
	tg.insist("split", func(ctx context.Context) error { return admin.Split(ctx, []byte("m"), []byte("t")) })
	return tg
}

// insist repeats an attempt until it succeeds. It fails the test once patience
// has run out, or a node has ended.
func (t target) insist(what string, attempt func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for {
		err := attempt(ctx)
		if err == nil {
			return
		}
		if !sleep.For(ctx, retryPause) || t.cluster.Crashed() != nil {
			t.Fatalf("%s: %.500v", what, err)
		}
	}
}

func (t target) now() (ts uint64) {
	t.Helper()
	t.insist("take a timestamp", func(ctx context.Context) (err error) {
		ts, err = t.db.GetOracle().GetTimestamp(ctx, &oracle.Option{TxnScope: oracle.GlobalTxnScope})
		return err
	})
	return ts
}

// try sends a request to the leader of key's range. A region error is an error.
func (t target) try(ctx context.Context, key string, cmd tikvrpc.CmdType, request any) (any, error) {
	backoff := tikv.NewBackoffer(ctx, int(patience.Milliseconds()))
	place, err := t.db.GetRegionCache().LocateKey(backoff, []byte(key))
	if err != nil {
		return nil, err
	}
	reply, err := t.db.SendReq(backoff, tikvrpc.NewRequest(cmd, request), place.Region, patience)
	if err != nil {
		return nil, err
	}
	refusal, err := reply.GetRegionError()
	if refusal != nil {
		err = errors.New(refusal.String())
	}
	return reply.Resp, err
}

// call repeats a request until a leader takes it.
func call[Reply any](t target, key string, cmd tikvrpc.CmdType, request any) *Reply {
	t.Helper()
	var reply any
	t.insist(fmt.Sprintf("%s of %.20q", cmd, key), func(ctx context.Context) (err error) {
		reply, err = t.try(ctx, key, cmd, request)
		return err
	})
	return reply.(*Reply)
}

// leader returns the store that leads key's range, and the context for requests to it.
func (t target) leader(key string) (node *cluster.Node, region *kvrpcpb.Context) {
	t.Helper()
	t.insist("find a leader", func(ctx context.Context) error {
		place, err := t.db.GetPDClient().GetRegion(ctx, []byte(key))
		if err != nil || place == nil {
			return errors.Join(err, errors.New("control knows of no range"))
		}
		store, err := t.db.GetPDClient().GetStore(ctx, place.Leader.GetStoreId())
		node = t.cluster.NodeAt(store.GetAddress())
		region = &kvrpcpb.Context{RegionId: place.Meta.Id, RegionEpoch: place.Meta.RegionEpoch, Peer: place.Leader}
		return err
	})
	return node, region
}

// put commits one write through the stock client.
func (t target) put(key string, value []byte) {
	t.Helper()
	t.insist("write "+key, func(ctx context.Context) error {
		txn, err := t.db.Begin()
		if err != nil {
			return err
		}
		return errors.Join(txn.Set([]byte(key), value), txn.Commit(ctx))
	})
}

// A handTxn is a transaction that is sent request by request. Each method returns the store's refusal, if any.
type handTxn struct {
	target
	start   uint64
	primary string
}

func (t target) begin(primary string) handTxn { return handTxn{t, t.now(), primary} }

// prewriteOf asks for locks that last for an hour, so that a slow machine cannot end them.
func (t handTxn) prewriteOf(value []byte, keys ...string) *kvrpcpb.PrewriteRequest {
	req := &kvrpcpb.PrewriteRequest{PrimaryLock: []byte(t.primary), StartVersion: t.start, MinCommitTs: t.start + 1, LockTtl: longTTL}
	for _, key := range keys {
		req.Mutations = append(req.Mutations, &kvrpcpb.Mutation{Key: []byte(key), Value: value})
	}
	return req
}

func (t handTxn) prewrite(req *kvrpcpb.PrewriteRequest) *kvrpcpb.KeyError {
	t.Helper()
	reply := call[kvrpcpb.PrewriteResponse](t.target, string(req.Mutations[0].Key), tikvrpc.CmdPrewrite, req)
	if len(reply.Errors) > 0 {
		return reply.Errors[0]
	}
	return nil
}

func (t handTxn) mustLock(keys ...string) {
	t.Helper()
	for _, key := range keys {
		t.mustAccept(t.prewrite(t.prewriteOf([]byte("v"), key)))
	}
}

func (t handTxn) commit(key string, ts uint64) *kvrpcpb.KeyError {
	t.Helper()
	return call[kvrpcpb.CommitResponse](t.target, key, tikvrpc.CmdCommit,
		&kvrpcpb.CommitRequest{Keys: [][]byte{[]byte(key)}, StartVersion: t.start, CommitVersion: ts}).Error
}

// mustCommit commits the primary, with a fresh timestamp each time that one comes too late.
func (t handTxn) mustCommit() (ts uint64) {
	t.Helper()
	t.insist("commit the primary", func(context.Context) error {
		ts = t.now()
		refusal := t.commit(t.primary, ts)
		if refusal.GetCommitTsExpired() != nil {
			return errors.New(refusal.String())
		}
		t.mustAccept(refusal)
		return nil
	})
	return ts
}

// resolve ends all of the transaction's locks in key's range.
func (t handTxn) resolve(key string, ts uint64) *kvrpcpb.KeyError {
	t.Helper()
	return call[kvrpcpb.ResolveLockResponse](t.target, key, tikvrpc.CmdResolveLock,
		&kvrpcpb.ResolveLockRequest{StartVersion: t.start, CommitVersion: ts}).Error
}

func (t handTxn) rollBack(key string) *kvrpcpb.KeyError {
	t.Helper()
	return call[kvrpcpb.BatchRollbackResponse](t.target, key, tikvrpc.CmdBatchRollback,
		&kvrpcpb.BatchRollbackRequest{Keys: [][]byte{[]byte(key)}, StartVersion: t.start}).Error
}

func (t target) mustAccept(refusal *kvrpcpb.KeyError) {
	t.Helper()
	if refusal != nil {
		t.Fatalf("an honest request was refused: %.500s", refusal)
	}
}

// A sum is the count and digest of some changes.
type sum struct{ count, digest uint64 }

// feedSum waits until a capture node has closed (from, until], and returns what it holds.
func (t target) feedSum(node *cluster.Node, from, until uint64) (s sum) {
	t.Helper()
	t.insist(fmt.Sprintf("read %s up to a checkpoint of %d", node.Name, until), func(ctx context.Context) error {
		url := fmt.Sprintf("http://%s/v1/feed?from=%d&until=%d", node.Listen, from, until)
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		check(t, err)
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		s = sum{}
		var last []byte
		for lines := bufio.NewReader(resp.Body); ; {
			text, err := lines.ReadBytes('\n')
			if err != nil {
				return fmt.Errorf("after %.200s: %w", last, err)
			}
			var line struct {
				Type, Digest string
				Count        uint64
			}
			check(t, json.Unmarshal(text, &line))
			switch last = text; line.Type {
			case "checkpoint":
				digest, err := strconv.ParseUint(line.Digest, 16, 64)
				check(t, err)
				s = sum{s.count + line.Count, s.digest + digest}
			case "end":
				return nil
			}
		}
	})
	return s
}

// agreed returns the changes in (from, until], on which both capture nodes and the stores' audit must agree.
func (t target) agreed(from, until uint64) sum {
	t.Helper()
	first, second := t.feedSum(t.cluster.Captures[0], from, until), t.feedSum(t.cluster.Captures[1], from, until)
	var audit sum
	t.insist("audit", func(ctx context.Context) error {
		s, err := t.admin.Audit(ctx, client.Timestamp(from), client.Timestamp(until), client.Keys{})
		audit = sum{s.Count, s.Digest}
		return err
	})
	if first != second || first != audit {
		t.Fatalf("in (%d, %d] the capture nodes have %v and %v, and the audit has %v", from, until, first, second, audit)
	}
	return audit
}

// mustServe demands that every range takes a write, and that the feed delivers them.
func (t target) mustServe() {
	t.Helper()
	from := t.now()
	for _, key := range []string{"a-innocent", "m-innocent", "t-innocent"} {
		t.put(key, []byte("v"))
	}
	if got := t.agreed(from, t.now()); got.count < 3 {
		t.Fatalf("three writes made %d changes", got.count)
	}
	check(t, t.cluster.Crashed())
}

func asBytes(keys []string) (list [][]byte) {
	for _, key := range keys {
		list = append(list, []byte(key))
	}
	return list
}
