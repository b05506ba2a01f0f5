//go:build integration

package integration

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// The sink writes in key order, so its index can have changes that a backup lacks, though the backup has its checkpoint.
func TestOpenSearchSinkStopsAtADocumentThatTheClusterHasLost(t *testing.T) {
	t.Parallel()
	o, l, backup := startOpenSearch(t), startLab(t), t.TempDir()
	restart := func(change func(*cluster.Node) error) {
		for _, n := range l.Nodes() {
			n.Kill()
		}
		for _, n := range l.Nodes() {
			must(t, change(n))
		}
		must(t, l.Start(), l.WaitReady(t.Context()))
	}
	write := func(writes map[string]string) {
		eventually(t, "the writes commit", func() error { return l.commit(t.Context(), writes) })
	}
	sync := func(name string, code int, saying string) {
		l.startSink(t, o, name, "--until", l.now(t).String()).expectExit(t, code, saying)
	}
	// runAhead leaves an index with so many documents, and its checkpoint where it was.
	runAhead := func(name string, documents int) {
		s := l.startSink(t, o, name, "--interval", "1h")
		eventually(t, "the index has the changes", func() error {
			found := len(o.read(t, name).rows)
			return atLeast(min(found, 2*documents-found), documents)
		})
		s.kill()
	}
	write(map[string]string{"put/1": `{"n":1}`, "delete/1": `{"n":1}`, "kept/1": `{"n":1}`})
	for _, name := range []string{"put", "delete", "kept"} {
		sync(name, 0, "")
	}
	// A table that was sent again has rows that the feed never brings. They lie above a progress that has been restored.
	row := fmt.Appendf(nil, `{"key":"kept/1","ts":"%s","deleted":false,"value":{"n":1}}`, l.now(t))
	must(t, o.call("PUT", "/kept-storage/_doc/kept%2F1", row, nil))
	write(map[string]string{"kept/2": `{"n": 2}`})
	runAhead("kept", 2)
	restart(func(n *cluster.Node) error { return n.BackUp(backup) })
	write(map[string]string{"put/2": `{"n":2}`, "delete/1": ""})
	runAhead("put", 2)
	runAhead("delete", 0)
	restart(func(n *cluster.Node) error { return n.Restore(backup) })
	write(map[string]string{"put/3": `{"n":3}`})

	for range 2 { // A restart must not get past it either.
		sync("put", 4, `"put/2"`)
		sync("delete", 4, `"delete/1"`)
	}
	sameRows(t, o.read(t, "put").rows, map[string]string{"put/1": `{"n":1}`, "put/2": `{"n":2}`})
	sync("kept", 0, "")
	sameRows(t, o.read(t, "kept").rows, map[string]string{"kept/1": `{"n":1}`, "kept/2": `{"n":2}`})
}
