package control_test

import (
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

var nextRelease = version.Range{Oldest: version.Latest, Newest: version.Latest + 1}

func TestControlKeepsItsVersionUnderTheNextReleaseAndCanGoBack(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{Nodes: 1})
	n := c.Nodes[0]
	must(c.Link().Join(bounded(t), &pb.JoinRequest{Address: "store:1"}))(t)
	for i, supports := range []version.Range{nextRelease, version.Supported()} {
		check(t, n.Stop())
		n.Versions = supports
		n.Start()
		joined := must(c.Link().Join(bounded(t), &pb.JoinRequest{StoreId: 1, Address: "store:1"}))(t)
		if status := n.Status(); joined.ClusterVersion != uint32(version.Latest) || status.ClusterVersion != joined.ClusterVersion || len(status.Builds) != 2-i {
			t.Fatalf("with %s, a store joins in version %d, and status shows version %d and %+v", supports, joined.ClusterVersion, status.ClusterVersion, status.Builds)
		}
	}
}

func TestANewClusterHasControlsNewestVersion(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{Nodes: 1})
	c.Nodes[0].Versions = nextRelease
	c.Nodes[0].Start()
	_, err := c.Link().Join(bounded(t), &pb.JoinRequest{Address: "store:1"})
	if err == nil || !strings.Contains(err.Error(), "this store supports only") || len(c.Nodes[0].Status().Stores) != 0 {
		t.Fatalf("a store of the release before gets %v", err)
	}
}
