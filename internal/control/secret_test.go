package control_test

import (
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/timeline"
)

func TestAllCaptureNodesSignAlikeThroughARestartOfTheWholeCluster(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{TLS: true, Captures: 2})
	dir := must(c.Issue(certs.Identity{Role: certs.Consumer, Name: "billing", Prefixes: []string{""}}))(t)
	var from *client.Timestamp
	permit := func(n *cluster.Node) timeline.Permit {
		feed := must(client.New(client.Config{Addresses: []string{n.Addr()}, Route: client.RouteListed, Certs: dir}))(t)
		defer feed.Close()
		r := must(feed.Read(bounded(t), client.Options{From: from}))(t)
		defer r.Close()
		from = new(r.From())
		return must(timeline.Parse(r.History()))(t).Permit
	}
	before := permit(c.Captures[0])
	for _, n := range c.Nodes() {
		n.Kill()
	}
	check(t, c.Start())
	if after := permit(c.Captures[1]); after != before || before == (timeline.Permit{}) {
		t.Errorf("the permit was %v, and is now %v", before, after)
	}
}

func TestControlKeepsItsSecretWhileAnybodyMayAttend(t *testing.T) {
	t.Parallel()
	link := controltest.Start(t, controltest.Options{}).Link()
	must(link.Horizon(bounded(t)))(t)
	if view, _ := link.View(); view.ClusterID == 0 || view.Secret != "" {
		t.Errorf("the view is %+v", view)
	}
}
