package serve

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/metadata"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A caller is whom scans are counted against.
type caller struct{ host, consumer string }

// callerOf prefers a consumer's certificate, which it cannot vary at will.
func callerOf(ctx context.Context, remote, consumer string) caller {
	if name := chargedConsumer(ctx); name != "" {
		return caller{consumer: name}
	}
	host, _, _ := net.SplitHostPort(remote) // Callers with no address share one.
	return caller{host, consumer}
}

// certifiedConsumer returns the caller's name if its certificate is a consumer's.
func certifiedConsumer(ctx context.Context) string {
	if id := node.Caller(ctx); id.Role == certs.Consumer {
		return id.Name
	}
	return ""
}

// chargedConsumer is certifiedConsumer, but for a node that merges it returns the consumer that it does so for.
func chargedConsumer(ctx context.Context) string {
	if names := metadata.ValueFromIncomingContext(ctx, forConsumerKey); len(names) > 0 && node.Caller(ctx).Role == certs.Node {
		return names[0]
	}
	return certifiedConsumer(ctx)
}

// scanSlots admits scans of the stores, first come, first served. A caller
// queues for its own slots first, so it can never fill the shared queue.
type scanSlots struct {
	perCaller int64
	shared    *semaphore.Weighted
	// maxHold, unless it is zero, ends a read that has kept its slots for that long at a stretch.
	// One that the stores answer gives them up long before, and queues again.
	maxHold time.Duration

	mu      sync.Mutex
	callers map[caller]*callerSlots
}

type callerSlots struct {
	*semaphore.Weighted
	users int // Holding or waiting.
}

func newScanSlots(perCaller, shared int, maxHold time.Duration) *scanSlots {
	return &scanSlots{
		perCaller: int64(perCaller),
		shared:    semaphore.NewWeighted(int64(shared)),
		maxHold:   maxHold,
		callers:   map[caller]*callerSlots{},
	}
}

// acquire waits for one of the caller's slots and, if shared is set, for one of
// everybody's. Only a scan of bounded length may take the latter, as a snapshot's turn or a recount.
func (s *scanSlots) acquire(ctx context.Context, who caller, shared bool) (release func(), err error) {
	s.mu.Lock()
	own := s.callers[who]
	if own == nil {
		own = &callerSlots{Weighted: semaphore.NewWeighted(s.perCaller)}
		s.callers[who] = own
	}
	own.users++
	s.mu.Unlock()

	slots := []*semaphore.Weighted{own.Weighted}
	if shared {
		slots = append(slots, s.shared)
	}
	held := 0
	release = func() {
		for _, slot := range slots[:held] {
			slot.Release(1)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if own.users--; own.users == 0 {
			delete(s.callers, who)
		}
	}
	for ; held < len(slots); held++ {
		if err := slots[held].Acquire(ctx, 1); err != nil {
			release()
			return nil, err
		}
	}
	return release, nil
}

// during runs a read of the stores in the slots that acquire gives. The read gives them up
// whenever it waits for a range, or it would stop the reads of other ranges.
func (s *scanSlots) during(ctx context.Context, who caller, shared bool, read func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	acquire := func() (func(), error) {
		release, err := s.acquire(ctx, who, shared)
		if err != nil || s.maxHold == 0 {
			return release, err
		}
		overstayed := time.AfterFunc(s.maxHold, cancel)
		return func() { overstayed.Stop(); release() }, nil
	}
	release, err := acquire()
	if err != nil {
		return err
	}
	defer func() { release() }()
	if s.maxHold != 0 {
		const turnsPerHold = 10
		ctx = backfill.WithTurns(ctx, s.maxHold/turnsPerHold)
	}
	return read(backfill.WithIdle(ctx, func(wait func() error) error {
		release()
		release = func() {}
		if err := wait(); err != nil {
			return err
		}
		again, err := acquire()
		if err == nil {
			release = again
		}
		return err
	}))
}

// readers are the open feeds.
type readers struct {
	limits Limits

	mu     sync.Mutex
	open   map[*feed]struct{}
	merged int
}

func (r *readers) add(f *feed) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch own, ownMerged := r.heldByLocked(f.certified); {
	case 2*own >= r.limits.MaxFeeds && f.req.forMerge:
		return httpapi.Errorf(http.StatusConflict, codeShareUsed, "consumer %q already has half of the feeds that a shard's node can serve; close some", f.certified)
	case 2*own >= r.limits.MaxFeeds, f.merged && 2*ownMerged >= r.limits.MaxMergedFeeds:
		return httpapi.Unavailable("consumer %q already has half of the feeds that this node can serve; close some", f.certified)
	case len(r.open) >= r.limits.MaxFeeds:
		return httpapi.Unavailable("this node already serves %d feeds; try again, or try another capture node", len(r.open))
	case f.merged && r.merged >= r.limits.MaxMergedFeeds:
		return httpapi.Unavailable("this node already merges shards for %d feeds; try again, or read each shard's partition", r.merged)
	case f.merged:
		r.merged++
	}
	r.open[f], f.rate.since = struct{}{}, time.Now()
	return nil
}

func (r *readers) heldByLocked(certified string) (all, merged int) {
	if certified == "" {
		return 0, 0
	}
	for f := range r.open {
		if f.certified != certified {
			continue
		}
		if all++; f.merged {
			merged++
		}
	}
	return all, merged
}

func (r *readers) remove(f *feed) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if delete(r.open, f); f.merged {
		r.merged--
	}
}

func (r *readers) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.open)
}

// A rate is how fast a count rose over a recent second or so.
type rate struct {
	since     time.Time
	count     uint64
	perSecond uint64
}

func (r *rate) observe(count uint64) uint64 {
	if elapsed := time.Since(r.since); elapsed >= time.Second {
		*r = rate{time.Now(), count, uint64(float64(count-r.count) / elapsed.Seconds())}
	}
	return r.perSecond
}

// Readers describes at most limit of the open feeds, the furthest behind first.
// It leaves their backlog for the log to fill in.
func (s *Server) Readers(limit int) []*pb.CaptureReader {
	s.readers.mu.Lock()
	defer s.readers.mu.Unlock()
	all := make([]*pb.CaptureReader, 0, len(s.readers.open))
	for f := range s.readers.open {
		all = append(all, &pb.CaptureReader{
			Consumer:       f.req.consumer,
			RemoteAddress:  f.req.remote,
			Checkpoint:     f.checkpoint.Load(),
			BytesPerSecond: f.rate.observe(f.sentBytes.Load()),
		})
	}
	slices.SortFunc(all, func(a, b *pb.CaptureReader) int {
		return cmp.Or(cmp.Compare(a.GetCheckpoint(), b.GetCheckpoint()), cmp.Compare(a.GetRemoteAddress(), b.GetRemoteAddress()))
	})
	return all[:min(limit, len(all))]
}
