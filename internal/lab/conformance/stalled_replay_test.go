//go:build integration

package conformance

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// A control node that has lost the other two may have been left behind when they and the stores were restored.
func TestAReplayWaitsWhileItsNodeHearsOnlyAControlNodeWithoutAQuorum(t *testing.T) {
	s := startSite(t, cluster.Config{Controls: 3, Captures: 1})
	feed, last := s.stalledReplay()
	each(s.Controls[1:], (*cluster.Node).Pause) // After a kill they might begin a timeline, which may close the feed.
	time.Sleep(8 * time.Second)                 // Far longer than a feed goes on without word from control.
	heartbeats := 0
	feed.upTo(func(e event) bool {
		if e.Type == "change" && e.TS == last {
			s.Fatal("the feed went on to its end")
		}
		if heartbeats++; e.Type != "heartbeat" {
			heartbeats = 0
		}
		return heartbeats == 3
	})
	each(s.Controls[1:], (*cluster.Node).Resume)
	feed.upTo(func(e event) bool { return e.Type == "change" && e.TS == last })
}

func TestAFeedThatIsOpenDuringARestoreSendsNothingMoreOfWhatWasLost(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	backup := s.backUpFrozen()
	feed, lost := s.stalledReplay()
	restored := slices.Concat(s.Controls, s.Stores)
	each(restored, (*cluster.Node).Kill)
	for _, n := range restored {
		s.must(n.Restore(backup))
	}
	heartbeats := 0
	feed.upTo(func(e event) bool {
		if e.Type == "change" && e.TS == lost {
			s.Fatal("the feed sent a change that the restored disks do not have")
		}
		if e.Type == "heartbeat" {
			heartbeats++
		}
		return heartbeats == 5
	})
}

// stalledReplay returns a feed that has not been read, and the timestamp of its last change.
// That is in capture's log, behind more than the feed's socket holds.
func (s site) stalledReplay() (feed *stream, last ts) {
	from := s.now()
	for i := range 64 {
		s.commit(fmt.Sprint("load/", i), strings.Repeat("v", 512<<10))
	}
	last = s.commit("invoice/1", "1450")[0].TS
	s.feed("prefix=invoice/&from=%d", from).past(last)
	return s.feed("from=%d", from), last
}
