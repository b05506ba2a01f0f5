//go:build integration

package writers

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestJavasFeedGoesOnFromItsPlaceAfterEveryRowAndChange(t *testing.T) {
	t.Parallel()
	l, f := startLab(t, kv.Sequenced, cluster.Config{Captures: 2}), newFollower(t)
	write := func(keys ...string) kv.Timestamp {
		var writes []kv.Write
		for _, key := range keys {
			writes = append(writes, kv.Write{Key: []byte(key), Value: []byte("v")})
		}
		ts, err := l.db.Write(t.Context(), writes...)
		must(t, err)
		return ts
	}
	from, first, second := write("a", "b", "c"), write("a", "c", "d\xff"), write("b", "e")
	want := []string{"row a 1", "row b 1", "row c 1"}
	for _, change := range []struct {
		ts  kv.Timestamp
		key string
	}{{first, "a"}, {first, "c"}, {first, "d\xff"}, {second, "b"}, {second, "e"}} {
		want = append(want, fmt.Sprintf("change %d x%x x76 none", change.ts, change.key))
	}

	f.must("open", l.CaptureAddrs()[0], "snapshot", "from="+from.String(), "until="+second.String())
	var amid string
	for i, event := range append(want, "end") {
		place := f.must("place")
		f.must("open", l.CaptureAddrs()[i%2], "position="+place, "until="+second.String())
		f.expect("%s", event)
		if strings.HasPrefix(event, fmt.Sprint("change ", first)) {
			amid = f.must("place")
		}
	}

	// Another cluster lacks what the place covers.
	other := startLab(t, kv.Sequenced, cluster.Config{Captures: 1})
	if _, err := f.do("open " + other.CaptureAddrs()[0] + " position=" + amid); !strings.Contains(fmt.Sprint(err), "history_diverged") {
		t.Errorf("another cluster answered the place with %v", err)
	}
}
