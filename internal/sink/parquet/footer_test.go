package parquet

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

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
	w, _, err := newDestination(directory(dir), set).Open(t.Context(), s)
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
