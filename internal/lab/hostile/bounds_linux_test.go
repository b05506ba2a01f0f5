package hostile

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/note"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	mib      = 1 << 20
	maxValue = 4 * mib
	maxKey   = 4 << 10
	// maxResident is no measure of how thrifty a node is. It only tells a bound from
	// none: each attack asks for at least one and a half times as much.
	maxResident = 1536 * mib
	// An attack has done its worst once no node has grown by much for levelTime.
	levelTime, levelSlack = 1500 * time.Millisecond, 16 * mib
	tikvService           = "/tikvpb.Tikv/"
)

type message interface{ Marshal() ([]byte, error) }

// An attacker sends requests to one node, and reads no reply.
type attacker struct {
	target
	ctx     context.Context // Ends when the attacker hangs up.
	victim  *cluster.Node
	region  *kvrpcpb.Context
	sending *sync.WaitGroup
}

// aim returns an attacker of the leader of the first range, in which every attack takes place.
func (t target) aim() (_ attacker, hangUp func()) {
	ctx, cancel := context.WithCancel(t.Context())
	a := attacker{target: t, ctx: ctx, sending: &sync.WaitGroup{}}
	a.victim, a.region = t.leader("a")
	hangUp = func() { cancel(); a.sending.Wait() }
	t.Cleanup(hangUp)
	return a, hangUp
}

func (a attacker) encode(m message) raw {
	encoded, err := m.Marshal()
	check(a, err)
	return encoded
}

// send opens so many calls on each of so many connections, and sends request on each.
func (a attacker) send(connections, calls int, method string, request raw) {
	for range connections {
		// With small windows, the replies stay with the node and not with this process.
		conn, err := rpc.Dial(a.victim.Listen, nil, grpc.WithStaticStreamWindowSize(64<<10))
		check(a, err)
		a.sending.Go(func() {
			defer conn.Close()
			for range calls {
				unary := !strings.HasSuffix(method, "BatchCommands")
				stream, err := conn.NewStream(a.ctx, &grpc.StreamDesc{ClientStreams: !unary, ServerStreams: true}, method)
				if err == nil {
					_ = stream.SendMsg(&request) // The node is free to refuse.
				}
			}
			<-a.ctx.Done()
		})
	}
}

// get asks for the first of the large values.
func (a attacker) get() *kvrpcpb.GetRequest {
	return &kvrpcpb.GetRequest{Context: a.region, Key: []byte(largeKeys[0]), Version: a.now()}
}

func (a attacker) gets(n int) raw {
	batch, get := &tikvpb.BatchCommandsRequest{}, &tikvpb.BatchCommandsRequest_Request_Get{Get: a.get()}
	for id := range uint64(n) {
		batch.RequestIds = append(batch.RequestIds, id)
		batch.Requests = append(batch.Requests, &tikvpb.BatchCommandsRequest_Request{Cmd: get})
	}
	return a.encode(batch)
}

func (a attacker) scan(limit uint32) *kvrpcpb.ScanRequest {
	return &kvrpcpb.ScanRequest{Context: a.region, StartKey: []byte("a"), EndKey: []byte("m"), Limit: limit, Version: math.MaxUint64}
}

// sendUnfinished begins a message of 100 MiB on each call, and withholds its last byte.
func (a attacker) sendUnfinished(calls int) {
	var plaintext http.Protocols
	plaintext.SetUnencryptedHTTP2(true)
	transport := &http.Transport{Protocols: &plaintext}
	a.Cleanup(transport.CloseIdleConnections)
	body := make([]byte, 100*mib)
	header := binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))+1)
	for range calls {
		never, _ := io.Pipe()
		context.AfterFunc(a.ctx, func() { never.Close() })
		req, err := http.NewRequestWithContext(a.ctx, http.MethodPost, "http://"+a.victim.Listen+tikvService+"KvPrewrite",
			io.MultiReader(bytes.NewReader(header), bytes.NewReader(body), never))
		check(a, err)
		req.Header.Set("Content-Type", "application/grpc")
		a.sending.Go(func() {
			if resp, err := transport.RoundTrip(req); err == nil {
				resp.Body.Close()
			}
		})
	}
}

// empties encodes n empty elements of a repeated field. Each takes two bytes on
// the wire, and dozens once it is decoded.
func empties(field protowire.Number, n int) raw {
	return bytes.Repeat(protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), nil), n)
}

var largeKeys = numbered("b/", 8)

func writeLargeValues(t target) {
	for _, key := range largeKeys {
		t.put(key, make([]byte, maxValue))
	}
}

// lockMany leaves n locks of a live transaction in the first range, or as many as it may have, in batches
// of the size that the stock client sends.
func lockMany(t target, primary string, n int) handTxn {
	n = min(n, t.maxTxnKeys, t.maxTxnBytes/len(primary+"c/0000000v"))
	txn := t.begin(primary)
	txn.mustLock(primary)
	for keys := range slices.Chunk(numbered("c/", n), 1000) {
		t.mustAccept(txn.prewrite(txn.prewriteOf([]byte("v"), keys...)))
	}
	return txn
}

// A reply that tells of a lock names its primary, however small the lock itself is.
func lockUnderALongPrimary(t target) { lockMany(t, strings.Repeat("z", maxKey), 50_000) }

func resident(n *cluster.Node) int {
	var size, pages int
	if text, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", n.PID())); err == nil { // Or it has ended, which mustServe reports.
		_, _ = fmt.Sscan(string(text), &size, &pages)
	}
	return pages * os.Getpagesize()
}

// mustBeBounded kills a node that has passed the bound, before that can harm the machine.
func (t target) mustBeBounded() {
	t.Helper()
	for _, n := range t.cluster.Nodes() {
		if size := resident(n); size > maxResident {
			n.Kill()
			t.Fatalf("%s holds %d MiB for one client", n.Name, size/mib)
		}
	}
}

// mustLevelOff watches the nodes' memory until it has stopped growing.
func (t target) mustLevelOff() {
	t.Helper()
	peaks := map[*cluster.Node]int{}
	for grew := time.Now(); time.Since(grew) < levelTime && sleep.For(t.Context(), 5*time.Millisecond); {
		t.mustBeBounded()
		for _, n := range t.cluster.Nodes() {
			if size := resident(n); size > peaks[n]+levelSlack {
				peaks[n], grew = size, time.Now()
			}
		}
	}
	note.Printf(t, "the largest node reached %d MiB", slices.Max(slices.Collect(maps.Values(peaks)))/mib)
}

func TestNoClientMakesANodeHoldMemoryWithoutBound(t *testing.T) {
	const coresEach = 16
	var attacks errgroup.Group
	attacks.SetLimit(max(runtime.NumCPU()/coresEach, 1))
	nothing := func(target) {}
	for _, c := range []struct {
		name    string
		prepare func(target)
		attack  func(attacker)
	}{
		{"unread gets in one batch", writeLargeValues, func(a attacker) { a.send(1, 1, tikvService+"BatchCommands", a.gets(600)) }},
		{"unread gets on many streams", writeLargeValues, func(a attacker) { a.send(1, 600, tikvService+"BatchCommands", a.gets(2)) }},
		{"unread gets on many connections", writeLargeValues, func(a attacker) { a.send(600, 1, tikvService+"BatchCommands", a.gets(2)) }},
		{"unread unary gets", writeLargeValues, func(a attacker) { a.send(1, 1000, tikvService+"KvGet", a.encode(a.get())) }},
		{"unread unary gets on many connections", writeLargeValues, func(a attacker) { a.send(1000, 1, tikvService+"KvGet", a.encode(a.get())) }},
		{"unread scans", writeLargeValues, func(a attacker) { a.send(10, 10, tikvService+"KvScan", a.encode(a.scan(100))) }},
		{"unread gets of many keys", writeLargeValues, func(a attacker) {
			a.send(10, 10, tikvService+"KvBatchGet", a.encode(&kvrpcpb.BatchGetRequest{Context: a.region, Keys: asBytes(largeKeys), Version: a.now()}))
		}},
		{"scans that meet many locks", lockUnderALongPrimary, func(a attacker) { a.send(4, 4, tikvService+"KvScan", a.encode(a.scan(1<<20))) }},
		{"lists of many locks", lockUnderALongPrimary, func(a attacker) {
			a.send(4, 4, tikvService+"KvScanLock", a.encode(&kvrpcpb.ScanLockRequest{Context: a.region, MaxVersion: a.now()}))
		}},
		{"prewrites that meet many locks", lockUnderALongPrimary, func(a attacker) {
			req := a.begin("c/0000000").prewriteOf(nil, numbered("c/", min(50_000, a.maxTxnKeys))...)
			req.Context = a.region
			a.send(4, 4, tikvService+"KvPrewrite", a.encode(req))
		}},
		{"huge prewrites", nothing, func(a attacker) {
			req := a.begin(largeKeys[0]).prewriteOf(make([]byte, maxValue), largeKeys...)
			req.Context = a.region
			a.send(100, 1, tikvService+"KvPrewrite", a.encode(req))
		}},
		{"a rollback of many long keys", nothing, func(a attacker) {
			keys := asBytes(numbered(strings.Repeat("c", maxKey-7), 60_000))
			a.send(1, 1, tikvService+"KvBatchRollback", a.encode(&kvrpcpb.BatchRollbackRequest{Context: a.region, Keys: keys, StartVersion: a.now()}))
		}},
		{"prewrites of millions of keys", nothing, func(a attacker) {
			req := a.begin("z").prewriteOf(nil, numbered("c", 6_000_000)...)
			req.Context = a.region
			a.send(4, 1, tikvService+"KvPrewrite", a.encode(req))
		}},
		{"messages that never end", nothing, func(a attacker) { a.sendUnfinished(30) }},
		{"a prewrite of empty mutations", nothing, func(a attacker) { a.send(1, 1, tikvService+"KvPrewrite", empties(2, 30<<20)) }},
		{"many small prewrites of empty mutations", nothing, func(a attacker) { a.send(64, 1, tikvService+"KvPrewrite", empties(2, 2<<20)) }},
		{"a batch of empty requests", nothing, func(a attacker) { a.send(4, 1, tikvService+"BatchCommands", empties(1, 30<<20)) }},
		{"idle streams", nothing, func(a attacker) { a.send(4, 40_000, tikvService+"BatchCommands", nil) }},
		{"a question to control about empty spans", nothing, func(a attacker) {
			a.victim = a.cluster.Controls[0]
			a.send(1, 1, "/pdpb.PD/BatchScanRegions", empties(3, 30<<20))
		}},
	} {
		test := func(_ *testing.T, tg target) {
			c.prepare(tg)
			a, hangUp := tg.aim()
			c.attack(a)
			tg.mustLevelOff()
			// The client still reads nothing, and others must not have to wait for it.
			tg.mustServe()
			tg.mustLevelOff()
			hangUp()
			tg.mustServe()
		}
		attacks.Go(func() error {
			// The limits bear only on requests that take or end locks, or meet them.
			if regexp.MustCompile("lock|prewrite|rollback").MatchString(c.name) {
				atBothLimits(t, c.name, test)
			} else {
				t.Run(c.name, func(t *testing.T) { test(t, startTarget(t)) })
			}
			return nil
		})
	}
	check(t, attacks.Wait())
}

// A lock with a short key costs its client a few bytes, and each replica hundreds.
func TestLocksThatAreNeverReleasedTakeBoundedMemory(t *testing.T) {
	const batches, batchKeys = 5000, 2000
	tg := startTarget(t)
	a, _ := tg.aim()
	txn := tg.begin("z")
	txn.mustLock(txn.primary)
	stores := map[*cluster.Node]tikvpb.TikvClient{}
	for _, n := range tg.cluster.Stores {
		conn, err := rpc.Dial(n.Listen, nil)
		check(t, err)
		defer conn.Close()
		stores[n] = tikvpb.NewTikvClient(conn)
	}
	for i := range batches {
		req := txn.prewriteOf(nil, numbered(fmt.Sprintf("c%04d/", i), batchKeys)...)
		req.Context = a.region
		reply, err := stores[a.victim].KvPrewrite(t.Context(), req)
		check(t, err)
		if reply.RegionError.GetServerIsBusy() != nil || len(reply.Errors) > 0 {
			t.Logf("after %d locks: %.300s", i*batchKeys, reply)
			break
		}
		if reply.RegionError != nil { // Control has split or moved the range.
			a.victim, a.region = tg.leader(string(req.Mutations[0].Key))
		}
		tg.mustBeBounded()
	}
	tg.mustLevelOff()
	tg.mustServe()
}

// Each of these requests is a few megabytes at most. A store that does work for
// every pair of the things in it and in its range is busy for many minutes.
func TestNoRequestStopsAStore(t *testing.T) {
	strangers := func(t target, n int) (starts []uint64) {
		for now := t.now(); len(starts) < n; now-- {
			starts = append(starts, now-1<<30)
		}
		return starts
	}
	fates := func(t target, n int) (fates []*kvrpcpb.TxnInfo) {
		for _, start := range strangers(t, n) {
			fates = append(fates, &kvrpcpb.TxnInfo{Txn: start})
		}
		return fates
	}
	for _, c := range []struct {
		name   string
		attack func(attacker)
	}{
		{"a scan of many locks that knows of many others", func(a attacker) {
			lockMany(a.target, "z", 100_000)
			scan := a.scan(1)
			scan.Context.ResolvedLocks = strangers(a.target, 400_000)
			a.send(1, 64, tikvService+"KvScan", a.encode(scan))
		}},
		{"many transactions to resolve on many keys", func(a attacker) {
			lockMany(a.target, "z", 1000)
			req := &kvrpcpb.ResolveLockRequest{Context: a.region, TxnInfos: fates(a.target, 100_000), Keys: asBytes(numbered("c/", min(100_000, a.maxTxnKeys)))}
			a.send(1, 1, tikvService+"KvResolveLock", a.encode(req))
		}},
	} {
		atBothLimits(t, c.name, func(_ *testing.T, tg target) {
			a, _ := tg.aim()
			c.attack(a)
			tg.mustLevelOff()
			// The other stores would take over from one that is stuck, and so hide it.
			for _, n := range tg.cluster.Stores {
				if n != a.victim {
					n.Kill()
					break
				}
			}
			tg.mustServe()
		})
	}
}

// Several large transactions take turns to lock keys of one range, which then splits.
func TestInterleavedLargeTransactionsStopNoStore(t *testing.T) {
	const transactions = 8
	for _, dies := range []bool{false, true} {
		atBothLimits(t, fmt.Sprintf("their client dies=%t", dies), func(t *testing.T, tg target) {
			keysEach := min(20_000, 3*tg.maxTxnKeys/transactions) // At the defaults, that fills the stores.
			from, keys := tg.now(), numbered("c/", transactions*keysEach)
			var txns []handTxn
			for i := range transactions {
				txns = append(txns, tg.begin(keys[i]))
			}
			for stretch := range slices.Chunk(keys, transactions*500) {
				for i, txn := range txns {
					var own []string
					for j := i; j < len(stretch); j += transactions {
						own = append(own, stretch[j])
					}
					tg.mustAccept(txn.prewrite(txn.prewriteOf([]byte("v"), own...)))
				}
			}
			tg.insist("split", func(ctx context.Context) error { return tg.admin.Split(ctx, []byte(keys[len(keys)/2])) })
			// Only the primaries are ended. The stores must finish the rest.
			want := uint64(0)
			for _, txn := range txns {
				if dies {
					tg.mustAccept(txn.rollBack(txn.primary))
				} else {
					txn.mustCommit()
					want += uint64(keysEach)
				}
			}
			if got := tg.agreed(from, tg.now()); got.count != want {
				t.Errorf("%d changes came, want %d", got.count, want)
			}
			tg.put(keys[len(keys)-1], []byte("the next writer's"))
			tg.mustServe()
		})
	}
}
