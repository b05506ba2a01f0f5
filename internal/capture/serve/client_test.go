package serve_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func testContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (w *world) dial(cfg client.Config, fronts ...*front) *client.Client {
	for _, f := range fronts {
		cfg.Addresses = append(cfg.Addresses, f.addr)
	}
	c := must(client.New(cfg))
	w.t.Cleanup(func() { c.Close() })
	return c
}

func (w *world) read(c *client.Client, o client.Options) *client.Reader {
	r := must(c.Read(testContext(w.t), o))
	w.t.Cleanup(r.Close)
	return r
}

func (w *world) traffic(transactions int) {
	for range transactions {
		var changes []change.Change
		for _, k := range w.random.Perm(200)[:1+w.random.IntN(5)] {
			changes = append(changes, put(fmt.Sprint("k", k), fmt.Sprint(w.random.Int())))
		}
		w.commit(changes...)
	}
}

// A tap collects what a Reader hands out.
type tap struct {
	w       *world
	r       *client.Reader
	options client.Options
	got     []change.Record
}

func (w *world) tap(c *client.Client, o client.Options) *tap {
	return &tap{w: w, r: w.read(c, o), options: o}
}

func (p *tap) readOne() {
	p.w.t.Helper()
	b, err := p.r.Next(testContext(p.w.t))
	if err != nil {
		p.w.t.Fatal(err)
	}
	p.got = slices.AppendSeq(p.got, b.Changes.Records())
}

// catchUp reads up to the present, and requires exactly the history.
func (p *tap) catchUp() {
	p.w.t.Helper()
	for now, ctx := p.w.tick(), testContext(p.w.t); p.r.Checkpoint() < now && ctx.Err() == nil; {
		p.readOne()
	}
	want := p.w.changes(backfill.Keys{Partition: p.options.Keys.Partition}, p.r.From(), timestamp.Max)
	got := slices.Clone(p.got)
	if p.options.Order == client.KeyOrder {
		slices.SortStableFunc(got, change.Compare)
	}
	if !slices.EqualFunc(got, want, func(a, b change.Record) bool { return bytes.Equal(a, b) }) {
		p.w.t.Fatalf("got %d changes, want %d", len(got), len(want))
	}
}

func eachOrder(t *testing.T, test func(*testing.T, *world, client.Options)) {
	for name, order := range map[string]client.Order{"commit": client.CommitOrder, "key": client.KeyOrder} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newWorld(t), client.Options{Order: order, From: new(client.Timestamp(0))})
		})
	}
}

// A proxy can drop its connections, or fall silent with them open.
type proxy struct {
	addr   string
	silent atomic.Bool
	// budget is how many bytes pass on each connection, if not zero.
	budget int64
}

func startProxy(t testing.TB, to string, budget int64) *proxy {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	p := &proxy{addr: l.Addr().String(), budget: budget}
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			go p.relay(in, to)
		}
	}()
	return p
}

func (p *proxy) relay(in net.Conn, to string) {
	defer in.Close()
	out, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(out, in)
		out.Close()
	}()
	buf := make([]byte, 1024)
	for passed := int64(0); err == nil && (p.budget == 0 || passed < p.budget); {
		var n int
		if n, err = out.Read(buf); err == nil && !p.silent.Load() {
			_, err = in.Write(buf[:n])
			passed += int64(n)
		}
	}
}

func TestReaderFailsOverToANodeItLearnedOf(t *testing.T) {
	eachOrder(t, func(t *testing.T, w *world, o client.Options) {
		a, b := w.start(unsharded), w.start(unsharded)
		p := w.tap(w.dial(client.Config{}, a), o)
		w.traffic(500)
		p.readOne()
		a.stop()
		w.traffic(500)
		p.catchUp()
		if !slices.Equal(p.r.Nodes(), []string{b.addr}) {
			t.Fatalf("reading from %v", p.r.Nodes())
		}
	})
}

func TestReaderAndAckLeaveASilentNode(t *testing.T) {
	eachOrder(t, func(t *testing.T, w *world, o client.Options) {
		a, b := startProxy(t, w.start(unsharded).addr, 0), w.start(unsharded)
		cfg := client.Config{Addresses: []string{a.addr}, Route: client.RouteListed, Silence: 300 * time.Millisecond}
		p, acker := w.tap(w.dial(cfg, b), o), w.dial(cfg, b)
		must(acker.Now(testContext(t)))
		w.traffic(100)
		p.readOne()
		a.silent.Store(true)
		w.traffic(100)
		p.catchUp()
		if err := acker.Ack(testContext(t), "billing", p.r.Checkpoint()); err != nil {
			t.Fatal(err)
		}
	})
}

func TestReaderLeavesANodeThatIsCutOffFromTheStores(t *testing.T) {
	eachOrder(t, func(_ *testing.T, w *world, o client.Options) {
		a, b := w.start(unsharded), w.start(unsharded)
		p := w.tap(w.dial(client.Config{}, a, b), o)
		w.cutOff(p.r.Nodes()[0])
		w.traffic(100)
		p.catchUp()
	})
}

func TestReaderOfSomeKeysLeavesACutOffNodeWhileOtherKeysAreStuck(t *testing.T) {
	w := newWorld(t)
	w.stuckAt, w.stuckKeys = w.tick(), span.Prefix([]byte("z"))
	p := w.tap(w.dial(client.Config{}, w.start(unsharded), w.start(unsharded)), client.Options{Keys: client.Keys{Prefix: []byte("k")}})
	w.cutOff(p.r.Nodes()[0])
	w.traffic(100)
	p.catchUp()
}

func TestASnapshotLeavesANodeThatIsCutOffFromTheStores(t *testing.T) {
	w := newWorld(t)
	w.commit(put("k", "v"))
	a, b := w.start(unsharded), w.start(unsharded)
	c := w.dial(client.Config{}, a, b)
	w.cutOff(a.addr) // Too lately for it to look behind.
	at := w.tick()
	var rows int
	for _, err := range w.read(c, client.Options{From: &at, Until: &at, Snapshot: true}).Changes(testContext(t)) {
		rows += must(1, err)
	}
	if rows != 1 {
		t.Errorf("got %d rows", rows)
	}
}

func TestClientNeverFailsOverToAnotherCluster(t *testing.T) {
	ours, theirs := newWorld(t), newWorld(t)
	a := ours.start(unsharded)
	c, ctx := ours.dial(client.Config{GiveUpAfter: 300 * time.Millisecond}, a), testContext(t)
	r := ours.read(c, client.Options{})
	// As when an address that was once ours has been reused.
	stranger := theirs.start(unsharded)
	ours.locked(func() { ours.fronts = append(ours.fronts, stranger) })
	must(c.Shards(ctx))
	a.stop()
	stopped := ours.tick()
	for checkpoint, err := range r.Checkpoints(ctx) {
		if checkpoint.TS > stopped || err != nil && !errors.Is(err, client.ErrUnavailable) {
			t.Fatalf("got checkpoint %s from %v: %v", checkpoint.TS, r.Nodes(), err)
		}
	}
	if err := c.Ack(ctx, "billing", stopped); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("the ack gave %v", err)
	}
}

func TestReaderStaysWhileTheCheckpointIsStuckEverywhere(t *testing.T) {
	w := newWorld(t)
	w.stuckAt = w.tick()
	r := w.read(w.dial(client.Config{Silence: 20 * time.Second}, w.start(unsharded), w.start(unsharded)), client.Options{})
	for range 6 {
		if b := must(r.Next(testContext(t))); b.Heartbeat == nil || r.Reconnects() > 0 {
			t.Fatalf("got %+v after %d reconnects", b, r.Reconnects())
		}
	}
}

func TestEachRowAndChangeComesOnceOverAConnectionThatKeepsBreaking(t *testing.T) {
	eachOrder(t, func(t *testing.T, w *world, o client.Options) {
		for i := range 3000 {
			w.commit(put(fmt.Sprintf("row%04d", i), "some value or other"))
		}
		o.From, o.Snapshot = nil, true
		flaky := startProxy(t, w.start(unsharded).addr, 20<<10)
		p := w.tap(w.dial(client.Config{Addresses: []string{flaky.addr}, Route: client.RouteListed}), o)
		w.traffic(50) // The Reader reads ahead, and these are too few for more than one reconnect.
		rows := 0
		for done := false; !done; {
			b := must(p.r.Next(testContext(t)))
			for c := range b.All() {
				if !c.Row || string(c.Key) != fmt.Sprintf("row%04d", rows) {
					t.Fatalf("after %d rows: %+v", rows, c)
				}
				rows++
			}
			done = b.Checkpoint != nil
		}
		during := p.r.Reconnects()
		w.traffic(1000)
		p.catchUp()
		if rows != 3000 || during < 4 || p.r.Reconnects() < during+3 {
			t.Fatalf("%d rows, %d reconnects among them and %d in all", rows, during, p.r.Reconnects())
		}
	})
}

func TestKeyOrderWaitsForTheCheckpointRatherThanRememberTooMuch(t *testing.T) {
	w := newWorld(t)
	w.stuckAt = w.tick()
	p := w.tap(w.dial(client.Config{MaxEarlyChanges: 100}, w.start(unsharded)), client.Options{Order: client.KeyOrder, From: new(w.stuckAt)})
	w.traffic(500)
	for len(p.got) <= 100 {
		p.readOne()
	}
	if b := must(p.r.Next(testContext(t))); b.Heartbeat == nil {
		t.Fatalf("after %d changes, got %d bytes more", len(p.got), len(b.Changes))
	}
	w.locked(func() { w.stuckAt = 0 })
	p.catchUp()

	stuck := w.tick()
	w.locked(func() { w.stuckAt = stuck })
	w.commit(put("early", "again"))
	for n, ctx := len(p.got), testContext(t); len(p.got) == n; p.readOne() {
		if ctx.Err() != nil {
			t.Fatal("the reader did not go back to key order")
		}
	}
}

func (w *world) startShards(n uint32) (all []*front) {
	for i := range n {
		all = append(all, w.start(change.Partition{Index: i, Of: n}))
	}
	return all
}

func TestShardsAreMergedThroughLostReplicasAndAChangeOfTheirNumber(t *testing.T) {
	eachOrder(t, func(_ *testing.T, w *world, o client.Options) {
		two, spare := w.startShards(2), w.start(change.Partition{Index: 1, Of: 2})
		odd := o
		odd.Keys.Partition = client.Partition{Index: 3, Of: 5}
		direct, through := w.dial(client.Config{Route: client.RouteShards}, two[0]), w.dial(client.Config{Route: client.RouteListed}, two[0])
		taps := []*tap{w.tap(direct, o), w.tap(direct, odd), w.tap(through, o), w.tap(through, odd)}
		for _, event := range []func(){
			func() {},
			two[1].stop,
			func() { w.startShards(3) },
			spare.stop, // The first node now answers from shards of another count.
		} {
			w.traffic(200)
			event()
			w.traffic(200)
			for _, p := range taps {
				p.catchUp()
			}
		}
	})
}

func TestAPartitionWithinOneShardTouchesOnlyThatOne(t *testing.T) {
	w := newWorld(t)
	shards := w.startShards(2)
	w.traffic(100)
	o := client.Options{From: new(client.Timestamp(0)), Keys: client.Keys{Partition: client.Partition{Index: 3, Of: 4}}}
	w.tap(w.dial(client.Config{}, shards[0]), o).catchUp()
	w.tap(w.dial(client.Config{Route: client.RouteListed}, shards[0]), o).catchUp()
	if n := shards[0].cursors.Load(); n > 0 {
		t.Fatalf("the other shard opened %d cursors", n)
	}
}

func TestShardsReadInParallelAddUpToTheAudit(t *testing.T) {
	w := newWorld(t)
	c := w.dial(client.Config{}, w.startShards(3)[0])
	w.traffic(300)
	ctx, until := testContext(t), w.tick()
	readers := must(c.ReadShards(ctx, client.Options{From: new(client.Timestamp(0)), Until: &until}))
	sums := make([]client.Sum, len(readers))
	var wg sync.WaitGroup
	for i, r := range readers {
		wg.Go(func() {
			for checkpoint, err := range r.Checkpoints(ctx) {
				sums[i] = sums[i].Plus(must(checkpoint, err).Sum)
			}
		})
	}
	wg.Wait()
	if want := must(c.Audit(ctx, 0, until, client.Keys{})); len(sums) != 3 || sums[0].Plus(sums[1]).Plus(sums[2]) != want || want.Count == 0 {
		t.Fatalf("got %v, want %v in all", sums, want)
	}
}

func TestTransactionsArriveWholeAndAheadOfTheCheckpoint(t *testing.T) {
	w := newWorld(t)
	sizes := map[timestamp.TS]int{}
	for n := 1; n < 200; n += 13 {
		var changes []change.Change
		for i := range n {
			changes = append(changes, put(fmt.Sprint(i), string(make([]byte, 10_000))))
		}
		sizes[w.commit(changes...)] = n
	}
	until := w.tick()
	r := w.read(w.dial(client.Config{}, w.start(unsharded)), client.Options{From: new(client.Timestamp(0)), Until: &until, Before: true})
	for txn, err := range r.Transactions(testContext(t)) {
		if err != nil || len(txn.Changes) != sizes[txn.TS] || r.Checkpoint() >= txn.TS {
			t.Fatalf("%d changes at %s, with the checkpoint at %s: %v", len(txn.Changes), txn.TS, r.Checkpoint(), err)
		}
		if first, last := txn.Changes[0], len(sizes) == 16; (first.Before == nil) != last {
			t.Fatalf("the previous value at %s is %d bytes", txn.TS, len(first.Before))
		}
		delete(sizes, txn.TS)
	}
	if len(sizes) > 0 || r.Checkpoint() != until {
		t.Fatalf("missed %v, and ended at %s", sizes, r.Checkpoint())
	}
}

func TestReleasingSomeBatchesLeavesTheOthersIntact(t *testing.T) {
	eachOrder(t, func(t *testing.T, w *world, o client.Options) {
		for i := range 3000 {
			w.commit(put(fmt.Sprint(i), string(bytes.Repeat([]byte{byte(i)}, 3000))))
		}
		o.Until = new(w.tick())
		c := w.dial(client.Config{}, w.startShards(2)[0])
		for _, o.Keys.Partition = range []client.Partition{{}, {Of: 2}} {
			var kept []client.Batch
			var got client.Sum
			add := func(b client.Batch) {
				for c := range b.All() {
					got = got.Plus(c.Sum())
				}
			}
			for b, err := range w.read(c, o).Batches(testContext(t)) {
				if must(0, err); w.random.IntN(2) == 0 {
					kept = append(kept, b)
					continue
				}
				add(b)
				b.Release()
				b.Release()
			}
			for _, b := range kept {
				add(b)
			}
			if want := must(c.Audit(testContext(t), 0, *o.Until, o.Keys)); got != want {
				t.Fatalf("got %v, want %v", got, want)
			}
		}
	})
}

func TestFinalErrorsAreTypedAndNotRetried(t *testing.T) {
	w := newWorld(t)
	f := w.start(unsharded)
	c, ctx := w.dial(client.Config{GiveUpAfter: 300 * time.Millisecond}, f), testContext(t)
	w.locked(func() { w.horizon = 100 })
	_, err := c.Read(ctx, client.Options{From: new(client.Timestamp(99))})
	if e, ok := errors.AsType[*client.ResumeTooOldError](err); !ok || e.Horizon != 100 {
		t.Errorf("below the horizon: %v", err)
	}
	_, err = c.Audit(ctx, 100, timestamp.Max, client.Keys{})
	if e, ok := errors.AsType[*client.RefusedError](err); !ok || e.Code != "bad_request" {
		t.Errorf("an audit of the future: %v", err)
	}
	if err := c.DeleteConsumer(ctx, "nobody"); !errors.Is(err, client.ErrNoConsumer) {
		t.Errorf("an unknown consumer: %v", err)
	}
	conn := must(rpc.Dial(f.addr, nil))
	defer conn.Close()
	if _, err := must(pb.NewFeedClient(conn).Read(ctx, &pb.FeedRequest{Version: 2})).Recv(); status.Code(err) != codes.InvalidArgument {
		t.Errorf("another version: %v", err)
	}
	f.stop()
	if _, err := c.Now(ctx); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("no node: %v", err)
	}
}

// closesEarly ends its first stream cleanly before the end, and its second with
// an end that is not at until.
type closesEarly struct {
	pb.UnimplementedFeedServer
	calls atomic.Uint64
}

func (*closesEarly) Describe(context.Context, *pb.FeedDescribeRequest) (*pb.FeedNode, error) {
	return &pb.FeedNode{}, nil
}

func (s *closesEarly) Read(req *pb.FeedRequest, stream grpc.ServerStreamingServer[pb.FeedBatch]) error {
	call := s.calls.Add(1)
	return errors.Join(stream.Send(&pb.FeedBatch{From: req.From}), stream.Send(&pb.FeedBatch{Checkpoint: &pb.FeedCheckpoint{Ts: call}, End: call > 1}))
}

func TestAStreamThatClosesCleanlyIsNotTakenForComplete(t *testing.T) {
	l, server := must(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
	pb.RegisterFeedServer(server, &closesEarly{})
	go func() { _ = server.Serve(l) }()
	defer server.Stop()
	w := newWorld(t)
	r := w.read(w.dial(client.Config{Addresses: []string{l.Addr().String()}}), client.Options{From: new(client.Timestamp(0)), Until: new(client.Timestamp(3))})
	for _, err := range r.Batches(testContext(t)) {
		must(0, err)
	}
	if r.Checkpoint() != 3 {
		t.Fatalf("ended at %s", r.Checkpoint())
	}
}
