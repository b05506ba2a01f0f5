package conformance

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/version"
)

// followRunbook runs the commands under a heading of the runbook, on the machine of a node. Those that
// install a binary or restart the node are played by the test, and $NEW_BINARY stands for binary.
func (s site) followRunbook(heading string, n *cluster.Node, binary string) {
	s.Helper()
	for line := range strings.Lines(runbookCommands(heading)) {
		line, _, _ = strings.Cut(line, " &&")
		switch words := strings.Fields(strings.NewReplacer(`"$NODE"`, n.Addr(), `"$RACK"`, n.Rack).Replace(line)); words[0] {
		case "rangefeed":
			s.rangefeed(0, append(words[1:], "--control", strings.Join(s.ControlAddrs(), ","))...)
		case "install":
			n.Binary = binary
		case "systemctl":
			s.must(n.Restart())
		default:
			s.Fatalf("the test cannot play %q", line)
		}
	}
}

// runbookCommands returns the first block of commands under a heading of the pages that have an operator's procedures.
func runbookCommands(heading string) string {
	var pages []byte
	for _, page := range []string{"operating.md", "upgrade.md", "recovery.md"} {
		pages = append(pages, must(os.ReadFile("../../../docs/"+page))...)
	}
	return string(regexp.MustCompile("(?s)\n## " + heading + "\n.*?```sh\n(.*?)```").FindSubmatch(pages)[1])
}

func (s site) awaitProbe(n *cluster.Node, path string, want int) {
	s.Helper()
	s.eventually(fmt.Sprintf("%s answers %s with %d", n.Name, path, want), func() bool {
		resp, err := http.Get("http://" + n.Listen + path)
		return err == nil && resp.Body.Close() == nil && resp.StatusCode == want
	})
}

func TestTheRunbooksUpgradeHasAWayBackUntilItIsFinalized(t *testing.T) {
	previous := clustertest.PreviousBinary(t)
	s := startSite(t, cluster.Config{Controls: 3, Captures: 2, Customize: func(n *cluster.Node) { n.Binary = previous }})
	admin, store := s.admin(s.ControlAddrs()...), s.Stores[0]
	before := s.commit("invoice/1", "a")
	hasVersion := func(want version.Cluster) {
		s.Helper()
		s.awaitLeave(admin)
		if got := must(admin.Status(s.context())).ClusterVersion; got != uint32(want) {
			s.Fatalf("the cluster has version %d, and not %d", got, want)
		}
	}
	for _, n := range s.Nodes() {
		s.followRunbook("Upgrade each node", n, "")
		s.awaitProbe(n, "/readyz", 200)
	}
	s.followRunbook("Upgrade each node", store, previous)
	s.awaitProbe(store, "/readyz", 200)
	hasVersion(version.Supported().Oldest)
	var upgrade struct{ Pending []string }
	s.must(json.Unmarshal(s.rangefeed(0, "upgrade", "status", "--json"), &upgrade))
	shown := fmt.Sprintf(`"newest_version":%d,"nodes":[%q]`, version.Supported().Oldest, store.Addr())
	if len(upgrade.Pending) != 1 || upgrade.Pending[0] != store.Addr() {
		t.Errorf("the nodes that are left are %v", upgrade.Pending)
	}
	s.eventually("the page names the node that is left", func() bool { return strings.Contains(s.text(s.control, "/overview"), shown) })
	store.Stop()
	s.eventually("a store that is down keeps the upgrade open", func() bool {
		err := admin.FinalizeUpgrade(s.context(), uint32(version.Latest))
		return strings.Contains(fmt.Sprint(err), store.Addr()+" does not support")
	})
	s.must(store.Start())

	s.followRunbook("Upgrade each node", store, "")
	s.awaitProbe(store, "/readyz", 200)
	hasVersion(version.Supported().Oldest)
	s.followRunbook("Finalize an upgrade", store, "")
	hasVersion(version.Latest)
	after := s.commit("invoice/2", "b")
	s.same(s.feed("from=0").past(after[0].TS), before, after)

	s.followRunbook("Upgrade each node", store, previous)
	s.eventually("the previous release refuses to run", func() bool { return strings.Contains(fmt.Sprint(store.Crashed()), "version") })
	store.Binary = ""
	s.must(store.Start())
}

func TestOnlyOneOfManyAskersGetsAPermitThoughTheOracleChanges(t *testing.T) {
	s := startSite(t, cluster.Config{Controls: 3, Captures: 1})
	ctx, stop := context.WithCancel(t.Context())
	var askers sync.WaitGroup
	defer askers.Wait()
	defer stop()
	var granted, refused atomic.Int64
	for _, control := range s.Controls {
		for _, store := range s.Stores {
			admin, req := s.admin(control.Addr()), client.PermitRequest{Nodes: []string{store.Addr()}}
			askers.Go(func() {
				_, err := admin.AwaitPermits(ctx, req, func(err error) {
					if strings.Contains(err.Error(), "has a permit") {
						refused.Add(1)
					}
				})
				if err == nil {
					granted.Add(1)
				}
			})
		}
	}
	for _, n := range s.Controls {
		s.followRunbook("Restart a node", n, "")
		enough := refused.Load() + 9
		s.eventually("the others are refused again", func() bool { return refused.Load() >= enough && granted.Load() > 0 })
	}
	if granted.Load() != 1 {
		t.Errorf("%d askers may each stop a store of the same range", granted.Load())
	}
}

// Its holder has yet to stop the node, and may do so at any moment.
func TestACrashDoesNotUseUpAPermit(t *testing.T) {
	s := startSite(t, cluster.Config{Controls: 3, Captures: 2})
	admin := s.admin(s.ControlAddrs()...)
	for _, nodes := range [][]*cluster.Node{s.Stores, s.Captures, s.Controls} {
		first, second := nodes[1], nodes[0]
		s.must(first.AwaitPermit(s.context(), admin))
		first.Kill()
		s.must(first.Start())
		s.awaitProbe(first, "/readyz", 200)
		s.awaitLeave(admin)
		s.eventually("control has had its reports", s.after(s.now(), time.Second))
		s.call(s.control, `POST /v1/permits {"nodes":[%q]}`, second.Addr()).names(409, "permit release "+first.Addr())
		s.must(first.Restart())
		s.must(second.AwaitPermit(s.context(), admin))
	}
}

// Its return would end the permit, and a peer could be stopped while the holder had yet to restart it.
func TestANodeThatHasBeenStoppedGetsAPermitOnlyOnceItIsBack(t *testing.T) {
	s := startSite(t, cluster.Config{Controls: 3, Captures: 2})
	admin := s.admin(s.ControlAddrs()...)
	for _, nodes := range [][]*cluster.Node{s.Stores, s.Captures, s.Controls} {
		first, second := nodes[1], nodes[0]
		s.awaitProbe(first, "/readyz", 200)
		s.awaitLeave(admin)
		first.Stop()
		s.eventually(first.Name+" is refused a permit", func() bool {
			_, err := admin.TakePermits(s.context(), client.PermitRequest{Nodes: []string{first.Addr()}})
			s.must(first.ReleasePermit(s.context(), admin)) // Control may have yet to hear of the stop.
			return strings.Contains(fmt.Sprint(err), "start it, which needs none")
		})
		s.must(first.Start())
		s.must(first.AwaitPermit(s.context(), admin))
		s.awaitProbe(first, "/readyz", 200)
		s.awaitLeave(admin)
		s.eventually(second.Name+" must wait for that permit", func() bool {
			_, err := admin.TakePermits(s.context(), client.PermitRequest{Nodes: []string{second.Addr()}})
			if err == nil {
				t.Fatalf("%s and %s may be stopped together", first.Name, second.Name)
			}
			return strings.Contains(err.Error(), "permit release "+first.Addr())
		})
		s.must(first.ReleasePermit(s.context(), admin))
	}
}

func TestAStopThatControlMissedDoesNotUseUpALaterPermit(t *testing.T) {
	if knownbug.Expected(t, "A permit can end unused if its store had been stopped out of control's hearing", "may be stopped together") {
		return
	}
	s := startSite(t, cluster.Config{Captures: 1})
	admin, first, second := s.admin(s.control), s.Stores[1], s.Stores[0]
	s.awaitLeave(admin)
	s.eventually("control has had its report", func() bool {
		st, err := admin.Status(s.context())
		return err == nil && st.Stores[s.storeID(first)-1].DiskFreeBytes > 0
	})
	first.Kill()
	(&node.Node{Dir: first.Dir}).EndRun() // As at a SIGTERM, of which it could tell nobody.
	s.must(first.AwaitPermit(s.context(), admin))
	s.must(first.Start())
	s.awaitProbe(first, "/readyz", 200)
	s.awaitLeave(admin)
	if second.AwaitPermit(s.context(), admin) == nil {
		t.Errorf("%s and %s may be stopped together", first.Name, second.Name)
	}
}

func TestRepairWaitsForAStoreWithAPermit(t *testing.T) {
	s := startSite(t, cluster.Config{Stores: 4, Racks: 4, Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--repair-after=1s"}}})
	admin := s.admin(s.control)
	voters := s.place(`move {"key":"a"}`).Voters // By hand, so that it stays.
	var n *cluster.Node
	for _, store := range s.Stores {
		if s.storeID(store) == voters[0] {
			n = store
		}
	}
	s.call(s.control, `POST /v1/permits {"nodes":["99"]}`).names(404, "99")
	s.call(s.control, `POST /v1/permits {"nodes":[%q]}`, s.control).names(409, "only one")
	s.followRunbook("Restart a rack", n, "")
	n.Stop()
	s.eventually("three times --repair-after has passed", s.after(s.now(), 3*time.Second))
	if st := must(admin.Status(s.context())); st.UnderReplicated != 1 || st.Stores[voters[0]-1].State != "down" || len(st.Permits) != 1 {
		t.Fatalf("the status is %+v", st)
	}
	s.call(s.control, `POST /v1/permits {"nodes":["%d"]}`, voters[1]).names(409, "permit release")

	s.followRunbook("Release a permit", n, "")
	s.must(s.WaitReady(s.context()))
	s.rangefeed(0, "permit", "take", fmt.Sprint(voters[1]), "--wait", "1m")
}

func TestAStoreThatWaitsForAPeerIsAliveButNotReady(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	each(s.Stores[:2], (*cluster.Node).Kill)
	s.must(s.Stores[0].Start())
	s.must(s.Stores[0].WaitHealthy(s.context()))
	s.awaitProbe(s.Stores[0], "/livez", 200)
	if why := s.text(s.Stores[0].Listen, "/readyz"); !strings.Contains(why, "have yet to catch up") {
		t.Errorf("/readyz says %s", why)
	}
	s.must(s.Stores[1].Start())
	for _, n := range s.Nodes() {
		s.awaitProbe(n, "/readyz", 200)
	}
}

func TestAnAskerWaitsForACaptureNodeThatHasYetToRejoinControl(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 2})
	late, control := s.Captures[1], s.Controls[0]
	late.Pause()
	control.Kill()
	s.must(control.Start())
	unknown := false
	_, err := s.admin(s.control).AwaitPermits(s.context(), client.PermitRequest{Nodes: []string{late.Addr()}}, func(err error) {
		if strings.Contains(err.Error(), "there is no node") {
			unknown = true
			late.Resume()
		}
	})
	if err != nil || !unknown {
		t.Errorf("control called the node unknown: %t, and the asker got %v", unknown, err)
	}
}
