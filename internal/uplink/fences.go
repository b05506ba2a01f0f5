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
	// A beat is given up once it is twice as late as beats have lately been, but at least minBeatSlack and at most
	// [beat.Patience]. The lower bound grows with the cluster, since a beat must reach all stores.
	minBeatSlack = timestampHedge
	// A late beat is forgotten slackFade times as slowly as time passes.
	slackFade = 100
)

// Fences is a store's supply of fences. It follows the oracle's beats. While it cannot, as when
// the oracle changes or only another control node can be reached, it asks for timestamps of its own.
type Fences struct {
	link    *Link
	pace    atomic.Int32 // A pb.Pace that the oracle need not be asked for.
	hurried chan struct{}
	latest  atomic.Uint64 // Only Run sets it.

	// These belong to Run.
	take    func(fence timestamp.TS, next time.Duration)
	slack   time.Duration
	next    time.Duration // The longest wait that the latest beat has promised.
	counted *View
	count   int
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
		stores, began := f.stores(), time.Now()
		gap := beat.Gap(pb.Pace_PACE_BUSY, stores)
		fence, err := f.link.Timestamp(ctx)
		if err != nil {
			return
		}
		f.latest.Store(uint64(fence))
		take(fence, gap+beat.Allowance(stores))
		if c := f.link.preferred.Load(); c.oracle.Load() {
			f.next = max(f.next, beat.Gap(pb.Pace_PACE_LIGHT, stores))
			f.follow(ctx, c)
		}
		sleep.For(ctx, gap-time.Since(began))
	}
}

// follow takes one control node's beats until one fails or is overdue. It does not hurry the
// first, or one store with a bad link would keep all from resting.
func (f *Fences) follow(ctx context.Context, c *control) {
	var helper sync.WaitGroup
	defer helper.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.reign.add(ctx, cancel)
	overdue := time.AfterFunc(f.next+boundSlack(f.slack, f.stores()), cancel)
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
		began, req := time.Now(), &pb.BeatRequest{After: f.latest.Load()}
		req.StoreId, req.DelayMicros = f.link.delay.Load().encode()
		send(req)
		b, err := stream.Recv()
		took, stores := time.Since(began), f.stores()
		f.slack = boundSlack(max(f.slack-took/slackFade, 2*(took-f.next)), stores)
		if err != nil {
			return
		}
		fence, err := f.link.accept(c, b.Timestamp)
		if err != nil || uint64(fence) <= f.latest.Load() {
			return
		}
		f.latest.Store(uint64(fence))
		f.next = time.Duration(b.NextMicros) * time.Microsecond
		overdue.Reset(f.next + f.slack)
		f.pace.Store(int32(b.Pace))
		f.take(fence, f.next+beat.Allowance(stores))
	}
}

func boundSlack(slack time.Duration, stores int) time.Duration {
	return min(max(slack, minBeatSlack, beat.Gap(pb.Pace_PACE_LIGHT, stores)+beat.Allowance(stores)), beat.Patience(stores))
}

// stores returns the size of the cluster, which it counts once for each view.
func (f *Fences) stores() int {
	if view, _ := f.link.View(); view != f.counted {
		f.counted, f.count = view, len(view.StoreAddresses())
	}
	return f.count
}

func (f *Fences) sendHurries(ctx context.Context, send func(*pb.BeatRequest)) {
	for {
		select {
		case <-f.hurried:
			if pace := pb.Pace(f.pace.Load()); pace != pb.Pace_PACE_RESTING { // Else the beat has come meanwhile.
				send(&pb.BeatRequest{Hurry: pace, After: f.latest.Load()})
			}
		case <-ctx.Done():
			return
		}
	}
}
