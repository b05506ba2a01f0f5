package conformance

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

type assignment struct {
	Epoch, From     ts
	Owns            []int
	Slots           string
	Yield, Snapshot bool
}

// Neither worker can be dropped here, since that takes many reports of the other in a row.
func TestWorkersOverHTTPHandSlotsOverAtACheckpointAndCannotMoveEachOthers(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	writeAll := func(value string) {
		var pairs []string
		for i := range 200 {
			pairs = append(pairs, fmt.Sprint("load/", i), value)
		}
		s.commit(pairs...)
	}
	const report = "POST /v1/groups/eta/report?prefix=load/&if_new=snapshot&worker="
	say := func(format string, args ...any) assignment {
		return decode[assignment](s.call(s.capture, report+format, args...))
	}
	had := map[string][]string{}
	read := func(a assignment) (until ts) {
		until = s.now()
		resp := s.request(s.capture, fmt.Sprintf("GET /v1/feed?prefix=load/&from=%d&until=%d&snapshot=%t&slots=%s", a.From, until, a.Snapshot, a.Slots), "")
		for lines, line := json.NewDecoder(resp.Body), (struct{ Type, Key, Value string }{}); line.Type != "end"; {
			if s.must(lines.Decode(&line)); line.Type == "row" || line.Type == "change" {
				if had[line.Key] = append(had[line.Key], line.Value); !slices.Contains(a.Owns, client.Group{}.SlotOf([]byte(line.Key))) {
					t.Errorf("%s is not in the slots %v", line.Key, a.Owns)
				}
			}
		}
		return until
	}
	checkpoint := func() ts { return decode[struct{ TS ts }](s.call(s.capture, "GET /v1/consumers/eta")).TS }

	s.call(s.capture, "POST /v1/groups/eta/report?prefix=load/&worker=a").names(409, "if_new")
	writeAll("row")
	a := say("a")
	writeAll("first")
	done := read(a)
	b := say("b")
	if again := say("a&epoch=%d", a.Epoch); len(a.Owns) != 64 || len(b.Owns) != 0 || !again.Yield || again.Epoch != a.Epoch {
		t.Fatalf("the workers got %+v and %+v, and then the first %+v", a, b, again)
	}
	old := a
	a = say("a&epoch=%d&done=%d&yield=true", a.Epoch, done)
	if repeat := say("a&epoch=%d&done=%d&yield=true", old.Epoch, s.now()); repeat.Epoch != a.Epoch || a.Epoch <= old.Epoch || checkpoint() != done {
		t.Fatalf("a yield gave %+v, and its repeat %+v; the group is at %d", a, repeat, checkpoint())
	}
	b = say("b&epoch=%d&yield=true", b.Epoch)
	writeAll("second")
	doneA, doneB := read(a), read(b)
	stranger := say("b&epoch=%d&done=%d&yield=true", a.Epoch, doneB) // That is not its epoch.
	twin := say("a")
	for name, other := range map[string]assignment{"b": stranger, "a": twin} {
		if len(other.Owns) != 0 || other.Epoch <= b.Epoch {
			t.Fatalf("a second worker with the id %s got %+v, beside %+v and %+v", name, other, a, b)
		}
		say("%s&epoch=%d&leave=true", name, other.Epoch)
	}
	say("b&leave=true") // It may be a twin's.
	say("a&epoch=%d&done=%d&leave=true", a.Epoch, doneA)
	if len(a.Owns) != 32 || len(b.Owns) != 32 || checkpoint() != done {
		t.Fatalf("the workers have %v and %v, and the group is at %d", a.Owns, b.Owns, checkpoint())
	}
	b = say("b&epoch=%d&done=%d&yield=true", b.Epoch, doneB)
	writeAll("third")
	if read(b); checkpoint() != doneA || len(had) != 200 {
		t.Errorf("the group is at %d, and has had %d keys", checkpoint(), len(had))
	}
	for key, values := range had {
		if !slices.Equal(values, []string{"row", "first", "second", "third"}) {
			t.Fatalf("%s has had %v", key, values)
		}
	}

	s.call(s.capture, "POST /v1/groups/eta/report?prefix=bid/&worker=c").names(409, "same keys")
	s.call(s.capture, report+"c&parts=2").names(409, "same keys")
	s.call(s.capture, report+"c&separator=:").names(400, "parts")
	s.call(s.capture, report+"c&partition=0/2").names(400, "partition")
	s.call(s.capture, report+"b&epoch=%d&done=%d", b.Epoch, s.now()+3_600_000<<18).names(400, "ahead")
	s.call(s.capture, "GET /v1/feed?prefix=load/&consumer=eta").is(409)
	before := checkpoint()
	if s.call(s.capture, `POST /v1/consumers/eta/ack {"ts":"%d"}`, s.now()).names(409, "through the worker"); checkpoint() != before {
		t.Error("a plain acknowledgement has moved every worker's slots")
	}
	s.call(s.capture, "GET /v1/feed?from=1&slots=!").names(400, "slots")

	feed := must(client.New(client.Config{Addresses: s.CaptureAddrs()}))
	defer feed.Close()
	w := must(feed.Join(s.context(), client.Group{Name: "eta", Keys: client.Keys{Prefix: []byte("load/")}, IfNew: client.BeginNow}, client.WorkerOptions{}))
	defer w.Close()
	s.must(feed.DeleteConsumer(s.context(), "eta"))
	for _, err := range w.Batches(s.context()) {
		if refused, _ := errors.AsType[*client.RefusedError](err); err != nil && (refused == nil || refused.Code != "consumer_unknown") {
			t.Errorf("a worker of a deleted group got %v", err)
		}
	}
	s.call(s.capture, "GET /v1/consumers/eta").is(404)

	// A late copy of a first report would make the group begin now, and its next workers would never get the snapshot that they ask for.
	const late = "POST /v1/groups/eta/report?prefix=load/&if_new=now&worker=late"
	s.call(s.capture, late).names(409, "count of deletions")
	s.call(s.capture, late+"&deletions=0").names(409, "count of deletions")
	s.call(s.capture, "GET /v1/consumers/eta").is(404)
	s.call(s.capture, "POST /v1/groups/eta.sibling/report?if_new=now&worker=first").is(200)
	anew := must(feed.Join(s.context(), client.Group{Name: "eta", Keys: client.Keys{Prefix: []byte("load/")}, IfNew: client.BeginNow}, client.WorkerOptions{}))
	defer anew.Close()
	s.call(s.capture, "POST /v1/groups/eta/report?prefix=load/&worker=second").is(200)
}
