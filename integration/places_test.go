//go:build integration

package integration

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
)

// killAtEachLine runs a program again and again, and ends its nth run before the nth line that it
// executes, until a run reaches its end. The program is not changed, and gets no chance to tidy up.
const killAtEachLine = `
import itertools, os, sys, rangefeed, sqlite3
os.chdir(sys.argv[2])
program = compile(sys.argv[1], "sample", "exec")
for last in itertools.count(1):
    if (child := os.fork()) == 0:
        lines = itertools.count(1)
        def trace(frame, event, _):
            if frame.f_code.co_filename != "sample":
                return None
            if event == "line" and next(lines) == last:
                os._exit(9)
            return trace
        sys.settrace(trace)
        exec(program, {})
        sys.exit()
    if (code := os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])) != 9:
        sys.exit(code)
`

func TestPythonReadmesLedgerHasTheStoresTotalThoughItIsKilledAtEachLine(t *testing.T) {
	t.Parallel()
	python, l, dir := installPackage(t), startLab(t), t.TempDir()
	readme, err := os.ReadFile(outside.Root("python", "README.md"))
	must(t, err)
	sample := regexp.MustCompile("(?s)## Keeping your own place\n.*?```python\n(.*?)```").FindStringSubmatch(string(readme))[1]
	sample = strings.ReplaceAll(sample, client.DefaultAddress, l.CaptureAddrs()[0])
	for round := 1; round <= 3; round++ {
		for first := 0; first < 12; first += 3 {
			invoices := map[string]string{}
			for i := first; i < first+3; i++ {
				invoices[fmt.Sprint("invoice/", i)] = fmt.Sprintf(`{"cents":%d}`, round<<i)
			}
			must(t, l.commit(t.Context(), invoices))
		}
		must(t, l.commit(t.Context(), map[string]string{"invoice/0": ""}))
		python("-c", killAtEachLine, sample, dir).expectExit(t, 0, fmt.Sprintf("%d cents", round*(1<<12-2)))
	}
}

func TestPythonJobOnAQuietPrefixAcknowledgesWhereItEnds(t *testing.T) {
	t.Parallel()
	python, l := installPackage(t), startLab(t)
	must(t, l.feed.Ack(t.Context(), "refunds", l.now(t)))
	python("-c", `
import sys, rangefeed
client = rangefeed.Client(sys.argv[1])
acknowledged = []
for as_time in False, True, False:
    until = client.now() + (200 << 18)
    with client.read(prefix="refund/", consumer="refunds", until=rangefeed.time_of(until) if as_time else until) as feed:
        for checkpoint in feed.checkpoints():
            feed.ack()
    acknowledged.append(client.consumer("refunds").ts == checkpoint.ts)
print(*acknowledged)
`, l.CaptureAddrs()[0]).expectExit(t, 0, "True True True")
}

func TestASinkLeavesAReadersNameAndPlaceAlone(t *testing.T) {
	t.Parallel()
	l := startLab(t)
	run := func(args ...string) *process {
		return l.rangefeed(t, append(args, "--capture", l.CaptureAddrs()[0], "--until", l.now(t).String())...)
	}
	tail := func() *process { return run("tail", "--consumer", "billing", "--ack") }
	must(t, l.feed.Ack(t.Context(), "billing", l.now(t)))
	tail().expectExit(t, 0, "")
	must(t, l.commit(t.Context(), map[string]string{"invoice/1": "while the reader was away"}))
	sink := func(name string) *process {
		return run("sink", "parquet", "--name", name, "--to", filepath.Join(t.TempDir(), name))
	}
	sink("billing").expectExit(t, 1, "another --name")
	tail().expectExit(t, 0, "while the reader was away")
	sink("warehouse").expectExit(t, 0, "")
	run("tail", "--consumer", "warehouse").expectExit(t, 1, "is a sink's")
}
