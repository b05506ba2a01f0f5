package conformance

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/faultseam"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// Each start of the oracle puts timestamps up to a second ahead of the clock.
func TestABatchUntilAMomentAgoHasEarlierCommitsThoughTheOracleIsAhead(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	feed := must(client.New(client.Config{Addresses: s.CaptureAddrs()}))
	defer feed.Close()
	from := fmt.Sprint(s.now())
	s.Controls[0].Kill()
	s.must(s.Controls[0].Start())
	s.must(s.WaitReady(s.context()))
	committed := s.commit("invoice/1", "a")[0].TS
	s.eventually("the commit is over a millisecond old", s.after(committed, 2*time.Millisecond))

	if out := s.rangefeed(0, "tail", "--from", from, "--until", "-1ms"); !strings.Contains(string(out), "invoice/1") {
		t.Errorf("tail has printed %q", out)
	}
	s.rangefeed(0, "sink", "parquet", "--name", "warehouse", "--to", t.TempDir(), "--from", from, "--until", "-1ms")
	if sinks := must(feed.Consumers(s.context())); len(sinks) != 1 || sinks[0].TS < client.Timestamp(committed) {
		t.Errorf("the commit is at %d, and the sink has stored %+v", committed, sinks)
	}
}

func TestATimeAgoLeavesNothingOutWhicheverClockIsAhead(t *testing.T) {
	t.Parallel()
	for name, lead := range map[string]time.Duration{"the cluster's": time.Hour, "this machine's": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			clocks := filepath.Join(t.TempDir(), "clocks")
			if err := (faultseam.Settings{ClockOffset: lead}).Save(clocks); err != nil {
				t.Fatal(err)
			}
			s := startSite(t, cluster.Config{Captures: 1, Customize: func(n *cluster.Node) { n.Env = append(n.Env, faultseam.Env+"="+clocks) }})
			feed := must(client.New(client.Config{Addresses: s.CaptureAddrs()}))
			defer feed.Close()
			before := fmt.Sprint(s.now())
			committed := s.commit("invoice/1", "a")[0].TS
			s.eventually("the commit is over a millisecond old", s.after(committed, 2*time.Millisecond))
			interval := []string{"--from", before, "--until", "-1ms"}
			if lead < 0 {
				interval = []string{"--from", "-30m", "--until", fmt.Sprint(committed)}
			}

			s.rangefeed(0, "gc", "--horizon", "-1h", "--force")
			if out := s.rangefeed(0, append([]string{"tail"}, interval...)...); !strings.Contains(string(out), "invoice/1") {
				t.Errorf("tail has printed %q", out)
			}
			if out := s.rangefeed(0, append([]string{"audit"}, interval...)...); !strings.HasPrefix(string(out), "count=1 ") {
				t.Errorf("audit has printed %q", out)
			}
			for _, sink := range []string{"parquet", "backup"} {
				s.rangefeed(0, append([]string{"sink", sink, "--name", sink, "--to", t.TempDir()}, interval...)...)
				if stored := must(feed.Consumer(s.context(), sink)).TS; stored < client.Timestamp(committed) {
					t.Errorf("the commit is at %d, and sink %s has stored %d", committed, sink, stored)
				}
			}
			for _, verb := range [][]string{{"tail"}, {"audit"}, {"sink", "parquet", "--name", "backwards", "--to", t.TempDir()}} {
				s.rangefeed(2, append(verb, "--from", "-1ms", "--until", "-3h")...)
			}
		})
	}
}
