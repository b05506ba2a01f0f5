//go:build integration

package upgrade

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/version"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Each of these commits is the last that wrote its formats.
var builds = map[string]func() (string, error){}

func init() {
	for _, commit := range []string{"f9a35a2", "ee6a5eae", "d2c6d7c4", "c8955f36", "f024a890"} {
		builds[commit] = sync.OnceValues(func() (string, error) { return build(commit) })
	}
}

// build keeps its sources in one place, so that Go's cache serves the next run.
func build(commit string) (string, error) {
	root, err := filepath.Abs("../..")
	if err != nil {
		return "", err
	}
	dir := filepath.Join(root, "bin", "test", commit)
	cmd := exec.CommandContext(context.Background(), "bash", "-euo", "pipefail", "-c",
		`mkdir -p "$(dirname "$1")" && exec 9>"$1.lock" && flock 9 &&
		rm -rf "$1" && mkdir "$1" && git archive "$0" go.mod go.sum client cmd internal proto | tar -x -C "$1" &&
		(cd "$1" && CGO_ENABLED=0 go build -buildvcs=false -o "$1.bin" ./cmd/rangefeed) && rm -r "$1"`, commit, dir)
	cmd.Dir = root
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s, which takes a clone with its history: %w\n%s", commit, err, out)
	}
	return dir + ".bin", nil
}

func binaryOf(t *testing.T, commit string) string {
	t.Helper()
	binary, err := builds[commit]()
	check(t, err)
	return binary
}

// A site is a cluster whose nodes all start through one link, which leads to either build.
type site struct {
	*testing.T
	*cluster.Cluster
	ctx  context.Context
	link string
}

// startSite starts a new cluster with that binary.
func startSite(t *testing.T, binary string, cfg cluster.Config) site {
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	t.Cleanup(cancel)
	s := site{T: t, ctx: ctx, link: filepath.Join(t.TempDir(), "rangefeed")}
	cfg.Binary, cfg.Captures = s.link, 1
	var err error
	s.Cluster, err = cluster.New(cfg)
	check(t, err)
	t.Cleanup(func() { check(t, s.Close()) })
	s.use(binary)
	s.start()
	return s
}

// restart stops all nodes, and starts them with that binary.
func (s site) restart(binary string) {
	s.Helper()
	s.Stop()
	s.use(binary)
	s.start()
}

func (s site) use(binary string) {
	_ = os.Remove(s.link) // Symlink fails if it is still there.
	check(s.T, os.Symlink(binary, s.link))
}

func (s site) start() {
	s.Helper()
	check(s.T, s.Start())
	check(s.T, s.WaitReady(s.ctx))
}

func (s site) command(binary string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.ctx, binary, args...)
	cmd.Env = append(os.Environ(), "RANGEFEED_CONTROL="+strings.Join(s.ControlAddrs(), ","), "RANGEFEED_CAPTURE="+s.CaptureAddrs()[0])
	return cmd
}

// await waits until something holds.
func (s site) await(what string, holds func() bool) {
	s.Helper()
	for !holds() {
		if !sleep.For(s.ctx, 100*time.Millisecond) {
			s.Fatalf("it never happens that %s", what)
		}
	}
}

func (s site) rangefeed(args ...string) string {
	s.Helper()
	var stderr strings.Builder
	cmd := s.command(s.link, args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		s.Fatalf("rangefeed %.200q: %v\n%s", args, err, &stderr)
	}
	return string(out)
}

func (s site) get(address, path string, reply any) {
	s.Helper()
	resp, err := http.Get("http://" + address + path)
	check(s.T, err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if check(s.T, err); resp.StatusCode != http.StatusOK {
		s.Fatalf("%s: %s", path, body)
	}
	check(s.T, json.Unmarshal(body, reply))
}

type status struct {
	Now       string
	ClusterID string          `json:"cluster_id"`
	Version   version.Cluster `json:"cluster_version"`
	Ranges    int
	Stores    []struct{ ID int }
	Consumers []struct{ Name, Checkpoint string }
}

func (s site) status() (st status) {
	s.Helper()
	s.get(s.ControlAddrs()[0], "/v1/status", &st)
	return st
}

// tail returns the changes up to the present, and the position after them.
func (s site) tail(args ...string) (changes []string, position []string) {
	s.Helper()
	for line := range strings.Lines(s.rangefeed(append([]string{"tail", "--json", "--until", s.status().Now}, args...)...)) {
		var e struct{ Type, TS, History, Key, Value string }
		check(s.T, json.Unmarshal([]byte(line), &e))
		if e.Type == "checkpoint" {
			position = []string{"--from", e.TS, "--history", e.History}
		} else if e.Key != "" {
			changes = append(changes, e.TS+" "+e.Key+"="+e.Value)
		}
	}
	slices.Sort(changes)
	return changes, position
}

// says starts some nodes, waits until the log of each has some words, and kills them.
func (s site) says(words string, nodes ...*cluster.Node) {
	s.Helper()
	for _, n := range nodes {
		check(s.T, n.Start())
	}
	for _, n := range nodes {
		for !strings.Contains(n.LogTail(), words) {
			if !sleep.For(s.ctx, 50*time.Millisecond) {
				s.Fatalf("%s never says %q:\n%s", n.Name, words, n.LogTail())
			}
		}
	}
	for _, n := range nodes {
		n.Kill()
		check(s.T, os.Truncate(n.Log, 0))
	}
}

// An origin is how a cluster came to be where an upgrade finds it.
type origin struct {
	// first has founded the cluster, and last runs it. No upgrade between the two has been finalized.
	first, last string
	version     version.Cluster
}

func TestAStoppedClusterOfAnEarlierBuildStartsWithAllItsDataAndConsumers(t *testing.T) {
	t.Parallel()
	for _, o := range []origin{
		{"f9a35a2", "f9a35a2", version.None}, {"ee6a5eae", "ee6a5eae", version.None}, {"ee6a5eae", "c8955f36", version.First},
		{"d2c6d7c4", "d2c6d7c4", version.Sequenced}, {"d2c6d7c4", "c8955f36", version.Sequenced}, {"c8955f36", "c8955f36", version.Recorded},
	} {
		t.Run(fmt.Sprintf("%s at version %d", o.last, o.version), func(t *testing.T) {
			t.Parallel()
			upgradeFrom(t, o)
		})
	}
}

func upgradeFrom(t *testing.T, o origin) {
	old, current := binaryOf(t, o.last), clustertest.Binary(t)
	s := startSite(t, binaryOf(t, o.first), cluster.Config{Controls: 3, Stores: 4})
	if o.first != o.last {
		s.restart(old)
	}
	advice, refusal := version.StopAll, "run a release that supports version 5"
	if o.version == version.None {
		advice, refusal = "run the same release", "from before cluster versions"
	}
	began := s.status().Now
	s.rangefeed("range", "split", "invoice/3", "invoice/6")
	write := func(value string) {
		put := []string{"kv", "put"}
		for i := range 9 {
			put = append(put, fmt.Sprint("invoice/", i), value)
		}
		s.rangefeed(put...)
	}
	write(strings.Repeat("large", 10_000))
	write("due")
	s.rangefeed("kv", "delete", "invoice/4")
	_, position := s.tail("--from", began, "--consumer", "billing")
	s.rangefeed("consumer", "ack", "audit", began)
	write("paid")
	unread, _ := s.tail(position...)
	if len(unread) != 9 {
		t.Fatalf("the consumer has yet to read %q", unread)
	}

	// A rolling upgrade is refused, even by a majority of control, and leaves the directories to the earlier build.
	if o.version < version.Supported().Oldest {
		for _, nodes := range [][]*cluster.Node{s.Controls[2:], s.Controls[1:], s.Stores[:1], s.Captures} {
			for _, n := range nodes {
				n.Stop()
			}
			s.use(current)
			s.says(advice, nodes...)
			s.use(old)
			s.start()
		}
	}
	all, _ := s.tail("--from", began)
	rows, before := s.rangefeed("kv", "scan", "invoice/"), s.status()
	if len(before.Consumers) != 2 || before.Consumers[0].Checkpoint == "" || len(before.ClusterID) == 0 || strings.Count(rows, "paid") != 9 || before.Version != o.version {
		t.Fatalf("before the upgrade, the status is %+v, and the rows are:\n%s", before, rows)
	}

	s.Stop()
	backup := t.TempDir()
	for _, n := range slices.Concat(s.Controls, s.Stores) {
		check(t, cluster.Snapshot(n.Dir, filepath.Join(backup, n.Name))) // Without the birth times that the refused nodes have noted.
	}
	s.use(current)
	s.start()
	after := s.status()
	if after.Now, before.Version = before.Now, version.Supported().Oldest; fmt.Sprint(after) != fmt.Sprint(before) {
		t.Errorf("the status was %+v, and is %+v", before, after)
	}
	if got := s.rangefeed("kv", "scan", "invoice/"); got != rows {
		t.Errorf("the rows were:\n%s\nand are:\n%s", rows, got)
	}
	if got, _ := s.tail("--from", began); !slices.Equal(got, all) {
		t.Errorf("the feed had %d changes, and has %d, or others", len(all), len(got))
	}
	if got, _ := s.tail(position...); !slices.Equal(got, unread) {
		t.Errorf("from its saved position a consumer gets %q, want %q", got, unread)
	}
	if got, _ := s.tail("--consumer", "audit"); !slices.Equal(got, all) {
		t.Errorf("by its name a consumer gets %d changes, want %d", len(got), len(all))
	}

	// The earlier build's writers and consumers go on working, but its nodes are refused.
	s.await("the upgrade is finalized", func() bool { return s.command(current, "upgrade", "finalize").Run() == nil })
	for _, n := range slices.Concat(s.Controls, s.Stores[:1]) {
		s.await(n.Name+" has the new version", func() bool {
			marker, err := os.ReadFile(filepath.Join(n.Dir, "rangefeed.json"))
			return err == nil && strings.Contains(string(marker), fmt.Sprintf(`"format":%d`, 4+version.Latest))
		})
	}
	s.use(old)
	write("archived")
	if got, _ := s.tail(position...); len(got) != 18 || !slices.Equal(got[:9], unread) {
		t.Errorf("the earlier build's consumer gets %q", got)
	}
	s.rangefeed("consumer", "ack", "audit", s.status().Now)
	for _, role := range []string{"store", "capture"} {
		out, err := exec.CommandContext(s.ctx, old, role, "--data", t.TempDir(), "--listen", "127.0.0.1:0", "--control", strings.Join(s.ControlAddrs(), ",")).CombinedOutput()
		if err == nil || !strings.Contains(string(out), refusal) {
			t.Errorf("the earlier build's %s node ends with %v:\n%s", role, err, out)
		}
	}
	for _, n := range s.Nodes() {
		if log := n.LogTail(); strings.Contains(log, "data aside") {
			t.Errorf("%s has given up its data:\n%s", n.Name, log)
		}
	}

	// The earlier build would misread what this one has written.
	s.Stop()
	s.use(old)
	s.says("run the release that wrote it", s.Controls[0], s.Stores[0])
	s.use(current)
	s.start()
	if got := s.rangefeed("kv", "scan", "invoice/"); strings.Count(got, "archived") != 9 {
		t.Errorf("after the earlier build was tried, the rows are:\n%s", got)
	}

	// Go back to the backup as docs/copied-directories.md says, and then upgrade again. A later build's backup is restored like any other.
	if o.version != version.None {
		return
	}
	s.Stop()
	for _, n := range s.Nodes() {
		if check(t, os.RemoveAll(n.Dir)); n.Role != cluster.Capture {
			check(t, os.CopyFS(n.Dir, os.DirFS(filepath.Join(backup, n.Name))))
		}
	}
	for _, binary := range []string{old, current} {
		s.use(binary)
		s.start()
		if got, _ := s.tail(position...); !slices.Equal(got, unread) || s.status().ClusterID != before.ClusterID {
			t.Errorf("on the backup, %s serves cluster %s, and a consumer gets %q", binary, s.status().ClusterID, got)
		}
		s.Stop()
	}
}
