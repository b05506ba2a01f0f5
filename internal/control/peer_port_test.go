package control_test

import (
	"net"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
)

// A process that was just killed holds its ports a little longer. So does a child that has forked and not yet begun its program.
func TestANodeWaitsForItsPeerPortToBeReleased(t *testing.T) {
	c := controltest.New(t, controltest.Options{Nodes: 3})
	held := must(net.Listen("tcp", c.Nodes[0].Config.PeerListen))(t)
	for _, n := range c.Nodes {
		if n.Start(); n == c.Nodes[0] {
			time.Sleep(100 * time.Millisecond)
			check(t, held.Close())
		}
	}
	c.Nodes[0].Status()
}
