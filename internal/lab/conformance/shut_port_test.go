package conformance

import (
	"net"
	"net/http"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
)

func TestAnOracleWhosePortIsShutGetsASuccessor(t *testing.T) {
	// Unlike a rig's, these proxies leave the peer ports alone.
	firewall := fault.NewNetwork(func(net.Conn) string { return fault.Outside })
	t.Cleanup(firewall.Close)
	s := startSite(t, cluster.Config{Controls: 3, Captures: 1, Customize: func(n *cluster.Node) {
		if n.Role == cluster.Control {
			n.Advertise = must(firewall.Front(n.Name, n.Listen))
		}
	}})
	shut := false
	s.eventually("there is an oracle", func() bool {
		oracle := s.status().Oracle
		for _, n := range s.Controls {
			if n.Addr() == oracle {
				firewall.Apply(fault.Rule{From: outside, To: []string{n.Name}, Cut: true})
				shut = true
			}
		}
		return shut
	})
	s.eventually("one of the two sound nodes hands out timestamps", func() bool {
		return s.request(s.capture, "GET /v1/now", "").StatusCode == http.StatusOK
	})
}
