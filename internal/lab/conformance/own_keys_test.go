package conformance

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/version"
)

func TestAConsumerAndAGroupHoldOnlyTheirOwnKeysOnceTheUpgradeIsFinal(t *testing.T) {
	previous := clustertest.PreviousBinary(t)
	s := startSite(t, cluster.Config{
		Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--gc-ttl=2s"}}, Customize: func(n *cluster.Node) { n.Binary = previous },
	})
	admin := s.admin(s.ControlAddrs()...)
	s.feed("prefix=rate/&consumer=rates&if_new=now")
	rate := s.commit("rate/1", "a")
	for _, n := range s.Nodes() {
		n.Stop()
		n.Binary = ""
	}
	s.must(s.Start())
	s.must(s.WaitReady(s.context()))
	s.same(s.feed("prefix=rate/&consumer=rates").past(rate[0].TS), rate)
	var held *client.ClusterStatus
	s.eventually("the horizon has come to the hold", func() bool {
		held, _ = admin.Status(s.context())
		return held != nil && held.Horizon == held.Consumers[0].Checkpoint && held.Now.Sub(held.Horizon) > 5*time.Second
	})
	if held.UnheldHorizon != 0 {
		t.Fatal("keys are spared while a node may go back to a release that knows nothing of that")
	}

	s.eventually("the upgrade is final", func() bool { return admin.FinalizeUpgrade(s.context(), uint32(version.Latest)) == nil })
	s.eventually("a group has begun", func() bool {
		return s.call(s.capture, "POST /v1/groups/eta/report?prefix=eta/&worker=a&if_new=%d", held.Horizon).status == 200
	})
	eta := s.commit("eta/1", "b")
	s.feed("prefix=rate/&consumer=rates")
	s.eventually("the other keys' history is given up", func() bool {
		return s.request(s.capture, fmt.Sprintf("GET /v1/feed?prefix=load/&from=%d&until=%[1]d", eta[0].TS), "").StatusCode == http.StatusGone
	})
	s.same(s.feed("prefix=rate/&consumer=rates").past(rate[0].TS), rate)
	s.same(s.feed("prefix=eta/&from=%d", held.Horizon).past(eta[0].TS), eta)
	s.call(s.capture, "POST /v1/groups/eta/report?prefix=eta/&worker=b").is(200)
}

func TestManyReadersOfOnePrefixEachGetAllItsChanges(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	feed := must(client.New(client.Config{Addresses: s.CaptureAddrs()}))
	defer feed.Close()
	var readers []*client.Reader
	for range 8 {
		r := must(feed.Read(s.context(), client.Options{Keys: client.Keys{Prefix: []byte("load/")}}))
		defer r.Close()
		readers = append(readers, r)
	}
	for i := range 40 {
		value := strings.Repeat(fmt.Sprint(i), 1+i*i*30) // The last are larger than a batch.
		committed := s.commit("load/1", value, "rate/1", "other")[0].TS
		for _, r := range readers[:1+i%len(readers)] { // The others fall behind.
			for newest := ""; newest != value; {
				for c := range must(r.Next(s.context())).All() {
					if newest = string(c.Value); string(c.Key) != "load/1" || ts(c.TS) > committed {
						t.Fatalf("got %q at %s", c.Key, c.TS)
					}
				}
			}
		}
	}
}

func TestAStoppedConsumersHistoryOutlivesTheLossOfControl(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--gc-ttl=2s"}}})
	at := s.feed("prefix=rate/&consumer=rates&if_new=now").position(s.commit("rate/1", "a"))
	missed := slices.Concat(s.commit("rate/1", "b"), s.commit("rate/1", "c"))
	s.eventually("a store has given up the other keys' history", func() bool {
		_, err := s.db.GetSnapshot(uint64(missed[1].TS)).Get(s.context(), []byte("load/1"))
		return strings.Contains(fmt.Sprint(err), "below the garbage-collection horizon")
	})
	s.Stop()
	s.rebuildControl()
	s.restart(nil, intact)
	s.same(s.feed("prefix=rate/&consumer=rates&from=%d&accept_loss=%s", at.TS, s.fullStatus().Losses[0].ID).past(missed[1].TS), missed)
	s.call(s.capture, "GET /v1/feed?prefix=load/&from=%d", at.TS).is(410)
}
