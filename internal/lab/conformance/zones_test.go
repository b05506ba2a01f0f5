package conformance

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
)

// awaitDocumented also holds each status to the OpenAPI file.
func (s site) awaitDocumented(what string, done func(*client.ClusterStatus) bool) (last *client.ClusterStatus) {
	s.Helper()
	s.eventually(what, func() bool {
		r := s.call(s.control, "GET /v1/status")
		if r.status != http.StatusOK {
			return false
		}
		last = decode[*client.ClusterStatus](r)
		return done(last)
	})
	return last
}

func (s site) scatter(ranges int) {
	var keys []string
	for i := range ranges {
		keys = append(keys, fmt.Sprintf("k/%03d", i))
	}
	s.rangefeed(0, append([]string{"range", "split", "--scatter"}, keys...)...)
}

func inZone(nodes []*cluster.Node, zone string) []*cluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *cluster.Node) bool { return n.Zone != zone })
}

func anyZoneCanBeLost(status *client.ClusterStatus) bool {
	return status.Ready && len(status.Zones) == 3 && !slices.ContainsFunc(status.Zones, func(z adminapi.Zone) bool { return !z.LossSurvived })
}

func replicasIn(status *client.ClusterStatus, zone string) (n int) {
	for _, store := range status.Stores {
		if store.Zone == zone {
			n += store.Replicas
		}
	}
	return n
}

// lostPeersOf returns the stores that are down, and share a range with one.
func (s site) lostPeersOf(n *cluster.Node) (peers []uint64) {
	admin := s.admin(s.control)
	stores := must(admin.Status(s.context())).Stores
	own := stores[slices.IndexFunc(stores, func(store client.StoreStatus) bool { return store.Address == n.Addr() })].ID
	for _, r := range must(admin.Ranges(s.context(), nil, nil)) {
		for _, store := range stores {
			if !store.Up && slices.Contains(r.Voters, own) && slices.Contains(r.Voters, store.ID) {
				peers = append(peers, store.ID)
			}
		}
	}
	return peers
}

// The zone that is lost has three stores of seven, which is over a third. Every store is a rack of its own.
func TestARelabelledClusterLosesAZoneAndThenAStoreCrashes(t *testing.T) {
	s := startSite(t, cluster.Config{Controls: 3, Stores: 7, Captures: 2, Args: map[cluster.Role][]string{cluster.Control: {"--repair-after", "3s"}}})
	s.scatter(40)
	before := s.commit("k/007", "a")
	admin := s.admin(s.ControlAddrs()...)
	for _, n := range s.Nodes() {
		if n == s.Stores[6] {
			s.awaitDocumented("status names the store without a zone", func(status *client.ClusterStatus) bool { return len(status.Unzoned) == 1 })
			if text := string(s.rangefeed(0, "status")); !strings.Contains(text, "NOT IN FORCE") || !strings.Contains(text, "NOT BE SURVIVED") {
				t.Errorf("status says:\n%s", text)
			}
		}
		n.Zone = []string{"lost", "b", "c"}[n.Index%3]
		if n.Role != cluster.Store { // The test asks the first control node, and any capture node.
			n.Zone = []string{"b", "c", "lost"}[n.Index]
		}
		s.must(n.AwaitPermit(s.context(), admin))
		s.must(n.Restart())
	}
	s.awaitDocumented("any zone can be lost", anyZoneCanBeLost)

	lost := inZone(s.Nodes(), "lost")
	logged := len(must(os.ReadFile(s.Stores[1].Log)))
	each(lost, (*cluster.Node).Kill)
	s.awaitCheckpoint("the loss of a zone")
	s.eventually("a store has parted from all the peers that it has lost", func() bool {
		log := string(must(os.ReadFile(s.Stores[1].Log))[logged:])
		peers := s.lostPeersOf(s.Stores[1])
		return len(peers) > 0 && !slices.ContainsFunc(peers, func(id uint64) bool {
			return !strings.Contains(log, fmt.Sprintf("need not wait for it\" peer=%d\n", id))
		})
	})
	down := s.awaitDocumented("the zone is awaited, and no other can be lost", func(status *client.ClusterStatus) bool {
		return status.Zones[2].Awaited && len(status.Zones[0].Risks) == 2 && !status.Zones[1].LossSurvived
	})
	s.eventually("the page says so", func() bool { return strings.Contains(s.text(s.control, "/overview"), "Zone lost is down") })
	s.Stores[1].Kill()
	s.must(s.Stores[1].Start())
	s.awaitCheckpoint("a crash during the outage")
	after := s.commit("k/023", "b")
	s.same(s.feed("from=0").past(after[0].TS), before, after)
	s.awaitDocumented("the time for repair has long passed, and the zone still has its replicas", func(status *client.ClusterStatus) bool {
		return status.Now.Sub(down.Now).Seconds() > 6 && replicasIn(status, "lost") >= status.Ranges
	})

	for _, n := range lost {
		s.must(n.Start())
	}
	s.awaitDocumented("any zone can be lost again", anyZoneCanBeLost)
}

func TestAnOperatorEvacuatesRestartsAndGivesUpAZone(t *testing.T) {
	s := startSite(t, cluster.Config{Controls: 3, Stores: 6, Captures: 2, Zones: 3, Args: map[cluster.Role][]string{cluster.Control: {"--repair-after", "3s"}}})
	s.scatter(20)
	s.awaitDocumented("any zone can be lost", anyZoneCanBeLost)
	s.rangefeed(1, "store", "evacuate", "--zone", "z9")
	s.rangefeed(2, "store", "evacuate", "1", "--zone", "z2")
	s.rangefeed(1, "repair", "without-zone", "z2")
	s.rangefeed(1, "store", "lost", "--zone", "z2")
	s.rangefeed(0, "store", "evacuate", "--zone", "z2")
	s.awaitDocumented("the zone leads nothing", func(status *client.ClusterStatus) bool {
		return status.Zones[1].Leaders == 0 && replicasIn(status, "z2") == status.Ranges
	})
	s.rangefeed(0, "store", "evacuate", "--zone", "z2", "--end")
	s.awaitDocumented("the zone leads again", func(status *client.ClusterStatus) bool { return status.Zones[1].Leaders > 0 })

	zone := inZone(s.Nodes(), "z2")
	if granted := string(s.rangefeed(0, "permit", "take", "--zone", "z2", "--wait", "1m")); strings.Count(granted, "may be stopped") != len(zone) {
		t.Errorf("for %d nodes, the permits are:\n%s", len(zone), granted)
	}
	s.rangefeed(1, "permit", "take", "--zone", "z3")
	each(zone, (*cluster.Node).Kill)
	s.rangefeed(0, "permit", "release", "--zone", "z2")
	s.awaitDocumented("the zone is down", func(status *client.ClusterStatus) bool {
		return status.Zones[1].StoresUp == 0 && len(status.Permits) == 0
	})

	s.eventually("nobody vouches for its stores", func() bool {
		lost, err := s.admin(s.control).LoseZone(s.context(), "z2")
		return err == nil && len(lost) == 2
	})
	s.rangefeed(0, "store", "lost", "--zone", "z2")
	s.rangefeed(0, "repair", "pause")
	s.rangefeed(0, "repair", "without-zone", "z2")
	s.awaitDocumented("repair waits for the pause", func(status *client.ClusterStatus) bool {
		return status.Repair != nil && status.Repair.Paused && replicasIn(status, "z2") == status.Ranges && !status.Zones[1].Awaited
	})
	s.rangefeed(0, "repair", "slow", "10MiB")
	s.awaitDocumented("the ranges are whole in two zones", func(status *client.ClusterStatus) bool { return status.Ready && replicasIn(status, "z2") == 0 })
	s.rangefeed(0, "repair", "resume")

	for _, n := range zone {
		s.must(n.Start())
	}
	s.awaitDocumented("the zone has its replicas back, and no order stands", func(status *client.ClusterStatus) bool {
		return anyZoneCanBeLost(status) && status.Repair == nil
	})
}

// The test's own calls go past the proxies.
func TestASlowZoneLosesItsLeadersAndTheOracleAndASlowLinkStandsOut(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Controls: 3, Stores: 7, Captures: 2, Zones: 3})
	s.scatter(30)
	zone := s.NodeAt(s.awaitDocumented("any zone can be lost", anyZoneCanBeLost).Oracle).Zone
	heal := rig.StrikeZone(zone, fault.ZoneSlow)
	s.awaitDocumented("the zone leads nothing, and status says why", func(status *client.ClusterStatus) bool {
		oracle := s.NodeAt(status.Oracle)
		return oracle != nil && oracle.Zone != zone && status.Leaderless == 0 && !slices.ContainsFunc(status.Stores, func(store client.StoreStatus) bool {
			return store.Zone == zone && (store.Leaders > 0 || store.SlowBecause == "")
		})
	})
	s.must(heal())

	late := s.Stores[slices.IndexFunc(s.Stores, func(n *cluster.Node) bool { return n.Zone != zone })]
	rig.Apply(fault.Rule{From: []string{late.Name}, To: namesOf(s.Nodes()), Delay: 80 * time.Millisecond})
	s.awaitDocumented("the store behind a slow link stands out", func(status *client.ClusterStatus) bool {
		return slices.ContainsFunc(status.Standouts(), func(out adminapi.Standout) bool { return out.Address == late.Addr() })
	})
}
