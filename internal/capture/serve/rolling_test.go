package serve_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/lab/chance"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// versions returns the last change of each key that is live at ts.
func (w *world) versions(keys backfill.Keys, ts timestamp.TS) map[string]change.Change {
	live := map[string]change.Change{}
	for _, r := range w.changes(keys, 0, ts) {
		if live[string(r.Key())] = r.Change(); r.Change().Delete {
			delete(live, string(r.Key()))
		}
	}
	return live
}

// Sweep reads a few keys at a time, from the last to the first, and takes a moment for each swath.
func (w *world) Sweep(_ context.Context, keys backfill.Keys, at, until timestamp.TS, emit func(backfill.Swath) error) error {
	live, left := w.versions(keys, until), keys.Set
	for sorted := slices.Sorted(maps.Keys(live)); !left.Empty(); {
		var rows change.Block
		var swept span.Span
		first := max(len(sorted)-4, 0)
		if first > 0 {
			swept.Start = []byte(sorted[first])
		}
		for _, key := range sorted[first:] {
			if live[key].TS <= at {
				rows = rows.Append(change.Change{TS: at, Key: []byte(key), Value: live[key].Value})
			}
		}
		swath := backfill.Swath{Spans: left.Intersect(swept).Spans(), Rows: []change.Block{rows}, Left: left.Without(swept)}
		sorted, left = sorted[:first], swath.Left
		time.Sleep(2 * time.Millisecond)
		if err := w.tooOld(until); err != nil {
			return err
		}
		if err := emit(swath); err != nil {
			return err
		}
	}
	return nil
}

func (w *world) Originals(ctx context.Context, changes []change.Record, at timestamp.TS) ([][]byte, error) {
	values, err := w.Previous(ctx, changes)
	for i := range values {
		if len(w.changes(backfill.Keys{Set: span.Only(span.Key(changes[i].Key()))}, at, changes[i].TS()-1)) > 0 {
			values[i] = nil
		}
	}
	return values, err
}

// busyStores commits before each turn of a sweep, so that every catch-up has changes however the test is scheduled.
type busyStores struct {
	serve.History
	write func()
}

func (b busyStores) Sweep(ctx context.Context, keys backfill.Keys, at, until timestamp.TS, emit func(backfill.Swath) error) error {
	if sp := keys.Set.Spans()[0]; !sp.Equal(span.Key(sp.Start)) { // One key is looked up by each resume, which is no turn.
		b.write()
	}
	return b.History.Sweep(ctx, keys, at, until, emit)
}

// startRolling fills the world, and starts so many shards, whose turns are short.
func (w *world) startRolling(shards uint32) (first *front) {
	w.traffic(100)
	write := func() {
		for range 4 {
			var keys []int
			w.locked(func() { keys = w.random.Perm(200) })
			w.commit(put(fmt.Sprint("k", keys[0]), fmt.Sprint(keys[3])), put(fmt.Sprint("k", keys[1]), ""), del(fmt.Sprint("k", keys[2])))
		}
	}
	for i := range shards {
		first = cmp.Or(first, w.start(change.Partition{Index: i, Of: shards}, func(cfg *serve.Config) {
			cfg.ScanTurn, cfg.History = 8*time.Millisecond, busyStores{cfg.History, write}
		}))
	}
	return first
}

// A copyOf is a consumer's copy, which checks all that it is given.
type copyOf struct {
	w       *world
	keys    backfill.Keys
	from    timestamp.TS
	owed    map[string]change.Change // The rows that have not come.
	changes []change.Record
	partial int // Checkpoints.
}

func (w *world) newCopy(keys backfill.Keys) *copyOf {
	from := w.tick()
	return &copyOf{w: w, keys: keys, from: from, owed: w.versions(keys, from)}
}

func (c *copyOf) take(got client.Change) {
	c.w.t.Helper()
	want, owed := c.owed[string(got.Key)]
	if got.Row != owed || got.Row && (string(got.Value) != string(want.Value) || got.TS != c.from) {
		c.w.t.Fatalf("got %+v, while the row that is owed is %+v", got, want)
	}
	if delete(c.owed, string(got.Key)); !got.Row {
		r, _ := change.Block(nil).Append(change.Change{TS: got.TS, Key: got.Key, Value: got.Value, Delete: got.Delete}).Cut()
		c.changes = append(c.changes, r)
	}
}

func (c *copyOf) checkWhole(at timestamp.TS) {
	c.w.t.Helper()
	got := slices.DeleteFunc(c.changes, func(r change.Record) bool { return r.TS() > at })
	slices.SortStableFunc(got, change.Compare)
	want := c.w.changes(c.keys, c.from, at)
	if len(c.owed) > 0 || len(want) == 0 || !slices.EqualFunc(got, want, slices.Equal) {
		c.w.t.Fatalf("%d rows have not come, and %d of %d changes have", len(c.owed), len(got), len(want))
	}
}

func TestRollingSnapshotResumesExactlyAfterAnyRowOrChangeWhileTheHorizonFollows(t *testing.T) {
	for name, c := range map[string]struct {
		shards uint32
		client.Options
	}{
		"plain":     {1, client.Options{}},
		"merged":    {2, client.Options{Before: true}},
		"key order": {1, client.Options{Order: client.KeyOrder, Before: true}},
		"some keys": {2, client.Options{Keys: client.Keys{Prefixes: [][]byte{[]byte("k1"), []byte("k3")}, Partition: client.Partition{Index: 1, Of: 2}}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, o, random := newWorld(t), c.Options, chance.Stream(t, "lives")
			feed, keys := w.dial(client.Config{}, w.startRolling(c.shards)), backfill.Keys{Partition: o.Keys.Partition}
			if len(o.Keys.Prefixes) > 0 {
				keys.Set = span.Prefixes(o.Keys.Prefixes...)
			}
			copied := w.newCopy(keys)
			o.From, o.Rolling = new(copied.from), true
			for len(copied.owed) > 0 {
				r, life := w.read(feed, o), 1+random.IntN(40)
				for got, err := range r.Changes(testContext(t)) {
					if copied.take(must(got, err)); life == 1 || len(copied.owed) == 0 {
						o.From, o.History, o.Rolling = new(r.Checkpoint()), r.History(), false
						break
					}
					life--
				}
				w.locked(func() { w.horizon = *o.From })
			}
			o.Until = new(w.tick())
			var last client.Checkpoint
			for b, err := range w.read(feed, o).Batches(testContext(t)) {
				for got := range must(b, err).All() {
					copied.take(got)
				}
				last = *cmp.Or(b.Checkpoint, &last)
			}
			if copied.checkWhole(*o.Until); last.Partial || last.TS != *o.Until || *o.From <= copied.from {
				t.Errorf("the last row came at %d, and the feed ended with %+v", *o.From, last)
			}
		})
	}
}

func TestRollingSnapshotGivesWholeTransactionsOverAConnectionThatKeepsBreaking(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	feed := w.dial(client.Config{Addresses: []string{startProxy(t, w.startRolling(1).addr, 2000).addr}, Route: client.RouteListed})
	copied := w.newCopy(backfill.Keys{})
	r := w.read(feed, client.Options{From: &copied.from, Rolling: true})
	var end timestamp.TS
	for txn, err := range r.Transactions(testContext(t)) {
		for _, c := range must(txn, err).Changes {
			copied.take(c)
		}
		if want := w.changes(backfill.Keys{}, txn.TS-1, txn.TS); txn.TS != copied.from && len(txn.Changes) != len(want) {
			t.Fatalf("a transaction of %d changes came as %+v", len(want), txn)
		}
		if txn.TS == end {
			break
		}
		if end == 0 && len(copied.owed) == 0 {
			end = w.commit(put("end", ""))
		}
	}
	if copied.checkWhole(end); r.Reconnects() == 0 {
		t.Error("the connection never broke")
	}
}

// This reader does what docs/api.md says, with no library.
func TestRollingSnapshotOverHTTPIsWholeAtItsFirstCheckpointThatIsNotPartial(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	f := w.startRolling(1)
	copied := w.newCopy(backfill.Keys{})
	query := url.Values{"snapshot": {"rolling"}, "from": {copied.from.String()}}
	for life := 3; ; life += 2 {
		feed, kept := f.feed("%s", query.Encode()), len(copied.changes)
		for range life {
			var e struct {
				Type, Op, Key, Value, Resume, History string
				TS                                    timestamp.TS
				Partial                               bool
			}
			if err := json.Unmarshal(must(feed.r.ReadBytes('\n')), &e); err != nil {
				t.Fatal(err)
			}
			switch e.Type {
			case "row":
				copied.take(client.Change{TS: copied.from, Key: []byte(e.Key), Value: []byte(e.Value), Row: true})
				query.Set("snapshot_after", e.Key)
			case "change":
				copied.take(client.Change{TS: e.TS, Key: []byte(e.Key), Value: []byte(e.Value), Delete: e.Op == "delete"})
			case "progress":
				query.Set("snapshot_resume", e.Resume)
				query.Set("history", e.History)
				query.Del("snapshot_after")
			case "checkpoint":
				if !e.Partial {
					if copied.checkWhole(e.TS); copied.partial == 0 {
						t.Error("no checkpoint came amid the rows")
					}
					return
				}
				query.Set("from", e.TS.String())
				query.Set("history", e.History)
				kept = len(copied.changes)
				copied.partial++
			}
		}
		copied.changes = copied.changes[:kept]
		feed.Body.Close()
	}
}

func TestRollingSnapshotUntilItsOwnStartHasNoChanges(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	feed := w.dial(client.Config{}, w.startRolling(1))
	copied := w.newCopy(backfill.Keys{})
	for got, err := range w.read(feed, client.Options{From: &copied.from, Until: &copied.from, Rolling: true}).Changes(testContext(t)) {
		copied.take(must(got, err))
	}
	if len(copied.owed)+len(copied.changes) > 0 {
		t.Errorf("%d rows have not come, and %d changes have", len(copied.owed), len(copied.changes))
	}
}

func TestRollingSnapshotRefusesAPositionThatDoesNotFit(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	f := w.startRolling(1)
	feed, from := w.dial(client.Config{}, f), w.tick()
	o := client.Options{From: &from, Until: &from, Rolling: true, Keys: client.Keys{Prefix: []byte("k1")}}
	var resume string
	for b, err := range w.read(feed, o).Batches(testContext(t)) {
		if must(b, err).Progress != nil {
			resume = cmp.Or(resume, b.Progress.Resume)
		}
	}
	good := fmt.Sprintf("snapshot=rolling&prefix=k1&from=%d&snapshot_resume=%s", from, resume)
	for query, want := range map[string]string{
		good[:len(good)-2]:                                          "not one that a capture node",
		good + "&prefix=k2":                                         "other keys",
		good + "&partition=0/2":                                     "other keys",
		good + "&snapshot_after=k2":                                 "not a row that followed",
		strings.Replace(good, "rolling", "true", 1):                 "needs snapshot=rolling",
		strings.Replace(good, from.String(), w.tick().String(), 1):  "goes with a checkpoint",
		fmt.Sprint("snapshot=rolling&snapshot_after=k&from=", from): "needs the last progress",
	} {
		resp := f.do("GET", "/v1/feed?"+query, "")
		if resp.StatusCode != http.StatusBadRequest {
			t.Fatalf("%s: status %d", query, resp.StatusCode)
		}
		if err := httpapi.ReadError(resp); !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", query, err)
		}
	}

	// A position is not signed, so one that names other keys must not bring them.
	widened := pb.ParseResume(resume)
	widened.Left = pb.BoundsOf(span.Set{})
	o.SnapshotResume = widened.Text()
	for c, err := range w.read(feed, o).Changes(testContext(t)) {
		if !strings.HasPrefix(string(must(c, err).Key), "k1") {
			t.Fatalf("got the row %q", c.Key)
		}
	}
	w.locked(func() { w.horizon = from + 1 })
	if _, err := feed.Read(testContext(t), o); !errors.As(err, new(*client.ResumeTooOldError)) {
		t.Errorf("below the horizon: %v", err)
	}
}

// readIntoACatchUp reads a rolling snapshot up to a row under prefix that has come with a change,
// after another such row outside prefix. It returns the options that resume there.
func (w *world) readIntoACatchUp(prefix string) (*client.Client, *copyOf, client.Options) {
	w.commit(put("a1", "old"), put("a2", "old"), put(prefix, "old"))
	feed := w.dial(client.Config{}, w.startRolling(1))
	copied := w.newCopy(backfill.Keys{})
	w.commit(put("a1", "new"), del(prefix))
	w.commit(del("a2"))
	o := client.Options{From: new(copied.from), Rolling: true, Sink: true}
	for b, err := range w.read(feed, o).Batches(testContext(w.t)) {
		for r := range must(b, err).Rows.Records() {
			if delete(copied.owed, string(r.Key())); string(r.Key()) == prefix {
				o.SnapshotAfter = []byte(prefix)
				return feed, copied, o
			}
		}
		if b.Progress != nil {
			o.SnapshotResume = b.Progress.Resume
		}
		if b.Checkpoint != nil {
			o.From = new(b.Checkpoint.TS)
		}
	}
	panic("the feed has no end")
}

func TestASinkResumesARollingSnapshotWithoutTheTableOfItsLastRow(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	feed, copied, o := w.readIntoACatchUp("b")
	o.Keys.Prefixes = [][]byte{[]byte("a"), []byte("k")}
	copied.keys.Set = span.Prefixes(o.Keys.Prefixes...)
	for b, err := range w.read(feed, o).Batches(testContext(t)) {
		for got := range must(b, err).All() {
			copied.take(got)
		}
		if c := b.Checkpoint; c != nil && !c.Partial {
			copied.checkWhole(c.TS)
			return
		}
	}
}

func TestRollingSnapshotRefusesAnUntilBelowTheChangesThatItHasAnnounced(t *testing.T) {
	t.Parallel()
	feed, _, o := newWorld(t).readIntoACatchUp("b")
	announced := timestamp.TS(pb.ParseResume(o.SnapshotResume).Until)
	for _, until := range []timestamp.TS{*o.From + 1, announced} {
		o.Sink, o.Until = false, &until
		if _, err := feed.Read(testContext(t), o); err == nil || !strings.Contains(err.Error(), "give an until of at least") || !strings.Contains(err.Error(), (announced+1).String()) {
			t.Errorf("a feed that must reach its until before its last row got %v", err)
		}
	}
}
