package parquet

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// pageIndexes counts the column chunks under tables/ that have one.
func pageIndexes(t *testing.T, dir string) (count int) {
	paths, _ := filepath.Glob(filepath.Join(dir, "tables/*/snapshot/*"))
	for _, path := range paths {
		data, err := os.ReadFile(path)
		must(t, err)
		file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
		must(t, err)
		for _, group := range file.Metadata().RowGroups {
			for _, chunk := range group.Columns {
				if chunk.ColumnIndexOffset != 0 {
					count++
				}
			}
		}
	}
	return count
}

// An earlier build wrote this location. It has two invoices, a misfit and a key of no table, and the sink is not to stop at those.
func TestFilesWithAFalsePageIndexAreMendedAtTheNextStart(t *testing.T) {
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS("testdata/page-index")))
	set, err := tables.Parse([]byte(`tables: {invoices: {pattern: "invoice/{id}", columns: {id: bigint, carrier: text}}}`))
	must(t, err)
	s := session
	s.Refuse = stop
	w, _, err := newDestination(objects.Directory(dir), set).Open(t.Context(), s)
	must(t, err)
	defer w.Close()
	if pageIndexes(t, dir) == 0 {
		t.Fatal("the old files have no page index")
	}
	must(t, w.(*writer).backfill(t))
	if n := pageIndexes(t, dir); n > 0 {
		t.Errorf("%d column chunks still have a page index", n)
	}
	if got := strings.Join(visible(t, dir), " "); got != "invoice/1 invoice/1/line/1 invoice/2 invoice/x" {
		t.Errorf("the keys are %s", got)
	}
}

// The earlier build went on without such a file, and nobody has edited the table.
func TestMendingWaitsForNoFileThatIsMissing(t *testing.T) {
	set, err := tables.Parse([]byte(`tables: {invoices: {pattern: "invoice/{id}", columns: {id: bigint, carrier: text}}}`))
	must(t, err)
	for _, lost := range []string{"tables/invoices/snapshot/test.0-2-YU7OOSOWOOVNTLXRQF3YHZBB4C.parquet", manifestPath("test.0", 2)} {
		dir, kept := t.TempDir(), filepath.Join(t.TempDir(), "kept")
		must(t, os.CopyFS(dir, os.DirFS("testdata/page-index")), os.Rename(filepath.Join(dir, lost), kept))
		start := func() (uniform bool, report error) {
			d := newDestination(objects.Directory(dir), set)
			opened, p, err := d.Open(t.Context(), session)
			must(t, err)
			w := opened.(*writer)
			defer w.Close()
			must(t, w.Backfill(t.Context(), p.Columns, func() error { return w.Commit(t.Context(), p) }))
			return w.uniform["invoices"] != "", d.Follow(t.Context(), nil, sink.Config{Name: session.Name}, 0)
		}
		if uniform, report := start(); uniform || report == nil || !strings.Contains(report.Error(), lost) {
			t.Errorf("without %s, the files are called alike (%t), or the start reports %v", lost, uniform, report)
		}
		must(t, os.Rename(kept, filepath.Join(dir, lost)))
		if uniform, report := start(); !uniform || report != nil || pageIndexes(t, dir) > 0 {
			t.Errorf("once %s is back, it is not mended: %v", lost, report)
		}
	}
}

func TestFileFromBeforeAColumnIsReportedAndAResendMendsIt(t *testing.T) {
	const before, after = "value: any", `value: any, columns: {k: "text from key[1]"}`
	dir := t.TempDir()
	w := openWith(t, dir, before, stop)
	must(t, apply(t, w, 1, "a"))
	path := filepath.Join(dir, w.current(t)[0].Path)
	backup, err := os.ReadFile(path)
	must(t, err, openWith(t, dir, after, stop).backfill(t))
	inventory := func() error {
		return openWith(t, dir, after, stop).Follow(t.Context(), nil, sink.Config{Name: session.Name}, 0)
	}
	must(t, inventory())
	for _, putBack := range [][]byte{nil, backup} {
		must(t, os.WriteFile(path, putBack, 0o600))
		if err := inventory(); err == nil || !strings.Contains(err.Error(), "--resend t") {
			t.Errorf("with a file of %d bytes, the start found %v", len(putBack), err)
		}
	}
	w = openWith(t, dir, after, stop)
	w.session.Resend = []string{"t"}
	must(t, w.backfill(t), inventory())
}
