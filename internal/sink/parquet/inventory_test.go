package parquet

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func TestEachFileThatIsMissingIsReportedOnceAfterAStart(t *testing.T) {
	const hour = client.Timestamp(3_600_000 << 18)
	dir := t.TempDir()
	w := open(t, dir)
	for i := range client.Timestamp(6) {
		must(t, apply(t, w, 30*hour+i*hour/2, "key"))
	}
	start := func(table string) func() error {
		d := newDestination(objects.Directory(dir), tables.Default(table))
		return func() error { return d.Follow(t.Context(), nil, sink.Config{Name: session.Name}, 0) }
	}
	files, _ := filepath.Glob(filepath.Join(dir, "tables/kv/changes/*/*/*"))
	if len(files) != 6 {
		t.Fatalf("the files are %v", files)
	}
	aside, manifest := filepath.Join(dir, "aside"), filepath.Join(dir, manifestPath(session.Slot(), 2))
	for _, file := range append(files, manifest) {
		must(t, os.Rename(file, aside))
		follow := start("kv")
		if err := follow(); !errors.As(err, new(*sink.SkippedError)) || !strings.Contains(err.Error(), filepath.Base(file)) {
			t.Errorf("without %s, the start found %v", file, err)
		}
		if file != manifest {
			must(t, start("another")()) // A dropped table's files may go.
		}
		must(t, follow(), os.Rename(aside, file), start("kv")())
	}
}

// To stop would mend nothing, and would let the sink's hold lapse.
func TestEarlierManifestThatIsDamagedIsReportedAndDoesNotStopTheSink(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir)
	for i := range client.Timestamp(3) {
		must(t, apply(t, w, 10+i, "key"))
	}
	manifest := manifestPath(session.Slot(), 2)
	must(t, os.Truncate(filepath.Join(dir, manifest), 10))
	err := newDestination(objects.Directory(dir), tables.Default("kv")).Follow(t.Context(), nil, sink.Config{Name: session.Name}, 0)
	if !errors.As(err, new(*sink.SkippedError)) || !strings.Contains(err.Error(), manifest) {
		t.Errorf("the start found %v", err)
	}
}
