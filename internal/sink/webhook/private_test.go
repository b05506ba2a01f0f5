package webhook

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func TestAnOutboxIsPrivateInADirectoryThatIsNot(t *testing.T) {
	r := &receiver{t: t, outbox: t.TempDir()}
	d, err := New(Config{URL: "http://receiver.invalid", Outbox: r.outbox, Tables: tables.Default("kv")})
	r.must(err)
	d.endpoint.client.Transport = r
	w, err := r.connect(d)
	r.must(err)
	r.must(r.commit(w, 1, 1, 1))
	r.must(os.Chmod(filepath.Join(r.outbox, secretFile), 0o644)) // As an earlier release left it.
	_, _, err = d.Open(t.Context(), sink.Session{Name: "hooks", Partition: client.Partition{Of: 1}, Admit: func(sink.Progress) error { return nil }})
	r.must(err)
	var hasSecret bool
	r.must(filepath.Walk(r.outbox, func(path string, info fs.FileInfo, err error) error {
		if err == nil && path != r.outbox && info.Mode()&0o007 != 0 {
			t.Errorf("%s has the mode %s", path, info.Mode())
		}
		hasSecret = hasSecret || filepath.Base(path) == "secret"
		return err
	}))
	if !hasSecret {
		t.Error("the outbox has no secret")
	}
}
