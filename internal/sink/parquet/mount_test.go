package parquet

import (
	"slices"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/mount"
)

func TestNoManifestListsAFileBesideALostMount(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir)
	must(t, apply(t, w, 1, "first"))
	mount.Lose(t, dir, func() {
		must(t, w.Write(t.Context(), []client.Change{{TS: 2, Key: []byte("hidden")}}), w.Flush(t.Context()))
	})
	if apply(t, w, 3, "later") == nil {
		t.Error("the commit succeeded")
	}
	must(t, apply(t, open(t, dir), 2, "again"))
	if got := visible(t, dir); !slices.Equal(got, []string{"first", "again"}) {
		t.Errorf("visible: %v", got)
	}
}
