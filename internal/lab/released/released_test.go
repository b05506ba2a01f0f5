package released

import (
	"archive/tar"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/version"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func unpack(t *testing.T, archive string) string {
	f, err := os.Open(archive)
	check(t, err)
	defer f.Close()
	plain, err := gzip.NewReader(f)
	check(t, err)
	dir, err := os.OpenRoot(t.TempDir())
	check(t, err)
	defer dir.Close()
	for files := tar.NewReader(plain); ; {
		file, err := files.Next()
		if errors.Is(err, io.EOF) {
			return dir.Name()
		}
		if check(t, err); file.Typeflag == tar.TypeDir {
			check(t, dir.Mkdir(file.Name, 0o700))
			continue
		}
		if filepath.Base(file.Name) == node.BirthFile { // It would show that the directory is a copy.
			continue
		}
		data, err := io.ReadAll(files)
		check(t, errors.Join(err, dir.WriteFile(file.Name, data, 0o600)))
	}
}

// A site is an unpacked archive, whose cluster runs this build.
type site struct {
	*testing.T
	*cluster.Cluster
}

// step bounds one wait. A test runs hundreds of commands, so a bound on them all would judge the machine's speed.
func (s site) step() context.Context {
	ctx, cancel := context.WithTimeout(s.Context(), 90*time.Second)
	s.Cleanup(cancel)
	return ctx
}

// saved returns something that the release answered.
func (s site) saved(name string) string {
	data, err := os.ReadFile(filepath.Join(s.Dir, name))
	check(s.T, err)
	return string(data)
}

func (s site) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.step(), clustertest.Binary(s.T), args...)
	cmd.Env = append(os.Environ(), "RANGEFEED_CONTROL="+s.ControlAddrs()[0], "RANGEFEED_CAPTURE="+s.CaptureAddrs()[0])
	return cmd
}

func (s site) rangefeed(args ...string) string {
	s.Helper()
	var stderr strings.Builder
	cmd := s.command(args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		s.Fatalf("rangefeed %q: %v\n%s", args, err, &stderr)
	}
	return string(out)
}

func (s site) same(what string, got, want any) {
	s.Helper()
	if got, want := fmt.Sprint(got), fmt.Sprint(want); got != want {
		s.Errorf("%s:\n%s\nwant:\n%s", what, got, want)
	}
}

type status struct {
	Now            string
	ClusterID      string          `json:"cluster_id"`
	ClusterVersion version.Cluster `json:"cluster_version"`
	Builds         []struct{ Nodes []string }
	Ranges         int
	Stores         []struct{ ID int }
	Consumers      []struct{ Name, Checkpoint string }
	Sinks          []struct{ Name, Checkpoint string }
}

func (s site) parseStatus(text string) (st status) {
	check(s.T, json.Unmarshal([]byte(text), &st))
	return st
}

func (s site) status() status { return s.parseStatus(s.rangefeed("status", "--json")) }

// A position is where a reader may resume, after so many changes.
type position struct {
	ts, history string
	read        int
}

func (s site) parseFeed(text string) (changes []string, positions []position) {
	for line := range strings.Lines(text) {
		var e struct{ Type, TS, History, Op, Key, Value string }
		switch check(s.T, json.Unmarshal([]byte(line), &e)); e.Type {
		case "checkpoint":
			positions = append(positions, position{e.TS, e.History, len(changes)})
		case "change":
			changes = append(changes, fmt.Sprintln(e.TS, e.Op, e.Key, e.Value))
		}
	}
	return changes, positions
}

func (s site) tail(args ...string) []string {
	s.Helper()
	changes, _ := s.parseFeed(s.rangefeed(append([]string{"tail", "--json", "--prefix", "invoice/", "--until", s.status().Now}, args...)...))
	return changes
}

// warehouse returns the changes in the sink's files, as parseFeed would.
func (s site) warehouse() (changes []string) {
	files, err := filepath.Glob(filepath.Join(s.Dir, "warehouse/tables/warehouse/changes/*/*/*.parquet"))
	check(s.T, err)
	for _, file := range files {
		rows, err := parquet.ReadFile[struct {
			TS    int64  `parquet:"ts"`
			Op    string `parquet:"op"`
			Key   string `parquet:"key"`
			Value string `parquet:"value_text,optional"`
		}](file)
		check(s.T, err)
		for _, r := range rows {
			changes = append(changes, fmt.Sprintln(r.TS, r.Op, r.Key, r.Value))
		}
	}
	slices.Sort(changes)
	return changes
}

func layOut(t *testing.T, archive string) site {
	c, err := cluster.New(cluster.Config{Binary: clustertest.Binary(t), Dir: unpack(t, archive), Captures: 1})
	check(t, err)
	t.Cleanup(func() { check(t, errors.Join(c.Crashed(), c.Close())) })
	return site{t, c}
}

// start confirms the clocks too, since the cluster may have been stopped for years.
func (s site) start() {
	check(s.T, s.Start())
	for ctx := s.step(); s.command("clock", "confirm", time.Now().Format(time.RFC3339)).Run() != nil && sleep.For(ctx, 100*time.Millisecond); {
		check(s.T, s.Crashed())
	}
}

// open returns the cluster of an archive, once it is ready.
func open(t *testing.T, archive string) site {
	s := layOut(t, archive)
	s.start()
	check(t, s.WaitReady(s.step()))
	return s
}

func TestAStoppedClusterOfEachReleaseOpensWhole(t *testing.T) {
	archives, err := filepath.Glob("testdata/*.tar.gz")
	if check(t, err); len(archives) == 0 {
		t.Fatal("there is no archive")
	}
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Parallel()
			s := open(t, archive)
			got, want := s.status(), s.parseStatus(s.saved("status.json"))
			if len(got.Builds) != 1 || len(got.Builds[0].Nodes) != len(s.Nodes()) {
				t.Errorf("the nodes run %+v", got.Builds)
			}
			stopped := want.Now
			want.Now, want.Builds, want.ClusterVersion = got.Now, got.Builds, max(want.ClusterVersion, version.Supported().Oldest)
			s.same("the status is", got, want)
			s.same("the rows are", s.rangefeed("kv", "scan", "invoice/"), s.saved("rows"))

			all, _ := s.parseFeed(s.saved("feed.ndjson"))
			read, positions := s.parseFeed(s.saved("read.ndjson"))
			if len(read) == 0 || len(all) <= len(read) || len(positions) == 0 {
				t.Fatalf("the archive has %d changes, of which %d were read, and %d positions", len(all), len(read), len(positions))
			}
			began := strings.TrimSpace(s.saved("began"))
			s.same("the audit is", s.rangefeed("audit", "--json", "--from", began, "--until", stopped), s.saved("audit.json"))
			s.same("the feed has", s.tail("--from", began), all)
			for _, p := range positions {
				s.same("after "+p.ts+" come", s.tail("--from", p.ts, "--history", p.history), all[p.read:])
			}
			for _, name := range []string{"audit", "billing"} {
				s.same(name+" resumes with", s.tail("--consumer", name), all)
			}

			s.same("the sink had written", s.warehouse(), read)
			s.rangefeed("kv", "put", "invoice/1", "archived", "invoice/8", "archived")
			s.rangefeed("sink", "parquet", "--name", "warehouse", "--prefix", "invoice/", "--to", filepath.Join(s.Dir, "warehouse"), "--until", s.status().Now)
			later := s.tail("--from", got.Now)
			s.same("new changes:", len(later), 2)
			s.same("the sink has written", s.warehouse(), append(all, later...))
		})
	}
}
