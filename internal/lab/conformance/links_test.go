package conformance

import (
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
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
