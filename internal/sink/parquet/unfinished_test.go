package parquet

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A halves is a sink of two partitions, with the table t.
type halves struct {
	*testing.T
	dir string
}

// start connects a partition and takes over, as a sink does. The table is loaded if the partition has committed before.
func (h halves) start(partition uint32, columns string) *writer {
	set, err := tables.Parse([]byte(`tables: {t: {prefix: "", columns: {` + columns + `}}}`))
	must(h.T, err)
	s := session
	s.Partition, s.CheckSibling = client.Partition{Index: partition, Of: 2}, func(uint32, sink.Progress) error { return nil }
	d := newDestination(objects.Directory(h.dir), set)
	opened, p, err := d.Open(h.Context(), s)
	must(h.T, err)
	h.Cleanup(opened.Close)
	if p.Version == 0 {
		p = sink.Progress{Version: sink.ProgressVersion, Schema: d.Needs().Schema, Since: map[string]client.Timestamp{"t": 0}, Loading: true, Loads: []sink.Load{{Tables: []string{"t"}}}}
	}
	must(h.T, opened.Commit(h.Context(), p))
	return opened.(*writer)
}

func (h halves) finishLoad(w *writer) {
	p := w.stored
	p.Loading, p.Loads = false, nil
	must(h.T, w.Write(h.Context(), []client.Change{{Key: []byte("k"), Value: []byte(`{"n":1}`), Row: true}}), w.Commit(h.Context(), p))
}

func (h halves) expectMarkers(want int) {
	h.Helper()
	if got, _ := filepath.Glob(filepath.Join(h.dir, "tables/t/*.parquet")); len(got) != want {
		h.Fatalf("the markers are %q, want %d", got, want)
	}
}

func loadedHalves(t *testing.T) halves {
	t.Parallel()
	h := halves{t, t.TempDir()}
	first := h.start(0, "n: bigint")
	h.expectMarkers(1)
	h.finishLoad(first)
	h.expectMarkers(1) // The other has not begun.
	second := h.start(1, "n: bigint")
	h.expectMarkers(2)
	h.finishLoad(second)
	h.expectMarkers(0)
	must(t, first.Commit(t.Context(), first.stored)) // It has yet to hear of the other.
	h.expectMarkers(0)
	return h
}

// A watcher is told of each move and removal before it is made, and may fail that.
type watcher struct {
	objects.Store
	before func(path string) error
}

func (w watcher) Move(ctx context.Context, from, to, manifest string) error {
	if err := w.before(to); err != nil {
		return err
	}
	return w.Store.Move(ctx, from, to, manifest)
}

func (w watcher) Remove(ctx context.Context, path string) error {
	if err := w.before(path); err != nil {
		return err
	}
	return w.Store.Remove(ctx, path)
}

func TestATableIsMarkedUntilEveryPartitionHasItsRowsAndColumns(t *testing.T) {
	h := loadedHalves(t)
	const wider = `n: "decimal(21,2)"`
	old, edited := h.start(1, "n: bigint"), h.start(0, wider)
	h.expectMarkers(0)
	var moves int
	edited.objects = watcher{edited.objects, func(path string) error {
		if strings.Contains(path, snapshotDirectory) && !strings.Contains(path, "unfinished") { // The other partition still finds the table whole.
			moves++
			must(t, old.Commit(t.Context(), old.stored))
			h.expectMarkers(1)
		}
		return nil
	}}
	if must(t, edited.backfill(t)); moves == 0 {
		t.Fatal("no file was replaced")
	}
	h.expectMarkers(1)
	must(t, h.start(1, wider).backfill(t))
	h.expectMarkers(0)
}

func TestEachDirectoryThatAnUnfinishedTableChangesIsMarkedToo(t *testing.T) {
	t.Parallel()
	h := halves{t, t.TempDir()}
	expect := func(want int) {
		t.Helper()
		for _, directory := range []string{"snapshot", "changes/*/00", "changes/*/01"} {
			if got, _ := filepath.Glob(filepath.Join(h.dir, "tables/t", directory, "this-table-is-unfinished*")); len(got) != want {
				t.Fatalf("%s has the markers %q, want %d", directory, got, want)
			}
		}
	}
	first := h.start(0, "n: bigint")
	h.finishLoad(first)
	for _, after := range []time.Duration{time.Minute, 2 * time.Minute, time.Hour} {
		p := first.stored
		p.Checkpoint = client.Timestamp(0).Add(after)
		must(t, first.Write(t.Context(), []client.Change{{TS: p.Checkpoint, Key: []byte("k"), Value: []byte(`{"n":2}`)}}), first.Commit(t.Context(), p))
	}
	expect(1)
	h.finishLoad(h.start(1, "n: bigint"))
	expect(0)
	must(t, h.start(0, `n: "decimal(21,2)"`).backfill(t))
	expect(1)
	must(t, h.start(1, `n: "decimal(21,2)"`).backfill(t))
	expect(0)
}

func TestAMarkerThatACrashHasLeftIsRemovedByAnyPartition(t *testing.T) {
	h := loadedHalves(t)
	must(t, h.start(0, "n: bigint, m: text").backfill(t))
	last, crash := h.start(1, "n: bigint, m: text"), errors.New("a crash")
	last.objects = watcher{last.objects, func(path string) error {
		if strings.Contains(path, "unfinished") {
			return crash
		}
		return nil
	}}
	if err := last.backfill(t); !errors.Is(err, crash) {
		t.Fatal(err)
	}
	h.expectMarkers(3)
	h.start(0, "n: bigint, m: text")
	h.expectMarkers(0)
}
