package oracle

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// maxIdleStreams bounds the streams kept open for forwarding. More are closed.
	maxIdleStreams = 64
	// maxForwarded bounds the requests under way. More wait here, because the oracle
	// takes this node's calls for a node's, and does not limit them as it does a client's.
	maxForwarded = 512
)

// A relay holds streams to the oracle, on a node that is not the oracle. Each
// carries one request at a time.
type relay struct {
	slots *semaphore.Weighted

	mu     sync.Mutex
	holder string
	ctx    context.Context // Ends when the holder changes, and with it every stream.
	cancel context.CancelFunc
	idle   []relayStream
	gap    sequence.Gap // The latest that any oracle has named.
}

type relayStream struct {
	pb.Control_TimestampsClient
	close context.CancelFunc
}

type onlyTimeKey struct{}

// OnlyTime returns a context whose requests, if they are forwarded, say that they only want to know the time.
func OnlyTime(ctx context.Context) context.Context {
	return context.WithValue(ctx, onlyTimeKey{}, true)
}

// reset points the relay at a holder, and frees all who wait for another.
func (r *relay) reset(holder string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if holder == r.holder {
		return
	}
	if r.cancel != nil {
		r.cancel()
	}
	r.holder, r.idle = holder, nil
	r.ctx, r.cancel = context.WithCancel(context.Background())
}

// forward makes one attempt to get timestamps from the holder.
func (o *Oracle) forward(ctx context.Context, count uint32) (timestamp.TS, error) {
	r := &o.relay
	if err := r.slots.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer r.slots.Release(1)
	r.mu.Lock()
	holder, streamCtx := r.holder, r.ctx
	var s relayStream
	if n := len(r.idle); n > 0 {
		s, r.idle = r.idle[n-1], r.idle[:n-1]
	}
	r.mu.Unlock()
	if holder == "" || holder == o.cfg.Address {
		return 0, errors.New("none has been chosen")
	}
	if s.close == nil {
		streamCtx, s.close = context.WithCancel(streamCtx)
	}
	stop := context.AfterFunc(ctx, s.close)
	reply, err := o.exchange(streamCtx, &s, holder, &pb.TimestampsRequest{Count: count, Forwarded: true, OnlyTime: ctx.Value(onlyTimeKey{}) != nil})

	r.mu.Lock()
	defer r.mu.Unlock()
	if stop() && err == nil && r.holder == holder && len(r.idle) < maxIdleStreams {
		r.idle = append(r.idle, s)
	} else {
		s.close()
	}
	r.gap = r.gap.Later(sequence.GapOf(reply))
	ts := timestamp.TS(reply.GetLast())
	return ts, cmp.Or(err, checkFinal(ctx, ts, timestamp.TS(reply.GetFinal())))
}

func (o *Oracle) exchange(ctx context.Context, s *relayStream, holder string, req *pb.TimestampsRequest) (*pb.TimestampsResponse, error) {
	if s.Control_TimestampsClient == nil {
		conn, err := o.cfg.Dial(holder)
		if err != nil {
			return nil, err
		}
		if s.Control_TimestampsClient, err = pb.NewControlClient(conn).Timestamps(ctx); err != nil {
			return nil, err
		}
	}
	if err := s.Send(req); err != nil {
		return nil, err
	}
	reply, err := s.Recv()
	if err != nil {
		return nil, err
	}
	if reply.Last == 0 || reply.ClusterId != o.cfg.Quorum.ClusterID() {
		return nil, errors.New(holder + " is no longer the oracle")
	}
	return reply, nil
}
