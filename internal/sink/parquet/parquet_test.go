package parquet

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

var session = sink.Session{Name: "test", Partition: client.Partition{Of: 1}, Admit: func(sink.Progress) error { return nil }}

func open(t *testing.T, dir string) sink.Writer {
	w, _, err := newDestination(objects.Directory(dir), tables.Default("kv")).Open(t.Context(), session)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(w.Close)
	return w
}

func apply(t *testing.T, w sink.Writer, ts client.Timestamp, key string) error {
	if err := w.Write(t.Context(), []client.Change{{TS: ts, Key: []byte(key)}}); err != nil {
		return err
	}
	return w.Commit(t.Context(), sink.Progress{Version: sink.ProgressVersion, Checkpoint: ts})
}

// visible returns the keys in the files that manifests list.
func visible(t *testing.T, dir string) (keys []string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "manifests", "*", "*"))
	for _, path := range paths {
		var m Manifest
		data, err := os.ReadFile(path)
		if err := errors.Join(err, json.Unmarshal(data, &m)); err != nil {
			t.Fatal(err)
		}
		for _, f := range m.Files {
			err := readFile(t.Context(), objects.Directory(dir), f, func(c client.Change, _ bool) error {
				keys = append(keys, string(c.Key))
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	return keys
}

func TestStaleCopyNeitherReplacesAFileNorAddsOne(t *testing.T) {
	dir := t.TempDir()
	stale := open(t, dir)
	if err := errors.Join(apply(t, stale, 1, "first"), apply(t, open(t, dir), 2, "successor")); err != nil {
		t.Fatal(err)
	}
	// The same checkpoint, so a name made from it would collide.
	if err := apply(t, stale, 2, "stale"); !errors.Is(err, fs.ErrExist) {
		t.Errorf("the stale commit gave %v", err)
	}
	if got := visible(t, dir); !slices.Equal(got, []string{"first", "successor"}) {
		t.Errorf("visible: %v", got)
	}
}

// A mover fails or delays the step that follows a commit.
type mover struct {
	objects.Store
	before func() error
}

func (m mover) Move(ctx context.Context, from, to, manifest string) error {
	if err := m.before(); err != nil {
		return err
	}
	return m.Store.Move(ctx, from, to, manifest)
}

func TestSuccessorMovesWhatWasCommittedAndRemovesWhatWasNot(t *testing.T) {
	dir := t.TempDir()
	glob := func(pattern string) []string {
		paths, _ := filepath.Glob(filepath.Join(dir, pattern))
		return paths
	}
	first := open(t, dir).(*writer)
	must(t, apply(t, first, 1, "first"))
	fenced := open(t, dir)
	first.objects = mover{first.objects, func() error { return errors.New("killed") }}
	if apply(t, first, 2, "committed") == nil || apply(t, fenced, 2, "abandoned") == nil {
		t.Fatal("a commit succeeded")
	}
	must(t, open(t, dir).Commit(t.Context(), first.stored))
	files, staged := glob("tables/kv/changes/*/*/*"), glob("_staged/*/*")
	if got := visible(t, dir); !slices.Equal(got, []string{"first", "committed"}) || len(files) != 2 || len(staged) != 0 {
		t.Errorf("the keys are %v, in %v, and %v are staged", got, files, staged)
	}
}

func TestCopyThatIsPausedAfterItsCommitSparesItsSuccessorsFiles(t *testing.T) {
	dir := t.TempDir()
	var successor *writer
	stale := open(t, dir).(*writer)
	stale.objects = mover{stale.objects, func() error {
		successor = open(t, dir).(*writer)
		return errors.Join(successor.Write(t.Context(), []client.Change{{TS: 2, Key: []byte("successor")}}), successor.finishFile(t.Context(), 0))
	}}
	must(t, apply(t, stale, 1, "stale"), successor.Commit(t.Context(), stale.stored))
	if got := visible(t, dir); !slices.Equal(got, []string{"stale", "successor"}) {
		t.Errorf("visible: %v", got)
	}
}

func TestManifestAppearsOnlyOnceItsFilesAreInPlace(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir).(*writer)
	must(t, apply(t, w, 1, "first"))
	w.objects = mover{w.objects, func() error { return errors.New("killed") }}
	if apply(t, w, 2, "second") == nil || !slices.Equal(visible(t, dir), []string{"first"}) {
		t.Errorf("visible after the kill: %v", visible(t, dir))
	}
	// Nor may the next copy publish it, if a staged file has been lost meanwhile.
	staged, _ := filepath.Glob(filepath.Join(dir, "_staged", "*", "2-[^m]*"))
	must(t, os.Remove(staged[0]))
	if _, _, err := newDestination(objects.Directory(dir), tables.Default("kv")).Open(t.Context(), session); err == nil || !slices.Equal(visible(t, dir), []string{"first"}) {
		t.Errorf("without the file, Open gave %v", err)
	}
}

func TestNumberThatAStaleCopyHasStagedAgainIsNotTakenForACommit(t *testing.T) {
	dir := t.TempDir()
	stale := open(t, dir)
	must(t, apply(t, stale, 1, "first"), apply(t, open(t, dir), 2, "successor"))
	if apply(t, stale, 9, "stale") == nil {
		t.Error("the stale copy could commit")
	}
	must(t, apply(t, open(t, dir), 3, "third"))
	staged, _ := filepath.Glob(filepath.Join(dir, "_staged", "*", "*"))
	if got := visible(t, dir); !slices.Equal(got, []string{"first", "successor", "third"}) || len(staged) > 0 {
		t.Errorf("the keys are %v, and %v are staged", got, staged)
	}
}

func TestLocationThatIsDeletedUnderTheSinkGetsNoManifest(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir)
	must(t, apply(t, w, 1, "first"), os.RemoveAll(dir))
	if apply(t, w, 2, "second") == nil || len(visible(t, dir)) > 0 {
		t.Errorf("the location has only %v, under a later checkpoint", visible(t, dir))
	}
}

func TestLargeTransactionLeavesMemoryBeforeItsCommit(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir).(*writer)
	var want []string
	value := make([]byte, 1<<20)
	_, _ = rand.Read(value)
	for i := range 2 * maxGroupsInFlight * maxRowGroupBytes / len(value) {
		want = append(want, fmt.Sprint(i))
		if err := w.Write(t.Context(), []client.Change{{TS: 1, Key: fmt.Append(nil, i), Value: value}}); err != nil {
			t.Fatal(err)
		}
	}
	if info, err := w.open[0].spooled.Stat(); err != nil || info.Size() == 0 {
		t.Errorf("nothing has been spooled: %v", err)
	}
	if err := apply(t, w, 1, "last"); err != nil || !slices.Equal(visible(t, dir), append(want, "last")) {
		t.Errorf("the rows did not come back in order: %v", err)
	}
}

func TestLastManifestIsFoundInFewReads(t *testing.T) {
	for _, want := range []uint64{0, 1, 2, 3, 4, 6, 7, 8, 1000, 525_600} {
		reads := 0
		got, data, err := lastManifest(func(n uint64) ([]byte, error) {
			if reads++; n > want {
				return nil, fs.ErrNotExist
			}
			return fmt.Append(nil, n), nil
		})
		if err != nil || got != want || want > 0 && string(data) != fmt.Sprint(want) || reads > 40 {
			t.Errorf("found %d (%s) in %d reads, want %d: %v", got, data, reads, want, err)
		}
	}
}

func FuzzDamagedManifestIsNeverTakenForAFreshStart(f *testing.F) {
	for _, seed := range []string{``, `{}`, `null`, `{"progress":{"version":1,"checkpoint":"7"}}`, `{"progress":{"version":1,"checkp`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		dir := t.TempDir()
		path := filepath.Join(dir, manifestPath(session.Slot(), 1))
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600)); err != nil {
			t.Fatal(err)
		}
		if _, p, err := newDestination(objects.Directory(dir), tables.Default("kv")).Open(t.Context(), session); err == nil && p.Version == 0 {
			t.Fatalf("%q was read as no progress", data)
		}
	})
}
