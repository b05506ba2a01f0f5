package conformance

import (
	"fmt"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestANameAloneDoesNotResumeARollingSnapshot(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	feed := must(client.New(client.Config{Addresses: s.CaptureAddrs(), GiveUpAfter: time.Minute}))
	defer feed.Close()
	byName := func() reply { return s.call(s.capture, "GET /v1/feed?consumer=mirror&until=%d", s.now()) }
	s.commit("load/1", "booked", "load/2", "booked")

	first := must(feed.Read(t.Context(), client.Options{Consumer: "mirror", Rolling: true}))
	var at *pb.FeedResume
	for at == nil {
		if b := must(first.Next(s.context())); b.Progress != nil {
			at = pb.ParseResume(b.Progress.Resume)
		}
	}
	first.Close()
	byName().names(409, "began a snapshot")

	// That raises the count of deletions for all of the family, and the resumed request still names the old one.
	s.must(feed.Ack(t.Context(), "mirror.old", first.From()))
	s.rangefeed(0, "consumer", "delete", "mirror.old")

	// This is where a longer snapshot would be after a turn that has swept nothing.
	s.commit("load/1", "delivered")
	at.Until, at.Next = uint64(s.now()), nil
	second := must(feed.Read(t.Context(), client.Options{Consumer: "mirror", Rolling: true, From: new(first.From()), SnapshotResume: at.Text()}))
	defer second.Close()
	for partial, lastAsked := 0, client.Timestamp(0); ; {
		c := must(second.Next(s.context())).Checkpoint
		if c == nil {
			continue
		}
		s.must(feed.Ack(t.Context(), "mirror", c.TS))
		if !c.Partial {
			if partial == 0 {
				t.Fatal("no checkpoint was partial")
			} else if c.TS < lastAsked { // That snapshot has not been read.
				continue
			}
			break
		}
		partial++
		byName().names(409, "began a snapshot")
		s.rangefeed(0, "consumer", "delete", "mirror")
		s.must(feed.Ack(t.Context(), "mirror", c.TS))
		byName().names(409, "began a snapshot")
		must(feed.Read(t.Context(), client.Options{Consumer: "mirror", From: &c.TS})).Close()
		must(feed.Read(t.Context(), client.Options{Consumer: "mirror", Rolling: true, Until: &c.TS})).Close()
		lastAsked = client.Timestamp(s.now())
	}
	must(feed.Read(t.Context(), client.Options{Consumer: "mirror"})).Close()
}

func TestAnOldNameAloneResumesOnlyOnceItHasAcknowledgedItsNewSnapshot(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	feed := must(client.New(client.Config{Addresses: s.CaptureAddrs(), GiveUpAfter: time.Minute}))
	defer feed.Close()
	other := must(client.New(client.Config{Addresses: s.CaptureAddrs(), GiveUpAfter: time.Minute})) // It would hold some acknowledgements back.
	defer other.Close()
	s.commit("load/1", "booked")
	at := client.Timestamp(s.now())
	s.must(feed.Ack(t.Context(), "mirror", at))
	refused := func() {
		t.Helper()
		s.call(s.capture, "GET /v1/feed?consumer=mirror&until=%d", s.now()).names(409, "began a snapshot")
	}
	for _, rolling := range []bool{true, false} {
		late := client.Timestamp(s.now())
		o := client.Options{Consumer: "mirror", Snapshot: true, Rolling: rolling, Until: &late}
		must(other.Read(t.Context(), o)).Close()
		refused()
		for _, earlier := range []client.Timestamp{at, late} { // The second time, these carry the proof of the first snapshot.
			s.must(feed.Ack(t.Context(), "mirror", earlier))
			refused()
		}
		at = late
		whole := readWhole(s, must(feed.Read(t.Context(), o)))
		refused()
		if rolling {
			s.must(feed.Ack(t.Context(), "mirror", whole.TS))
		} else {
			s.call(s.capture, `POST /v1/consumers/mirror/ack {"ts":"%d","history":%q}`, whole.TS, whole.History).is(200)
		}
		must(feed.Read(t.Context(), client.Options{Consumer: "mirror"})).Close()
	}
}

func TestAcknowledgingTheReadersCheckpointAmidASnapshotDoesNotLetANewNameResume(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	feed := must(client.New(client.Config{Addresses: s.CaptureAddrs(), GiveUpAfter: time.Minute}))
	defer feed.Close()
	s.commit("load/1", "booked", "load/2", "booked", "load/3", "booked")
	for name, rolling := range map[string]bool{"plain": false, "rolling": true} {
		at := client.Timestamp(s.now())
		byName := func() reply { return s.call(s.capture, "GET /v1/feed?consumer=%s&until=%d", name, at) }
		r := must(feed.Read(t.Context(), client.Options{Consumer: name, Snapshot: true, Rolling: rolling, From: &at, Until: &at}))
		rows := 0
		for _, err := range r.Changes(s.context()) {
			s.must(err)
			rows++
			s.must(feed.Ack(t.Context(), name, r.Checkpoint()))
			byName().names(409, "began a snapshot")
		}
		r.Close()
		if rows != 3 {
			t.Fatalf("the %s snapshot had %d rows, want 3", name, rows)
		}
		s.must(feed.Ack(t.Context(), name, r.Checkpoint()))
		must(feed.Read(t.Context(), client.Options{Consumer: name})).Close()
	}
}

func TestAcknowledgingAmidAReloadDoesNotLetAPassedNameResume(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	feed := must(client.New(client.Config{Addresses: s.CaptureAddrs(), GiveUpAfter: time.Minute}))
	defer feed.Close()
	s.must(feed.Ack(t.Context(), "mirror", client.Timestamp(s.now())))
	s.commit("load/1", "booked")
	s.rangefeed(0, "gc", "--force", "--horizon", fmt.Sprint(s.now()))

	r := must(feed.Read(t.Context(), client.Options{Consumer: "mirror", Snapshot: true}))
	s.must(feed.Ack(t.Context(), "mirror", r.Checkpoint()))
	s.call(s.capture, "GET /v1/feed?consumer=mirror&until=%d", s.now()).is(410)
	s.must(feed.Ack(t.Context(), "mirror", readWhole(s, r).TS))
	must(feed.Read(t.Context(), client.Options{Consumer: "mirror"})).Close()
}

func TestANameThatIsDeletedAmidItsSnapshotIsCreatedAgainByAnAcknowledgement(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	feed := must(client.New(client.Config{Addresses: s.CaptureAddrs(), GiveUpAfter: time.Minute}))
	defer feed.Close()
	at := client.Timestamp(s.commit("load/1", "booked")[0].TS)
	must(feed.Read(t.Context(), client.Options{Consumer: "search", Snapshot: true, From: &at})).Close()
	s.must(feed.DeleteConsumer(t.Context(), "search"))
	s.must(feed.Ack(t.Context(), "search", at))
	if got, err := feed.Consumer(t.Context(), "search"); err != nil || got.TS != at {
		t.Errorf("it has acknowledged %s, and is at %s: %v", at, got.TS, err)
	}
}

// readWhole returns the checkpoint that ends a snapshot.
func readWhole(s site, snapshot *client.Reader) *client.Checkpoint {
	defer snapshot.Close()
	for {
		if c := must(snapshot.Next(s.context())).Checkpoint; c != nil && !c.Partial {
			return c
		}
	}
}
