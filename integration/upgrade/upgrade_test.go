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
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// buildEarlier keeps its sources in one place, so that Go's cache serves the next run.
func buildEarlier(t *testing.T, earlier string) string {
	root, err := filepath.Abs("../..")
	check(t, err)
	dir := filepath.Join(root, "bin", "test", earlier)
	cmd := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c",
		`rm -rf "$1" && mkdir -p "$1" && git archive "$0" go.mod go.sum client cmd internal proto | tar -x -C "$1" &&
		(cd "$1" && CGO_ENABLED=0 go build -buildvcs=false -o "$1.bin" ./cmd/rangefeed) && rm -r "$1"`, earlier, dir)
	cmd.Dir = root
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("build %s, which takes a clone with its history: %v\n%s", earlier, err, out)
	}
	return dir + ".bin"
}

// A site is a cluster whose nodes all start through one link, which leads to either build.
type site struct {
	*testing.T
	*cluster.Cluster
	ctx  context.Context
	link string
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

func (s site) rangefeed(args ...string) string {
	s.Helper()
	var stderr strings.Builder
	cmd := exec.CommandContext(s.ctx, s.link, args...)
	cmd.Env = append(os.Environ(), "RANGEFEED_CONTROL="+strings.Join(s.ControlAddrs(), ","), "RANGEFEED_CAPTURE="+s.CaptureAddrs()[0])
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
	ClusterID string `json:"cluster_id"`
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

// says starts a node, and waits until its log has some words.
func (s site) says(n *cluster.Node, words string) {
	s.Helper()
	check(s.T, n.Start())
	for !strings.Contains(n.LogTail(), words) {
		if !sleep.For(s.ctx, 50*time.Millisecond) {
			s.Fatalf("%s never says %q:\n%s", n.Name, words, n.LogTail())
		}
	}
	n.Kill()
	check(s.T, os.Truncate(n.Log, 0))
}

func TestAStoppedClusterOfAnEarlierBuildStartsWithAllItsDataAndConsumers(t *testing.T) {
	// Each of these commits is the last that wrote its formats.
	for _, earlier := range []string{"f9a35a2", "ee6a5eae"} {
		t.Run(earlier, func(t *testing.T) {
			t.Parallel()
			upgradeFrom(t, earlier)
		})
	}
}

func upgradeFrom(t *testing.T, earlier string) {
	old, current := buildEarlier(t, earlier), clustertest.Binary(t)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	s := site{T: t, ctx: ctx, link: filepath.Join(t.TempDir(), "rangefeed")}
	var err error
	s.Cluster, err = cluster.New(cluster.Config{Binary: s.link, Controls: 3, Stores: 4, Captures: 1})
	check(t, err)
	defer s.Close()
	s.use(old)
	s.start()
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

	// A rolling upgrade is refused, and leaves the directories to the earlier build.
	for _, n := range []*cluster.Node{s.Controls[2], s.Stores[0], s.Captures[0]} {
		n.Stop()
		s.use(current)
		s.says(n, "run the same release")
		s.use(old)
		s.start()
	}
	all, _ := s.tail("--from", began)
	rows, before := s.rangefeed("kv", "scan", "invoice/"), s.status()
	if len(before.Consumers) != 2 || before.Consumers[0].Checkpoint == "" || len(before.ClusterID) == 0 || strings.Count(rows, "paid") != 9 {
		t.Fatalf("before the upgrade, the status is %+v, and the rows are:\n%s", before, rows)
	}

	s.Stop()
	backup := t.TempDir()
	for _, n := range slices.Concat(s.Controls, s.Stores) {
		check(t, os.CopyFS(filepath.Join(backup, n.Name), os.DirFS(n.Dir)))
	}
	s.use(current)
	s.start()
	after := s.status()
	if after.Now = before.Now; fmt.Sprint(after) != fmt.Sprint(before) {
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
	s.use(old)
	write("archived")
	if got, _ := s.tail(position...); len(got) != 18 || !slices.Equal(got[:9], unread) {
		t.Errorf("the earlier build's consumer gets %q", got)
	}
	s.rangefeed("consumer", "ack", "audit", s.status().Now)
	for _, role := range []string{"store", "capture"} {
		out, err := exec.CommandContext(ctx, old, role, "--data", t.TempDir(), "--listen", "127.0.0.1:0", "--control", strings.Join(s.ControlAddrs(), ",")).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "from before cluster versions") {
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
	s.says(s.Controls[0], "run the release that wrote it")
	s.says(s.Stores[0], "run the release that wrote it")
	s.use(current)
	s.start()
	if got := s.rangefeed("kv", "scan", "invoice/"); strings.Count(got, "archived") != 9 {
		t.Errorf("after the earlier build was tried, the rows are:\n%s", got)
	}

	// Go back to the backup as docs/backup.md says, and then upgrade again.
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
