package conformance

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
	"github.com/rangefeed/rangefeed/internal/lab/kvtest"
)

// A rack has one control node, and the stores that cluster.Config gives it.
type rack struct {
	control *cluster.Node
	stores  []*cluster.Node
}

func (r rack) with(more ...*cluster.Node) []string {
	return namesOf(slices.Concat(r.stores, more, []*cluster.Node{r.control}))
}

// racks returns the three racks, with the oracle's control node in the last and smallest.
func (s site) racks() (racks [3]rack) {
	address := s.status().Oracle
	oracle := slices.IndexFunc(s.Controls, func(n *cluster.Node) bool { return n.Addr() == address })
	for i := range racks {
		racks[i].control = s.Controls[(oracle+1+i)%len(s.Controls)]
	}
	for i, store := range s.Stores {
		racks[i%3].stores = append(racks[i%3].stores, store)
	}
	return racks
}

func sever(rig *fault.Rig, a, b []string) (mend func()) {
	there, back := rig.Apply(fault.Rule{From: a, To: b, Cut: true}), rig.Apply(fault.Rule{From: b, To: a, Cut: true})
	return func() { there(); back() }
}

// awaitStatus returns the first status of a control node that passes a test.
func (s site) awaitStatus(n *cluster.Node, what string, test func(*client.ClusterStatus) bool) (status *client.ClusterStatus) {
	s.Helper()
	admin := s.admin(n.Addr())
	s.eventually(what, func() bool {
		var err error
		status, err = admin.Status(s.context())
		return err == nil && test(status)
	})
	return status
}

// A lone control node has no peer to take its place, so only the other stores' word shows that the rack is alive.
func TestABrokenLinkBetweenRacksMakesRepairGiveUpNeither(t *testing.T) {
	const repairAfter = 4 * time.Second
	s, rig := startRiggedSite(t, cluster.Config{Stores: 5, Racks: 3, Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--repair-after", repairAfter.String()}}})
	racks, control := s.racks(), s.Controls[0]
	s.awaitStatus(control, "the range is on three racks", func(status *client.ClusterStatus) bool { return status.Ready && status.Racks == 3 })
	sever(rig, racks[2].with(), namesOf(racks[0].stores))
	s.awaitStatus(control, "control misses the rack", func(status *client.ClusterStatus) bool { return status.UnderReplicated > 0 })
	missed := time.Now()
	status := s.awaitStatus(control, "a repair is overdue", func(*client.ClusterStatus) bool { return time.Since(missed) > 2*repairAfter })
	replicas := map[string]int{}
	for _, store := range status.Stores {
		replicas[store.Rack] += store.Replicas
	}
	if replicas["r1"] != 1 || replicas["r2"] != 1 || replicas["r3"] != 1 || status.Racks != 3 {
		t.Errorf("%d racks are said to be up, and they have these replicas: %v", status.Racks, replicas)
	}
}

// The store's only control node passes on the oracle's timestamps, but is cut off from etcd's leader and so has no news.
func TestTwoPhaseCommitsGoOnThoughALeaderGetsOnlyTimestampsFromControl(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Controls: 3, Racks: 3, Captures: 1})
	racks := s.racks()
	far, third, oracle := racks[0], racks[1], racks[2].control
	s.control = oracle.Addr()
	far.control.Kill() // As it restarts, etcd's lead passes from the oracle to the third node.
	s.must(far.control.Start())
	s.must(s.WaitReady(s.context()))
	s.place(`transfer {"key":"a","to":%d}`, s.storeID(far.stores[0]))
	sever(rig, far.with(), third.with())
	sever(rig, namesOf(far.stores), []string{oracle.Name})
	s.eventually("timestamps have passed the store's ceiling", s.after(s.now(), 4*time.Second))
	s.eventually("a transaction commits", func() bool {
		_, err := kvtest.Commit(s.context(), s.db, func(txn *txnkv.KVTxn) error { return txn.Set([]byte("a"), []byte("1")) })
		return err == nil
	})
}

func (s site) awaitLink(n *cluster.Node, words string) *client.ClusterStatus {
	s.Helper()
	return s.awaitStatus(n, "status names the link "+words, func(status *client.ClusterStatus) bool { return strings.Contains(status.DescribeLinks(), words) })
}

// The oracle misses two stores of five, and each capture node stands at one end of the link.
func TestTheFeedGoesOnAcrossABrokenLinkBetweenUnevenRacks(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Controls: 3, Stores: 5, Racks: 3, Captures: 2})
	s.place(`split {"keys":["b","c","d","e","f","g","h","i","j"],"scatter":true}`)
	racks, from := s.racks(), s.now()
	far, third, near := racks[0], racks[1], racks[2]
	s.commit("a", "1", "e", "1", "j", "1")
	mend := sever(rig, near.with(s.Captures[0]), far.with(s.Captures[1]))
	s.awaitStatus(third.control, "the oracle is the node that hears all", func(status *client.ClusterStatus) bool { return status.Oracle == third.control.Addr() })
	until := s.commit("a", "2", "e", "2", "j", "2")[0].TS
	out := s.rangefeed(0, "tail", "--json", "--capture", strings.Join(s.CaptureAddrs(), ","), "--from", fmt.Sprint(uint64(from)), "--until", fmt.Sprint(uint64(until)))
	if changes := strings.Count(string(out), `"type":"change"`); changes != 6 {
		t.Errorf("the feed has %d of six changes: %s", changes, out)
	}
	// An oracle that stalls for a moment is replaced, and must then come back.
	link := fmt.Sprintf("between rack r1 and store %d in rack r3", s.storeID(near.stores[0]))
	settled := func() bool {
		return !slices.ContainsFunc(s.Controls, func(n *cluster.Node) bool { return s.awaitLink(n, link).Oracle != third.control.Addr() })
	}
	s.eventually("each control node in turn names the link, and that oracle", settled)
	for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(50 * time.Millisecond) {
		if !settled() {
			t.Fatal("the oracle has moved again")
		}
	}
	if out := string(s.rangefeed(0, "status")); !strings.Contains(out, "BROKEN between") || strings.Contains(out, "no quorum") {
		t.Errorf("status says:\n%s", out)
	}
	mend()
	s.awaitStatus(third.control, "all is well again", func(status *client.ClusterStatus) bool { return status.Ready && len(status.BrokenLinks) == 0 })
}

// The other capture node hears every store, so the leader stays where it is.
func TestACaptureNodeThatMissesALeaderBlamesTheLinkUntilThatStoreDies(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Captures: 2})
	id := s.storeID(s.Stores[0])
	link := fmt.Sprintf("between capture node %s and store %d", s.Captures[0].Addr(), id)
	s.awaitStatus(s.Controls[0], "all is well", func(status *client.ClusterStatus) bool { return status.Ready && len(status.BrokenLinks) == 0 })
	s.place(`transfer {"key":"a","to":%d}`, id)
	sever(rig, namesOf(s.Captures[:1]), namesOf(s.Stores[:1]))
	blamed := slices.ContainsFunc(s.awaitLink(s.Controls[0], link).Captures, func(c client.CaptureStatus) bool {
		t.Logf("status says that %s is held by %+v", c.Address, c.HeldBy)
		return c.Address == s.Captures[0].Addr() && c.HeldBy != nil && c.HeldBy.Cause == "broken_link" && c.HeldBy.Store == uint64(id)
	})
	if !blamed {
		t.Fatal("the first status that names the link does not blame it")
	}
	if h := s.feed("from=%d", s.now()).await("heartbeat").HeldBy; h == nil || h.Cause != "broken_link" || h.Store != id {
		t.Fatalf("the next heartbeat says that the checkpoint is held by %+v", h)
	}
	s.eventually("the page names the link", func() bool { return strings.Contains(s.text(s.control, "/overview"), link) })
	s.Stores[0].Kill()
	s.Stores[1].Kill()
	s.awaitStatus(s.Controls[0], "no link is blamed for dead stores", func(status *client.ClusterStatus) bool {
		return len(status.BrokenLinks) == 0 && !slices.ContainsFunc(status.Captures, func(c client.CaptureStatus) bool { return c.HeldBy == nil || c.HeldBy.Cause != "no_quorum" })
	})
}

func TestTheFeedGoesOnThoughItsOnlyCaptureNodeMissesARackWithHalfOfTheStores(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Stores: 4, Racks: 3, Captures: 1})
	s.place(`split {"keys":["b","c","d","e","f","g","h"],"scatter":true}`)
	from := s.now()
	rig.Apply(fault.Rule{From: namesOf(s.racks()[0].stores), To: namesOf(s.Captures), Cut: true})
	during := s.commit("a", "1", "h", "1")
	s.same(s.feed("from=%d", from).past(during[0].TS), during)
}
