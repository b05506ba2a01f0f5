//go:build integration

package integration

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// The sink has nothing to send or commit while OpenSearch is down, so no request of its fails.
func TestARunningOpenSearchSinkDoesNotWriteOverAShardThatWasSetBack(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A running OpenSearch sink can miss that a shard is back on an old copy of its disk") {
		return
	}
	o, l, file, old := startOpenSearch(t), startLab(t), filepath.Join(t.TempDir(), "tables.yaml"), t.TempDir()
	must(t, os.WriteFile(file, []byte("tables: {bids: {prefix: bid/}, invoices: {prefix: invoice/}}"), 0o600))
	run := func(flags ...string) *process {
		return l.rangefeed(t, append([]string{"sink", "opensearch", "--url", o.URL, "--name", "search", "--tables", file, "--capture", l.CaptureAddrs()[0]}, flags...)...)
	}
	write := func(from, until int) {
		values := map[string]string{}
		for i := from; i < until; i++ {
			values[fmt.Sprint("invoice/", i)] = `{"n":1}`
		}
		must(t, l.commit(t.Context(), values))
	}
	run("--until", l.now(t).String()).expectExit(t, 0, "")
	shard := o.firstShard(t, "invoices-storage")
	must(t, os.CopyFS(old, os.DirFS(shard)))
	write(0, 5)
	run("--until", l.now(t).String()).expectExit(t, 0, "")

	s := run("--interval", "1h")
	for i, bid := range []string{"bid/1", "bid/2"} { // Its start makes requests too.
		must(t, l.commit(t.Context(), map[string]string{bid: `{"n":1}`}))
		eventually(t, "the sink copies", func() error { return atLeast(len(o.read(t, "bids").rows), i+1) })
	}
	o.Crash()
	must(t, os.RemoveAll(shard), os.CopyFS(shard, os.DirFS(old)))
	o.Start()
	write(5, 25)
	eventually(t, "the sink has stopped, or sent the changes", func() error {
		if s.running() && len(o.read(t, "invoices").rows) < 20 {
			return errors.New("it has done neither")
		}
		return nil
	})
	s.kill()

	s = run("--until", l.now(t).String())
	<-s.exited
	if got, want := o.read(t, "invoices").rows, l.scan(t, "invoice/", l.now(t)); s.cmd.ProcessState.Success() && !maps.Equal(got, want) {
		t.Errorf("the sink has exited with 0, though the index has %d documents and the store %d", len(got), len(want))
	}
}
