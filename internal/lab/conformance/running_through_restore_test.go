package conformance

import (
	"errors"
	"slices"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestShardsThatAreLeftRunningThroughARestoreStillMergeFeeds(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 2, Shards: 2})
	open := s.feed("")
	open.past(s.commit("invoice/1", "a")[0].TS)
	saved := slices.Concat(s.Stores, s.Controls)
	each(saved, (*cluster.Node).Kill)
	each(saved, func(n *cluster.Node) { s.must(s.copyFiles(n)(n)) })
	s.must(s.Start())
	s.decide("restore", "--copied")
	if e := open.await("error"); e.Code != "data_lost" {
		t.Errorf("a merged feed of the original ended with %+v", e)
	}
	feed, changes := s.feed(""), s.commit("invoice/2", "b")
	s.same(feed.past(changes[0].TS), changes)
}

// It must learn what a client that is started afresh would, since only one of the two errors calls for a reload.
func TestAGoClientThatIsLeftRunningThroughARestoreLearnsWhetherItMustReload(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	running, err := client.New(client.Config{Addresses: s.CaptureAddrs()})
	s.must(err)
	defer running.Close()
	_, err = running.Shards(s.context())
	s.must(err)
	kept := s.feed("").position(s.commit("invoice/1", "a"))
	s.Stop()
	putBack := s.copyFiles(s.Nodes()...)
	s.restart(nil, intact)
	lost := s.feed("").position(s.commit("invoice/2", "b"))
	s.startCopies(putBack, s.Nodes())
	losses := s.decide("restore", "--copied").Losses

	_, resumed := running.Read(s.context(), client.Options{From: new(client.Timestamp(kept.TS)), History: kept.History})
	for _, err := range []error{resumed, running.Ack(s.context(), "billing", client.Timestamp(kept.TS))} {
		if e, ok := errors.AsType[*client.DataLostError](err); !ok || !slices.Equal(e.Losses, losses) {
			t.Errorf("with a position that the backup holds, it got %v", err)
		}
	}
	_, err = running.Read(s.context(), client.Options{From: new(client.Timestamp(lost.TS)), History: lost.History})
	if !errors.As(err, new(*client.HistoryDivergedError)) {
		t.Errorf("with a position from after the backup, it got %v", err)
	}
}
