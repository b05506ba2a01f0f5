package conformance

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestANameHasOneOwner(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 2, Shards: 2})
	feed := must(client.New(client.Config{Addresses: s.CaptureAddrs(), GiveUpAfter: time.Minute}))
	defer feed.Close()
	read := func(o client.Options) error {
		r, err := feed.Read(t.Context(), o)
		if err == nil {
			r.Close()
		}
		return err
	}
	taken := func(s site, what string, err error) {
		if refused, _ := errors.AsType[*client.RefusedError](err); refused == nil || refused.Code != "name_taken" {
			s.Errorf("%s: %v", what, err)
		}
	}

	s.run("one set of keys", func(s site) {
		at := s.feed("consumer=dispatch&if_new=now&prefix=load/&prefix=bid/&partition=0/2").from
		for _, acknowledged := range []bool{false, true} {
			if acknowledged {
				at = s.now()
				s.call(s.capture, `POST /v1/consumers/dispatch/ack {"ts":"%d"}`, at).is(200)
			}
			for _, keys := range []string{"prefix=load/&prefix=bid/&partition=1/2", "prefix=load/&partition=0/2", "from=1"} {
				s.call(s.capture, "GET /v1/feed?consumer=dispatch&until=%d&%s", s.now(), keys).names(409, "name of its own")
			}
			if f := s.feed("consumer=dispatch&prefix=bid/&prefix=load/1&prefix=load/&partition=0/2&order=key&before=true"); f.from != at {
				s.Errorf("it resumes from %d, and its name is at %d", f.from, at)
			}
		}
		s.call(s.capture, "DELETE /v1/consumers/dispatch").is(200)
		s.feed("consumer=dispatch&partition=1/2&if_new=now&deletions=1")
	})

	s.run("a name that only an acknowledgement has made is its first feed's", func(s site) {
		s.must(feed.Ack(t.Context(), "search", must(feed.Now(t.Context()))))
		s.must(read(client.Options{Consumer: "search", IfNew: client.BeginNow, Keys: client.Keys{Prefix: []byte("load/")}}))
		s.feed("consumer=search&start=load/&end=load0")
		taken(s, "all keys", read(client.Options{Consumer: "search"}))
	})

	s.run("a reader or a sink", func(s site) {
		now := must(feed.Now(t.Context()))
		report := func(name string) error {
			return feed.ReportSink(t.Context(), client.SinkReport{
				Name: name, Process: "1", Sequence: 1, State: client.SinkRunning, Intervals: map[string]time.Duration{name + ".periods": time.Hour},
			})
		}
		s.must(read(client.Options{Consumer: "reader", IfNew: client.BeginNow}))
		taken(s, "a sink's feed", read(client.Options{Consumer: "reader", From: &now, Sink: true}))
		taken(s, "a sink's report", report("reader"))

		for _, prefix := range []string{"invoice/", "load/"} {
			s.must(read(client.Options{Consumer: "sink", From: &now, Sink: true, Keys: client.Keys{Prefix: []byte(prefix)}}))
		}
		taken(s, "a reader", read(client.Options{Consumer: "sink", From: &now}))

		// The feeds of an earlier build's sink do not say what it is.
		s.must(report("earlier"))
		s.must(read(client.Options{Consumer: "earlier", From: &now}))
		s.must(read(client.Options{Consumer: "earlier", From: &now, Keys: client.Keys{Prefix: []byte("load/")}}))
		taken(s, "a reader of an earlier sink's name", read(client.Options{Consumer: "earlier"}))
		taken(s, "a reader of its periods' name", read(client.Options{Consumer: "earlier.periods", IfNew: client.BeginNow}))
		s.must(read(client.Options{Consumer: "earlier", From: &now, Sink: true}))
	})
}

func TestASnapshotUnderANameThatWasLeftBehindIsHeld(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.call(s.capture, `POST /v1/consumers/mirror/ack {"ts":"%d"}`, s.now()).is(200)
	horizon := s.commit("load/1", "a")[0].TS
	s.call(s.control, `POST /v1/gc {"horizon":"%d","force":true}`, horizon).is(200)

	snapshot := s.feed("consumer=mirror&snapshot=true")
	later := s.commit("load/2", "b")[0].TS
	snapshot.past(later)
	s.feed("consumer=mirror&snapshot=true") // A later look must not let go of the first snapshot.
	s.call(s.control, `POST /v1/gc {"horizon":"%d"}`, later).names(409, fmt.Sprintf(`"mirror" at %d`, snapshot.from))
	// Its reader may have stopped amid the rows, so the name resumes only from an acknowledgement.
	s.call(s.capture, "GET /v1/feed?consumer=mirror").is(410)
	s.call(s.capture, `POST /v1/consumers/mirror/ack {"ts":"%d"}`, snapshot.from).is(200)
	// That says nothing of the later snapshot's rows.
	s.call(s.capture, "GET /v1/feed?consumer=mirror").names(409, fmt.Sprint("give from=", snapshot.from))
	whole := snapshot.position(s.commit("load/3", "c")).TS
	s.call(s.capture, `POST /v1/consumers/mirror/ack {"ts":"%d"}`, whole).is(200)
	if f := s.feed("consumer=mirror"); f.from != whole {
		t.Errorf("it resumes from %d, and has acknowledged %d", f.from, whole)
	}
}

func TestAnOpenFeedOutlivesItsNameThroughARestartOfControl(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	f := s.feed("consumer=billing&if_new=now&deletions=0")
	s.call(s.capture, "DELETE /v1/consumers/billing?deletions=0").is(200)
	for _, n := range s.Controls {
		n.Kill()
	}
	for _, n := range s.Controls {
		s.must(n.Start())
	}
	s.must(s.WaitReady(s.context()))
	f.past(s.commit("load/1", "a")[0].TS)
	s.call(s.capture, "GET /v1/consumers/billing").is(404)
}
