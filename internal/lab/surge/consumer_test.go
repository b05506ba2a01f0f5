//go:build linux

package main

import (
	"bytes"
	"encoding/gob"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// One writer committed a and b at 5, with the value 1. For c and d, its try with the value 2 failed,
// and that with 3 is in doubt. The other writers did nothing. Every subset of some changes is then
// offered as the feed, with a checkpoint after it and with none.
func TestOnlyAFeedThatFitsTheWritersRecordsPasses(t *testing.T) {
	dir := t.TempDir()
	for i := range *writers {
		r := &record{Ledger: result.NewLedger(result.Plan{})}
		if i == 0 {
			r.Ledger.Enter(5, []byte("a"), []byte("1"), false)
			r.Ledger.Enter(5, []byte("b"), []byte("1"), false)
			r.InDoubt = map[uint64][]result.Put{3: {{Key: []byte("c"), Value: []byte("3")}, {Key: []byte("d"), Value: []byte("3")}}}
		}
		var saved bytes.Buffer
		check(gob.NewEncoder(&saved).Encode(r))
		check(os.WriteFile(recordPath(dir, i), saved.Bytes(), 0o600))
	}
	changes := strings.Fields("a15 a15 b15 a16 b16 c26 d26 c37 d37 c38 d38") // Each is a key, a value and a timestamp.
	right := []string{"a15 b15", "a15 b15 c37 d37", "a15 b15 c38 d38"}
	for subset := range 1 << len(changes) {
		w := &watcher{stream: result.NewStream(result.Plan{}, 0, true)}
		var feed []string
		for i, c := range changes {
			if subset>>i&1 == 1 {
				feed = append(feed, c)
				w.fail(w.stream.Change(0, timestamp.TS(c[2]-'0'), []byte(c[:1]), []byte(c[1:2]), false))
			}
		}
		for _, w.reached.TS = range []timestamp.TS{0, 9} {
			_, err := w.checkLocked(dir)
			if want := w.reached.TS > 0 && slices.Contains(right, strings.Join(feed, " ")); want != (err == nil) {
				t.Errorf("the feed %s with checkpoint %d gave %v", feed, w.reached.TS, err)
			}
		}
	}
}
