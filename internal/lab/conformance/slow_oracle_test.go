package conformance

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
)

// The test's own calls go past the proxies. The oracle may also change for other reasons, so the test follows it.
func TestAnOracleBehindASlowLinkOfItsOwnMakesWay(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Controls: 3, Captures: 1})
	var slow *cluster.Node
	heal := func() {}
	s.awaitDocumented("an oracle has made way for its link", func(status *client.ClusterStatus) bool {
		oracle := s.NodeAt(status.Oracle)
		if oracle == nil || oracle == slow {
			return false
		}
		if slow != nil && strings.Contains(slow.LogTail(), "machine or link is much slower") {
			return true
		}
		heal()
		own, others := []string{oracle.Name}, slices.DeleteFunc(namesOf(s.Nodes()), func(name string) bool { return name == oracle.Name })
		out, in := rig.Apply(fault.Rule{From: own, To: others, Delay: 100 * time.Millisecond}), rig.Apply(fault.Rule{From: others, To: own, Delay: 100 * time.Millisecond})
		slow, heal = oracle, func() { out(); in() }
		return false
	})
	s.eventually("a commit succeeds", func() bool {
		return s.call(s.capture, `POST /v1/txn {"put": [{"key": "k", "value": "v"}]}`).status == 200
	})
}
