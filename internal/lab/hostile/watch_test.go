package hostile

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// promisedHold is promise 12's time for a writer that has next to nothing locked.
const promisedHold = 2 * time.Second

// A checkpointWatch follows a capture node's checkpoint.
type checkpointWatch struct {
	latest, oldest atomic.Int64 // Unix milliseconds, and the greatest age in milliseconds.
}

func (w *checkpointWatch) age() time.Duration { return time.Since(time.UnixMilli(w.latest.Load())) }

func (w *checkpointWatch) greatestAge() time.Duration {
	return max(w.age(), time.Duration(w.oldest.Load())*time.Millisecond).Round(time.Millisecond)
}

func (t target) watchCheckpoint() *checkpointWatch {
	from, w := t.now(), &checkpointWatch{}
	w.latest.Store(timestamp.TS(from).Time().UnixMilli())
	url := fmt.Sprintf("http://%s/v1/feed?from=%d", t.cluster.Captures[0].Listen, from)
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	check(t, err)
	resp, err := http.DefaultClient.Do(req)
	check(t, err)
	go func() {
		defer resp.Body.Close()
		for lines := bufio.NewReader(resp.Body); ; {
			text, err := lines.ReadBytes('\n')
			if err != nil {
				return
			}
			var line struct {
				Type string
				Time time.Time
			}
			if bytes.HasPrefix(text, []byte(`{"type":"checkpoint"`)) && json.Unmarshal(text, &line) == nil {
				w.oldest.Store(max(w.oldest.Load(), w.age().Milliseconds()))
				w.latest.Store(line.Time.UnixMilli())
			}
		}
	}()
	return w
}
