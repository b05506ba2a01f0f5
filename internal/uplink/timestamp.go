package uplink

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rangefeed/rangefeed/internal/hedge"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// timestampHedge is how long the oracle gets before all nodes are asked.
	timestampHedge = 40 * time.Millisecond
	// maxQueuedTimestamps bounds the calls of Timestamp that wait for one control node.
	maxQueuedTimestamps = 4096
)

var (
	errControlRefused = errors.New("this control node contradicts what the node knows")
	errColdStart      = errors.New("control has restarted, and has yet to check the present time against the stores; `rangefeed status` says what it waits for")
)

// newTimestampClient returns a client with one lane for each control node.
func (l *Link) newTimestampClient() *hedge.Client {
	return hedge.New(hedge.Config{
		Lanes: len(l.controls), MaxQueued: maxQueuedTimestamps, Delay: timestampHedge, HedgeOnFailure: true, Timeout: maxSilence,
		Open: func(ctx context.Context, lane int) (hedge.Stream, error) {
			stream, err := l.controls[lane].client.Timestamps(ctx)
			return timestampStream{l, l.controls[lane], stream}, err
		},
	})
}

// Timestamp returns a timestamp of its own, taken after the call began. It
// fails only when ctx ends.
func (l *Link) Timestamp(ctx context.Context) (timestamp.TS, error) {
	oracle := l.preferred.Load()
	grant, err := l.timestamps.Take(ctx, hedge.Request{
		Count: 1, Floor: timestamp.TS(l.memory.get().Timestamp),
		Use: func(lane int, hedging bool) bool { return hedging || l.controls[lane] == oracle },
	})
	if err != nil {
		return 0, fmt.Errorf("no timestamp from control: %w", err)
	}
	l.preferred.CompareAndSwap(oracle, l.controls[grant.Lane])
	return grant.First, nil
}

// Checked returns ts, which Timestamp gave, unless it may be too low because control has yet to check
// a cold start against the stores. Then it waits for a later one, until ctx ends.
func (l *Link) Checked(ctx context.Context, ts timestamp.TS) (_ timestamp.TS, err error) {
	for uint64(ts) <= l.unchecked.Load() {
		if !sleep.For(ctx, timestampHedge) {
			return 0, errColdStart
		}
		if ts, err = l.Timestamp(ctx); err != nil {
			return 0, errColdStart
		}
	}
	return ts, nil
}

func (l *Link) noteUnchecked(ts uint64) {
	for known := l.unchecked.Load(); known < ts; known = l.unchecked.Load() {
		l.unchecked.CompareAndSwap(known, ts)
	}
}

// A storeDelay is how long work waits in a store.
type storeDelay struct {
	store uint64
	delay time.Duration
}

// encode returns zeros for nil.
func (d *storeDelay) encode() (store uint64, micros uint32) {
	if d == nil {
		return 0, 0
	}
	return d.store, uint32(min(d.delay, time.Hour).Microseconds())
}

// SetDelay has every request for a timestamp tell the oracle how long work waits in this store, or for the oracle itself.
func (l *Link) SetDelay(store uint64, delay time.Duration) {
	l.delay.Store(&storeDelay{store, delay + l.session.Load().overload()})
}

// A timestampStream is a hedge.Stream in the nodes' own protocol.
type timestampStream struct {
	link    *Link
	control *control
	stream  pb.Control_TimestampsClient
}

func (s timestampStream) Send(count int) error {
	req := &pb.TimestampsRequest{Count: uint32(count)}
	req.StoreId, req.DelayMicros = s.link.delay.Load().encode()
	return s.stream.Send(req)
}

func (s timestampStream) Recv(int) (timestamp.TS, error) {
	reply, err := s.stream.Recv()
	if err != nil {
		return 0, err
	}
	return s.link.accept(s.control, reply)
}

// accept takes in what a control node has said with a timestamp, and returns that.
func (l *Link) accept(from *control, reply *pb.TimestampsResponse) (timestamp.TS, error) {
	if from.refused.Load() {
		return 0, errControlRefused
	}
	if reply.GetUnchecked() {
		l.noteUnchecked(reply.Last)
	}
	err := l.memory.hear(&pb.Memory{ClusterId: reply.GetClusterId(), Timestamp: reply.GetLast()})
	if err == nil {
		l.noteGap(sequence.GapOf(reply))
	}
	return timestamp.TS(reply.GetLast()), err
}

// Gap returns the latest gap in the log of decisions that has come with a timestamp.
func (l *Link) Gap() (gap sequence.Gap) {
	if latest := l.gap.Load(); latest != nil {
		gap = *latest
	}
	return gap
}

func (l *Link) noteGap(gap sequence.Gap) {
	for known := l.gap.Load(); known == nil || known.End < gap.End; known = l.gap.Load() {
		l.gap.CompareAndSwap(known, &gap)
	}
}
