package cursor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/capture/shard"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/frontier"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	blockBytes = 256
	// tick is the time between commits. It is long beside laggardSlack.
	tick = 10 << timestamp.LogicalBits
)

// A world is a real shard and its cursors, with the stores played by a list of
// commits over four ranges: the keys that begin with a, b, c and d.
type world struct {
	t      *testing.T
	fs     *vfs.MemFS
	cfg    shard.Config
	shard  *shard.Shard
	source *Source

	mu       sync.Mutex
	now      timestamp.TS
	history  []change.Record // In the feed's order.
	horizon  timestamp.TS
	silent   []byte // A scan of this key never ends.
	resolved [4]timestamp.TS
	joined   timestamp.TS
	scans    int
	scanned  int // Changes.
	visited  int // Changes, those of other partitions included.
	eager    bool
	cause    pb.Cause // Why the oldest range is no further.
}

func newWorld(t *testing.T, diskBytes int64) *world {
	w := &world{t: t, fs: vfs.NewMem(), now: 1000 * tick, cause: pb.Cause_CAUSE_LOCK}
	w.cfg = shard.Config{
		FS: w.fs, Dir: "feed", Timelines: timeline.Chain{}.Begin(1, 0), BlockBytes: blockBytes, PendingBytes: 8 * blockBytes, TailBytes: 4 * blockBytes,
		IndexBytes: diskBytes, DiskBytes: diskBytes, Log: slog.New(slog.DiscardHandler),
	}
	w.open()
	return w
}

// open starts capture, as after a crash. Readers from before must be closed.
func (w *world) open() {
	var err error
	w.shard, err = shard.Open(w.cfg)
	w.must(err)
	w.source = NewSource(Config{
		Shard: w.shard, Subscription: w, History: w,
		ReplayBytes: 16 << 10, ReplayPatience: 5 * time.Millisecond, EarlyBytes: 4 << 10, WideCursors: 2,
	})
	if head := w.shard.Head(); head != 0 {
		w.subscribe(head)
	} else {
		w.subscribe(w.now)
	}
}

func (w *world) subscribe(from timestamp.TS) {
	w.shard.Restart(from)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.resolved = [4]timestamp.TS{from, from, from, from}
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func rangeSpan(i int) (sp span.Span) {
	if i > 0 {
		sp.Start = []byte{'a' + byte(i)}
	}
	if i < 3 {
		sp.End = []byte{'b' + byte(i)}
	}
	return sp
}

func rangeKeys(i int) span.Set { return span.Only(rangeSpan(i)) }

func prefixes(each ...string) span.Set {
	var all [][]byte
	for _, p := range each {
		all = append(all, []byte(p))
	}
	return span.Prefixes(all...)
}

// commit adds a transaction to the stores. Capture has yet to hear of it.
func (w *world) commit(valueBytes int, keys ...string) timestamp.TS {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.now += tick
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		c := change.Change{TS: w.now, Key: []byte(key), Value: bytes.Repeat([]byte{byte(len(w.history))}, max(valueBytes, 0)), Delete: valueBytes < 0}
		w.history = append(w.history, change.Block{}.Append(c).First())
	}
	return w.now
}

func (w *world) between(keys span.Set, from, until timestamp.TS) (out []change.Record) {
	w.mu.Lock()
	defer w.mu.Unlock()
	first, _ := slices.BinarySearchFunc(w.history, from, func(r change.Record, ts timestamp.TS) int {
		if r.TS() <= ts {
			return -1
		}
		return 1
	})
	for _, r := range w.history[first:] {
		if r.TS() > until {
			break
		}
		if keys.Contains(r.Key()) {
			out = append(out, r)
		}
	}
	return out
}

func inKeyOrder(records []change.Record) []change.Record {
	slices.SortStableFunc(records, func(a, b change.Record) int { return bytes.Compare(a.Key(), b.Key()) })
	return records
}

// send gives capture a range's changes above its watermark, as a catch-up does:
// by key, and again if they were sent before.
func (w *world) send(i int) {
	for _, r := range inKeyOrder(w.between(rangeKeys(i), w.resolved[i], w.now)) {
		// A block with much spare room is copied, and the others are kept.
		w.must(w.shard.Add(w.t.Context(), make(change.Block, 0, len(r)%3*blockBytes).AppendRecord(r)))
		w.must(w.shard.Spill())
	}
}

// resolve sends the ranges' changes and then their watermarks, and seals.
func (w *world) resolve(ranges ...int) {
	for _, i := range ranges {
		w.send(i)
		w.mu.Lock()
		w.resolved[i] = w.now
		w.mu.Unlock()
	}
	w.shard.Advance(slices.Min(w.resolved[:]))
	w.must(w.shard.Seal())
}

func (w *world) settle() {
	w.resolve(0, 1, 2, 3)
	w.must(w.shard.Flush())
}

// damage flips a bit in, or cuts short, one of the files in a directory.
func (w *world) damage(rng *rand.Rand, dir string, mayCut bool) {
	names, err := w.fs.List("feed/" + dir)
	w.must(err)
	if len(names) == 0 {
		return
	}
	slices.Sort(names)
	path := "feed/" + dir + "/" + names[rng.IntN(len(names))]
	f, err := w.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	w.must(err)
	defer f.Close()
	data, err := io.ReadAll(f)
	w.must(err)
	if len(data) == 0 {
		return
	}
	at := rng.IntN(len(data))
	if mayCut && rng.IntN(2) == 0 {
		f, err = w.fs.Create(path, vfs.WriteCategoryUnspecified)
		w.must(err)
		defer f.Close()
		_, err = f.Write(data[:at])
	} else {
		_, err = f.WriteAt([]byte{data[at] ^ 1}, int64(at))
	}
	w.must(err)
}

func (w *world) Oldest(sp span.Span) frontier.Status {
	w.mu.Lock()
	defer w.mu.Unlock()
	oldest := frontier.Status{Resolved: timestamp.Max}
	for i, ts := range w.resolved {
		if rangeSpan(i).Overlaps(sp) && ts < oldest.Resolved {
			oldest = frontier.Status{Span: rangeSpan(i), Resolved: ts, Range: uint64(i), Cause: w.cause}
		}
	}
	return oldest
}

func (w *world) resolvedOf(keys span.Set) timestamp.TS {
	ts := timestamp.Max
	for _, sp := range keys.Spans() {
		ts = min(ts, w.Oldest(sp).Resolved)
	}
	return ts
}

func (w *world) Marks() (marks []frontier.Mark) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, ts := range w.resolved {
		marks = append(marks, frontier.Mark{Span: rangeSpan(i), Resolved: ts})
	}
	return marks
}

func (w *world) SetEager(eager bool) { w.eager = eager }

func (w *world) Scan(ctx context.Context, keys backfill.Keys, from, until timestamp.TS, emit func(change.Block) error) error {
	w.mu.Lock()
	horizon, now := w.horizon, w.now
	w.scans++
	w.mu.Unlock()
	if from < horizon {
		return &timestamp.TooOldError{TS: from, Horizon: horizon}
	}
	if w.silent != nil && keys.Set.Contains(w.silent) {
		<-ctx.Done()
		return ctx.Err()
	}
	if until > now {
		return fmt.Errorf("a scan up to %s, which is in the future", until)
	}
	found := inKeyOrder(w.between(keys.Set, from, until))
	w.mu.Lock()
	w.visited += len(found)
	w.mu.Unlock()
	for _, r := range found {
		if !keys.Partition.Contains(r.Key()) {
			continue
		}
		w.mu.Lock()
		w.scanned++
		w.mu.Unlock()
		if keys.Previous {
			r = replacedBy(r)
		}
		if err := errors.Join(ctx.Err(), emit(change.Block{}.AppendRecord(r))); err != nil {
			return err
		}
	}
	return nil
}

// replacedBy makes up the previous value of a change.
func replacedBy(r change.Record) change.Record {
	return change.Block{}.Append(change.Change{TS: r.TS(), Key: r.Key(), Value: append([]byte("before "), r.Change().Value...)}).First()
}

// A reader checks every promise on each batch that its cursor yields.
type reader struct {
	w   *world
	req Request
	Cursor
	checkpoint  timestamp.TS
	checkpoints int
	got         map[string]change.Record // Above the checkpoint, by their bytes.
	newest      map[string]timestamp.TS
	last        change.Record
	count       int
	err         error
}

func (w *world) read(req Request) *reader {
	if req.Until == 0 {
		req.Until = timestamp.Max
	}
	r := &reader{w: w, req: req, Cursor: w.source.open(req), checkpoint: req.From, got: map[string]change.Record{}, newest: map[string]timestamp.TS{}}
	w.t.Cleanup(r.Close)
	return r
}

func (r *reader) fatalf(format string, args ...any) {
	r.w.t.Helper()
	r.w.t.Fatalf("%+v at checkpoint %s: %s", r.req, r.checkpoint, fmt.Sprintf(format, args...))
}

// next takes one batch, and reports false once the cursor has no more for now.
// It waits for the stores, but never for the clock.
func (r *reader) next() bool {
	c := r.Cursor.(*cursor)
	c.lookAtFrontier()
	for c.err == nil && c.checkpoint < c.req.Until {
		for more := true; more; {
			_, more = c.source.router.pass() // In place of waiting for the router's goroutine.
		}
		batch, more := c.step()
		switch {
		case len(batch.Changes) > 0 || batch.Checkpoint != 0:
			r.check(batch)
			return true
		case c.replay.slice != nil:
			<-c.replay.ready()
		case !more:
			return false
		}
	}
	_, r.err = r.Next(r.w.t.Context())
	return false
}

func (r *reader) drain() *reader {
	for r.next() || r.next() { //nolint:staticcheck // Each call reads on, so this stops after two idle ones.
	}
	return r
}

func (r *reader) wanted(keys span.Set, from, until timestamp.TS) []change.Record {
	wanted := slices.DeleteFunc(r.w.between(keys, from, until), func(c change.Record) bool { return !r.req.Partition.Contains(c.Key()) })
	for i := 0; r.req.Previous && i < len(wanted); i++ {
		wanted[i] = replacedBy(wanted[i])
	}
	return wanted
}

func (r *reader) owns(c change.Record) bool {
	s := r.req.Slots
	return s == nil || s.Mask&(1<<s.Part.SlotOf(c.Key())) != 0
}

func (r *reader) check(b Batch) {
	limit := blockBytes
	walk, plain := r.Cursor.(*cursor)
	if !plain {
		walk = r.Cursor.(*detour).walk
	}
	if walk.own != nil {
		limit = wideBlocks * (blockBytes + log.FrameHeaderBytes)
	}
	if len(b.Changes) > limit && b.Changes.First().Size() != len(b.Changes) {
		r.fatalf("a batch of %d bytes", len(b.Changes))
	}
	for c := range change.Block(bytes.Clone(b.Changes)).Records() {
		if !r.req.Keys.Contains(c.Key()) || !r.owns(c) || c.TS() > r.req.Until {
			r.fatalf("%q at %s was not asked for", c.Key(), c.TS())
		}
		due := r.wanted(span.Only(span.Key(c.Key())), max(r.checkpoint, r.newest[string(c.Key())]), c.TS())
		if len(due) != 1 || !bytes.Equal(due[0], c) {
			r.fatalf("%q at %s is not the next of its %d versions due", c.Key(), c.TS(), len(due))
		}
		if r.req.Order == ByCommit && (r.last != nil && change.Compare(r.last, c) >= 0 || b.Checkpoint != 0 && c.TS() > b.Checkpoint) {
			r.fatalf("%q at %s is out of order", c.Key(), c.TS())
		}
		r.got[string(c)], r.newest[string(c.Key())], r.last = c, c.TS(), c
		r.count++
	}
	if b.Checkpoint == 0 {
		return
	}
	if b.Checkpoint <= r.checkpoint || b.Checkpoint > min(r.req.Until, r.w.completeFor(r.req)) {
		r.fatalf("checkpoint %s is out of bounds", b.Checkpoint)
	}
	var sum change.Sum
	for _, c := range r.wanted(r.req.Keys, r.checkpoint, b.Checkpoint) {
		if r.got[string(c)] == nil && r.owns(c) {
			r.fatalf("checkpoint %s came without %q at %s", b.Checkpoint, c.Key(), c.TS())
		}
		delete(r.got, string(c))
		sum.Add(c)
	}
	if sum != b.Sum {
		r.fatalf("checkpoint %s has sum %v, want %v", b.Checkpoint, b.Sum, sum)
	}
	r.checkpoint = b.Checkpoint
	r.checkpoints++
}

func (r *reader) mustReach(ts timestamp.TS) {
	r.w.t.Helper()
	if r.drain(); r.checkpoint != ts {
		r.fatalf("want checkpoint %s (error: %v)", ts, r.err)
	}
}
