//go:build integration

package integration

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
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
	python("-m", "mypy", "--strict", outside.Root("python", "rangefeed"), outside.Root("integration", "python", "follow.py"),
		outside.Root("integration", "python", "follow_async.py"), outside.Root("integration", "python", "rolling.py"), outside.Root("examples", "groups", "totals.py")).expectExit(t, 0, "Success")
}

func TestPythonPackageFollowsTheFeedThroughPausedAndKilledNodes(t *testing.T) {
	t.Parallel()
	python, l, ctx := installPackage(t), startLab(t), t.Context()
	must(t, l.commit(ctx, map[string]string{"py/\xff": "\x00\xfe", "py/old": "é\n"}))
	load := l.startWorkload(t, "py")
	readers := map[string]*process{}
	for _, order := range []string{"commit", "key"} {
		for name, script := range map[string]string{"python": "follow.py", "asyncio": "follow_async.py"} {
			readers[name+"-"+order] = python(outside.Root("integration", "python", script), strings.Join(l.CaptureAddrs(), ","), "py/", order)
		}
	}
	catchUp := func() {
		for name, p := range readers {
			l.waitForAck(t, name, l.now(t), p)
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

	for name, p := range readers {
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
			t.Errorf("%s: %v after %d reconnects, and the stores have %v", name, got.Sum, got.Reconnects, audit)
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

import asyncio, rangefeed.aio
async def main():
    client = rangefeed.aio.Client(sys.argv[1], certs=sys.argv[2], give_up_after=60)
    until = await client.now()
    print([c.value async for c in client.read(prefix=["load/4", "load/1"], from_ts=0, until=until).changes()])
    print((await client.audit(0, until, prefix="load/")).count)
    try:
        await client.audit(0, until, prefix=["load/", "pay/"])
    except rangefeed.Refused as refused:
        print(refused.code)
asyncio.run(main())
print(client.audit(0, client.now(), prefix=["load/2", "load/3"]).count)
`, c.CaptureAddrs()[0], dir).expectExit(t, 0, "[b'a', b'b', b'c', b'd']\nforbidden\n[b'a', b'd']\n4\nforbidden\n2\n")
}

func TestPythonReadmeMissesNothingAcrossARestartOnAQuietPrefix(t *testing.T) {
	t.Parallel()
	python, l := installPackage(t), startLab(t)
	readme, err := os.ReadFile(outside.Root("python", "README.md"))
	must(t, err)
	examples := regexp.MustCompile("(?s)```python\n(.*?)```").FindAllStringSubmatch(string(readme), -1)
	run := func(i int) *process {
		return python("-c", strings.ReplaceAll(examples[i][1], client.DefaultAddress, l.CaptureAddrs()[0]))
	}
	prints := func(p *process, words string) {
		eventually(t, "the example prints "+words, func() error {
			if !strings.Contains(p.output(), words) {
				return fmt.Errorf("it has printed %q", p.output())
			}
			return nil
		})
	}
	for i, consumer := range map[int]string{0: "dispatch", 2: "tracking"} {
		first := run(i)
		prints(first, "consumer '"+consumer+"' is new")
		first.kill()
		must(t, l.commit(t.Context(), map[string]string{"load/" + consumer: "while it was down", "invoice/1": "due"}))
		second := run(i)
		prints(second, "b'load/"+consumer+"' b'while it was down'")
		l.waitForAck(t, consumer, l.now(t), second) // Though nothing more is written.
		second.kill()
	}
	run(1).expectExit(t, 0, "4 changes in the last minute")
}

func TestPythonSnapshotsLeaveANodeThatIsCutOffFromTheStores(t *testing.T) {
	t.Parallel()
	python := installPackage(t)
	r, err := fault.NewRig(cluster.Config{Binary: clustertest.Binary(t), Captures: 2})
	must(t, err)
	defer r.Close()
	must(t, r.Start())
	must(t, r.WaitReady(t.Context()))
	start(t, exec.Command(clustertest.Binary(t), "kv", "put", "--control", r.ControlAddrs()[0], "load/1", "a")).expectExit(t, 0, "")
	cut := fault.Rule{From: []string{r.Captures[0].Name}, Cut: true}
	for _, store := range r.Stores {
		cut.To = append(cut.To, store.Name)
	}
	r.Apply(cut)
	python("-c", `
import asyncio, sys, rangefeed.aio
def show(feed, events):
    print([e.value for e in events if isinstance(e, rangefeed.Row)], feed.reconnects > 0)

now = rangefeed.Client(sys.argv[1]).now()
feed = rangefeed.Client(sys.argv[1]).read(snapshot=True, from_ts=now, until=now)
first = feed, list(feed)
async def main():
    feed = await rangefeed.aio.Client(sys.argv[1]).read(snapshot=True, from_ts=now, until=now)
    return feed, [e async for e in feed]
for result in first, asyncio.run(main()):
    show(*result)
`, strings.Join(r.CaptureAddrs(), ",")).expectExit(t, 0, "[b'a'] True\n[b'a'] True\n")
}

func TestPythonPositionsAreRefusedByAnotherCluster(t *testing.T) {
	t.Parallel()
	python, ours, other := installPackage(t), startLab(t), startLabOf(t, cluster.Config{Captures: 1})
	python("-c", `
import asyncio, sys, rangefeed.aio
async def main():
    async with rangefeed.aio.Client(sys.argv[1]).read(prefix=["a", "b"]) as feed:
        await anext(feed.checkpoints())
    position = dict(prefix=["a", "b"], from_ts=feed.checkpoint, history=feed.history)
    for address in sys.argv[2:]:
        for module in rangefeed, rangefeed.aio:
            try:
                resumed = module.Client(address).read(**position)
                (resumed if module is rangefeed else await resumed).close()
                print("resumed", end=" ")
            except rangefeed.HistoryDiverged:
                print("diverged", end=" ")
asyncio.run(main())
`, ours.CaptureAddrs()[0], ours.CaptureAddrs()[1], other.CaptureAddrs()[0]).expectExit(t, 0, "resumed resumed diverged diverged")
}
