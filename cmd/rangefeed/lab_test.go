package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

func TestKVVerbsWriteAndRead(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{})
	t.Setenv("RANGEFEED_CONTROL", c.Controls[0].Listen)
	for _, step := range []struct {
		args []string
		code int
		want string // With a final *, a prefix.
	}{
		{[]string{"put", "load/1", "open", "load/2", "", "other", "two\nlines"}, exitOK, "committed at *"},
		{[]string{"put", "--base64", "--json", "/w==", "/g=="}, exitOK, `{"ts":"*`},
		{[]string{"get", "load/1"}, exitOK, "open\n"},
		{[]string{"get", "load/2", "--json"}, exitOK, `{"key":"load/2","value":""}` + "\n"},
		{[]string{"get", "load/"}, exitFailure, ""},
		{[]string{"scan", "load/"}, exitOK, "load/1\topen\nload/2\t\n"},
		{[]string{"scan", "--start", "m", "--limit", "1"}, exitOK, "other\t\"two\\nlines\"\n"},
		{[]string{"delete", "load/1", "load/2", "other", "absent"}, exitOK, "committed at *"},
		{[]string{"scan", "--json"}, exitOK, `{"key_base64":"/w==","value_base64":"/g=="}` + "\n"},
		{[]string{"put", "a", "b", "c"}, exitUsage, ""},
		{[]string{"put", strings.Repeat("k", 4097), "v"}, exitUsage, ""},
		{[]string{"scan", "a", "--end", "b"}, exitUsage, ""},
	} {
		var out, errs strings.Builder
		code := Run(t.Context(), append([]string{"kv"}, step.args...), nil, &out, &errs)
		prefix, open := strings.CutSuffix(step.want, "*")
		if code != step.code || out.String() != step.want && (!open || !strings.HasPrefix(out.String(), prefix)) {
			t.Errorf("kv %.40q: exit %d, printed %q\n%s", step.args, code, &out, &errs)
		}
	}
}

func TestABenchmarkInSeveralProcessesMerges(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Captures: 2, Shards: 2})
	t.Chdir(t.TempDir())
	run := func(line string) (string, error) {
		var errs strings.Builder
		cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), strings.Fields("bench "+line)...)
		cmd.Env, cmd.Stderr = append(os.Environ(), "RANGEFEED_CONTROL="+c.Controls[0].Listen), &errs
		out, err := cmd.Output()
		if err != nil {
			err = fmt.Errorf("bench %s: %w\n%s", line, err, &errs)
		}
		return string(out), err
	}
	if _, err := run("prepare --ranges 20"); err != nil {
		t.Fatal(err)
	}
	plan := fmt.Sprintf(" --start %d --duration 3s --rate 200 --generators 2", time.Now().Unix()+8)
	var wg sync.WaitGroup
	for i, part := range []string{
		"load --index 0", "load --index 1", "watch --every 1s", "consume --grace 5s --name billing",
		"consume --grace 5s --name search --partition 0/2", "consume --grace 5s --name search --partition 1/2",
	} {
		wg.Go(func() {
			if _, err := run(fmt.Sprintf("%s%s --out %d.gz", part, plan, i)); err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	files, _ := filepath.Glob("*.gz")
	out, err := run("merge --json --window all=0s-3s " + strings.Join(files, " "))
	var report result.Report
	if err != nil || json.Unmarshal([]byte(out), &report) != nil {
		t.Fatal(err, out)
	}
	if report.Check.Consumers != 2 || report.Check.Changes < 1000 || report.Windows[0].Lag.P50 <= 0 || report.ClockMargin <= 0 {
		t.Errorf("got %s", &report)
	}
	if err := os.WriteFile("run.json", []byte(out), 0o600); err != nil {
		t.Fatal(err)
	}
	if svg, err := run("plot run.json"); err != nil || !strings.HasPrefix(svg, "<svg") {
		t.Errorf("plot: %v", err)
	}
	without := func(file int) (string, error) {
		return run("merge " + strings.Join(slices.Concat(files[:file], files[file+1:]), " "))
	}
	if out, err := without(0); err == nil || !strings.Contains(out, "INCOMPLETE: the records of generators [0]") {
		t.Errorf("without a generator, merge ended with %v, and printed:\n%s", err, out)
	}
	if out, err := without(5); err == nil || out != "" {
		t.Errorf("without half a consumer, merge printed:\n%s", out)
	}
}
