package backup

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestAStoppedConsumerKeepsOnlyItsOwnHistoryThroughRestartsAndASwitchover(t *testing.T) {
	t.Parallel()
	brief := cluster.Config{Args: map[cluster.Role][]string{cluster.Control: {"--gc-ttl=2s"}}}
	// The standby's first retention must outlast the loading of its backup.
	p, ctx := pair{primary: start(t, brief), standby: start(t, cluster.Config{}), dir: t.TempDir()}, t.Context()
	s, rates, loads := p.primary, client.Keys{Prefix: []byte("rate/")}, client.Keys{Prefix: []byte("load/")}
	write := func() client.Timestamp {
		for i := range 5 {
			s.begin("kv", "put", "rate/1", fmt.Sprint(i)).succeeds()
			s.begin("kv", "put", "load/1", fmt.Sprint(i)).succeeds()
		}
		return s.now()
	}
	s.begin("range", "split", "load/", "rate/").succeeds()
	s.begin("consumer", "ack", "setup", "now").succeeds()
	write()
	p.documented("backup").succeeds()
	_, follower := p.documented("sink backup"), p.documented("standby")
	from := s.now()
	_, history, err := read(ctx, s.feed, client.Options{Keys: rates, Consumer: "rates", From: &from, Until: &from})
	must(t, err, s.feed.Ack(ctx, "rates", from))
	until := write()
	own := client.Options{Keys: rates, Consumer: "rates", Until: &until, Before: true}
	want, _, err := read(ctx, s.feed, own)
	must(t, err)
	s.begin("consumer", "delete", "setup").succeeds()

	passed := func(s *site) {
		s.awaitStatus("the horizon to pass the other keys", func(status *client.ClusterStatus) bool { return status.UnheldHorizon > until })
	}
	check := func(s *site, when string) {
		t.Helper()
		passed(s)
		if got, _, err := read(ctx, s.feed, own); err != nil || !bytes.Equal(got, want) || len(want) == 0 {
			t.Fatalf("%s, the consumer gets %q and %v, want %q", when, got, err, want)
		}
		_, _, err := read(ctx, s.feed, client.Options{Keys: rates, From: &from, History: history, Until: &from, Snapshot: true})
		sum, auditErr := s.feed.Audit(ctx, from, until, rates)
		if must(t, err, auditErr); sum.Count != 5 {
			t.Errorf("%s, an audit counts %d changes", when, sum.Count)
		}
		for _, keys := range []client.Keys{loads, {}} {
			_, _, err := read(ctx, s.feed, client.Options{Keys: keys, From: &from, Until: &until})
			if old, ok := errors.AsType[*client.ResumeTooOldError](err); !ok || old.Horizon <= until {
				t.Errorf("%s, a reader of %q gets %v", when, keys.Prefix, err)
			}
		}
		s.begin("gc", "--horizon", until.String()).fails(1, "rates")
	}
	check(s, "at first")
	p.documented("backup").succeeds() // The standby learns of the consumers from it.
	s.begin("range", "merge", "load/").succeeds()
	s.begin("range", "split", "rate/1").succeeds()
	s.crashAndRestart()
	check(s, "after a merge, a split and a restart")

	p.standby.awaitReached(s.now())
	p.standby.Controls[0].Kill()
	p.standby.Controls[0].Args = append(p.standby.Controls[0].Args, "--gc-ttl=2s")
	must(t, p.standby.Start())
	passed(p.standby)
	p.documented("demote").succeeds()
	p.documented("promote").succeeds()
	follower.succeeds()
	s = p.standby
	check(s, "after a switchover")

	s.begin("gc", "--horizon", until.String(), "--force").succeeds()
	if _, _, err := read(ctx, s.feed, own); !errors.As(err, new(*client.ResumeTooOldError)) {
		t.Errorf("after force, the consumer gets %v", err)
	}
}
