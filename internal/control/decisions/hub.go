package decisions

import (
	"slices"
	"sync"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A capture node misses the batches beyond maxUnsent that wait for it. That is a few seconds' worth.
const maxUnsent = 1024

// A hub passes batches on to the capture nodes, and waits for none of them.
type hub struct {
	mu        sync.Mutex
	followers []chan *pb.DecisionBatch
}

func (h *hub) publish(sent *pb.DecisionBatch) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, unsent := range h.followers {
		select {
		case unsent <- sent:
		default:
		}
	}
}

func (h *hub) join() (unsent chan *pb.DecisionBatch, leave func()) {
	unsent = make(chan *pb.DecisionBatch, maxUnsent)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.followers = append(h.followers, unsent)
	return unsent, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.followers = slices.DeleteFunc(h.followers, func(other chan *pb.DecisionBatch) bool { return other == unsent })
	}
}

// Follow serves a capture node.
func (k *Keeper) Follow(req *pb.FollowDecisionsRequest, stream pb.Decisions_FollowServer) error {
	if err := k.checkCluster(req.ClusterId); err != nil {
		return err
	}
	unsent, leave := k.hub.join()
	defer leave()
	for {
		m := &pb.DecisionBatches{}
		for bytes := 0; len(m.Batches) == 0 || len(unsent) > 0 && bytes < messageBytes; {
			select {
			case b := <-unsent:
				m.Batches, bytes = append(m.Batches, b), bytes+len(b.Stamps)+len(b.Names)
			case <-stream.Context().Done():
				return stream.Context().Err()
			}
		}
		// The cluster gets a new id in a restore, and the follower's may still be the original's.
		if err := k.checkCluster(req.ClusterId); err != nil {
			return err
		}
		if err := stream.Send(m); err != nil {
			return err
		}
	}
}
