package iceberg

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/parquet"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// tablesAtOnce bounds the requests that a commit has under way.
const tablesAtOnce = 8

// Beyond maxStrayBytes, keys that fit no pattern are refused without waiting for the commit.
const maxStrayBytes = 16 << 20

type writer struct {
	*Destination
	session    sink.Session
	catalog    *catalog
	byPosition []*table
	tables     []*table // Those that it does not leave alone.

	// These are unset until the table NAME_progress exists.
	progress *storage
	log      objects.Sequence
	last     record

	buffered int // Bytes, in all tables.

	// strays has the last change of each key that fits no pattern, until the next Flush.
	strays     map[string]client.Change
	strayBytes int

	// Compactions and sweeps run in the background, until life ends.
	life       context.Context
	end        context.CancelFunc
	background sync.WaitGroup
	shortMerge sync.Mutex
	longMerge  [2]sync.Mutex // For those of a whole share, and for the others.
	swept      time.Time     // When the last sweep began.
	sweeping   sync.Mutex
}

func (w *writer) own() partition { return w.last.Partitions[w.session.Partition.Index] }

// eachTable does some work for several tables at once.
func (w *writer) eachTable(work func(*table) error) error {
	var group errgroup.Group
	group.SetLimit(tablesAtOnce)
	for _, t := range w.tables {
		group.Go(func() error { return work(t) })
	}
	return group.Wait()
}

func (w *writer) Write(_ context.Context, changes []client.Change) error {
	resending := w.own().Progress.Resending() || w.own().Progress.ReloadsAny() && !w.own().Progress.Loading
	for i := range changes {
		c := &changes[i]
		t := w.byPosition[w.cfg.Tables.Lookup(c.Key).Position]
		if !t.Owns(c.Key) { // It is no row of this table. If one is added for it, that one's load brings it.
			if err := w.holdStray(*c); err != nil {
				return err
			}
			continue
		}
		e := entry{key: c.Key, value: c.Value, ts: c.TS}
		if c.Delete {
			e.flags = deleted
		}
		if !c.Row || resending { // A first load brings each key once, before any of its changes.
			e.flags |= hides
		}
		if w.buffered += t.buffer.add(e); w.buffered > w.limits.bufferBytes {
			if err := w.spill(); err != nil {
				return err
			}
		}
	}
	return nil
}

// holdStray puts off the refusal of a key, which may yet be deleted before the commit.
func (w *writer) holdStray(c client.Change) error {
	if earlier, held := w.strays[string(c.Key)]; held {
		w.strayBytes -= parquet.RowBytes(earlier)
		delete(w.strays, string(c.Key))
	}
	if c.Delete {
		return nil
	}
	c.Key, c.Value = slices.Clone(c.Key), slices.Clone(c.Value)
	w.strays[string(c.Key)] = c
	if w.strayBytes += parquet.RowBytes(c); w.strayBytes > maxStrayBytes {
		return w.refuseStrays()
	}
	return nil
}

func (w *writer) refuseStrays() error {
	for _, key := range slices.Sorted(maps.Keys(w.strays)) {
		c := w.strays[key]
		if _, misfit := w.cfg.Tables.Lookup(c.Key).Row(nil, c.Key, c.Value, false); misfit != nil {
			if err := w.session.Refuse(c, misfit); err != nil {
				return err
			}
		}
	}
	clear(w.strays)
	w.strayBytes = 0
	return nil
}

// spill moves the largest buffer to a local file.
func (w *writer) spill() error {
	t := slices.MaxFunc(w.tables, func(a, b *table) int { return len(a.buffer.data) - len(b.buffer.data) })
	file, err := t.Spool(w.session.Slot())
	if err != nil {
		return err
	}
	w.buffered -= len(t.buffer.data)
	err = t.buffer.spill(file)
	for _, other := range w.tables { // Only one keeps more memory than it is using.
		if b := &other.buffer; other != t && cap(b.data) > 4*len(b.data) {
			b.data, b.places = append([]byte(nil), b.data...), append([]place(nil), b.places...)
		}
	}
	return err
}

// prepare readies a table for this connection's first file. A commit has stored the ids of its columns by then.
func (w *writer) prepare(ctx context.Context, t *table) (err error) {
	if t.layout != nil {
		return nil
	}
	if known := w.last.Columns[t.Name]; t.storage == nil || len(assignIDs(t.fields, known, t.found)) > len(known) {
		return errors.New("the commit log has lost the table's columns")
	}
	t.layout = parquet.NewState(t.Table, t.fields)
	if !t.found.Metadata.schema().has(t.fields) {
		t.found, err = w.catalog.reload(ctx, t.storage)
	}
	if err == nil {
		t.declared, err = w.catalog.declare(ctx, t.table, t.found, t.fields)
	}
	return cmp.Or(err, t.Sweep(w.session.Slot()))
}

// Flush makes a run of each table's buffer.
func (w *writer) Flush(ctx context.Context) error {
	if err := w.refuseStrays(); err != nil {
		return err
	}
	w.buffered = 0
	var large sync.Mutex // One that has spilled may fill all the row groups that an encoder has.
	return w.eachTable(func(t *table) error {
		sources := t.buffer.sources()
		if len(sources) == 0 {
			return nil
		}
		if len(t.buffer.spills) > 0 {
			large.Lock()
			defer large.Unlock()
		}
		defer t.buffer.reset()
		if err := w.prepare(ctx, t); err != nil {
			return err
		}
		d, err := w.writeRun(ctx, t, w.last.Number, sources, len(w.own().Shares[t.Name].Runs)+len(t.drafts) == 0)
		t.drafts = append(t.drafts, d)
		return err
	})
}

// Backfill implements sink.Backfiller. It merges all runs of each table whose columns have changed, which computes
// every column anew. The commit that stores the new tables file then has the result, so a column never appears half filled.
func (w *writer) Backfill(ctx context.Context, _ tables.Definitions, commit func() error) error {
	if err := w.upgrade(ctx, commit); err != nil {
		return err
	}
	for _, t := range w.tables {
		if own, begun := w.own().Shares[t.Name]; begun && own.Definitions != t.definitions {
			if err := w.rewrite(ctx, t, true); err != nil {
				return err
			}
		}
	}
	return nil
}

// rewrite drafts one run, with this connection's columns, in the place of all that the partition has of a table. Recheck is as for sourcesOf.
func (w *writer) rewrite(ctx context.Context, t *table, recheck bool) error {
	runs := w.own().Shares[t.Name].Runs
	if t.refilled = true; len(runs) == 0 {
		return nil
	}
	if err := w.prepare(ctx, t); err != nil {
		return w.judge(err)
	}
	d, err := w.writeRun(ctx, t, w.last.Number, t.sourcesOf(ctx, runs, recheck), true)
	if err != nil {
		return w.explain(ctx, t, err)
	}
	d.replaces = runs
	t.drafts = append(t.drafts, d)
	return nil
}

func (w *writer) Commit(ctx context.Context, p sink.Progress) error {
	if err := w.commit(ctx, p); err != nil {
		return w.judge(err)
	}
	w.worked.Store(true)
	for _, t := range w.tables {
		t.drafts, t.refilled = nil, false
		if err := w.prepare(ctx, t); err != nil {
			return w.judge(err)
		}
		if err := w.upgradeTags(ctx, t); err != nil {
			return w.judge(err)
		}
		w.compact(t)
	}
	w.refusedSince.Store(nil)
	w.sweepIfDue()
	return nil
}

func (w *writer) commit(ctx context.Context, p sink.Progress) error {
	if err := w.createTables(ctx); err != nil {
		return err
	}
	if err := w.Flush(ctx); err != nil {
		return err
	}
	snapshot, runs := newSnapshotID(), make([][]run, len(w.byPosition))
	for _, t := range w.tables {
		if err := w.collect(ctx, t, w.mustShedDeletes(t, p)); err != nil {
			return err
		}
	}
	err := w.eachTable(func(t *table) (err error) {
		runs[t.Position], err = t.withDrafts(ctx, w.own().Shares[t.Name].Runs, snapshot)
		return err
	})
	if err != nil {
		return err
	}
	for _, t := range w.tables {
		if !w.mustShedDeletes(t, p) {
			continue
		}
		if runs[t.Position], err = w.withoutDeletes(ctx, t, runs[t.Position], snapshot); err != nil {
			return w.explain(ctx, t, err)
		}
	}
	return w.append(ctx, snapshot, func(number uint64) partition {
		next := partition{Commit: number, Snapshot: snapshot, Progress: p, Shares: map[string]share{}}
		for name, s := range w.own().Shares {
			if p.Tables[name] != "" {
				next.Shares[name] = s
			}
		}
		for _, t := range w.tables {
			if p.Tables[t.Name] != "" {
				next.Shares[t.Name] = t.shareAfter(next.Shares[t.Name], runs[t.Position], number)
			}
		}
		return next
	})
}

func newSnapshotID() int64 { return 1 + rand.Int64N(math.MaxInt64) }

// withDrafts lists the table's drafts, and returns some runs with those in their places.
func (t *table) withDrafts(ctx context.Context, runs []run, snapshot int64) ([]run, error) {
	runs = slices.Clone(runs)
	for _, d := range t.drafts {
		r, err := t.list(ctx, d, snapshot)
		if err != nil {
			return nil, err
		}
		at := len(runs)
		if len(d.replaces) > 0 {
			at = slices.Index(runs, d.replaces[0])
		}
		runs = slices.Replace(runs, at, at+len(d.replaces), r)
	}
	return slices.DeleteFunc(runs, func(r run) bool { return r.keys() == 0 }), nil
}

// shareAfter returns a share as the record of some number has it, with these runs.
func (t *table) shareAfter(s share, runs []run, number uint64) share {
	if s.Definitions == "" || t.refilled {
		s.Definitions, s.Fields, s.Changed = t.definitions, slices.Clone(t.fields), number
	}
	s.Runs = slices.Clone(runs)
	for i := range s.Runs {
		r := &s.Runs[i]
		r.Added, r.Sequence = cmp.Or(r.Added, number), cmp.Or(r.Sequence, number)
		s.Changed = max(s.Changed, r.Sequence)
	}
	return s
}

// Place implements sink.Writer.
func (w *writer) Place() string { return w.catalog.place() }

func (w *writer) Close() {
	w.finishSweep()
	w.end()
	w.background.Wait()
	for _, t := range w.tables {
		t.buffer.reset()
	}
}
