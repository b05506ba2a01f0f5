package control_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The stores had merged two ranges, and are set back to before that. Their versions are then lower than the one that control has heard.
func TestControlForgetsTheRangesThatARestoreOfTheStoresHasLost(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{})
	ctx, stores := bounded(t), c.Stores().Add(3, 3)
	first := must(c.Admin().WaitReady(ctx, 3, 0))(t)
	voters := []uint64{pb.ReplicaID(1, 1), pb.ReplicaID(1, 2), pb.ReplicaID(1, 3)}
	for _, s := range stores {
		s.Kill()
	}
	restart := func(ranges ...*pb.Range) {
		t.Helper()
		link := c.Link()
		must(link.Join(ctx, &pb.JoinRequest{StoreId: stores[0].ID, ClusterId: first.ClusterID, Address: stores[0].Address}))(t)
		for _, r := range ranges {
			link.Reporter().SetRange(&pb.RangeState{Range: r, Leader: stores[0].ID, Term: 5})
		}
		controltest.Eventually(t, func() error {
			if known := must(link.Ranges(ctx, span.Span{}))(t); len(known) != len(ranges) || known[0].Range.Version != ranges[0].Version {
				return fmt.Errorf("control lists %v", known)
			}
			return nil
		})
	}
	restart(&pb.Range{Id: 1, Version: 9, ConfVersion: 1, Voters: voters})
	restart(&pb.Range{Id: 1, Version: 8, ConfVersion: 1, Voters: voters, End: []byte("m")}, &pb.Range{Id: 2, Version: 8, ConfVersion: 1, Voters: voters, Start: []byte("m")})
}

// The store serves a whole timeline through one control node, and then restarts through another, which has never told it of that one.
func TestARestartThroughANodeThatDidNotHearTheStoreEndsTheTimeline(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{Nodes: 3})
	ctx, stores := bounded(t), c.Stores().Add(3, 3)
	cluster := must(c.Admin().WaitReady(ctx, 3, 0))(t).ClusterID
	for _, s := range stores {
		s.Kill()
	}
	restartThrough := func(n *controltest.Node) uint64 {
		link := must(uplink.New(uplink.Config{Addresses: []string{n.Address}, Dial: controltest.Dial}))(t)
		running, stop := context.WithCancel(ctx)
		ended := make(chan error)
		go func() { ended <- link.Run(running) }()
		defer func() { stop(); check(t, <-ended) }()
		must(link.Join(ctx, &pb.JoinRequest{StoreId: stores[0].ID, ClusterId: cluster, Address: stores[0].Address}))(t)
		must(link.Horizon(ctx))(t)
		return link.Timeline()
	}
	if first, second := restartThrough(c.Nodes[0]), restartThrough(c.Nodes[1]); second == first {
		t.Error("the timeline goes on, though the store may have lost its last commits and its peers are down")
	}
}

// The earlier process is still running when a copy of its directory is started, and goes on reporting until it is refused.
func TestAStoresEarlierProcessHasNoSayInTheTimelineOfItsSuccessor(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{})
	ctx, stores := bounded(t), c.Stores().Add(3, 3)
	cluster := must(c.Admin().WaitReady(ctx, 3, 0))(t).ClusterID
	for _, s := range stores {
		s.Kill()
	}
	conn := must(controltest.Dial(c.Nodes[0].Address))(t)
	defer conn.Close()
	control, link, id := pb.NewControlClient(conn), c.Link(), stores[0].ID
	join := func() uint64 {
		return must(link.Join(ctx, &pb.JoinRequest{StoreId: id, ClusterId: cluster, Address: stores[0].Address}))(t).Incarnation
	}
	told := func(incarnation uint64) (uint64, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream := must(control.Attend(ctx))(t)
		_ = stream.Send(&pb.Report{Greeting: &pb.Greeting{StoreId: id, Incarnation: incarnation}}) // Recv says why not.
		notice, err := stream.Recv()
		return timeline.Chain(notice.GetTimelines()).Current(), err
	}
	earlier := join()
	for range 3 {
		must(told(earlier))(t)
		last := make(chan uint64, 1)
		go func(incarnation uint64) {
			var latest uint64
			for heard, err := told(incarnation); err == nil; heard, err = told(incarnation) {
				latest = heard
			}
			last <- latest
		}(earlier)
		earlier = join()
		if theirs, ours := <-last, must(told(earlier))(t); theirs >= ours {
			t.Fatalf("the earlier process was let into timeline %d, and its successor serves in %d", theirs, ours)
		}
	}
}
