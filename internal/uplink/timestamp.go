package uplink

import (
	"context"
	"fmt"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// timestampHedge is how long the oracle gets before all nodes are asked.
	timestampHedge = 40 * time.Millisecond
	// maxWaitingAsks bounds one control node's queue. An ask that finds it full
	// is offered again after timestampHedge.
	maxWaitingAsks = 4096
)

// An ask is a call of Timestamp, queued for one or more control nodes.
type ask struct {
	done   <-chan struct{}
	answer chan answer // Has room for one from each control node.
}

type answer struct {
	from *control
	ts   timestamp.TS // 0 if it failed.
}

// Timestamp returns a timestamp of its own, taken after the call began. It
// fails only when ctx ends.
func (l *Link) Timestamp(ctx context.Context) (timestamp.TS, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	floor := timestamp.TS(l.memory.get().Timestamp)
	a := &ask{done: ctx.Done(), answer: make(chan answer, len(l.controls))}
	asked := make(map[*control]bool, len(l.controls))
	offer := func(controls ...*control) {
		for _, c := range controls {
			if !asked[c] {
				select {
				case c.asks <- a:
					asked[c] = true
				default:
				}
			}
		}
	}
	first := l.preferred.Load()
	offer(first)
	hedge := time.NewTicker(timestampHedge)
	defer hedge.Stop()
	for {
		select {
		case got := <-a.answer:
			if got.ts > floor {
				l.preferred.CompareAndSwap(first, got.from)
				return got.ts, nil
			}
			offer(l.controls...)
			asked[got.from] = false // Again at the next tick.
		case <-hedge.C:
			offer(l.controls...)
		case <-ctx.Done():
			return 0, fmt.Errorf("no timestamp from control: %w", context.Cause(ctx))
		}
	}
}

// keepAsking serves one control node's queue, a batch at a time, on one stream.
func (l *Link) keepAsking(ctx context.Context, c *control) {
	s := timestampStream{client: c.client}
	defer s.close()
	var batch []*ask
	for {
		select {
		case a := <-c.asks:
			batch = appendIfWaiting(batch[:0], a)
		case <-ctx.Done():
			return
		}
		for range len(c.asks) {
			batch = appendIfWaiting(batch, <-c.asks)
		}
		if len(batch) == 0 {
			continue
		}
		var last timestamp.TS
		if reply := s.ask(ctx, l.timestampsRequest(len(batch))); reply != nil && !c.refused.Load() &&
			l.memory.hear(&pb.Memory{ClusterId: reply.ClusterId, Timestamp: reply.Last}) == nil {
			last = timestamp.TS(reply.Last)
		}
		for i, a := range batch {
			a.answer <- answer{c, last - min(last, timestamp.TS(len(batch)-1-i))}
		}
	}
}

// A storeDelay is how long work waits in a store.
type storeDelay struct {
	store uint64
	delay time.Duration
}

// SetDelay has every request for a timestamp tell the oracle how long work waits in this store.
func (l *Link) SetDelay(store uint64, delay time.Duration) { l.delay.Store(&storeDelay{store, delay}) }

func (l *Link) timestampsRequest(count int) *pb.TimestampsRequest {
	req := &pb.TimestampsRequest{Count: uint32(count)}
	if d := l.delay.Load(); d != nil {
		req.StoreId, req.DelayMicros = d.store, uint32(min(d.delay, time.Hour).Microseconds())
	}
	return req
}

func appendIfWaiting(batch []*ask, a *ask) []*ask {
	select {
	case <-a.done:
		return batch
	default:
		return append(batch, a)
	}
}

// A timestampStream reopens itself after a failure.
type timestampStream struct {
	client pb.ControlClient
	stream pb.Control_TimestampsClient
	cancel context.CancelFunc
}

// ask returns nil if the control node failed or was silent for too long.
func (s *timestampStream) ask(ctx context.Context, req *pb.TimestampsRequest) (reply *pb.TimestampsResponse) {
	if s.stream == nil {
		ctx, s.cancel = context.WithCancel(ctx)
	}
	defer time.AfterFunc(maxSilence, s.cancel).Stop()
	var err error
	if s.stream == nil {
		s.stream, err = s.client.Timestamps(ctx)
	}
	if err == nil {
		err = s.stream.Send(req)
	}
	if err == nil {
		reply, err = s.stream.Recv()
	}
	if err != nil {
		s.close()
		return nil
	}
	return reply
}

func (s *timestampStream) close() {
	if s.cancel != nil {
		s.cancel()
	}
	s.stream, s.cancel = nil, nil
}
