package uplink

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// maxUploadTime bounds an offer of decisions, which may have some tens of megabytes.
const maxUploadTime = 30 * time.Second

// maxBridgeTime bounds the wait for a new oracle to end its predecessor's log. A gap would cost about as long.
const maxBridgeTime = 2 * time.Second

// FollowDecisions passes on the batches of the log of decisions, from the present until ctx ends. Call it only while the view has a DecisionLog.
// It calls take for one batch at a time, in the order of their fences. Batches may be missed, and the caller must look at their timelines.
func (l *Link) FollowDecisions(ctx context.Context, take func(*sequence.Batch)) {
	var wg sync.WaitGroup
	var mu sync.Mutex
	last := new(sequence.Batch)
	inOrder := func(b *sequence.Batch) {
		if b.Fence > last.Fence || b.Timeline != last.Timeline { // A deposed oracle's may come late.
			last.Fence, last.Timeline = b.Fence, b.Timeline
			take(b)
		}
	}
	for _, c := range l.controls {
		bridged := func(b *sequence.Batch) {
			mu.Lock()
			defer mu.Unlock()
			if b.Complete && b.Timeline == last.Timeline && b.After > last.Fence {
				l.bridge(ctx, c, last.Fence, b.After, inOrder)
			}
			inOrder(b)
		}
		wg.Go(func() {
			for ok := true; ok; ok = sleep.For(ctx, retryPause) {
				_ = l.followDecisionsAt(ctx, c, bridged) // A gap costs capture only time.
			}
		})
	}
	wg.Wait()
}

// bridge takes the batches between two timestamps, if those are a new oracle's first and its predecessor's. What it misses is a gap.
func (l *Link) bridge(ctx context.Context, c *control, after, until timestamp.TS, take func(*sequence.Batch)) {
	ctx, cancel := context.WithTimeout(ctx, maxBridgeTime)
	defer cancel()
	stream, err := pb.NewDecisionsClient(c.conn).Bridge(ctx, &pb.BridgeRequest{ClusterId: l.ClusterID(), After: uint64(after), Until: uint64(until)})
	for err == nil {
		var sent *pb.DecisionBatch
		var b *sequence.Batch
		if sent, err = stream.Recv(); err == nil {
			if b, err = sequence.BatchOf(sent); err == nil {
				take(b)
			}
		}
	}
}

func (l *Link) followDecisionsAt(ctx context.Context, c *control, take func(*sequence.Batch)) error {
	ctx, cancel := context.WithCancel(ctx)
	relays := l.relaysFor(ctx, c)
	defer relays.streams.Wait()
	defer cancel()
	stream, err := pb.NewDecisionsClient(c.conn).Follow(ctx, &pb.FollowDecisionsRequest{ClusterId: l.ClusterID()}, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	for {
		m, err := stream.Recv()
		if err != nil {
			return err
		}
		if c.refused.Load() {
			return errControlRefused
		}
		for _, e := range m.Entries {
			sent := e.Batch
			if sent == nil {
				if sent = relays.fetch(e, m); sent == nil {
					continue
				}
			}
			b, err := sequence.BatchOf(sent)
			if err != nil {
				return err
			}
			take(b)
		}
	}
}

// OfferDecisions gives a capture node's batches, which may be none, to each control node that waits to be rebuilt, and lacks them. It makes one attempt.
func (l *Link) OfferDecisions(ctx context.Context, address string, batches []*pb.DecisionBatch) {
	var wg sync.WaitGroup
	for _, c := range l.controls {
		if c.attended.Load() {
			continue
		}
		wg.Go(func() {
			offer := func(patience time.Duration, sent []*pb.DecisionBatch) (wanted bool) {
				ctx, cancel := context.WithTimeout(ctx, patience)
				defer cancel()
				resp, _ := pb.NewControlRecoveryClient(c.conn).Offer(ctx, &pb.StoreOffer{Decisions: &pb.DecisionOffer{Address: address, Batches: sent, None: len(batches) == 0}})
				return resp.GetWantsDecisions()
			}
			if offer(offerInterval, nil) {
				offer(maxUploadTime, batches)
			}
		})
	}
	wg.Wait()
}
