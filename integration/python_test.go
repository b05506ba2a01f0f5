//go:build integration

package integration

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

// installPackage installs python/ by path, as a user would, and returns a way to
// run Python with it.
func installPackage(t *testing.T) (python func(args ...string) *process) {
	source, site := filepath.Join(t.TempDir(), "python"), t.TempDir()
	must(t, os.CopyFS(source, os.DirFS(outside.Root("python")))) // pip builds in place.
	python = func(args ...string) *process {
		cmd := exec.Command(outside.Fetched("python", "bin", "python"), args...)
		cmd.Dir, cmd.Env = t.TempDir(), append(os.Environ(), "PYTHONPATH="+site, "PYTHONDONTWRITEBYTECODE=1")
		return start(t, cmd)
	}
	python("-m", "pip", "install", "--no-index", "--no-deps", "--no-build-isolation", "--target", site, source).expectExit(t, 0, "")
	return python
}

func TestPythonPackageIsTypedAndPassesItsOwnTests(t *testing.T) {
	t.Parallel()
	python := installPackage(t)
	python("-m", "unittest", "discover", outside.Root("python", "tests")).expectExit(t, 0, "\nOK\n")
	python("-m", "mypy", "--strict", outside.Root("python", "rangefeed"), outside.Root("integration", "python", "follow.py")).expectExit(t, 0, "Success")
}

func TestPythonPackageFollowsTheFeedThroughPausedAndKilledNodes(t *testing.T) {
	t.Parallel()
	python, l, ctx := installPackage(t), startLab(t), t.Context()
	must(t, l.commit(ctx, map[string]string{"py/\xff": "\x00\xfe", "py/old": "é\n"}))
	load := l.startWorkload(t, "py")
	readers := map[string]*process{}
	for _, order := range []string{"commit", "key"} {
		readers[order] = python(outside.Root("integration", "python", "follow.py"), strings.Join(l.CaptureAddrs(), ","), "py/", order)
	}
	catchUp := func() {
		for order, p := range readers {
			l.waitForAck(t, "python-"+order, l.now(t), p)
		}
	}
	catchUp()
	l.Captures[0].Pause()
	catchUp()
	l.Captures[0].Resume()
	l.Captures[1].Kill()
	catchUp()
	load.stop()
	must(t, l.commit(ctx, map[string]string{"py/stop": "\xff", "py/\xff": ""}))

	for order, p := range readers {
		p.expectExit(t, 0, "")
		var got struct {
			client.Sum
			Rows        map[string]string
			From, Until client.Timestamp
			Reconnects  int
		}
		out := p.output()
		must(t, json.Unmarshal([]byte(out[strings.Index(out, `{"rows"`):]), &got))
		want := map[string]string{}
		for key, value := range l.scan(t, "py/", got.Until) {
			want[hex.EncodeToString([]byte(key))] = hex.EncodeToString([]byte(value))
		}
		sameRows(t, got.Rows, want)
		audit, err := l.feed.Audit(ctx, got.From, got.Until, client.Keys{Prefix: []byte("py/")})
		if must(t, err); got.Sum != audit || got.Reconnects < 2 {
			t.Errorf("in %s order: %v after %d reconnects, and the stores have %v", order, got.Sum, got.Reconnects, audit)
		}
	}
}

func TestPythonPackageReadsMergedShardsWithAConsumersCertificate(t *testing.T) {
	t.Parallel()
	python, c := installPackage(t), clustertest.Start(t, cluster.Config{Captures: 2, Shards: 2, TLS: true})
	dir, err := c.Issue(certs.Identity{Role: certs.Consumer, Name: "search", Prefixes: []string{"load/"}})
	must(t, err)
	put := exec.Command(clustertest.Binary(t), "kv", "put", "--control", c.ControlAddrs()[0], "--certs", c.AdminCerts,
		"load/1", "a", "load/2", "b", "load/3", "c", "load/4", "d", "pay/1", "secret")
	start(t, put).expectExit(t, 0, "")
	python("-c", `
import sys, rangefeed
client = rangefeed.Client(sys.argv[1], certs=sys.argv[2], give_up_after=60)
print([c.value for c in client.read(prefix="load/", from_ts=0, until=client.now()).changes()])
try:
    client.read(prefix="pay/")
except rangefeed.Refused as refused:
    print(refused.code)
`, c.CaptureAddrs()[0], dir).expectExit(t, 0, "[b'a', b'b', b'c', b'd']\nforbidden\n")
}
