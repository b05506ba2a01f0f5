package decisions

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// If the oracle sent every batch to every capture node, that would be three quarters of its traffic, and the copies
// for its peers would queue behind it. So it only names a large batch, and its peers send that. See journal/the-logs-queue.md.

const (
	// A capture node misses the batches beyond maxUnsent that wait for it. That is a few seconds' worth.
	maxUnsent = 1024
	// A batch is large from about 300 commits on. A smaller one takes hardly more packets than its name would.
	relayedStampBytes = 2 << 10
)

var errGivenUp = errors.New("this node no longer has that batch of the log of decisions")

func relayed(b *sequence.Batch) bool { return b.StampBytes() >= relayedStampBytes }

// A hub passes batches on to the capture nodes, and waits for none of them.
type hub struct {
	tagged    atomic.Bool
	mu        sync.Mutex
	followers []chan *pb.LogEntry
}

func (h *hub) publish(sent *pb.LogEntry) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, unsent := range h.followers {
		select {
		case unsent <- sent:
		default:
		}
	}
}

func (h *hub) join() (unsent chan *pb.LogEntry, turn int, leave func()) {
	unsent = make(chan *pb.LogEntry, maxUnsent)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.followers = append(h.followers, unsent)
	return unsent, len(h.followers), func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.followers = slices.DeleteFunc(h.followers, func(other chan *pb.LogEntry) bool { return other == unsent })
	}
}

// Follow serves a capture node.
func (k *Keeper) Follow(req *pb.FollowDecisionsRequest, stream pb.Decisions_FollowServer) error {
	if err := k.checkCluster(req.ClusterId); err != nil {
		return err
	}
	unsent, turn, leave := k.hub.join()
	defer leave()
	for {
		m := &pb.DecisionNews{Turn: uint32(turn)}
		for bytes := 0; len(m.Entries) == 0 || len(unsent) > 0 && bytes < messageBytes; {
			select {
			case e := <-unsent:
				m.Entries, bytes = append(m.Entries, e), bytes+len(e.Batch.GetStamps())+len(e.Batch.GetNames())
			case <-stream.Context().Done():
				return stream.Context().Err()
			}
		}
		// The cluster gets a new id in a restore, and the follower's may still be the original's.
		if err := k.checkCluster(req.ClusterId); err != nil {
			return err
		}
		m.Tagged = k.hub.tagged.Load()
		if err := stream.Send(m); err != nil {
			return err
		}
	}
}

// Relay serves a capture node with the large batches of a segment. It sends each once it has synced
// it, so that the receipt, which every commit waits for, does not queue behind them.
func (k *Keeper) Relay(req *pb.RelayRequest, stream pb.Decisions_RelayServer) error {
	for next := req.Number; ; {
		k.mu.Lock()
		entries, kept := k.copy.From(req.Segment, next)
		last, more := max(k.synced[req.Segment], req.Number), k.wrote.wait()
		if next == req.Number { // That one is durable already, and awaited.
			more = k.grew.wait()
		}
		k.mu.Unlock()
		if !kept {
			return errGivenUp
		}
		if err := k.checkCluster(req.ClusterId); err != nil {
			return err
		}
		if len(entries) == 0 || next > last {
			if !await(stream.Context(), more) {
				return stream.Context().Err()
			}
			continue
		}
		if e := entries[0]; relayed(e.Batch) {
			if err := stream.Send(&pb.LogEntry{Number: e.Number, Batch: e.ForCapture(req.Tagged)}); err != nil {
				return err
			}
		}
		next++
	}
}
