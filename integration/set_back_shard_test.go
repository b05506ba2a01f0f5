//go:build integration

package integration

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rangefeed/rangefeed/client"
)

// The sink has nothing to send or commit while OpenSearch is down, so no request of its fails.
func TestARunningOpenSearchSinkDoesNotWriteOverAShardThatWasSetBack(t *testing.T) {
	t.Parallel()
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
	o.copyShard(t, "invoices-storage", shard, old)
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

// copyShard copies the files of a running shard that nobody writes to. It begins again if one goes meanwhile, as that of the retention leases does.
func (o openSearchSystem) copyShard(t *testing.T, index, shard, to string) {
	must(t, o.call("POST", "/"+index+"/_refresh", nil, nil))
	eventually(t, "the shard has been copied", func() error { return errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(shard))) })
}

// A proxy stands for a replica that copies segments, and has just become the primary. It finds no marker until it has been refreshed.
func promotedReplica(t *testing.T, o openSearchSystem) {
	target, err := url.Parse(o.URL)
	must(t, err)
	direct := httputil.NewSingleHostReverseProxy(target)
	var refreshed atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/promoted-storage/_refresh" {
			refreshed.Store(true)
		} else if r.URL.Path == "/promoted-storage/_mget" && !refreshed.Load() {
			fmt.Fprint(w, `{"docs":[{"found":false}]}`)
			return
		}
		direct.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	const file = `steady: {prefix: a/}, promoted: {prefix: b/}`
	must(t, takeOver(t, o.table(t, o.URL, file), "first").apply(10, put(10, "b/1", `{}`)))
	must(t, takeOver(t, o.table(t, proxy.URL, file), "second").apply(20, put(20, "b/2", `{}`)))
	sameRows(t, o.read(t, "promoted").rows, map[string]string{"b/1": `{}`, "b/2": `{}`})
}

// Each index has three shards, and a writer that stays connected while OpenSearch restarts. The shard without the progress loses changes.
func TestOpenSearchCommitsNothingOverAShardThatWasSetBack(t *testing.T) {
	t.Parallel()
	o := startOpenSearch(t)
	must(t, o.call("PUT", "/_index_template/three", []byte(`{"index_patterns":["*-storage"],"template":{"settings":{"number_of_shards":3}}}`), nil))
	puts := func(ts client.Timestamp, count int) (changes []client.Change) {
		for i := range count {
			changes = append(changes, put(ts, fmt.Sprint(ts, "/", i), `{}`))
		}
		return changes
	}
	hands, shards, copies := map[string]*hand{}, map[string]string{}, t.TempDir()
	for _, name := range []string{"sound", "open", "committed"} {
		h := takeOver(t, o.destination(t, name), "first")
		must(t, h.apply(10, puts(10, 30)...))
		var home struct{ Shards [][]struct{ Shard int } }
		must(t, o.call("GET", "/"+name+"-storage/_search_shards?routing=~progress:byhand.0", nil, &home))
		hands[name], shards[name] = h, filepath.Join(filepath.Dir(o.firstShard(t, name+"-storage")), fmt.Sprint((home.Shards[0][0].Shard+1)%3))
		o.copyShard(t, name+"-storage", shards[name], filepath.Join(copies, name))
		must(t, h.Write(t.Context(), puts(20, 30)), h.Flush(t.Context()))
	}
	must(t, hands["sound"].apply(20), hands["committed"].apply(20))
	o.Crash()
	for _, name := range []string{"open", "committed"} {
		must(t, os.RemoveAll(shards[name]), os.CopyFS(shards[name], os.DirFS(filepath.Join(copies, name))))
	}
	o.Start()

	must(t, hands["sound"].apply(25), hands["sound"].apply(30, puts(30, 300)...))
	takeOver(t, o.destination(t, "sound"), "second")

	if err := hands["open"].apply(30, puts(30, 300)...); err == nil || !strings.Contains(err.Error(), "sent again") {
		t.Errorf("the commit of changes that were lost has ended with %v", err)
	}
	next := takeOver(t, o.destination(t, "open"), "second")
	if next.progress.Checkpoint != 10 {
		t.Errorf("the checkpoint is %s", next.progress.Checkpoint)
	}
	must(t, next.apply(30, append(puts(20, 30), puts(30, 300)...)...), atLeast(len(o.read(t, "open").rows), 360))

	if err := hands["committed"].apply(30, puts(30, 300)...); err == nil {
		t.Error("a commit has passed over the loss")
	}
	refusesToOpen(t, o.destination(t, "committed"), "set back")
}
