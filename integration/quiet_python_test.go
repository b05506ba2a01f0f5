//go:build integration

package integration

import "testing"

// The program calls a plain ack() at each item, reads up to the present, and ends without having saved its last item.
const batchingPythonProgram = `
import sys, rangefeed
address, name, loop, start = sys.argv[1:]
client = rangefeed.Client(address)
with client.read(prefix="invoice/", consumer=name, if_new=int(start), until=client.now()) as feed:
    for item in getattr(feed, loop)():
        print("given", item.ts, flush=True)
        feed.ack()
`

func TestPythonsLoopsLoseNoItemThatWaitsInABatch(t *testing.T) {
	t.Parallel()
	python, l := installPackage(t), startLab(t)
	start := l.now(t).String()
	must(t, l.commit(t.Context(), map[string]string{"invoice/1": "due"}))
	for _, loop := range []string{"changes", "transactions", "changes", "transactions"} {
		python("-c", batchingPythonProgram, l.CaptureAddrs()[0], loop, loop, start).expectExit(t, 0, "given")
	}
}
