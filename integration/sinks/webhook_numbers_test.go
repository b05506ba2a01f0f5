//go:build integration

package sinks

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// A numberedEndpoint keeps each event under its stream and number. It fails the test if two events share those.
type numberedEndpoint struct {
	t      *testing.T
	url    string
	events sync.Map
}

func startNumberedEndpoint(t *testing.T) *numberedEndpoint {
	e := &numberedEndpoint{t: t}
	server := httptest.NewServer(e)
	t.Cleanup(server.Close)
	e.url = server.URL
	return e
}

func (e *numberedEndpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var request struct {
		Stream string
		First  int
		Events []json.RawMessage
	}
	if json.NewDecoder(r.Body).Decode(&request) != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	for i, event := range request.Events {
		if was, _ := e.events.LoadOrStore(fmt.Sprint(request.Stream, " ", request.First+i), string(event)); was != string(event) {
			e.t.Errorf("event %d was %s, and is now %s", request.First+i, was, event)
		}
	}
}

func (e *numberedEndpoint) sink(outbox string, flags ...string) []string {
	return append([]string{"webhook", "--name=hook", "--to", e.url, "--outbox", outbox}, flags...)
}

func (e *numberedEndpoint) hasOnce(key string) {
	e.t.Helper()
	count := 0
	for _, event := range e.events.Range {
		count += strings.Count(event.(string), key)
	}
	if count != 1 {
		e.t.Errorf("the endpoint has applied %s %d times", key, count)
	}
}

func TestAWebhookThatWakesPostsNothingAfterACopyOfItsOutboxHasRun(t *testing.T) {
	t.Parallel()
	for name, sameEndpoint := range map[string]bool{"a move": true, "staging": false} {
		t.Run(name, func(t *testing.T) {
			e, l, original, copied := startNumberedEndpoint(t), startLab(t), t.TempDir(), t.TempDir()
			other := e
			if !sameEndpoint {
				other = startNumberedEndpoint(t)
			}
			l.commit(t, "load/1", "booked")
			first := l.start(t, e.sink(original)...)
			first.says("copying")
			must(t, first.Process.Signal(syscall.SIGSTOP))
			_, err := syscall.Wait4(first.Process.Pid, nil, syscall.WUNTRACED, nil)
			must(t, err, os.CopyFS(copied, os.DirFS(original)))
			l.commit(t, "load/2", "booked")
			l.catchUp(t, other.sink(copied)...).exits(0, "")
			l.commit(t, "load/3", "booked")
			must(t, first.Process.Signal(syscall.SIGCONT))
			first.exits(1, "a later sink has run from another copy")
			l.catchUp(t, e.sink(original)...).exits(1, "a later sink has run from another copy")
			if sameEndpoint {
				l.catchUp(t, e.sink(copied)...).exits(0, "")
			} else {
				must(t, l.feed.DeleteConsumer(t.Context(), "hook"))
				l.catchUp(t, e.sink(original)...).exits(0, "")
			}
			for _, key := range []string{"load/1", "load/2", "load/3"} {
				e.hasOnce(key)
			}
		})
	}
}

func TestAWebhookUsesNoNumberAgainAfterItsNameWasDeleted(t *testing.T) {
	t.Parallel()
	e, l, outbox, backup := startNumberedEndpoint(t), startLab(t), t.TempDir(), t.TempDir()
	l.catchUp(t, e.sink(outbox)...).exits(0, "")
	must(t, os.CopyFS(backup, os.DirFS(outbox)))
	l.commit(t, "load/1", "booked")
	if log := l.catchUp(t, e.sink(outbox)...).exits(0, "").output(); strings.Contains(log, "new stream") {
		t.Errorf("a plain restart said:\n%s", log)
	}
	l.commit(t, "load/2", "booked")
	must(t, l.feed.DeleteConsumer(t.Context(), "hook"))
	l.catchUp(t, e.sink(backup)...).exits(0, "new stream")
	e.hasOnce("load/2")
}
