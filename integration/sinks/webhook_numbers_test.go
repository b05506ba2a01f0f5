//go:build integration

package sinks

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/note"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
	"github.com/rangefeed/rangefeed/internal/sink/webhook"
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

func TestAWebhookThatWakesUsesNoNumberAgainAfterACopyHasRunAndItsNameWasDeleted(t *testing.T) {
	t.Parallel()
	e, l, original, copied := startNumberedEndpoint(t), startLab(t), t.TempDir(), t.TempDir()
	first := l.start(t, e.sink(original)...)
	first.says("copying")
	must(t, first.Process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(first.Process.Pid, nil, syscall.WUNTRACED, nil)
	must(t, err, os.CopyFS(copied, os.DirFS(original)))
	l.commit(t, "load/1", "booked")
	l.catchUp(t, e.sink(copied)...).exits(0, "")
	l.commit(t, "load/2", "booked")
	must(t, l.feed.DeleteConsumer(t.Context(), "hook"), first.Process.Signal(syscall.SIGCONT))
	if l.goesOn(first, "hook", "a later sink has run from another copy") {
		e.hasOnce("load/2")
	}
}

// A heldOutbox is a webhook whose sink can be held up before some steps, and dies as it is about to announce one commit too many.
type heldOutbox struct {
	sink.Destination
	beforeOpen, beforeCommit func()
	mayAnnounce              int // Commits with events, beyond the stored one.

	announced map[uint64]bool
}

var errDied = errors.New("died before an announcement")

func (h *heldOutbox) Open(ctx context.Context, s sink.Session) (sink.Writer, sink.Progress, error) {
	if h.beforeOpen != nil {
		h.beforeOpen()
	}
	announce := s.Announce
	s.Announce = func(ctx context.Context, length uint64) error {
		if h.announced[length] = true; len(h.announced) > 1+h.mayAnnounce {
			return sink.Fatal(errDied)
		}
		return announce(ctx, length)
	}
	w, p, err := h.Destination.Open(ctx, s)
	if err != nil {
		return nil, p, err
	}
	return heldWriter{w.(postingWriter), h.beforeCommit}, p, nil
}

type postingWriter interface {
	sink.Writer
	sink.Appender
	sink.Poster
}

type heldWriter struct {
	postingWriter
	beforeCommit func()
}

func (w heldWriter) Commit(ctx context.Context, p sink.Progress) error {
	if w.beforeCommit != nil {
		w.beforeCommit()
	}
	return w.postingWriter.Commit(ctx, p)
}

func TestWebhooksThatStartTogetherOnDivergedOutboxesUseNoNumberTwice(t *testing.T) {
	t.Parallel()
	e, l, ahead, behind := startNumberedEndpoint(t), startLab(t), t.TempDir(), t.TempDir()
	run := func(outbox string, h *heldOutbox) (err error) {
		h.announced = map[uint64]bool{}
		if h.Destination, err = webhook.New(webhook.Config{URL: e.url, Outbox: outbox, Tables: tables.Default("kv")}); err != nil {
			return err
		}
		return sink.Run(t.Context(), l.feed, h, sink.Config{Name: "hook", Until: new(l.now(t)), Interval: time.Hour, Log: slog.New(slog.DiscardHandler)})
	}
	must(t, run(ahead, &heldOutbox{mayAnnounce: 9}))
	l.commit(t, "load/1", "booked")
	commits := 0
	if err := run(ahead, &heldOutbox{beforeCommit: func() {
		if commits++; commits == 2 { // The first only takes the outbox over.
			must(t, os.CopyFS(behind, os.DirFS(ahead)))
		}
	}}); !errors.Is(err, errDied) {
		t.Fatal("the sink ended with ", err)
	}
	l.commit(t, "load/2", "booked")

	// The later sink has passed its first checks when the earlier one makes a commit, which is as long as the unannounced one.
	started, checked, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	go func() {
		ended <- run(behind, &heldOutbox{mayAnnounce: 1, beforeOpen: sync.OnceFunc(func() {
			close(started)
			<-checked
		})})
	}()
	<-started
	err := run(ahead, &heldOutbox{mayAnnounce: 9, beforeCommit: sync.OnceFunc(func() {
		close(checked)
		note.Printf(t, "the earlier sink ended with %v", <-ended)
	})})
	note.Printf(t, "the later sink ended with %v", err)
	e.hasOnce("load/1")
	must(t, run(behind, &heldOutbox{mayAnnounce: 9})) // The one that lost has superseded nobody.
	e.hasOnce("load/2")
}

func TestAnEarlierReleasesWebhookSendsPreviousValuesUntilItIsToldNotTo(t *testing.T) {
	t.Parallel()
	e, l, outbox := startNumberedEndpoint(t), startLab(t), t.TempDir()
	step := func(value string, flags ...string) {
		l.commit(t, "load/1", value)
		l.catchUp(t, e.sink(outbox, flags...)...).exits(0, "")
	}
	step("offered", "--before")
	commits, _ := filepath.Glob(outbox + "/hook.0/commits/*")
	last, err := os.ReadFile(commits[len(commits)-1])
	must(t, err, os.WriteFile(commits[len(commits)-1], []byte(strings.Replace(string(last), `,"before":true`, "", 1)), 0o600))
	step("booked")
	step("loaded")
	e.hasOnce(`"before":"offered"`)
	e.hasOnce(`"before":"booked"`)
	step("delivered", "--before=false")
	step("paid")
	e.hasOnce(`"value":"paid"}`)
}
