package iceberg

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/objects"
)

// positionDeleteFiles returns the paths of a snapshot's list, its manifests of deletes, and the files in those.
func positionDeleteFiles(t *testing.T, s snapshot) []string {
	root := &storage{Store: objects.Directory("/"), location: "file:///"}
	manifests, err := readAvro[listEntry](t.Context(), root, s.ManifestList)
	must(t, err)
	files := []string{s.ManifestList}
	for _, m := range slices.DeleteFunc(manifests, func(m listEntry) bool { return m.Content != contentDeletes }) {
		entries, err := readAvro[manifestEntry](t.Context(), root, m.Path)
		must(t, err)
		if len(entries) != 1 || entries[0].File.Content != contentPositionDeletes {
			t.Fatalf("the tag's deletes are %+v", entries)
		}
		files = append(files, m.Path, entries[0].File.Path)
	}
	return files
}

func TestATagsNewDeletesOutlastARollbackAndGoWithTheTag(t *testing.T) {
	t.Parallel()
	c := startCatalog(t)
	h := c.hand(t, 0, 1)
	must(t, h.open(), h.apply(1, put(1, "a", "1"), put(1, "b", "1"), put(1, "c", "1"), put(1, "d", "1")), h.apply(2, put(2, "a", "2")))
	h.close()
	c.change(func() { // The tag's schema lacks the column of text, as an earlier build's does.
		m := &c.tables["kv"].Metadata
		m.Schemas, m.Snapshots[len(m.Snapshots)-1].Schema = append(m.Schemas, schema{ID: 99}), 99
		addTag(c.tables["kv"], m.CurrentSnapshot)
	})
	must(t, h.open())
	files := positionDeleteFiles(t, c.table().Metadata.tags()[0].state)
	for _, file := range files {
		// An earlier build's sweep does not look into a recent tag, and takes any file of these owners that no record lists.
		if owner, _, _ := h.tables[0].parseName(nameIn(file)); owner == 0 || owner == snapshotOwner {
			t.Errorf("an earlier build would remove %s", file)
		}
	}
	expectLeft := func(want int) {
		t.Helper()
		h.churn()
		left := slices.DeleteFunc(slices.Clone(files), func(file string) bool {
			_, err := os.Stat(strings.TrimPrefix(file, "file://"))
			return err != nil
		})
		if len(left) != want {
			t.Fatalf("%q are left, want %d files", left, want)
		}
	}
	expectLeft(3)
	h.d.cfg.Retain = time.Nanosecond
	expectLeft(3)
	c.change(func() { delete(c.tables["kv"].Metadata.Refs, "january") })
	expectLeft(0)
}
