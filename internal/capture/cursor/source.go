package cursor

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/capture/shard"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/frontier"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A Subscription feeds the shard. It reports only timestamps whose changes the
// shard has been given.
type Subscription interface {
	Oldest(span.Span) frontier.Status
	Marks() []frontier.Mark
	SetEager(bool)
}

// History reads the stores. *backfill.Client is one.
type History interface {
	Scan(ctx context.Context, keys backfill.Keys, from, until timestamp.TS, emit func(change.Block) error) error
}

// Config says where cursors read, and what all of them together may take.
type Config struct {
	Shard        *shard.Shard
	Subscription Subscription
	History      History
	// ReplayBytes is the memory for changes that are read from the stores. Filling a
	// spool takes a quarter as much again, beside the stores' answers.
	ReplayBytes int64
	// ReplayPatience is how long a reader may sit on its part of that memory
	// while others wait for it.
	ReplayPatience time.Duration
	// EarlyBytes is the memory in which ByKey cursors remember what they have
	// delivered ahead of their checkpoints.
	EarlyBytes int64
	// WideCursors may read the log in larger batches, while they are behind it.
	// That is faster, but is more memory than every stalled reader can be given.
	WideCursors int
}

// A Source opens cursors on a shard. It is safe for concurrent use.
type Source struct {
	cfg Config

	router *router
	// sifting is a place for each narrow cursor that may read behind the log's end at once.
	// A thousand that go back together then leave cores for the stores' streams, and for the other readers.
	sifting chan struct{}

	wide          chan []byte // The idle buffers for WideCursors, nil until first used.
	idleSlices    sync.Pool   // The memory of the largest. To clear new memory for each would take as long as to fill it.
	replayMemory  turns
	spoolTurn     turns // To fill a spool.
	replayedBytes atomic.Uint64
	earlyBytes    atomic.Int64
	opened        atomic.Int64

	mu         sync.Mutex
	byKey      int      // Open cursors.
	spools     []*spool // That have readers.
	spoolBytes int64    // Of disk, taken or promised.
}

// NewSource returns a Source.
func NewSource(cfg Config) *Source {
	s := &Source{cfg: cfg, wide: make(chan []byte, cfg.WideCursors), replayMemory: turns{free: cfg.ReplayBytes}, spoolTurn: turns{free: 1}}
	s.router, s.sifting = newRouter(cfg.Shard), make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/2))
	s.idleSlices.New = func() any { return new(make(change.Block, 0, s.maxSliceBytes())) }
	for range cfg.WideCursors {
		s.wide <- nil
	}
	return s
}

// Stats is a Source's figures.
type Stats struct {
	Cursors, ReplayWaiters int64
	// ReplayedBytes counts what was read from the stores, wanted or not.
	ReplayedBytes uint64
}

// Stats returns the present figures.
func (s *Source) Stats() Stats {
	return Stats{s.cfg.Shard.Crowd().Size(), int64(s.replayMemory.waiting() + s.spoolTurn.waiting()), s.replayedBytes.Load()}
}

// Open implements Opener.
func (s *Source) Open(req Request) Cursor {
	if req.Order == ByKey {
		return &detour{source: s, req: req, walk: s.open(req), checkpoint: req.From}
	}
	return s.open(req)
}

func (s *Source) open(req Request) *cursor {
	c := &cursor{
		source: s, shard: s.cfg.Shard, req: req,
		at: change.Position{TS: req.From}, checkpoint: req.From,
		buf:     make([]byte, 0, s.cfg.Shard.BlockBytes()+log.FrameHeaderBytes),
		limited: !req.Keys.Whole(),
	}
	c.replay.standing.opened = s.opened.Add(1)
	if req.Partition.Covers(c.shard.Partition()) {
		c.req.Partition = change.Partition{}
	}
	c.filtered = c.limited || c.req.Partition.Of > 1
	if c.sieved = (c.filtered || req.Slots != nil) && !req.Previous; c.sieved {
		c.sieve.key, c.sieve.broad = streamKey(c.req), !c.filtered
		c.sieve.twins = s.router.countTwin(c.sieve.key, 1)
	}
	if req.Order == ByKey {
		c.early = newEarly(s)
		s.countByKey(1)
	}
	c.member = s.cfg.Shard.Crowd().Join()
	return c
}

// Oldest returns those of keys that are furthest behind. Their timestamp is the
// checkpoint of keys, for which the ranges between the spans do not matter.
func (s *Source) Oldest(keys span.Set) frontier.Status {
	oldest := frontier.Status{Resolved: timestamp.Max}
	for _, sp := range keys.Spans() {
		if st := s.cfg.Subscription.Oldest(sp); st.Resolved < oldest.Resolved {
			oldest = st
		}
	}
	return oldest
}

// countByKey keeps the stores eager for as long as anyone gains by it.
func (s *Source) countByKey(delta int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byKey += delta
	s.cfg.Subscription.SetEager(s.byKey > 0)
}

// BlockerOf names what keeps some keys from being resolved further.
func BlockerOf(st frontier.Status) *Blocker {
	return &Blocker{Store: st.Store, Laggard: &pb.Laggard{
		RangeId: st.Range, Start: st.Span.Start, End: st.Span.End, Resolved: uint64(st.Resolved),
		Cause: st.Cause, Txn: uint64(st.Txn), Primary: st.Primary,
	}}
}
