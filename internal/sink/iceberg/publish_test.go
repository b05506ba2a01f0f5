package iceberg

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/avro/ocf"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

var anyFile = &storage{Store: objects.Directory("/"), location: "file:///"}

func (c *fakeCatalog) manifests(t *testing.T) []listEntry {
	listed, err := readAvro[listEntry](t.Context(), anyFile, c.table().current().ManifestList)
	must(t, err)
	return listed
}

func TestNoSnapshotPassesForALogOfChanges(t *testing.T) {
	t.Parallel()
	c := startCatalog(t)
	h := c.hand(t, 0, 1)
	must(t, h.open(), h.apply(1, put(1, "a", "1")))
	if !slices.ContainsFunc(c.manifests(t), func(m listEntry) bool { return m.Content == contentDeletes }) {
		t.Error("the snapshot has no manifest of deletes, so Spark would give its changes")
	}
	expect(t, c.table().current(), map[string]string{"a": "1"})
}

// ClickHouse refuses a table whose manifests give one schema's id to another.
func TestTheFirstSnapshotAfterARestartNamesItsSchema(t *testing.T) {
	t.Parallel()
	c := startCatalog(t)
	h := c.hand(t, 0, 1)
	for _, columns := range []string{"m: bigint", "m: bigint, n: bigint"} {
		h.close()
		set, err := tables.Parse([]byte(`tables: {kv: {prefix: "", columns: {` + columns + `}}}`))
		h.d.cfg.Tables = set
		must(t, err, h.open())
		must(t, h.Backfill(t.Context(), nil, nil), h.apply(1))
	}
	must(t, h.open())
	data, err := os.ReadFile(strings.TrimPrefix(c.manifests(t)[0].Path, "file://"))
	must(t, err)
	r, err := ocf.NewReader(bytes.NewReader(data))
	must(t, err)
	defer r.Close()
	if got := string(r.Metadata()["schema-id"]); got != "1" {
		t.Errorf("the manifest has the schema %s, and the snapshot %d", got, c.table().current().Schema)
	}
}

func TestAManifestThatWasWrittenAgainIsListedWithItsNewLength(t *testing.T) {
	t.Parallel()
	c := startCatalog(t)
	h := c.hand(t, 0, 1)
	must(t, h.open(), h.apply(1, put(1, "a", "1")))
	h.close()
	path, _ := anyFile.pathOf(c.manifests(t)[0].Path)
	entries, err := readAvro[manifestEntry](t.Context(), anyFile, path)
	must(t, err, os.Remove("/"+path))
	length, err := writeAvro(t.Context(), anyFile, path, manifestSchema(), object{"longer": strings.Repeat("x", 5000)}, entries)
	must(t, err, h.open())
	if listed := c.manifests(t)[0].Length; listed != length {
		t.Errorf("a manifest of %d bytes is listed with %d", length, listed)
	}
}

func TestTheSnapshotFromBeforeALongEditKeepsItsFiles(t *testing.T) {
	t.Parallel()
	c := startCatalog(t)
	first, second := c.hand(t, 0, 2), c.hand(t, 1, 2)
	restart := func(h *hand, columns string) {
		h.close()
		set, err := tables.Parse([]byte(`tables: {kv: {prefix: "", columns: {` + columns + `}}}`))
		h.d.cfg.Tables = set
		must(t, err, h.open())
	}
	restart(first, "m: bigint")
	restart(second, "m: bigint")
	must(t, first.apply(1, put(1, "a", "{}")))
	before := c.table().current()
	restart(first, "m: bigint, n: bigint")
	must(t, first.Backfill(t.Context(), nil, nil), first.apply(2), first.apply(3))
	cutoff := time.Now()
	restart(second, "m: bigint, n: bigint")
	must(t, second.Backfill(t.Context(), nil, nil), second.apply(3))
	for ts := client.Timestamp(4); ts < 10; ts++ {
		must(t, first.apply(ts))
	}
	first.background.Wait()
	must(t, sweep{first.writer, first.last.Number, cutoff}.run(t.Context()))
	expect(t, before, map[string]string{"a": "{}"})
}
