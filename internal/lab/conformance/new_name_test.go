package conformance

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestANewNameMustSayWhereItBegins(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 2, Shards: 2})
	feed := must(client.New(client.Config{Addresses: s.CaptureAddrs()}))
	defer feed.Close()
	s.commit("load/1", "old", "load/2", "old")
	between := s.now()
	s.commit("load/3", "new")

	s.call(s.capture, "GET /v1/feed?consumer=biling").names(409, "if_new")
	s.rangefeed(1, "tail", "--consumer", "biling", "--until", fmt.Sprint(s.now()+1000<<18))
	_, err := feed.Read(t.Context(), client.Options{Consumer: "biling"})
	if refused, _ := errors.AsType[*client.RefusedError](err); refused == nil || refused.Code != "consumer_unknown" {
		t.Errorf("an unknown name got %v", err)
	}
	s.call(s.capture, "GET /v1/consumers/biling").is(404)

	// run reads up to a key that it writes once the feed is open, and then acknowledges if it is told to.
	run := func(name string, ifNew client.Beginning, ack bool) (got []string) {
		r := must(feed.Read(t.Context(), client.Options{Consumer: name, IfNew: ifNew, Keys: client.Keys{Prefixes: [][]byte{[]byte("load/"), []byte(name + "/")}}}))
		defer r.Close()
		mark := s.commit(name+"/mark", "here")[0].TS
		for b, err := range r.Batches(t.Context()) {
			s.must(err)
			for c := range b.All() {
				if strings.HasPrefix(string(c.Key), "load/") {
					got = append(got, fmt.Sprintf("%s row=%t", c.Key, c.Row))
				}
			}
			if c := b.Checkpoint; c != nil && !c.Partial && c.TS >= client.Timestamp(mark) {
				if ack {
					s.must(feed.Ack(t.Context(), name, c.TS))
				}
				break
			}
		}
		slices.Sort(got)
		return got
	}
	rows := []string{"load/1 row=true", "load/2 row=true", "load/3 row=true"}
	starts := map[client.Beginning][]string{
		client.BeginWithSnapshot: rows, client.BeginWithRolling: rows, client.BeginNow: nil,
		client.BeginAfter(client.Timestamp(between)): {"load/3 row=false"},
	}
	for ifNew, want := range starts {
		for _, ack := range []bool{false, true} {
			if got := run("go-"+string(ifNew), ifNew, ack); !slices.Equal(got, want) {
				t.Errorf("before any acknowledgement, %s gave %q, want %q", ifNew, got, want)
			}
		}
	}
	tail := func(ifNew string) string {
		return string(s.rangefeed(0, "tail", "--prefix", "load/", "--consumer", "tail"+ifNew, "--if-new", ifNew, "--ack", "--until", fmt.Sprint(s.now()+1000<<18)))
	}
	if out := tail("-10m"); strings.Count(out, " put ") != 3 {
		t.Errorf("with a time ago, the first tail printed %s", out)
	}
	if f := s.feed("consumer=http&if_new=snapshot&prefix=load/3"); f.resp.Header.Get("Rangefeed-Snapshot") != "true" {
		t.Errorf("the headers of a first start are %v", f.resp.Header)
	} else {
		f.inSnapshot = true
		s.same(f.past(0), []event{row("load/3", "new")})
		s.call(s.capture, `POST /v1/consumers/http/ack {"ts":"%d"}`, f.from).is(200)
	}

	away := s.commit("load/3", "while they were away")
	for ifNew := range starts {
		if got := run("go-"+string(ifNew), ifNew, true); !slices.Equal(got, []string{"load/3 row=false"}) {
			t.Errorf("a restart with %s gave %q", ifNew, got)
		}
	}
	if out := tail("-10m"); strings.Count(out, " put ") != 1 {
		t.Errorf("the second tail printed %s", out)
	}
	until := s.now()
	s.feed("consumer=http&if_new=snapshot&prefix=load/3&until=%d", until).ends(until, away)
}
