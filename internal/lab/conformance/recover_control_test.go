package conformance

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// emptyControl kills every node, and starts them again with a control that waits to be rebuilt.
func (s *site) emptyControl() {
	each(s.Nodes(), (*cluster.Node).Kill)
	for _, n := range s.Controls {
		s.must(os.RemoveAll(n.Dir))
		n.Args = []string{"--recover"}
	}
	s.must(s.Start())
}

// rebuildControl has the cluster go on from whatever directories the stores have.
func (s *site) rebuildControl() {
	s.Helper()
	s.emptyControl()
	s.awaitOffers(len(s.Stores))
	s.decide("recover", "control", "--confirm")
}

func (s *site) awaitOffers(stores int) {
	s.Helper()
	admin := s.admin(s.ControlAddrs()...)
	s.eventually("the stores have offered their directories", func() bool {
		plan, err := admin.RecoverControl(s.context(), client.RecoverOptions{})
		return err == nil && len(plan.Stores) == stores
	})
}

// moveControls gives some control nodes' places to new ones, which have other addresses and have yet to be started.
func (s *site) moveControls(indexes ...int) {
	size := len(s.Controls)
	for _, i := range indexes {
		added := must(s.Add(cluster.Control))
		s.Controls[i] = added
	}
	s.Controls = s.Controls[:size]
	s.control = s.ControlAddrs()[0]
}

// One of the old control nodes is never stopped, and one store is lost too.
func TestControlIsRebuiltFromTheStoresAtNewAddresses(t *testing.T) {
	s := startSite(t, cluster.Config{Controls: 3, Stores: 4, Captures: 1})
	s.rangefeed(0, "range", "split", "invoice/5")
	early := s.feed("").position(s.commit("invoice/1", "a"))
	s.restart(s.Controls, intact) // The position is now of an earlier timeline.
	s.rangefeed(0, "range", "split", "invoice/7")
	second := s.commit("invoice/2", "b", "invoice/8", "c")
	late := s.feed("").position(second)
	s.rangefeed(0, "consumer", "ack", "billing", fmt.Sprint(early.TS))
	s.rangefeed(0, "gc", "--force", "--horizon", fmt.Sprint(early.TS))
	rangeIDs := func() (ids []uint64) {
		for _, r := range decode[struct{ Ranges []struct{ ID uint64 } }](s.call(s.control, "GET /v1/ranges")).Ranges {
			ids = append(ids, r.ID)
		}
		return ids
	}
	s.call(s.control, `POST /v1/recover/control {"confirm":false}`).names(409, "--recover")
	s.awaitLeave(s.admin(s.control))
	missing, missingID := s.Stores[3], fmt.Sprint(s.storeID(s.Stores[3]))
	before, oldIDs, old := s.fullStatus(), rangeIDs(), slices.Clone(s.Controls)
	t.Cleanup(old[2].Kill)

	each(old[:2], (*cluster.Node).Kill)
	s.moveControls(0, 1, 2)
	s.Stop()
	for _, n := range s.Nodes() {
		if n.Role == cluster.Control {
			n.Args = []string{"--recover"}
		}
		if n != missing {
			s.must(n.Start())
		}
	}
	s.awaitOffers(3)
	s.call(s.control, `POST /v1/recover/control {"confirm":true}`).names(409, "["+missingID+"]")
	if out := s.runSteps("Rebuild control", "LOST="+missingID); !strings.Contains(out, "--lost "+missingID+" --confirm") {
		t.Errorf("the plan does not name the missing store:\n%s", out)
	}
	s.call(s.control, `POST /v1/recover/control {"confirm":true}`).is(200)
	s.restart(nil, intact)

	after := s.fullStatus()
	if after.ParentID != before.ClusterID || after.Now <= before.Now || after.Horizon != before.Horizon || len(after.Losses) != 1 || after.ClusterVersion != before.ClusterVersion {
		t.Fatalf("the status was %+v, and is %+v", before, after)
	}
	s.rangefeed(0, "range", "split", "invoice/9")
	if ids := rangeIDs(); !slices.Equal(ids[:3], oldIDs) || ids[3] <= slices.Max(oldIDs)+4096 {
		t.Errorf("the ranges were %v, and are %v", oldIDs, ids)
	}
	third := s.commit("invoice/3", "d")
	s.call(s.capture, "GET /v1/feed?from=%d&history=%s", late.TS, late.History).names(409, after.Losses[0].ID)
	s.accepts(late, s.acceptingLosses())
	s.same(s.feed("from=%d&history=%s&%s", early.TS, early.History, s.acceptingLosses()).past(third[0].TS), slices.Concat(second, third))
	if resp := s.request(s.capture, "GET /v1/feed?consumer=billing&"+s.acceptingLosses(), ""); resp.StatusCode == http.StatusOK {
		t.Error("a name whose acknowledgement was lost has started at the present")
	}
	// A snapshot would leave out deletes. The refusal offers a beginning that misses nothing.
	refusal := s.call(s.capture, "GET /v1/feed?consumer=billing&if_new=snapshot&until=%d&%s", third[0].TS, s.acceptingLosses())
	refusal.names(409, fmt.Sprintf("if_new=%d,", early.TS))
	s.call(s.capture, "POST /v1/groups/eta/report?worker=1&if_new=snapshot").names(409, fmt.Sprintf("if_new=%d,", early.TS))
	s.same(s.feed("consumer=billing&if_new=%d&%s", early.TS, s.acceptingLosses()).past(third[0].TS), slices.Concat(second, third))
	if len(after.Consumers) != 1 || after.Consumers[0].Name != "recovered-consumers" {
		t.Errorf("history is held for %+v", after.Consumers)
	}
	s.eventually("the missing store has set its data aside", func() bool { return strings.Contains(string(must(os.ReadFile(missing.Log))), "data aside") })
}

func TestAControlNodeIsReplacedAtANewAddress(t *testing.T) {
	s := startSite(t, cluster.Config{Controls: 3, Captures: 1})
	s.rangefeed(0, "consumer", "ack", "billing", fmt.Sprint(s.now()))
	open, old := s.feed(""), s.Controls[2]
	before := s.backUpFrozen()
	t.Cleanup(old.Kill)
	oldLine := old.CommandLine()
	s.says("stop it first", "control", "replace", old.PeerListen, "127.0.0.1:9")
	old.Kill()
	for body, why := range map[string]string{
		fmt.Sprintf(`{"from":%q,"to":"127.0.0.1:9"}`, old.Listen):                    "not among the peer addresses",
		fmt.Sprintf(`{"from":%q,"to":%q}`, old.PeerListen, s.Controls[0].PeerListen): "already among",
	} {
		s.call(s.control, "POST /v1/control/replace %s", body).names(409, why)
	}
	s.call(s.control, `POST /v1/control/replace {"from":%q,"to":"nowhere"}`, old.PeerListen).names(400, "HOST:PORT")

	s.moveControls(2)
	added := s.Controls[2]
	s.runSteps("Replace a control node at a new address", "OLD="+old.PeerListen, "NEW="+added.PeerListen)
	s.call(s.control, `POST /v1/control/replace {"from":%q,"to":%q}`, old.PeerListen, added.PeerListen).is(200)
	s.must(errors.Join(added.Start(), added.WaitHealthy(s.context())))
	if out, err := s.command(oldLine...).CombinedOutput(); err == nil || !strings.Contains(string(out), "has been replaced") {
		t.Errorf("the old node came back with its disk, and ended with %v:\n%s", err, out)
	}
	for _, n := range s.Stores {
		s.followRunbook("Restart a node", n, "")
	}
	first := s.commit("invoice/1", "a")
	s.same(open.past(first[0].TS), first)
	s.restart(s.Captures, intact)
	s.awaitLeave(s.admin(s.ControlAddrs()...))

	// The new node is now needed for a quorum, and then to take in an empty one.
	s.Controls[0].Kill()
	s.commit("invoice/2", "b")
	s.restart(s.Controls[:1], func(n *cluster.Node) error { return os.RemoveAll(n.Dir) })
	s.awaitLeave(s.admin(s.ControlAddrs()...))
	// A disk from before the replacement starts with the command line from after it.
	s.restart(s.Controls[1:2], from(before))
	s.awaitLeave(s.admin(s.ControlAddrs()...))
	s.restart(s.Controls, intact)
	if st := s.fullStatus(); len(st.Consumers) != 1 || len(st.Losses) > 0 {
		t.Errorf("the status is %+v", st)
	}
	if retired := must(os.ReadDir(added.Dir)); slices.ContainsFunc(retired, func(e os.DirEntry) bool { return e.Name() == "retired" }) {
		t.Error("the new node did not recognize its own data")
	}
}

func TestARebuildRefusesAFileThatIsLaterThanItsStoresData(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.commit("load/1", "booked")
	old := s.backUpFrozen()
	lost := s.feed("").position(s.commit("load/1", "cancelled"))
	s.settles()
	each(s.Nodes(), (*cluster.Node).Kill)
	file := filepath.Join(s.Stores[0].Dir, uplink.MemoryFile)
	latest := must(os.ReadFile(file))
	for _, n := range s.Stores {
		s.must(n.Restore(old))
	}
	s.must(os.WriteFile(file, latest, 0o600))
	s.emptyControl()
	s.says("later than its data", "recover", "control")

	s.Stores[0].Kill()
	s.must(errors.Join(os.Remove(file), s.Stores[0].Start()))
	s.awaitOffers(len(s.Stores))
	s.decide("recover", "control", "--confirm")
	s.refuses(lost, s.acceptingLosses())
}

func TestARebuildDoesNotBelieveALaterFileOfAnEarlierRelease(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.commit("load/1", "booked")
	old := s.backUpFrozen()
	lost := s.feed("").position(s.commit("load/1", "cancelled"))
	s.settles()
	each(s.Nodes(), (*cluster.Node).Kill)
	latest := s.fileOfEarlierRelease(s.Stores[0])
	for _, n := range s.Stores {
		s.must(n.Restore(old))
	}
	file := filepath.Join(s.Stores[0].Dir, uplink.MemoryFile)
	s.must(os.WriteFile(file, latest, 0o600))
	s.emptyControl()
	s.awaitOffers(len(s.Stores))
	s.says("delete the file", "recover", "control", "--confirm")

	s.Stores[0].Kill()
	s.must(errors.Join(os.Remove(file), s.Stores[0].Start()))
	s.awaitOffers(len(s.Stores))
	s.decide("recover", "control", "--confirm")
	s.refuses(lost, s.acceptingLosses())
}

func TestARebuildTakesTheOperatorsWordForTheFilesOfAnEarlierRelease(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	kept := s.feed("").position(s.commit("load/1", "booked"))
	s.settles()
	s.Stop()
	for _, n := range s.Stores {
		s.must(os.WriteFile(filepath.Join(n.Dir, uplink.MemoryFile), s.fileOfEarlierRelease(n), 0o600))
	}
	s.emptyControl()
	s.awaitOffers(len(s.Stores))
	s.decide("recover", "control", "--confirm", "--files-checked")
	next := s.commit("load/1", "paid")
	s.same(s.feed("from=%d&history=%s&%s", kept.TS, kept.History, s.acceptingLosses()).past(next[0].TS), next)
}

// fileOfEarlierRelease returns a store's file as d2c6d7c4 would have written it.
func (s *site) fileOfEarlierRelease(store *cluster.Node) []byte {
	file, memory := must(os.ReadFile(filepath.Join(store.Dir, uplink.MemoryFile))), &pb.Memory{}
	s.must(proto.Unmarshal(file[1:len(file)-crc32.Size], memory))
	memory.StoreId, memory.Synced = 0, 0
	file = must(proto.MarshalOptions{}.MarshalAppend(file[:1], memory))
	return binary.BigEndian.AppendUint32(file, crc32.ChecksumIEEE(file))
}

func TestARebuiltControlKnowsThatItLacksTheImports(t *testing.T) {
	s, file := startSite(t, cluster.Config{Captures: 1}), filepath.Join(t.TempDir(), "loads.csv")
	s.must(os.WriteFile(file, []byte("id\n1\n"), 0o600))
	s.commit("invoice/0", "a")
	s.rebuildControl()
	s.rangefeed(0, "gc", "--force", "--horizon", fmt.Sprint(s.feed("").position(s.commit("invoice/1", "a")).TS))
	load := []string{"import", file, "--key", "id", "--prefix", "load/"}
	s.rangefeed(1, load...)
	s.rangefeed(0, append(load, "--existing", "keep")...)
}
