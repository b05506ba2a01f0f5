package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/live"
	"github.com/rangefeed/rangefeed/internal/control/permits"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// This file judges which nodes the cluster could rely on if others were stopped or lost.
// Permits, status, the page and the metrics all go by that one judgement.

// maxCaptureLag is how far a capture node's checkpoint may trail the stores for the node to stand in for another.
const maxCaptureLag = 2 * time.Second

// listNodes returns the stores and capture nodes as they have last described themselves, and the control nodes that this one has heard.
func (s *server) listNodes() (nodes []permits.Node) {
	for address, run := range s.quorum.Runs() {
		nodes = append(nodes, permits.Node{Role: permits.Control, Address: address, Zone: s.quorum.ZoneOf(address), Run: run})
	}
	resolved, unheard := s.live.Oldest().Resolved, s.unheardStores()
	for _, c := range s.live.Captures() {
		n := permits.Node{Role: permits.Capture, Address: c.Info.Address, Zone: c.Info.Zone, Shard: shardOf(c), Run: c.Run, Stopped: !c.Up}
		if !c.Up {
			n.Unfit = "is down"
		} else if c.Unmoved || resolved.Sub(timestamp.TS(c.Checkpoint)) > maxCaptureLag {
			n.Unfit = "has yet to catch up"
		} else if stores := unheard[live.CaptureEnd(c.Info.Address)]; len(stores) > 0 {
			n.Unfit = fmt.Sprintf("does not hear store %d", slices.Min(stores))
		}
		nodes = append(nodes, n)
	}
	stores, stats := s.live.Stores(s.roster.Local()), map[uint64]*pb.StoreStats{}
	for _, store := range stores {
		if !store.Gone() {
			stats[store.Id] = s.live.Stats(store.Id)
		}
	}
	s.live.Directory(func(d *directory.Directory) {
		for _, store := range stores {
			if store.Gone() || s.cfg.Placement.Lost(store, 0, time.Now()) && d.Holes() == 0 && d.Store(store.Id).Replicas() == 0 {
				continue
			}
			n := permits.Node{Role: permits.Store, Address: store.Address, Store: store.Id, Rack: store.Rack, Zone: store.Zone, Full: store.Full}
			n.Run, n.Stopped = stats[store.Id].GetRun(), stats[store.Id].GetStopping()
			if !store.Up {
				n.Unfit = "is down: start it, or wait until its replicas have been replaced"
			} else if store.Stopping {
				n.Unfit = "is stopping"
			}
			nodes = append(nodes, n)
		}
	})
	return nodes
}

// survey is listNodes, but takes a store or a control node to be fit only if the nodes have borne that out since the call.
func (s *server) survey(ctx context.Context) (*permits.Survey, error) {
	before, err := s.permits.Get(ctx)
	if err != nil {
		return nil, err
	}
	// The runs are read first, so that no answer of an earlier run is taken for a later one's.
	runs, began := s.quorum.Runs(), time.Now()
	nodes := slices.DeleteFunc(s.listNodes(), func(n permits.Node) bool { return n.Role == permits.Control })
	answers := s.callRoll(ctx, &s.roll)
	judgeStores(nodes, answers)
	for i, n := range nodes {
		if n.Role == permits.Store {
			nodes[i].Run = cmp.Or(answers[n.Store].GetRun(), n.Run)
			nodes[i].Stopped = nodes[i].Run == 0 || n.Stopped && nodes[i].Run == n.Run
		}
	}
	for _, p := range s.quorum.CallRoll(ctx) {
		n := permits.Node{Role: permits.Control, Address: p.Address, Zone: s.quorum.ZoneOf(p.Address), Run: runs[p.Address]}
		n.Stopped = !p.Up && !s.quorum.HeardSince(p.Address, began) || s.quorum.Runs()[p.Address] != n.Run
		if !p.Up {
			n.Unfit = "is down or out of touch: see `rangefeed status`"
		}
		nodes = append(nodes, n)
	}
	return &permits.Survey{Before: before, Nodes: nodes}, nil
}

// reportedNodes is a survey of the stores and capture nodes that asks nobody. It takes the stores' last reports for their answers.
func (s *server) reportedNodes() []permits.Node {
	nodes, unheard, answers := s.listNodes(), s.unheardStores(), map[uint64]*pb.RollResponse{}
	for _, n := range nodes {
		if n.Role != permits.Store || !s.live.Up(n.Store) {
			continue
		}
		stats := s.live.Stats(n.Store)
		answer := &pb.RollResponse{Damaged: stats.GetDamaged(), Suspected: unheard[adminapi.End{Store: n.Store}], WaitingReplicas: map[uint64]uint64{}}
		for _, peer := range stats.GetPeers() {
			if peer.WaitingReplicas > 0 {
				answer.WaitingReplicas[peer.StoreId] = peer.WaitingReplicas
			}
			if peer.OutrunReplicas > 0 {
				answer.Lagging = append(answer.Lagging, peer.StoreId)
			}
		}
		answers[n.Store] = answer
	}
	judgeStores(nodes, answers)
	return nodes
}

// unheardStores returns the running stores that each node has not heard for some seconds.
func (s *server) unheardStores() map[adminapi.End][]uint64 {
	unheard := map[adminapi.End][]uint64{}
	for _, link := range s.live.BrokenLinks(s.node.Addr) {
		unheard[link[0]] = append(unheard[link[0]], link[1].Store)
	}
	return unheard
}

// judgeStores says why the stores among some nodes are unfit, going by their own answers and their peers'.
func judgeStores(nodes []permits.Node, answers map[uint64]*pb.RollResponse) {
	complaints := map[uint64]string{}
	for id, answer := range answers {
		for _, peer := range answer.Lagging {
			complaints[peer] = cmp.Or(complaints[peer], "has yet to catch up")
		}
		for _, peer := range answer.Suspected {
			if !slices.Contains(answers[peer].GetSuspected(), id) || len(answer.Suspected) <= len(answers[peer].GetSuspected()) {
				complaints[peer] = fmt.Sprintf("is not heard by store %d", id) // Of two that miss each other, the more isolated is blamed.
			}
		}
	}
	for i, n := range nodes {
		if n.Role == permits.Store {
			nodes[i].Unfit = cmp.Or(n.Unfit, judgeAnswer(answers[n.Store]), complaints[n.Store])
		}
	}
}

func judgeAnswer(answer *pb.RollResponse) string {
	switch {
	case answer == nil:
		return "does not answer"
	case answer.Damaged:
		return "is damaged"
	case len(answer.WaitingReplicas) > 0:
		return "has yet to rejoin its ranges"
	}
	return ""
}
