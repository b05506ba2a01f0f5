package subscriber

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/capture/join"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// stepRest lets one step take many inputs. The shard rests for as long between two seals.
const stepRest = time.Millisecond

// JoinConfig lets a Subscriber run ahead of its frontier, while the cluster's log of decisions is on. Its Span must be all keys.
type JoinConfig struct {
	// Bytes is the join's memory.
	Bytes int
	// Decisions calls take with the log's batches until ctx ends. It may leave out or repeat any.
	Decisions func(ctx context.Context, take func(*sequence.Batch))
	// Ahead is Advanced for the join's checkpoint, which may be above the frontier. Deliver has had its changes.
	Ahead func(checkpoint timestamp.TS)
	// Differs is called once if the join and the stores disagree, with the last checkpoint that Ahead was given, or 0.
	// The join is then off for good. An error ends Run.
	Differs func(ctx context.Context, d *join.Difference, checkpoint timestamp.TS) error
	Metrics *JoinMetrics
}

// A joiner is the shell of a join.Core. The stores' goroutines and the log's leave their input in an inbox, and one of its own does the work.
type joiner struct {
	sub   *Subscriber
	cfg   JoinConfig
	wake  chan struct{}
	inbox inbox
	// hold is a join.Hold, which says what input is worth a wake.
	hold       atomic.Int32
	checkpoint atomic.Uint64
	// idle says that the log is off, and that nothing is left to compare. The frontier then wakes nobody.
	idle atomic.Bool

	mu         sync.Mutex // Taken before the Subscriber's.
	core       *join.Core // Nil after a difference.
	difference *join.Difference
	mode       pb.DecisionLog_Mode
	// wanted lasts while the streams of parts and of decisions are needed. switched closes when the mode changes.
	wanted   context.Context
	unwant   context.CancelFunc
	switched chan struct{}
}

func newJoiner(s *Subscriber) *joiner {
	j := &joiner{sub: s, cfg: s.cfg.Join, wake: make(chan struct{}, 1), switched: make(chan struct{})}
	if j.cfg.Decisions != nil {
		j.inbox.maxBytes = j.cfg.Bytes / inboxShare
		j.core = join.New(j.cfg.Bytes - j.inbox.maxBytes)
	}
	j.idle.Store(true)
	return j
}

func (j *joiner) setMode(mode pb.DecisionLog_Mode) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.setModeLocked(mode)
}

func (j *joiner) setModeLocked(mode pb.DecisionLog_Mode) {
	if j.core == nil {
		mode = pb.DecisionLog_MODE_OFF
	}
	if mode == j.mode {
		return
	}
	if mode == pb.DecisionLog_MODE_OFF {
		j.unwant()
		j.wanted = nil
	} else if j.wanted == nil {
		j.wanted, j.unwant = context.WithCancel(context.Background())
	}
	j.idle.Store(j.core == nil)
	close(j.switched)
	j.mode, j.switched = mode, make(chan struct{})
}

// whileWanted keeps a stream open for as long as the log is not off, until ctx ends.
func (j *joiner) whileWanted(ctx context.Context, stream func(context.Context)) {
	for pause := minRedialPause; ctx.Err() == nil; pause = min(2*pause, maxRedialPause) {
		j.mu.Lock()
		wanted, switched := j.wanted, j.switched
		j.mu.Unlock()
		if wanted == nil {
			select {
			case <-switched:
			case <-ctx.Done():
			}
			pause = minRedialPause
			continue
		}
		streamCtx, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(wanted, cancel)
		stream(streamCtx)
		stop()
		cancel()
		sleep.For(ctx, pause)
	}
}

// followParts reads one store's parts over the connection of its other stream. A failure only costs the join a wait,
// and the other stream reports whatever is wrong with the store.
func (j *joiner) followParts(ctx context.Context, conn *grpc.ClientConn, target *pb.StreamTarget) {
	hello := &pb.StreamHello{Target: target, Partition: j.sub.cfg.Partition.Index, Partitions: j.sub.cfg.Partition.Of}
	j.whileWanted(ctx, func(ctx context.Context) {
		call, err := pb.NewPublisherClient(conn).Parts(ctx, hello)
		for err == nil {
			var m *pb.PartsFrame
			if m, err = call.Recv(); err == nil {
				err = j.takeParts(target.GetStore(), m)
			}
		}
	})
}

func (j *joiner) takeParts(store uint64, m *pb.PartsFrame) error {
	j.cfg.Metrics.partFrames.Inc()
	frame, err := join.ReadFrame(store, m)
	if err != nil {
		j.sub.cfg.Log.Warn("the stream of parts from a store failed; reconnecting", "store", store, "error", err)
		return err
	}
	j.put(frame.Bytes(), func(in *input) { in.frames = append(in.frames, frame) })
	j.nudgeIf(join.HoldPart)
	return nil
}

func (j *joiner) takeBatch(b *sequence.Batch) {
	// Another timeline may have undone what an earlier one stamped.
	if b.Timeline == j.sub.cfg.Timeline {
		j.put(b.Bytes(), func(in *input) { in.batches = append(in.batches, b) })
		j.nudge()
	}
}

// arrived takes a store's changes, between their delivery and the frame's effect on the frontier.
func (j *joiner) arrived(changes change.Block) {
	j.put(cap(changes), func(in *input) { in.arrivals = append(in.arrivals, changes) })
}

// put does the work itself only if the joiner's goroutine sleeps for good, or is far behind.
func (j *joiner) put(bytes int, add func(*input)) {
	if full := j.inbox.put(bytes, add); full || j.idle.Load() {
		j.feed(j.inbox.drainInto)
	}
}

// resolved follows each frame's effect on the frontier.
func (j *joiner) resolved(frontierRose bool) {
	if frontierRose && !j.idle.Load() {
		j.nudge()
	} else {
		j.nudgeIf(join.HoldGuard)
	}
}

// feed runs f on the core, unless the join is off for good.
func (j *joiner) feed(f func(*join.Core) error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.core == nil {
		j.inbox.discard()
		return
	}
	if d, differs := errors.AsType[*join.Difference](f(j.core)); differs {
		j.core, j.difference = nil, d
		j.setModeLocked(pb.DecisionLog_MODE_OFF)
		j.nudge()
	}
}

func (j *joiner) nudge() {
	select {
	case j.wake <- struct{}{}:
	default:
	}
}

// nudgeIf also wakes a joiner that is in the midst of a step, since that may have looked too early.
func (j *joiner) nudgeIf(hold join.Hold) {
	if h := join.Hold(j.hold.Load()); h == hold || h == join.Holds {
		j.nudge()
	}
}

// run advances the join until ctx ends, or until it differs from the stores.
func (j *joiner) run(ctx context.Context) error {
	if j.cfg.Decisions == nil {
		return nil
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	wg.Go(func() { j.whileWanted(ctx, func(ctx context.Context) { j.cfg.Decisions(ctx, j.takeBatch) }) })
	meter := joinMeter{JoinMetrics: j.cfg.Metrics}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-j.wake:
		}
		step, difference := j.advance(&meter)
		if difference != nil {
			return j.cfg.Differs(ctx, difference, timestamp.TS(j.checkpoint.Load()))
		}
		if err := j.announce(step); err != nil {
			return err
		}
		sleep.For(ctx, stepRest)
	}
}

func (j *joiner) advance(meter *joinMeter) (step join.Step, _ *join.Difference) {
	j.hold.Store(int32(join.Holds))
	j.feed(func(c *join.Core) (err error) {
		if err = j.inbox.drainInto(c); err != nil {
			return err
		}
		f := &frontierOf{joiner: j}
		step, err = c.Advance(f, j.mode != pb.DecisionLog_MODE_ON)
		if err = cmp.Or(f.err, err); err == nil {
			meter.note(c, step, j.mode != pb.DecisionLog_MODE_OFF, time.Now())
			j.idle.Store(j.mode == pb.DecisionLog_MODE_OFF && step.Frontier > step.Head.Add(join.MaxLead) && c.Bytes() == 0)
		}
		return err
	})
	j.hold.Store(int32(step.Hold))
	j.mu.Lock()
	defer j.mu.Unlock()
	return step, j.difference
}

func (j *joiner) announce(step join.Step) error {
	if len(step.Changes) > 0 {
		if err := j.sub.cfg.Deliver(step.Changes); err != nil {
			return err
		}
	}
	if uint64(step.Checkpoint) > j.checkpoint.Load() {
		j.checkpoint.Store(uint64(step.Checkpoint))
		j.cfg.Ahead(step.Checkpoint)
	}
	return nil
}

// Joined returns the last checkpoint that the join has given, or 0. It may be on either side of the frontier.
func (s *Subscriber) Joined() timestamp.TS { return timestamp.TS(s.joiner.checkpoint.Load()) }

// frontierOf is a join.Frontier that holds up the stores' streams for one question at a time.
type frontierOf struct {
	*joiner
	err error
}

// ask first reads the frontier, and then tells the core of the changes that came before that.
func (f *frontierOf) ask(question func(*Core) timestamp.TS) timestamp.TS {
	f.sub.mu.Lock()
	ts := question(f.sub.core)
	f.sub.mu.Unlock()
	f.err = cmp.Or(f.err, f.inbox.drainArrivalsInto(f.core))
	return ts
}

func (f *frontierOf) Checkpoint() timestamp.TS { return f.ask((*Core).Checkpoint) }
func (f *frontierOf) Unvouched() timestamp.TS  { return f.ask((*Core).Unvouched) }

func (f *frontierOf) Resolved(sp span.Span) timestamp.TS {
	return f.ask(func(c *Core) timestamp.TS { return c.Resolved(sp) })
}
