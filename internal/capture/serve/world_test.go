package serve_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/lab/chance"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A world stands in for control and the stores, with the history in a slice.
// The fronts that it starts are real, on real ports.
type world struct {
	t      testing.TB
	id     uint64
	random *rand.Rand
	// Set before the first front starts.
	security  node.Security
	limits    node.Limits
	heldByTxn uint64
	listen    string
	minBatch  int // Changes, if there are as many.
	maxBatch  int // The most changes in a batch, or 0 for forty.
	// A cursor stalls for a moment after so many of the history's changes, unless that is zero.
	stallsAt int

	mu          sync.Mutex
	history     []change.Record
	now         timestamp.TS
	stuckAt     timestamp.TS // If not zero, every node's checkpoint of stuckKeys.
	stuckKeys   span.Span
	horizon     timestamp.TS
	timelines   timeline.Chain
	lineage     timeline.Lineage
	controlDown bool
	unheard     bool // Control sends no notices, so the nodes keep the timelines that they have.
	holds       map[string]timestamp.TS
	fronts      []*front

	scans, previousCalls atomic.Int64
}

func newWorld(t testing.TB) *world {
	w := &world{t: t, id: rand.Uint64() | 1, random: chance.Of(t), holds: map[string]timestamp.TS{}}
	w.timelines = w.timelines.Begin(rand.Uint64()|1, w.tick())
	return w
}

func (w *world) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *world) tickLocked() timestamp.TS {
	w.now = max(w.now+1, timestamp.At(time.Now()))
	return w.now
}

func (w *world) tick() (ts timestamp.TS) {
	w.locked(func() { ts = w.tickLocked() })
	return ts
}

func put(key, value string) change.Change {
	return change.Change{Key: []byte(key), Value: []byte(value)}
}
func del(key string) change.Change { return change.Change{Key: []byte(key), Delete: true} }

func (w *world) commit(changes ...change.Change) timestamp.TS {
	w.mu.Lock()
	defer w.mu.Unlock()
	ts := w.tickLocked()
	slices.SortFunc(changes, func(a, b change.Change) int { return bytes.Compare(a.Key, b.Key) })
	for _, c := range changes {
		c.TS = ts
		r, _ := change.Block(nil).Append(c).Cut()
		w.history = append(w.history, r)
	}
	return ts
}

func (w *world) changes(keys backfill.Keys, from, until timestamp.TS) []change.Record {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(w.history), func(r change.Record) bool {
		return r.TS() <= from || r.TS() > until || !keys.Set.Contains(r.Key()) || !keys.Partition.Contains(r.Key())
	})
}

func control[T any](ctx context.Context, w *world, answer func() (T, error)) (none T, _ error) {
	w.mu.Lock()
	if w.controlDown {
		w.mu.Unlock()
		<-ctx.Done()
		return none, ctx.Err()
	}
	defer w.mu.Unlock()
	return answer()
}

func (w *world) Timestamp(ctx context.Context) (timestamp.TS, error) {
	return control(ctx, w, func() (timestamp.TS, error) { return w.tickLocked(), nil })
}

func (w *world) Checked(_ context.Context, ts timestamp.TS) (timestamp.TS, error) { return ts, nil }

func (w *world) Horizon(ctx context.Context) (timestamp.TS, error) {
	return control(ctx, w, func() (timestamp.TS, error) { return w.horizon, nil })
}

func (w *world) Horizons(ctx context.Context) (horizons.Map, error) {
	horizon, err := w.Horizon(ctx)
	return horizons.Flat(horizon), err
}

func (w *world) holdLocked(name string) (*pb.Hold, error) {
	ts, ok := w.holds[name]
	if !ok {
		return nil, uplink.ErrNoConsumer
	}
	return &pb.Hold{Name: name, Ts: uint64(ts), Expires: uint64(ts.Add(time.Hour))}, nil
}

func (w *world) AckBy(ctx context.Context, name string, ts, _ timestamp.TS, _ *pb.SinkRun, _ *uint64) (*pb.Hold, error) {
	return control(ctx, w, func() (*pb.Hold, error) {
		if ts < w.horizon {
			return nil, &timestamp.TooOldError{TS: ts, Horizon: w.horizon}
		}
		w.holds[name] = max(w.holds[name], ts)
		return w.holdLocked(name)
	})
}

func (w *world) StartConsumer(ctx context.Context, name string, ts timestamp.TS, _ *pb.Claim, _ *uint64) (*pb.Hold, error) {
	return control(ctx, w, func() (*pb.Hold, error) {
		if _, exists := w.holds[name]; !exists {
			w.holds[name] = ts
		}
		return w.holdLocked(name)
	})
}

func (w *world) Consumer(ctx context.Context, name string) (*pb.Hold, error) {
	return control(ctx, w, func() (*pb.Hold, error) { return w.holdLocked(name) })
}

func (w *world) Consumers(ctx context.Context) ([]*pb.Hold, error) {
	return control(ctx, w, func() (all []*pb.Hold, _ error) {
		for _, name := range slices.Sorted(maps.Keys(w.holds)) {
			hold, _ := w.holdLocked(name)
			all = append(all, hold)
		}
		return all, nil
	})
}

func (w *world) SinkOrders(context.Context, *pb.SinkOrdersRequest) (*pb.SinkOrdersResponse, error) {
	return nil, errors.ErrUnsupported
}

func (w *world) SinkReceipts(context.Context, *pb.SinkReceiptsRequest) (*pb.SinkReceiptsResponse, error) {
	return nil, errors.ErrUnsupported
}

func (w *world) AttendSink(context.Context, *pb.AttendSinkRequest) (*pb.AttendSinkResponse, error) {
	return nil, errors.ErrUnsupported
}

func (w *world) ManageSinks(context.Context, *pb.ManageSinksRequest) (*pb.ManageSinksResponse, error) {
	return nil, errors.ErrUnsupported
}

func (w *world) SaveSinkRecords(context.Context, *pb.SaveSinkRecordsRequest) (*pb.CarriedSinkRecords, error) {
	return nil, errors.ErrUnsupported
}

func (w *world) ReportToGroup(context.Context, *pb.ReportToGroupRequest) (*pb.GroupAssignment, error) {
	return nil, errors.ErrUnsupported
}

func (w *world) ReportSink(context.Context, *pb.SinkReport) error { return errors.ErrUnsupported }

func (w *world) DeleteConsumer(ctx context.Context, name string, _ *uint64) error {
	_, err := control(ctx, w, func() (*pb.Hold, error) {
		defer delete(w.holds, name)
		return w.holdLocked(name)
	})
	return err
}

func (w *world) View() (*uplink.View, <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.unheard {
		w.timelines = w.timelines.Raise(0, w.tickLocked())
	}
	view := &uplink.View{ClusterID: w.id, Timelines: w.timelines, Lineage: w.lineage, Secret: "known only to nodes"}
	for _, f := range w.fronts {
		view.Captures = append(view.Captures, &pb.CaptureInfo{Address: f.addr})
	}
	return view, nil
}

func (w *world) timeline() uint64 {
	view, _ := w.View()
	return view.Timelines.Current()
}

func (w *world) Ranges(context.Context, span.Span) ([]*pb.RangeState, error) {
	return []*pb.RangeState{{Range: &pb.Range{End: []byte("m")}}, {Range: &pb.Range{Start: []byte("m")}}}, nil
}

func (w *world) tooOld(ts timestamp.TS) (err error) {
	w.locked(func() {
		if ts < w.horizon {
			err = &timestamp.TooOldError{TS: ts, Horizon: w.horizon}
		}
	})
	return err
}

func (w *world) Rows(ctx context.Context, keys backfill.Keys, at timestamp.TS, emit func(change.Block) error) error {
	w.scans.Add(1)
	live := map[string][]byte{}
	for _, r := range w.changes(keys, 0, at) {
		if live[string(r.Key())] = r.Change().Value; r.Change().Delete {
			delete(live, string(r.Key()))
		}
	}
	for page := range slices.Chunk(slices.Sorted(maps.Keys(live)), 10) {
		var rows change.Block
		for _, key := range page {
			rows = rows.Append(change.Change{TS: at, Key: []byte(key), Value: live[key]})
		}
		if err := w.tooOld(at); err != nil {
			return err
		}
		if err := emit(rows); err != nil {
			return err
		}
	}
	return nil
}

func (w *world) Previous(ctx context.Context, changes []change.Record) ([][]byte, error) {
	if w.previousCalls.Add(1); string(changes[0].Key()) == "leaderless" {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	values, size := make([][]byte, len(changes)), 0
	for i, r := range changes {
		if older := w.changes(backfill.Keys{Set: span.Only(span.Key(r.Key()))}, 0, r.TS()-1); len(older) > 0 && !older[len(older)-1].Change().Delete {
			values[i] = older[len(older)-1].Change().Value
		}
		if size += len(values[i]); size > 1<<20 && len(changes) > 1 {
			return nil, backfill.ErrTooLarge
		}
	}
	return values, w.tooOld(changes[0].TS() - 1)
}

func (w *world) Scan(_ context.Context, keys backfill.Keys, from, until timestamp.TS, emit func(change.Block) error) error {
	if err := w.tooOld(from); err != nil && !keys.Kept {
		return err
	}
	var changes change.Block
	for _, r := range w.changes(keys, from, until) {
		changes = changes.AppendRecord(r)
	}
	return emit(changes)
}

func (w *world) Sum(_ context.Context, keys backfill.Keys, from, until timestamp.TS) (sum change.Sum, _ error) {
	if err := w.tooOld(from); err != nil && !keys.Kept {
		return sum, err
	}
	for _, r := range w.changes(keys, from, until) {
		sum.Add(r)
	}
	return sum, nil
}

// Rows never answers on a front that is cut off from the stores.
func (f *front) Rows(ctx context.Context, keys backfill.Keys, at timestamp.TS, emit func(change.Block) error) error {
	if f.cutAt.Load() != 0 {
		<-ctx.Done()
		return ctx.Err()
	}
	return f.world.Rows(ctx, keys, at, emit)
}

// A front is one capture node.
type front struct {
	*world
	addr    string
	server  *serve.Server
	shard   change.Partition
	stop    func()
	cutAt   atomic.Uint64 // If not zero, it hears nothing above this.
	cursors atomic.Int64  // Ever opened.
}

func (*world) SinkLengths(context.Context) (*pb.SinkLengths, error) { return &pb.SinkLengths{}, nil }

func (w *world) start(shard change.Partition, edit ...func(*serve.Config)) *front {
	w.t.Helper()
	n, err := node.Open(node.Config{Role: "capture", Data: w.t.TempDir(), Listen: cmp.Or(w.listen, "127.0.0.1:0"), Security: w.security, Limits: w.limits, Log: slog.New(slog.DiscardHandler)})
	if err == nil {
		err = n.Version.Raise(version.Latest)
	}
	if err != nil {
		w.t.Fatal(err)
	}
	f, started := &front{world: w, addr: n.Addr, shard: shard}, make(chan struct{})
	close(started)
	cfg := serve.Config{Control: w, History: f, Cursors: f, Shard: shard, Checkpoint: f.checkpoint, Started: started, Timeline: w.timeline}
	cfg.Unanswered = func(span.Set) *cursor.Blocker { return nil }
	cfg.Heartbeat = 200 * time.Millisecond
	for _, edit := range edit {
		edit(&cfg)
	}
	s, err := serve.New(n, cfg)
	if err != nil {
		w.t.Fatal(err)
	}
	f.server = s
	ctx, cancel := context.WithCancel(context.Background())
	var served sync.WaitGroup
	served.Go(func() { _ = n.Serve(ctx) })
	f.stop = sync.OnceFunc(func() {
		cancel()
		served.Wait()
		s.Close()
		n.Close()
	})
	w.t.Cleanup(f.stop)
	w.locked(func() { w.fronts = append(w.fronts, f) })
	return f
}

func (w *world) cutOff(addr string) {
	w.fronts[slices.IndexFunc(w.fronts, func(f *front) bool { return f.addr == addr })].cutAt.Store(uint64(w.tick()))
}

func (f *front) heard() timestamp.TS {
	if cut := f.cutAt.Load(); cut != 0 {
		return timestamp.TS(cut)
	}
	return f.tick()
}

func (f *front) checkpoint(keys span.Set) timestamp.TS {
	ts := f.heard()
	f.locked(func() {
		if f.stuckAt != 0 && !keys.Intersect(f.stuckKeys).Empty() {
			ts = min(ts, f.stuckAt)
		}
	})
	return ts
}

func (f *front) Open(req cursor.Request) cursor.Cursor {
	f.cursors.Add(1)
	return &sliceCursor{front: f, req: req, at: req.From, latest: map[string]change.Change{}}
}

// A sliceCursor cuts batches and checkpoints at random, as two nodes differ.
type sliceCursor struct {
	*front
	req  cursor.Request
	at   timestamp.TS
	next int             // In history.
	sent []change.Record // Above at.
	// latest has each key's last change before next, if the request is for previous values.
	latest map[string]change.Change
}

// pass returns what the request wants of the next change in the history.
func (c *sliceCursor) pass(r change.Record) change.Record {
	if !c.req.Previous {
		return r
	}
	old, had := c.latest[string(r.Key())]
	c.latest[string(r.Key())] = r.Change()
	return change.Block{}.Append(change.Change{TS: r.TS(), Key: r.Key(), Value: old.Value, Delete: !had || old.Delete}).First()
}

func (c *sliceCursor) Next(ctx context.Context) (cursor.Batch, error) {
	for c.at < c.req.Until {
		if err, ok := errors.AsType[*timestamp.TooOldError](c.tooOld(c.at)); ok {
			return cursor.Batch{}, &timestamp.TooOldError{TS: c.at, Horizon: err.Horizon}
		}
		b, idle := c.read()
		if c.stallsAt > 0 && c.next == c.stallsAt {
			time.Sleep(50 * time.Millisecond)
		}
		if idle || len(b.Changes) == 0 {
			time.Sleep(2 * time.Millisecond)
		}
		if len(b.Changes) > 0 || b.Checkpoint != 0 {
			return b, nil
		}
		if ctx.Err() != nil {
			return b, ctx.Err()
		}
	}
	return cursor.Batch{}, io.EOF
}

func (c *sliceCursor) read() (b cursor.Batch, idle bool) {
	complete := min(c.checkpoint(c.req.Keys), c.req.Until)
	limit := complete
	if c.req.Order == cursor.ByKey {
		limit = min(c.heard(), c.req.Until)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for room := max(1+c.random.IntN(cmp.Or(c.maxBatch, 40)), c.minBatch); room > 0 && c.next < len(c.history) && c.history[c.next].TS() <= limit; c.next++ {
		if r := c.pass(c.history[c.next]); r.TS() > c.at && c.req.Keys.Contains(r.Key()) && c.req.Partition.Contains(r.Key()) && c.shard.Contains(r.Key()) {
			b.Changes, c.sent = b.Changes.AppendRecord(r), append(c.sent, r)
			room--
		}
	}
	if idle = c.next >= len(c.history); !idle {
		complete = min(complete, c.history[c.next].TS()-1)
	}
	midTransaction := c.req.Order == cursor.ByCommit && len(c.sent) > 0 && c.sent[len(c.sent)-1].TS() > complete
	if complete > c.at && !midTransaction {
		for ; len(c.sent) > 0 && c.sent[0].TS() <= complete; c.sent = c.sent[1:] {
			b.Sum.Add(c.sent[0])
		}
		b.Checkpoint, c.at = complete, complete
	}
	return b, idle
}

func (c *sliceCursor) HeldBy() *cursor.Blocker {
	return &cursor.Blocker{Store: 5, Laggard: &pb.Laggard{RangeId: 88, Cause: pb.Cause_CAUSE_NO_QUORUM, Txn: c.heldByTxn}}
}

func (c *sliceCursor) Close() {}
