package uplink

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/beat"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// A beat is given up once it is twice as late as beats have lately been, within these bounds.
	// The lower grows with the cluster, since a beat must reach all stores.
	// Even at rest, that is no later than a silent oracle is replaced.
	minBeatSlack, maxBeatSlack = timestampHedge, 150 * time.Millisecond
	// A late beat is forgotten slackFade times as slowly as time passes.
	slackFade = 100
)

// Fences is a store's supply of fences. It follows the oracle's beats. While it cannot, as when
// the oracle changes or only another control node can be reached, it asks for timestamps of its own.
type Fences struct {
	link    *Link
	pace    atomic.Int32 // A pb.Pace that the oracle need not be asked for.
	hurried chan struct{}

	// These belong to Run.
	take   func(fence timestamp.TS, next time.Duration)
	latest timestamp.TS
	slack  time.Duration
	next   time.Duration // The longest wait that the latest beat has promised.
}

// Fences returns a supply that works while its Run does.
func (l *Link) Fences() *Fences {
	return &Fences{link: l, hurried: make(chan struct{}, 1), slack: minBeatSlack}
}

// Need says how soon the store needs its next fence. It holds for that fence only, and never blocks.
func (f *Fences) Need(pace pb.Pace) {
	if int32(pace) > f.pace.Load() {
		f.pace.Store(int32(pace))
		select {
		case f.hurried <- struct{}{}:
		default:
		}
	}
}

// Run calls take with each fence, and the longest time that the next should need, until ctx ends.
// Each fence is taken from the oracle after the call for the one before has returned.
func (f *Fences) Run(ctx context.Context, take func(fence timestamp.TS, next time.Duration)) {
	for f.take = take; ; {
		view, _ := f.link.View()
		stores, began := len(view.StoreAddresses()), time.Now()
		gap := beat.Gap(pb.Pace_PACE_BUSY, stores)
		var err error
		if f.latest, err = f.link.Timestamp(ctx); err != nil {
			return
		}
		take(f.latest, gap)
		if c := f.link.preferred.Load(); c.oracle.Load() {
			light := beat.Gap(pb.Pace_PACE_LIGHT, stores)
			f.next = max(f.next, light)
			f.follow(ctx, c, min(max(light, minBeatSlack), maxBeatSlack))
		}
		sleep.For(ctx, gap-time.Since(began))
	}
}

// follow takes one control node's beats until one fails or is overdue. It does not hurry the
// first, or one store with a bad link would keep all from resting.
func (f *Fences) follow(ctx context.Context, c *control, leastSlack time.Duration) {
	var helper sync.WaitGroup
	defer helper.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	overdue := time.AfterFunc(f.next+max(f.slack, leastSlack), cancel)
	defer overdue.Stop()
	stream, err := pb.NewBeatsClient(c.conn).Follow(ctx)
	if err != nil {
		return
	}
	var sending sync.Mutex
	send := func(req *pb.BeatRequest) {
		sending.Lock()
		defer sending.Unlock()
		_ = stream.Send(req) // Recv fails too.
	}
	helper.Go(func() { f.sendHurries(ctx, send) })
	for {
		began, req := time.Now(), &pb.BeatRequest{After: uint64(f.latest)}
		req.StoreId, req.DelayMicros = f.link.delay.Load().encode()
		send(req)
		b, err := stream.Recv()
		took := time.Since(began)
		f.slack = min(max(f.slack-took/slackFade, 2*(took-f.next), leastSlack), maxBeatSlack)
		if err != nil {
			return
		}
		fence, err := f.link.accept(c, b.Timestamp)
		if err != nil || fence <= f.latest {
			return
		}
		f.latest, f.next = fence, time.Duration(b.NextMicros)*time.Microsecond
		overdue.Reset(f.next + f.slack)
		f.pace.Store(int32(b.Pace))
		f.take(fence, f.next)
	}
}

func (f *Fences) sendHurries(ctx context.Context, send func(*pb.BeatRequest)) {
	for {
		select {
		case <-f.hurried:
			if pace := pb.Pace(f.pace.Load()); pace != pb.Pace_PACE_RESTING { // Else the beat has come meanwhile.
				send(&pb.BeatRequest{Hurry: pace})
			}
		case <-ctx.Done():
			return
		}
	}
}
