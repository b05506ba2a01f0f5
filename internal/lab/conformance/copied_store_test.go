package conformance

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
	"github.com/rangefeed/rangefeed/internal/timeline"
)

// awaitAcceptable waits until status advises to accept a copy, and all the stores but the lost one have answered it.
func (s site) awaitAcceptable(id string) {
	s.Helper()
	s.says("rangefeed store accept-copy", "status")
	s.eventually("the copy waits for one store", func() bool {
		return slices.ContainsFunc(s.fullStatus().Stores, func(store client.StoreStatus) bool {
			return fmt.Sprint(store.ID) == id && len(store.WaitsFor) == 1
		})
	})
}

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

	s.awaitAcceptable(id)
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

// The third store answers its peers and control, so the checkpoint goes on, but its link is too narrow to bring it the commit.
func TestAnAcceptedCopyLosesNoSettledCommitInSilence(t *testing.T) {
	acceptCopyBesideALaggingStore(t, false)
}

func TestAnAcceptedCopyOfAStoreThatDiedFirstLosesNoSettledCommitInSilence(t *testing.T) {
	acceptCopyBesideALaggingStore(t, true)
}

func acceptCopyBesideALaggingStore(t *testing.T, diesFirst bool) {
	s, rig := startRiggedSite(t, cluster.Config{Captures: 1})
	lost, copied, lagging := s.Stores[0], s.Stores[1], s.Stores[2]
	s.putOn("invoice/1", lost, copied, lagging)
	id, open := fmt.Sprint(s.storeID(copied)), s.feed("prefix=invoice/")
	kept := s.commit("invoice/1", "a")
	_, sound := open.upTo(func(e event) bool { return e.Type == "checkpoint" && e.TS >= kept[0].TS })
	open.upTo(func(e event) bool {
		return e.Type == "checkpoint" && ts(must(timeline.Parse(e.History)).Settled) >= sound.TS
	})

	hear := rig.Apply(fault.Rule{From: []string{copied.Name}, To: []string{s.Controls[0].Name, lagging.Name}, Cut: true, Reset: true})
	widen := rig.Apply(fault.Rule{From: []string{lost.Name}, To: []string{lagging.Name}, BytesPerSec: 100_000, Reset: true})
	copied.Pause()
	putBack := s.copyFiles(copied)
	copied.Resume()
	filler := make([]byte, 256<<10)
	for i := range 16 {
		_, _ = rand.Read(filler)
		s.commit(fmt.Sprint("load/", i), string(filler))
	}
	commit := s.commit("invoice/1", "b")[0].TS
	if diesFirst {
		copied.Kill()
	}
	_, beyond := open.upTo(func(e event) bool { // The commit may be settled only once the third store has it.
		return time.Since(commit.time()) > 25*time.Second || e.Type == "checkpoint" && ts(must(timeline.Parse(e.History)).Settled) > commit
	})
	each([]*cluster.Node{lost, copied, lagging}, (*cluster.Node).Kill)
	hear()
	widen()
	s.must(errors.Join(os.RemoveAll(lost.Dir), putBack(copied), s.Start()))

	s.awaitAcceptable(id)
	losses := s.decide("store", "accept-copy", id).Losses
	if strings.TrimSpace(string(s.rangefeed(0, "kv", "get", "invoice/1"))) == "b" {
		kept = append(kept, change(commit, "invoice/1", "b"))
	} else if len(losses) != 1 || commit <= ts(losses[0].From) {
		t.Errorf("the commit at %d is gone, and the declared losses are %+v", commit, losses)
	} else if beyond.Type == "checkpoint" && beyond.TS >= commit {
		if status, body := s.resume(beyond, "prefix=invoice/&"+s.acceptingLosses()); status == 200 {
			t.Error("a position beyond the lost commit is accepted")
		} else if status != 409 && status != 410 {
			t.Errorf("a position beyond the lost commit got %d %s", status, body)
		}
	}
	if status, body := s.resume(sound, "prefix=invoice/&"+s.acceptingLosses()); status != 200 {
		t.Errorf("a position from before the trouble got %d %s", status, body)
	}
	s.feed("prefix=invoice/&from=%d&until=%d&%s", kept[0].TS-1, commit, s.acceptingLosses()).ends(commit, kept)
}

// The range of the ids keeps its quorum, so a request's id outlives its write.
func TestAnAcceptedCopyConfirmsNoRequestAndNoPositionThatItHasLost(t *testing.T) {
	const request = `{"id":"1","put":[{"key":"invoice/1","value":"b"}]}`
	s, rig := startRiggedSite(t, cluster.Config{Stores: 5, Captures: 1})
	lost, copied, ignorant := s.Stores[0], s.Stores[1], s.Stores[2]
	s.call(s.control, `POST /v1/ranges/split {"keys":["m"]}`).is(200)
	s.putOn("invoice/1", lost, copied, ignorant)
	s.putOn("m", s.Stores[3], s.Stores[4], ignorant)
	id, open := fmt.Sprint(s.storeID(copied)), s.feed("")
	open.past(s.commit("invoice/1", "a")[0].TS)

	hear := rig.Apply(fault.Rule{From: []string{copied.Name}, To: []string{s.Controls[0].Name, s.Stores[3].Name, s.Stores[4].Name}, Cut: true, Reset: true})
	ignorant.Kill()
	copied.Pause()
	putBack := s.copyFiles(copied)
	copied.Resume()
	position := open.position([]event{{TS: committedAt(s.call(s.capture, "POST /v1/txn "+request))}})
	each([]*cluster.Node{lost, copied}, (*cluster.Node).Kill)
	hear()
	s.must(errors.Join(os.RemoveAll(lost.Dir), putBack(copied), s.Start()))

	s.awaitAcceptable(id)
	s.decide("store", "accept-copy", id)
	s.holds("invoice/1", "a")
	s.refuses(position, s.acceptingLosses())
	var status int
	s.eventually("the repeat is answered", func() bool {
		status = s.request(s.capture, "POST /v1/txn", request).StatusCode
		return status != 503
	})
	if status != 504 {
		t.Errorf("a request whose write is gone got %d", status)
	}
}

// Only the third store has heard the count that shows the copy to be old, and the two are out of touch.
func TestACopyIsNotAcceptedBeforeTheThirdStoreHasAnsweredIt(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Captures: 1})
	lost, copied, third := s.Stores[0], s.Stores[1], s.Stores[2]
	s.putOn("invoice/1", lost, copied, third)
	id, lostID := s.storeID(copied), s.storeID(lost)
	s.commit("invoice/1", "a")

	hear := rig.Apply(fault.Rule{From: []string{copied.Name, third.Name}, To: []string{s.Controls[0].Name}, Cut: true, Reset: true})
	copied.Pause()
	putBack := s.copyFiles(copied)
	s.commit("invoice/1", "b") // So the third store has it.
	copied.Resume()
	time.Sleep(2 * time.Second) // Without this the third store may take the copy, which the test allows too.
	part := rig.Apply(fault.Rule{From: []string{copied.Name}, To: []string{third.Name}, Cut: true, Reset: true})
	each([]*cluster.Node{lost, copied}, (*cluster.Node).Kill)
	hear()
	s.must(errors.Join(os.RemoveAll(lost.Dir), putBack(copied), s.Start()))

	retired := func() bool { return strings.Contains(copied.LogTail(), "set this store's data aside") }
	accept := func() (string, error) {
		said, err := s.command("store", "accept-copy", fmt.Sprint(id)).CombinedOutput()
		return string(said), err
	}
	s.eventually("the copy is refused", func() bool {
		said, err := accept()
		if err == nil {
			t.Fatalf("it was accepted: %s", said)
		}
		return retired() || strings.Contains(said, "has yet to answer the copy")
	})
	if losses := s.fullStatus().Losses; len(losses) > 0 {
		t.Fatalf("the refusal has declared %v", losses)
	}
	part()
	s.eventually("a command of the advice is taken", func() bool {
		if retired() {
			return s.command("recover", "ranges", "--lost", fmt.Sprintf("%d,%d", lostID, id), "--confirm").Run() == nil
		}
		_, err := accept()
		return err == nil
	})
	s.holds("invoice/1", "b")
	s.commit("invoice/1", "c")
}
