package parquet

import (
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func TestUploadThatLandsLateInS3BringsNoOldColumnsBack(t *testing.T) {
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_REGION": "us-east-1"} {
		t.Setenv(name, value)
	}
	service := s3mem.New()
	server := httptest.NewServer(gofakes3.New(service).Server())
	defer server.Close()
	b, _, err := objects.Open("s3://lake/kv", server.URL)
	must(t, err, service.CreateBucket("lake"))
	start := func(settings string) *writer {
		set, err := tables.Parse([]byte(`tables: {t: {prefix: "", ` + settings + `}}`))
		must(t, err)
		w, _, err := newDestination(b, set).Open(t.Context(), session)
		must(t, err)
		t.Cleanup(w.Close)
		return w.(*writer)
	}
	stale := start("value: json")
	must(t, stale.Write(t.Context(), []client.Change{{TS: 1, Key: []byte("k"), Value: []byte(`{"n":1}`)}}))
	var successor *writer
	// The stale copy is paused after its commit. Its first try at staging the file lands only after the successor has added a column.
	stale.objects = mover{b, func() error {
		staged := stagingDirectory(session.Slot())
		names, err := b.List(t.Context(), staged, "")
		must(t, err)
		late, err := b.Open(t.Context(), staged+names[0])
		must(t, err)
		defer late.Close()
		successor = start("columns: {n: bigint}")
		must(t, successor.backfill(t))
		return b.Create(t.Context(), staged+names[0], late)
	}}
	must(t, stale.Commit(t.Context(), sink.Progress{Version: sink.ProgressVersion, Checkpoint: 1}))
	file := successor.current(t)[0]
	data, err := b.Read(t.Context(), file.Path)
	if must(t, err); int64(len(data)) != file.Bytes {
		t.Errorf("the file has %d bytes, and the one with the new column had %d", len(data), file.Bytes)
	}
}

// A copy that has been replaced finds such a file, and so does one whose last manifests are lost.
func TestFileThatALaterManifestHasRewrittenIsNotTakenForDamaged(t *testing.T) {
	dir := t.TempDir()
	w := openWith(t, dir, "value: json", stop)
	must(t, w.Write(t.Context(), []client.Change{{TS: 1, Key: []byte("k"), Value: []byte(`{"n":1}`)}}))
	must(t, w.Commit(t.Context(), sink.Progress{Version: sink.ProgressVersion, Checkpoint: 1}))
	must(t, openWith(t, dir, "columns: {n: bigint}", stop).backfill(t), os.Remove(filepath.Join(dir, manifestPath(session.Slot(), 2))))
	must(t, openWith(t, dir, "columns: {n: bigint}", stop).backfill(t))
}
