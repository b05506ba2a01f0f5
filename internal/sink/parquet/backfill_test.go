package parquet

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

const backfillFiles = 3

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func openWith(t *testing.T, dir, settings string, refuse func(client.Change, error) error) *writer {
	set, err := tables.Parse([]byte(`tables: {t: {prefix: "", ` + settings + `}}`))
	must(t, err)
	s := session
	s.Refuse = refuse
	d := newDestination(objects.Directory(dir), set)
	d.backfillFiles = backfillFiles
	w, _, err := d.Open(t.Context(), s)
	must(t, err)
	t.Cleanup(w.Close)
	return w.(*writer)
}

func stop(_ client.Change, reason error) error { return reason }
func setAside(client.Change, error) error      { return nil }

func (w *writer) current(t *testing.T) []File {
	files, _, err := currentFiles(t.Context(), w.objects, session.Slot(), w.number-1, false)
	must(t, err)
	return files
}

func (w *writer) backfill(t *testing.T) error {
	return w.Backfill(t.Context(), nil, func() error { return w.Commit(t.Context(), w.stored) })
}

func TestBackfillThatStopsHalfwayGoesOnFromThere(t *testing.T) {
	dir := t.TempDir()
	w := openWith(t, dir, "value: json", stop)
	// One file for each hour, of which the last has a misfit.
	const hour, hours = client.Timestamp(3_600_000 << 18), backfillFiles + 2
	for i := range client.Timestamp(hours) {
		c := client.Change{TS: (i + 1) * hour, Key: []byte("k"), Value: []byte(`{"n":1}`)}
		if i == hours-1 {
			c.Value = []byte(`{"n":"one"}`)
		}
		must(t, w.Write(t.Context(), []client.Change{c}))
	}
	must(t, w.Commit(t.Context(), sink.Progress{Version: sink.ProgressVersion, Checkpoint: hours * hour}))
	before := w.current(t)

	w = openWith(t, dir, "columns: {n: bigint}", stop)
	if err := w.backfill(t); !errors.As(err, new(*tables.MisfitError)) {
		t.Fatalf("the backfill gave %v", err)
	}
	if left, _ := filepath.Glob(filepath.Join(dir, "_staged/*/*")); len(left) > 0 {
		t.Errorf("each attempt would leave files such as %q", left)
	}
	w = openWith(t, dir, "columns: {n: bigint}", setAside)
	halfway := w.current(t)
	if len(w.uniform) > 0 {
		t.Errorf("the manifest says that the files of %v are all alike", w.uniform)
	}
	must(t, w.backfill(t))
	for i, f := range w.current(t) {
		want := before[i]
		if (f != halfway[i]) != (i >= backfillFiles) {
			t.Errorf("the second attempt should write only the last two files, and file %d was %+v", i, halfway[i])
		}
		want.Staged, want.Bytes, want.Columns = f.Staged, f.Bytes, w.layouts[0].fingerprint
		if f != want {
			t.Fatalf("%+v stands in for %+v", f, before[i])
		}
	}
}

func TestBackfillRefusesAFileThatIsNotTheOneListed(t *testing.T) {
	for name, damage := range map[string]func(path, other string) error{
		"missing":   func(path, _ string) error { return os.Remove(path) },
		"truncated": func(path, _ string) error { return os.Truncate(path, 100) },
		"swapped":   func(path, other string) error { return os.Rename(other, path) },
	} {
		dir := t.TempDir()
		w := openWith(t, dir, "value: any", stop)
		must(t, apply(t, w, 1, "a"), apply(t, w, 2, "b"))
		files := w.current(t)
		must(t, damage(filepath.Join(dir, files[0].Path), filepath.Join(dir, files[1].Path)))
		err := openWith(t, dir, `value: any, columns: {k: "text from key[1]"}`, stop).backfill(t)
		if err == nil || !strings.Contains(err.Error(), files[0].Path+" is not the file") {
			t.Errorf("a %s file gave %v", name, err)
		}
	}
}

func TestOfTwoSinksThatFindALocationEmptyOnlyOneMovesIn(t *testing.T) {
	dir := t.TempDir()
	other := session
	other.Name = "other"
	late, _, err := newDestination(objects.Directory(dir), tables.Default("kv")).Open(t.Context(), other)
	must(t, err, apply(t, open(t, dir), 1, "a"))
	defer late.Close()
	if err := apply(t, late, 1, "b"); err == nil || !strings.Contains(err.Error(), `another sink, "test"`) {
		t.Errorf("the second gave %v, and the location has %v", err, visible(t, dir))
	}
}

func FuzzAFileGivesBackItsChangesExactly(f *testing.F) {
	for _, value := range []string{"", "text", "\xff", ` {"n": 1} `, `{"n":"one"}`, "null"} {
		f.Add([]byte("k"+value), []byte(value))
	}
	f.Fuzz(func(t *testing.T, key, value []byte) {
		for _, settings := range []string{"value: any", "value: text", "value: bytes, key: bytes", "columns: {n: bigint}"} {
			w := openWith(t, t.TempDir(), settings, setAside)
			want := []client.Change{{TS: 1, Key: key, Value: value, Row: true}, {TS: 2, Key: key, Value: value}, {TS: 3, Key: key, Delete: true}}
			must(t, w.Write(t.Context(), want), w.Commit(t.Context(), sink.Progress{Version: sink.ProgressVersion}))
			var got []string
			for _, file := range w.current(t) {
				must(t, readFile(t.Context(), w.objects, file, func(c client.Change, _ bool) error {
					got = append(got, fmt.Sprint(c))
					return nil
				}))
			}
			if fmt.Sprint(got) != fmt.Sprint(want) {
				t.Fatalf("with %s it gave back %v, want %v", settings, got, want)
			}
		}
	})
}
