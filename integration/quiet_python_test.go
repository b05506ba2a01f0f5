//go:build integration

package integration

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// The program calls a plain ack() at each item. A quiet one ends as in a crash, once its name has moved
// on by a whole hold. One that batches reads up to the present, and ends without having saved its last item.
const quietPythonProgram = `
import os, sys, threading, time, rangefeed
address, name, loop, start, way = sys.argv[1:]
client = rangefeed.Client(address)

def crash_after(ts):
    while client.consumer(name).ts <= ts:
        time.sleep(0.1)
    os._exit(0)

with client.read(prefix="invoice/", consumer=name, if_new=int(start), until=client.now() if way == "batch" else None) as feed:
    for item in getattr(feed, loop)():
        print("given", item.ts, flush=True)
        feed.ack()
        if way == "quiet":
            threading.Thread(target=crash_after, args=[client.now() + (6000 << 18)]).start()
`

func TestPythonsLoopsKeepTheirPlaceOnAQuietPrefix(t *testing.T) {
	t.Parallel()
	python := installPackage(t)
	l := startLabOf(t, cluster.Config{Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--max-hold", "6s"}}})
	start := l.now(t).String()
	must(t, l.commit(t.Context(), map[string]string{"invoice/1": "due"}))
	written := l.now(t)
	run := func(loop, way string) *process {
		return python("-c", quietPythonProgram, l.CaptureAddrs()[0], loop, loop, start, way)
	}
	for _, quiet := range []*process{run("changes", "quiet"), run("transactions", "quiet")} {
		quiet.expectExit(t, 0, "given")
	}
	// The names have kept up, so this horizon takes nothing from them.
	l.rangefeed(t, "gc", "--force", "--horizon", written.String(), "--control", l.ControlAddrs()[0]).expectExit(t, 0, "")
	must(t, l.commit(t.Context(), map[string]string{"invoice/2": "due"}))
	for _, restarted := range []*process{run("changes", "batch"), run("transactions", "batch")} {
		restarted.expectExit(t, 0, "given")
	}
}

func TestPythonsLoopsLoseNoItemThatWaitsInABatch(t *testing.T) {
	t.Parallel()
	python, l := installPackage(t), startLab(t)
	start := l.now(t).String()
	must(t, l.commit(t.Context(), map[string]string{"invoice/1": "due"}))
	for _, loop := range []string{"changes", "transactions", "changes", "transactions"} {
		python("-c", quietPythonProgram, l.CaptureAddrs()[0], loop, loop, start, "batch").expectExit(t, 0, "given")
	}
}
