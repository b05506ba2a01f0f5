package iceberg

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	parquetgo "github.com/parquet-go/parquet-go"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func isFatal(err error) bool { return reflect.TypeOf(err) == reflect.TypeOf(sink.Fatal(err)) }

func put(ts client.Timestamp, key, value string) client.Change {
	return client.Change{TS: ts, Key: []byte(key), Value: []byte(value), Delete: value == ""}
}

func refuseAll(_ client.Change, reason error) error { return reason }

// A hand drives one partition.
type hand struct {
	*writer
	t        *testing.T
	d        *Destination
	session  sink.Session
	progress sink.Progress
}

func (c *fakeCatalog) hand(t *testing.T, index, of uint32) *hand {
	d, err := New(Config{Catalog: c.url, Namespace: "a.b", PlainCreation: true, Retain: time.Hour, MaxSnapshots: 5, Tables: tables.Default("kv")})
	must(t, err)
	d.limits.lastSweep = time.Hour
	h := &hand{t: t, d: d, session: sink.Session{
		Name: "test", Partition: client.Partition{Index: index, Of: of},
		Admit: func(sink.Progress) error { return nil }, CheckSibling: func(uint32, sink.Progress) error { return nil },
	}}
	t.Cleanup(h.close)
	return h
}

func (h *hand) close() {
	if h.writer != nil {
		h.Close()
	}
	h.writer = nil
}

func (h *hand) open() error {
	h.close()
	w, p, err := h.d.Open(h.t.Context(), h.session)
	if err != nil {
		return err
	}
	p.Version, p.Schema, p.Since, p.Timeline = sink.ProgressVersion, h.d.Needs().Schema, map[string]client.Timestamp{"kv": 0}, h.session.Timeline
	h.writer, h.progress = w.(*writer), p
	return h.apply(p.Checkpoint)
}

func (h *hand) apply(checkpoint client.Timestamp, changes ...client.Change) error {
	if err := h.Write(h.t.Context(), changes); err != nil {
		return err
	}
	h.progress.Checkpoint = checkpoint
	return h.Commit(h.t.Context(), h.progress)
}

func (c *fakeCatalog) table() (t *loaded) {
	c.change(func() {
		data, _ := json.Marshal(cmp.Or(c.tables["kv"], &loaded{}))
		_ = json.Unmarshal(data, &t)
	})
	return t
}

func (c *fakeCatalog) files(t *testing.T, pattern string) []string {
	found, err := filepath.Glob(strings.TrimPrefix(c.root, "file://") + "/" + pattern)
	must(t, err)
	return found
}

// read applies a snapshot's deletes as Iceberg's specification says, and knows nothing of runs.
func read(t *testing.T, s *snapshot) map[string]string {
	t.Helper()
	type row struct {
		Key   []byte `parquet:"key_bytes"`
		Value string `parquet:"value,optional"`
	}
	root := &storage{Store: objects.Directory("/"), location: "file:///"}
	manifests, err := readAvro[listEntry](t.Context(), root, s.ManifestList)
	must(t, err)
	slices.SortFunc(manifests, func(a, b listEntry) int { return int(b.Content - a.Content) })
	deleted, state := map[string]int64{}, map[string]string{}
	for _, m := range manifests {
		entries, err := readAvro[manifestEntry](t.Context(), root, m.Path)
		must(t, err)
		for _, e := range entries {
			if e.Sequence == nil {
				e.Sequence = &m.Sequence
			}
			rows, err := parquetgo.ReadFile[row](strings.TrimPrefix(e.File.Path, "file://"))
			must(t, err)
			for _, r := range rows {
				switch key := string(r.Key); {
				case m.Content == contentDeletes:
					deleted[key] = max(deleted[key], *e.Sequence)
				case deleted[key] > *e.Sequence:
				case state[key] != "":
					t.Fatalf("key %q has two rows", key)
				default:
					state[key] = r.Value
				}
			}
		}
	}
	return state
}

func expect(t *testing.T, s *snapshot, want map[string]string) {
	t.Helper()
	if got := read(t, s); !maps.Equal(got, want) {
		t.Fatalf("the snapshot %v has\n%v, want\n%v", s.Summary, got, want)
	}
}

func TestEverySnapshotIsTheStateAtItsCheckpoints(t *testing.T) {
	t.Parallel()
	commitThroughFaults(t, 60, nil)
}

// One partition is told once, when both have deletes and compactions. From then on neither needs to be, however often it reconnects.
func TestNoSnapshotHasDeletesOnceEveryPartitionHasCommittedWithout(t *testing.T) {
	t.Parallel()
	var toldAt, checked int
	shed := map[*hand]bool{}
	commitThroughFaults(t, 30, func(h *hand, committed bool, current *snapshot) {
		number := int(current.commit())
		switch h.d.cfg.Deletes = ""; {
		case toldAt == 0 && committed && h.last.NoDeletes:
			toldAt = number
		case toldAt == 0 && number > 25:
			h.d.cfg.Deletes = NoDeletes
		case len(shed) == 2:
			if checked++; current.Summary["total-delete-files"] != "0" {
				t.Fatalf("a snapshot has deletes: %v", current.Summary)
			}
		case toldAt > 0 && committed && number > toldAt+2 && h.last.NoDeletes && !slices.ContainsFunc(h.own().Shares["kv"].Runs, func(r run) bool { return r.Deletes.Files > 0 }):
			shed[h] = true
		}
	})
	if checked < 10 {
		t.Errorf("only %d snapshots were to be without deletes", checked)
	}
}

// commitThroughFaults checks each snapshot of two partitions, and then shows it to after, unless that is nil.
func commitThroughFaults(t *testing.T, commits client.Timestamp, after func(h *hand, committed bool, current *snapshot)) {
	c, random, faults := startCatalog(t), rand.New(rand.NewPCG(1, 2)), rand.New(rand.NewPCG(3, 4))
	var hands [2]*hand
	feeds := [2][][]client.Change{make([][]client.Change, commits+1), make([][]client.Change, commits+1)}
	for p := range hands {
		hands[p] = c.hand(t, uint32(p), 2)
		hands[p].d.limits, hands[p].d.cfg.Retain = limits{bufferBytes: 300, fileBytes: 8000, longMergeBytes: 20_000, lastSweep: time.Hour}, 20*time.Millisecond
		must(t, hands[p].open())
		for ts := 1; ts <= int(commits); ts++ {
			for range 400/(ts*ts) + random.IntN(1+random.IntN(40)) {
				value := strings.Repeat(fmt.Sprint(1+random.IntN(1e6)), random.IntN(4))
				feeds[p][ts] = append(feeds[p][ts], put(client.Timestamp(ts), fmt.Sprint(random.IntN(1+random.IntN(900)), "/", p), value))
			}
		}
	}
	c.change(func() { c.fails = func() bool { return faults.IntN(100) == 0 } })
	for done := [2]bool{}; !done[0] || !done[1]; {
		p := random.IntN(2)
		h := hands[p]
		var err error
		if next := h.progress.Checkpoint + 1; h.writer == nil {
			err = h.open()
		} else if done[p] = next > commits; done[p] {
			continue
		} else {
			err = h.apply(next, feeds[p][next]...)
		}
		if isFatal(err) {
			t.Fatal(err)
		} else if err != nil {
			h.close()
		}
		current, want := c.table().current(), map[string]string{}
		for p := range feeds {
			checkpoint, _ := strconv.Atoi(current.Summary[fmt.Sprint(checkpointProperty, ".", p)])
			for _, c := range slices.Concat(feeds[p][:checkpoint+1]...) {
				if want[string(c.Key)] = string(c.Value); c.Delete {
					delete(want, string(c.Key))
				}
			}
		}
		if expect(t, current, want); after != nil {
			after(h, err == nil, current)
		}
	}
	if got := c.table().current().Summary[checkpointProperty]; got != fmt.Sprint(commits) {
		t.Errorf("the last checkpoint is %s", got)
	}
}

func TestASweepKeepsJustWhatReadersMayNeed(t *testing.T) {
	t.Parallel()
	c := startCatalog(t)
	h := c.hand(t, 0, 1)
	must(t, h.open(), h.Write(t.Context(), []client.Change{put(1, "never", "1")}), h.Flush(t.Context()))
	abandoned := c.files(t, "kv/data/*")
	must(t, h.open(), h.apply(1, put(1, "a", "1")))
	first := c.table().current()
	for ts := client.Timestamp(2); ts <= 30; ts++ {
		must(t, h.apply(ts, put(ts, "a", "2")))
		h.background.Wait()
	}
	must(t, h.open())
	h.close()
	if _, err := os.Stat(abandoned[0]); err == nil || c.table().Metadata.snapshot(first.ID) != nil {
		t.Errorf("a file that was never committed (%v) or the first snapshot is still there", err)
	}
	expect(t, first, map[string]string{"a": "1"}) // A query may be reading it.

	h.d.cfg.Retain = time.Nanosecond
	must(t, h.open())
	h.close()
	for _, s := range c.table().Metadata.Snapshots {
		expect(t, &s, map[string]string{"a": "2"})
	}
	if left := append(c.files(t, "*/data/*"), c.files(t, "*/metadata/*.avro")...); len(left) > 35 {
		t.Errorf("%d files are left: %q", len(left), left)
	}
}

func TestAPartitionCannotCommitPastAnotherTimeline(t *testing.T) {
	t.Parallel()
	c := startCatalog(t)
	paused, other := c.hand(t, 0, 2), c.hand(t, 1, 2)
	must(t, paused.open(), other.open(), paused.apply(1))
	other.session.Timeline = "restored"
	must(t, other.open())
	if err := paused.apply(2, put(2, "lost", "1")); err == nil {
		t.Error("it has committed")
	}
	expect(t, c.table().current(), nil)
}

// A delayedStore lets something happen before each write.
type delayedStore struct {
	objects.Store
	meanwhile func()
}

func (s delayedStore) Write(ctx context.Context, path string, data []byte) error {
	s.meanwhile()
	return s.Store.Write(ctx, path, data)
}

func TestACommitThatLandsInASweptPlaceFails(t *testing.T) {
	t.Parallel()
	c := startCatalog(t)
	late, other := c.hand(t, 0, 2), c.hand(t, 1, 2)
	other.d.cfg.Retain = time.Nanosecond
	w, _, err := late.d.Open(t.Context(), late.session)
	must(t, err)
	late.writer = w.(*writer)
	must(t, late.createTables(t.Context()))
	late.writer.progress.Store = delayedStore{late.writer.progress.Store, sync.OnceFunc(func() {
		must(t, other.open(), other.open(), other.open())
		other.close()
	})}
	if err := late.apply(1); err == nil || !strings.Contains(err.Error(), "another copy has committed") {
		t.Errorf("got %v", err)
	}
}

func TestARecordInASweptPlaceCostsNoTagItsFiles(t *testing.T) {
	t.Parallel()
	c := startCatalog(t)
	stale, h := c.hand(t, 0, 1), c.hand(t, 0, 1)
	h.d.cfg.Retain = time.Nanosecond
	must(t, stale.open())
	stale.background.Wait()
	var tagged *snapshot
	stale.writer.progress.Store = delayedStore{stale.writer.progress.Store, sync.OnceFunc(func() {
		must(t, h.open(), h.apply(1, put(1, "a", "1")))
		tagged = c.table().current()
		c.change(func() {
			must(t, json.Unmarshal(fmt.Appendf(nil, `{"january":{"snapshot-id":%d}}`, tagged.ID), &c.tables["kv"].Metadata.Refs))
		})
		for ts := client.Timestamp(2); ts <= 2*fanIn; ts++ {
			must(t, h.apply(ts, put(ts, "a", "2")))
			h.background.Wait()
		}
	})}
	if stale.apply(1) == nil {
		t.Fatal("the stale copy has committed")
	}
	h.d.cfg.Retain = time.Hour
	must(t, h.open())
	h.close()
	expect(t, tagged, map[string]string{"a": "1"})
}

func TestACatalogThatIsSetBackIsMended(t *testing.T) {
	t.Parallel()
	c := startCatalog(t)
	h := c.hand(t, 0, 1)
	must(t, h.open(), h.apply(1, put(1, "a", "1")))
	backup := c.table()
	must(t, h.apply(2, put(2, "a", ""), put(2, "b", "2")))
	c.change(func() { c.tables["kv"] = backup })
	must(t, h.apply(3, put(3, "c", "3")))
	expect(t, c.table().current(), map[string]string{"b": "2", "c": "3"})
}

func TestLossesAreRefused(t *testing.T) {
	t.Parallel()
	remove := func(t *testing.T, c *fakeCatalog, pattern string) {
		for _, file := range c.files(t, pattern) {
			must(t, os.Remove(file))
		}
	}
	for want, damage := range map[string]func(*testing.T, *fakeCatalog){
		"no longer in the catalog":      func(_ *testing.T, c *fakeCatalog) { delete(c.tables, "kv") },
		"belongs to another sink":       func(_ *testing.T, c *fakeCatalog) { c.tables["kv"].Metadata.Properties[ownerProperty] = "other" },
		"the table test_progress needs": func(t *testing.T, c *fakeCatalog) { remove(t, c, "test_progress/data/*2.parquet") },
		"does not account for": func(t *testing.T, c *fakeCatalog) {
			delete(c.tables, "test_progress")
			remove(t, c, "test_progress/data/*")
		},
		"another program that compacts": func(t *testing.T, c *fakeCatalog) {
			c.tables["kv"].current().Summary = nil
			remove(t, c, "kv/data/*")
		},
	} {
		t.Run(want, func(t *testing.T) {
			c := startCatalog(t)
			h := c.hand(t, 0, 1)
			must(t, h.open(), h.apply(1, put(1, "a", "1")))
			h.close()
			c.change(func() { damage(t, c) })
			before := c.table().MetadataLocation
			for range 2 {
				if err := h.open(); !isFatal(err) || !strings.Contains(err.Error(), want) {
					t.Errorf("got %v", err)
				}
			}
			if c.table().MetadataLocation != before {
				t.Error("the table has been changed")
			}
		})
	}
}

func TestCompactionKeepsRunsFewAndRewritesLittle(t *testing.T) {
	t.Parallel()
	const rows = 10_000_000
	for name, updates := range map[string]bool{"updates": true, "inserts": false} {
		random, runs := rand.New(rand.NewPCG(1, 2)), []run{{Data: manifest{Rows: rows}}}
		var changed, rewritten, counted int64
		const commits = 100_000
		for range commits {
			n := 1 + random.Int64N(1+random.Int64N(4000))
			runs, changed = append(runs, run{Data: manifest{Rows: n}, Deletes: manifest{Rows: n}}), changed+n
			if first := plan(runs, 0); first < len(runs) {
				var merged run
				for _, r := range runs[first:] {
					merged.Data = merged.Data.plus(r.Data)
				}
				if first > 0 {
					merged.Deletes = merged.Data
				} else if updates {
					merged.Data.Rows = rows
				}
				runs, rewritten = append(runs[:first], merged), rewritten+merged.Data.Rows
			}
			if counted += int64(len(runs)); len(runs) >= maxRuns {
				t.Fatalf("%s: %d runs", name, len(runs))
			}
		}
		t.Logf("%s: %d runs on average, and %.1f rows rewritten for each change", name, counted/commits, float64(rewritten)/float64(changed))
		if counted/commits > 14 || rewritten > 10*changed {
			t.Error("that is too many")
		}
	}
}
