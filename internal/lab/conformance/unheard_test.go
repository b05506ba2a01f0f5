package conformance

import (
	"slices"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
)

// Its peers, control and the clients all find the store well.
func TestAStoreThatNoCaptureNodeHearsGivesUpItsLeaders(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Captures: 2})
	from, store := s.now(), s.Stores[0]
	s.place(`transfer {"key":"a","to":%d}`, s.storeID(store))
	before := s.commit("invoice/1", "a")
	rig.Apply(fault.Rule{From: []string{store.Name}, To: []string{s.Captures[0].Name, s.Captures[1].Name}, Cut: true})
	during := s.commit("invoice/2", "b")
	s.same(s.feed("from=%d", from).past(during[0].TS), before, during)
}

// As when one machine runs both, and its link to the store's breaks.
func TestAStoreThatNeitherCaptureNorTheOracleHearsGivesUpItsLeaders(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Controls: 3, Captures: 1})
	from, store := s.now(), s.Stores[0]
	s.place(`transfer {"key":"a","to":%d}`, s.storeID(store))
	before := s.commit("invoice/1", "a")
	address := s.status().Oracle
	oracle := s.Controls[slices.IndexFunc(s.Controls, func(n *cluster.Node) bool { return n.Addr() == address })]
	rig.Apply(fault.Rule{From: []string{store.Name}, To: []string{s.Captures[0].Name, oracle.Name}, Cut: true})
	during := s.now()
	s.same(s.feed("from=%d", from).past(during), before)
}

// The oracle hears two stores, which are too few to find one of them slow.
func TestAStoreThatCaptureDoesNotHearGivesUpItsLeadersWhileTheOracleMissesAnother(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Controls: 3, Captures: 1})
	from, missed, unheard := s.now(), s.Stores[0], s.Stores[1]
	s.place(`transfer {"key":"a","to":%d}`, s.storeID(unheard))
	before := s.commit("invoice/1", "a")
	address := s.status().Oracle
	oracle := s.Controls[slices.IndexFunc(s.Controls, func(n *cluster.Node) bool { return n.Addr() == address })]
	rig.Apply(fault.Rule{From: []string{missed.Name}, To: []string{oracle.Name}, Cut: true})
	rig.Apply(fault.Rule{From: []string{unheard.Name}, To: []string{s.Captures[0].Name}, Cut: true})
	during := s.now()
	s.same(s.feed("from=%d", from).past(during), before)
}

// The third control node hears no store either, but it can pass the place on.
func TestCommitsGoOnWhileTheStoresReachOnlyANodeThatIsCutOffFromTheOracle(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Controls: 3, Captures: 1})
	from, address := s.now(), s.status().Oracle
	before := s.commit("invoice/1", "a")
	i := slices.IndexFunc(s.Controls, func(n *cluster.Node) bool { return n.Addr() == address })
	oracle, reached, third := s.Controls[i], s.Controls[(i+1)%3], s.Controls[(i+2)%3]
	apart := []string{oracle.Name, reached.Name}
	rig.Apply(fault.Rule{From: apart, To: apart, Cut: true})
	rig.Apply(fault.Rule{From: namesOf(s.Stores), To: []string{oracle.Name, third.Name}, Cut: true})
	admin := s.admin(third.Addr())
	s.eventually("the oracle is the node that the stores reach", func() bool {
		status, err := admin.Status(s.context())
		return err == nil && status.Oracle == reached.Addr()
	})
	during := s.commit("invoice/2", "b")
	s.same(s.feed("from=%d", from).past(during[0].TS), before, during)
}
