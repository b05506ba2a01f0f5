//go:build integration

package integration

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// Past the limit on letters, a sink keeps no key of a refused change if the store has corrected it.
func TestSinkStopsIfARestoreLosesTheCorrectionsThatItCountsOn(t *testing.T) {
	t.Parallel()
	o, l, backup := startOpenSearch(t), startLab(t), t.TempDir()
	writeAll := func(name, value string) map[string]string {
		writes := map[string]string{}
		for id := range 110 { // With such keys, under a hundred letters fit.
			writes[fmt.Sprintf("%s/%04000d", name, id)] = value
		}
		eventually(t, "the writes commit", func() error { return l.commit(t.Context(), writes) })
		return writes
	}
	sync := func(name string, code int, saying string) {
		l.startSink(t, o, name, "--dead-letter", "--until", l.now(t).String()).expectExit(t, code, saying)
	}
	sync("kept", 0, "")
	sync("lost", 0, "")
	writeAll("kept", string(o.unfit()))
	writeAll("lost", string(o.unfit()))
	spoiled := l.now(t).String()
	correct := func(name string) map[string]string {
		corrections := writeAll(name, `{"n":1}`)
		l.startSink(t, o, name, "--dead-letter", "--until", spoiled).expectExit(t, 0, "")
		return corrections
	}
	want := correct("kept")
	l.restart(t, func(n *cluster.Node) error { return n.BackUp(backup) })
	correct("lost")
	l.restart(t, func(n *cluster.Node) error { return n.Restore(backup) })

	for range 2 { // A restart must not get past it either.
		sync("lost", 4, "corrections")
	}
	sync("kept", 0, "")
	sameRows(t, o.read(t, "kept").rows, want)
}
