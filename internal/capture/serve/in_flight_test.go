package serve_test

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// A commit's batch has left the node once a second feed has had it, and waits in the first one's socket.
func TestNoBatchOfALostCommitArrivesAfterTheRestore(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A restore can go unnoticed") {
		return
	}
	w := newWorld(t)
	f, from := w.start(unsharded), w.tick()
	lost := w.commit(put("invoice/1", "1450"))
	stalled := f.feed("from=%d", from)
	defer stalled.Body.Close()
	f.feed("from=%d&until=%d", from, w.tick()).await("end")
	w.restart(lost)
	for e := stalled.next(); e.Type != "" && e.Type != "error"; e = stalled.next() {
		if e.Type == "change" && e.TS == lost {
			t.Fatal("the reader gets a commit that the cluster no longer has")
		}
		if e.Type == "checkpoint" && e.TS >= lost { // This feed was the slower one, and had not sent the batch.
			return
		}
	}
}
