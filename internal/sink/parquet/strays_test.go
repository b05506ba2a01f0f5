package parquet

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A copy of a running sink's location has such files, if it reads manifests/ before tables/.
func TestFilesWhoseManifestsAreLostAreNotWrittenAgain(t *testing.T) {
	const hour = client.Timestamp(3_600_000 << 18)
	for name, c := range map[string]struct {
		lost client.Change
		kept uint64 // Manifests.
	}{
		"in the checkpoint's hour": {client.Change{TS: 30*hour + 2}, 1},
		"in a later hour":          {client.Change{TS: 31 * hour}, 1},
		"on a later day":           {client.Change{TS: 48 * hour}, 1},
		"in a snapshot":            {client.Change{TS: 30*hour + 1, Row: true}, 1},
		"with no manifest left":    {client.Change{TS: 31 * hour}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			w := open(t, dir)
			c.lost.Key = []byte("lost")
			must(t, apply(t, w, 30*hour+1, "first"), w.Write(t.Context(), []client.Change{c.lost}))
			must(t, w.Commit(t.Context(), sink.Progress{Version: sink.ProgressVersion, Checkpoint: c.lost.TS}))
			for number := uint64(2); number > c.kept; number-- {
				must(t, os.Remove(filepath.Join(dir, manifestPath(session.Slot(), number))))
			}
			// Each refusal names a file, and the sink goes on once they have all been deleted.
			for deleted := c.kept; deleted < 2; deleted++ {
				_, _, err := newDestination(objects.Directory(dir), tables.Default("kv")).Open(t.Context(), session)
				if err == nil {
					t.Fatal("the sink would write the same rows again")
				}
				stray, _, _ := strings.Cut(err.Error(), " ")
				must(t, os.Remove(filepath.Join(dir, stray)))
			}
			must(t, apply(t, open(t, dir), 49*hour, "next"))
			if got, want := visible(t, dir), []string{"first", "next"}[1-c.kept:]; !slices.Equal(got, want) {
				t.Errorf("the keys are %v, want %v", got, want)
			}
		})
	}
}

func TestAnotherSinksFilesAreRefusedWithoutItsManifests(t *testing.T) {
	dir, other := t.TempDir(), session
	must(t, apply(t, open(t, dir), 1, "first"), os.RemoveAll(filepath.Join(dir, "manifests")), os.Remove(filepath.Join(dir, ownerPath)))
	other.Name = "other"
	if _, _, err := newDestination(objects.Directory(dir), tables.Default("kv")).Open(t.Context(), other); err == nil || !strings.Contains(err.Error(), "belongs to another sink") {
		t.Errorf("Open gave %v", err)
	}
}

func TestFilesOfARunningCopyOrOfASiblingAreNoStrays(t *testing.T) {
	dir, sibling := t.TempDir(), session
	w := open(t, dir)
	must(t, apply(t, w, 1, "first"), apply(t, w, 2, "second"))
	d := newDestination(objects.Directory(dir), tables.Default("kv"))
	sibling.Partition.Index = 1
	must(t, d.checkStrays(t.Context(), sibling, 0, 0), d.checkStrays(t.Context(), session, 1, 1))
	must(t, os.Rename(filepath.Join(dir, manifestPath(session.Slot(), 2)), filepath.Join(dir, stagedManifestPath(session.Slot(), 2))))
	must(t, d.checkStrays(t.Context(), session, 1, 1))
}
