package decisions

import (
	"context"
	"testing"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

type bridgeStream struct {
	grpc.ServerStream
	ctx  context.Context
	sent []*pb.DecisionBatch
}

func (s *bridgeStream) Context() context.Context       { return s.ctx }
func (s *bridgeStream) Send(b *pb.DecisionBatch) error { s.sent = append(s.sent, b); return nil }

// logComplete appends a complete batch with one stamp, and returns its fence.
func (o *oracle) logComplete() timestamp.TS {
	b := &sequence.Batch{Timeline: 1, After: o.last, Fence: o.last + 3, Complete: true}
	b.Add(sequence.Name{Start: o.last + 1}, o.last+2, []sequence.Serial{{Store: 1, Incarnation: 1, Number: uint64(o.last)}})
	o.last = b.Fence
	o.Append(b)
	o.node.settle()
	return b.Fence
}

func (o *oracle) bridgeFrom(after timestamp.TS) []*pb.DecisionBatch {
	s := &bridgeStream{ctx: o.node.ctx}
	if err := o.node.keeper.Bridge(&pb.BridgeRequest{After: uint64(after), Until: uint64(o.epoch.Floor)}, s); err != nil {
		o.node.Fatal(err)
	}
	return s.sent
}

func TestABridgeHasTheBatchesThatOnlyOtherNodesHad(t *testing.T) {
	inRig(t, func(r *rig) {
		first := r.nodes[0].claim()
		heard := first.logComplete()
		r.nodes[1].isolate()
		missed := first.logComplete()
		r.nodes[0].crash()
		r.nodes[1].heal()
		next := r.nodes[1].claim()
		sent := next.bridgeFrom(heard)
		if len(sent) != 2 || len(sent[0].Stamps) == 0 || sent[1].After != uint64(missed) || sent[1].Fence != uint64(next.epoch.Floor) {
			r.Errorf("the bridge is %v", sent)
		}
	})
}

func TestNoBridgeSpansAnEpochThatHasLoggedNothing(t *testing.T) {
	inRig(t, func(r *rig) {
		heard := r.nodes[0].claim().logComplete()
		r.nodes[1].claim()
		r.settle()
		if third := r.nodes[2].claim(); third.FindsComplete() || third.bridgeFrom(heard) != nil {
			r.Error("the second epoch may have named a gap, which the third has bridged")
		}
	})
}

func TestNoBridgeSpansALogWhoseEndIsUncertain(t *testing.T) {
	inRig(t, func(r *rig) {
		heard := r.nodes[0].claim().logComplete()
		r.nodes[0].crash()
		r.nodes[2].crash()
		r.nodes[2].start()
		if sent := r.nodes[1].claim().bridgeFrom(heard); sent != nil {
			r.Errorf("the bridge is %v", sent)
		}
	})
}
