package sink

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A share is one partition of a destination whose commits take a second.
type share struct {
	*memory
	all []*memory
}

type shareWriter struct {
	*memoryWriter
	all []*memory
}

func (s share) Open(ctx context.Context, session Session) (Writer, Progress, error) {
	inner, p, err := s.memory.Open(ctx, session)
	if err != nil {
		return nil, p, err
	}
	w := shareWriter{inner.(*memoryWriter), s.all}
	return w, p, w.CheckSiblings(ctx)
}

func (w shareWriter) CheckSiblings(context.Context) error {
	for i, m := range w.all {
		m.mu.Lock()
		theirs := m.progress
		m.mu.Unlock()
		if err := w.session.CheckSibling(uint32(i), theirs); err != nil {
			return err
		}
	}
	return nil
}

func (w shareWriter) Commit(ctx context.Context, p Progress) error {
	time.Sleep(time.Second)
	return w.memoryWriter.Commit(ctx, p)
}

// One partition has finished before a restart of the cluster. DuckDB's macros then answer only up to the highest AllHeld.
func TestPartitionsThatFinishTogetherAfterARestartVouchForAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := []*memory{{fails: never}, {fails: never}, {fails: never}}
		finish := func(i uint32) {
			f, cfg := &scriptedFeed{}, testConfig()
			cfg.Keys.Partition = client.Partition{Index: i, Of: 3}
			if err := run(t.Context(), f, f.read, share{all[i], all}, cfg); err != nil {
				t.Error(err)
			}
		}
		finish(0)
		all[0].progress.Timeline = "before the restart"
		var both sync.WaitGroup
		both.Go(func() { finish(1) })
		both.Go(func() { finish(2) })
		both.Wait()
		if got := max(all[1].progress.AllHeld, all[2].progress.AllHeld); got != last {
			t.Errorf("all have stored %d, and are vouched for up to %d", last, got)
		}
	})
}

// A besideSibling is a memory that has one other partition.
type besideSibling struct {
	*memory
	theirs Progress
}

func (d besideSibling) Open(ctx context.Context, s Session) (Writer, Progress, error) {
	w, p, err := d.memory.Open(ctx, s)
	if err == nil {
		err = s.CheckSibling(1-s.Partition.Index, d.theirs)
	}
	return w, p, err
}

// One partition has stored the table's first record at the moment at which the other dropped the table.
func TestTableThatOnePartitionHasDroppedCanBeDroppedByAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := func(m *memory, partition uint32, theirs Progress, file string, drop ...string) (err error) {
			if m.tables, err = tables.Parse([]byte("tables: {" + file + "}")); err != nil {
				t.Fatal(err)
			}
			f, cfg := &scriptedFeed{}, testConfig()
			cfg.Keys.Partition, cfg.Tables, cfg.Drop = client.Partition{Index: partition, Of: 2}, m.tables, drop
			return run(t.Context(), f, f.read, besideSibling{m, theirs}, cfg)
		}
		const one, both = `rest: {pattern: "{k}"}`, `rest: {pattern: "{k}"}, rows: {pattern: "row/{n}"}`
		early, late := &memory{fails: never}, &memory{fails: never}
		if err := errors.Join(start(early, 0, Progress{}, both), start(late, 1, Progress{}, both)); err != nil {
			t.Fatal(err)
		}
		early.progress.Blank = []string{"rows"}
		for partition, m := range []*memory{early, late} {
			if commits := m.commits; start(m, uint32(partition), []*memory{late, early}[partition].progress, one, "rows") == nil || m.commits != commits {
				t.Fatalf("partition %d has dropped a table that has records", partition)
			}
		}
		blank := late.progress
		blank.Blank = []string{"rows"}
		if err := start(early, 0, blank, one, "rows"); err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(start(early, 0, late.progress, one, "rows"), start(late, 1, early.progress, one, "rows")); err != nil {
			t.Error(err)
		}
	})
}

// A pausedShare stands still before the commit that ends its load.
type pausedShare struct {
	share
	shareWriter
}

func (s *pausedShare) Open(ctx context.Context, session Session) (Writer, Progress, error) {
	w, p, err := s.share.Open(ctx, session)
	s.shareWriter, _ = w.(shareWriter)
	return s, p, err
}

func (s *pausedShare) Commit(ctx context.Context, p Progress) error {
	if !p.Loading {
		time.Sleep(time.Hour)
	}
	return s.shareWriter.Commit(ctx, p)
}

func TestPartitionsWhoseFirstLoadsEndWithDifferentTypesDoNotBothSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := []*memory{{fails: never}, {fails: never}}
		load := func(i uint32, column string, d Destination) (err error) {
			if all[i].tables, err = tables.Parse([]byte(`tables: {rows: {pattern: "row/{n}", columns: {amount: ` + column + `}}}`)); err != nil {
				t.Error(err)
			}
			f, cfg := &scriptedFeed{}, testConfig()
			cfg.Keys.Partition, cfg.Tables, cfg.Until = client.Partition{Index: i, Of: 2}, all[i].tables, new(first)
			return run(t.Context(), f, f.read, d, cfg)
		}
		paused := make(chan error)
		go func() { paused <- load(0, "text", &pausedShare{share: share{all[0], all}}) }()
		time.Sleep(time.Minute)
		if errors.Join(load(1, "bigint", share{all[1], all}), <-paused) == nil {
			t.Errorf("both have succeeded, with %v and %v", all[0].progress.Columns, all[1].progress.Columns)
		}
	})
}

// A begunTogether feed gives each copy a later start than the one before.
type begunTogether struct {
	*scriptedFeed
	now client.Timestamp
}

func (f begunTogether) Now(context.Context) (client.Timestamp, error) { return f.now, nil }

func TestOfPartitionsThatBeginTogetherWithDifferentTypesTheEarlierGivesWay(t *testing.T) {
	for slower := range 2 { // Either may see the other first.
		synctest.Test(t, func(t *testing.T) {
			all, errs := []*memory{{fails: never}, {fails: never}}, make([]error, 2)
			var both sync.WaitGroup
			for i, column := range []string{"text", "bigint"} {
				var err error
				if all[i].tables, err = tables.Parse([]byte(`tables: {rows: {pattern: "row/{n}", columns: {amount: ` + column + `}}}`)); err != nil {
					t.Fatal(err)
				}
				f, cfg := begunTogether{&scriptedFeed{}, first + client.Timestamp(i)}, testConfig()
				cfg.Keys.Partition, cfg.Tables, cfg.Until = client.Partition{Index: uint32(i), Of: 2}, all[i].tables, new(first)
				both.Go(func() {
					if i == slower {
						time.Sleep(time.Millisecond)
					}
					errs[i] = run(t.Context(), f, f.read, share{all[i], all}, cfg)
				})
			}
			both.Wait()
			if errs[0] == nil || errs[1] != nil || !all[0].progress.Loading {
				t.Errorf("with %d the slower, they ended with %v, and the earlier has stored %v", slower, errs, all[0].log)
			}
		})
	}
}

// A fillingShare takes a minute to fill in its columns.
type fillingShare struct {
	share
	shareWriter
}

func (s *fillingShare) Open(ctx context.Context, session Session) (Writer, Progress, error) {
	w, p, err := s.share.Open(ctx, session)
	s.shareWriter, _ = w.(shareWriter)
	return s, p, err
}

func (*fillingShare) Backfill(context.Context, tables.Definitions, func() error) error {
	time.Sleep(time.Minute)
	return nil
}

func TestPartitionsThatAddAColumnWithDifferentTypesDoNotBothSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := []*memory{{fails: never}, {fails: never}}
		load := func(i uint32, columns string) (err error) {
			if all[i].tables, err = tables.Parse([]byte(`tables: {rows: {pattern: "row/{n}", columns: {n: text` + columns + `}}}`)); err != nil {
				t.Error(err)
			}
			f, cfg := &scriptedFeed{}, testConfig()
			cfg.Keys.Partition, cfg.Tables, cfg.Until = client.Partition{Index: i, Of: 2}, all[i].tables, new(first)
			return run(t.Context(), f, f.read, &fillingShare{share: share{all[i], all}}, cfg)
		}
		if err := errors.Join(load(0, ""), load(1, "")); err != nil {
			t.Fatal(err)
		}
		other := make(chan error)
		go func() { other <- load(0, ", amount: text") }()
		if errors.Join(load(1, ", amount: bigint"), <-other) == nil {
			t.Errorf("both have succeeded, with %v and %v", all[0].progress.Columns, all[1].progress.Columns)
		}
	})
}
