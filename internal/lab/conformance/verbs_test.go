package conformance

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func (s site) streamOf(lines io.Reader, from ts) *stream {
	return &stream{site: s, lines: bufio.NewReader(lines), from: from, checkpoint: from, latest: map[string]ts{}}
}

// tail follows the feed from now through the verb, and at the end interrupts it.
func (s site) tail() *stream {
	from := s.now()
	cmd := s.command("tail", "--json", "--from", fmt.Sprint(from))
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	stdout, err := cmd.StdoutPipe()
	s.must(err)
	s.must(cmd.Start())
	s.Cleanup(func() {
		_, _ = io.Copy(io.Discard, stdout)
		if err := cmd.Wait(); cmd.ProcessState.ExitCode() != 0 {
			s.Errorf("an interrupted tail: %v", err)
		}
	})
	f := s.streamOf(stdout, from)
	f.await("checkpoint")
	return f
}

func verbJSON[T any](s site, args ...string) (v T) {
	s.Helper()
	s.must(json.Unmarshal(s.rangefeed(0, append(args, "--json")...), &v))
	return v
}

func TestVerbs(t *testing.T) {
	s := startSite(t, cluster.Config{Stores: 4, Captures: 2})
	s.run("feed", testFeedVerbs)
	s.run("admin", testAdminVerbs)
	s.run("exit codes", testExitCodes)
	s.run("tail fails over", func(s site) {
		f := s.tail()
		first := s.commit("k", "1")
		s.Captures[0].Pause()
		defer s.Captures[0].Resume()
		second := s.commit("k", "2")
		s.same(f.past(second[0].TS), first, second)
	})
}

func testFeedVerbs(s site) {
	from := s.now()
	put := verbJSON[struct{ TS ts }](s, "kv", "put", "load/17", "booked")
	if got := s.rangefeed(0, "kv", "get", "load/17"); string(got) != "booked\n" {
		s.Errorf("kv get printed %q", got)
	}
	if got := s.rangefeed(0, "kv", "scan"); !bytes.Contains(got, []byte("load/17")) {
		s.Errorf("kv scan printed %q", got)
	}
	until := verbJSON[struct{ TS ts }](s, "kv", "delete", "load/17").TS
	want := []event{change(put.TS, "load/17", "booked"), change(until, "load/17", deleted)}
	interval := []string{"--from", fmt.Sprint(from), "--until", fmt.Sprint(until), "--prefix", "load/"}
	with := func(args ...string) []string { return slices.Concat(args, interval) }

	s.streamOf(bytes.NewReader(s.rangefeed(0, with("tail", "--json", "--consumer", "me", "--ack")...)), from).ends(until, want)
	if got := string(s.rangefeed(0, with("tail", "--before")...)); !strings.Contains(got, `delete "load/17" (was "booked")`) {
		s.Errorf("tail printed %s", got)
	}
	if got := verbJSON[sum](s, with("audit")...); got != sumOf(want) {
		s.Errorf("audit printed %v", got)
	}
	if got := verbJSON[consumer](s, "consumer", "show", "me"); got.TS != until {
		s.Errorf("consumer show printed %+v", got)
	}
	s.rangefeed(0, "consumer", "ack", "other", "now")
	s.rangefeed(0, "consumer", "delete", "me")
	if got := verbJSON[struct{ Consumers []consumer }](s, "consumer", "list").Consumers; len(got) != 1 || got[0].TS < until {
		s.Errorf("consumer list printed %+v", got)
	}
}

func testAdminVerbs(s site) {
	s.rangefeed(0, "range", "split", "m", "n", "--scatter")
	for _, verb := range []string{"transfer", "move", "merge"} {
		verbJSON[map[string]any](s, "range", verb, "m")
	}
	if got := verbJSON[status](s, "status"); got.Ranges != 2 || len(got.Stores) != 4 {
		s.Errorf("status printed %+v", got)
	}
	if got := s.rangefeed(0, "status"); !bytes.Contains(got, []byte(s.capture)) {
		s.Errorf("status printed %s", got)
	}
	now := s.now()
	s.rangefeed(1, "gc", "--horizon", fmt.Sprint(now))
	if got := verbJSON[struct{ Horizon ts }](s, "gc", "--horizon", fmt.Sprint(now), "--force"); got.Horizon != now {
		s.Errorf("gc printed %+v", got)
	}
}

func testExitCodes(s site) {
	for line, code := range map[string]int{
		"--help": 0, "--version": 0, "tail --help": 0,
		"kv get missing": 1, "consumer show nobody": 1, "range merge zzz": 1,
		"status --control 127.0.0.1:1": 1, "tail --capture 127.0.0.1:1": 1,
		"": 2, "nonsense": 2, "range": 2, "range nonsense": 2, "status extra": 2, "status --nonsense": 2, "kv put k": 2, "gc": 2, "audit": 2,
		"tail --from x": 2, "tail --from 2 --until 1": 2, "tail --prefix a --start a": 2, "tail --order time": 2, "tail --partition 2/2": 2,
		"tail --from 2999-01-01T00:00:00Z": 2, "tail --start b --end a": 2, "tail --ack": 2, "consumer ack me soon": 2,
		"audit --from 2 --until 1": 2, "audit --from 1 --until 2 --start b --end a": 2,
		"tail --from 1": 3, "audit --from 1 --until 2": 3, "consumer ack me 1": 3,
	} {
		if stdout := s.rangefeed(code, strings.Fields(line)...); (len(stdout) > 0) != (code == 0) {
			s.Errorf("rangefeed %s printed %q", line, stdout)
		}
	}
}
