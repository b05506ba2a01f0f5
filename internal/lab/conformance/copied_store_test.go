package conformance

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
)

// Only two stores have a commit. One is lost, and the other, whose counts control has not heard, returns as an older copy.
func TestACopiedStoreAndALostOneLoseNoCommitInSilence(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Captures: 1})
	open := s.feed("prefix=load/")
	open.past(s.commit("invoice/1", "a")[0].TS)
	leader := s.rangeOf("invoice/1").Leader
	i := slices.IndexFunc(s.Stores, func(n *cluster.Node) bool { return s.storeID(n) == leader })
	lost, copied, ignorant := s.Stores[i], s.Stores[(i+1)%3], s.Stores[(i+2)%3]
	id := fmt.Sprint(s.storeID(copied))
	s.rangefeed(1, "store", "accept-copy", id)

	lift := rig.Apply(fault.Rule{From: []string{copied.Name}, To: []string{s.Controls[0].Name}, Cut: true, Reset: true})
	ignorant.Kill()
	copied.Pause()
	putBack := s.copyFiles(copied)
	copied.Resume()
	commit := client.Timestamp(s.commit("invoice/1", "b")[0].TS)
	each([]*cluster.Node{lost, copied}, (*cluster.Node).Kill)
	lift()
	s.must(errors.Join(os.RemoveAll(lost.Dir), putBack(copied), s.Start()))

	s.says("rangefeed store accept-copy", "status")
	if read, err := s.command("kv", "scan", "--timeout=4s").CombinedOutput(); err == nil {
		t.Fatalf("no disk has the last commit, and a scan gives %q", read)
	}
	losses := s.decide("store", "accept-copy", id).Losses
	if len(losses) != 1 || commit <= losses[0].From || commit > losses[0].Until {
		t.Fatalf("the commit at %d is gone, and the declared losses are %+v", commit, losses)
	}
	s.holds("invoice/1", "a")
	if e := open.await("error"); e.Code != "data_lost" {
		t.Errorf("a feed that stayed open ended with %+v", e)
	}
}
