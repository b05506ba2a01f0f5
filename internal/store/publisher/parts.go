package publisher

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// A bundle of parts is handed to the streams once it has bundleBytes, whether or not a vote is due.
	bundleBytes = 128 << 10
	// maxUnsentPartBytes may wait for one stream. Then the oldest are discarded, and capture waits for the frontier to pass them.
	maxUnsentPartBytes = 4 << 20
	// partsEvery is the least time between two bundles that no vote waits for.
	partsEvery = 2 * time.Millisecond
	// headStart is long enough for a stream to write a bundle. Were the store to stall between
	// a vote and its part, the join would wait for the store after all.
	headStart = time.Millisecond
)

// A Part can list the changes that it would commit.
type Part interface {
	AppendChanges(change.Block) change.Block
}

// parts passes the parts that the loop proposes to the streams of capture's join. Nobody ever waits for a capture node.
type parts struct {
	mu       sync.Mutex
	streams  []*partStream
	open     bundle
	handedAt time.Time
}

// A bundle is parts with consecutive serials. Once handed over, all streams share it.
type bundle struct {
	first   uint64
	sizes   []uint32
	changes change.Block
}

func (b *bundle) next() uint64 { return b.first + uint64(len(b.sizes)) }

func (b *bundle) bytes() int {
	const overhead = 64
	return overhead + cap(b.changes) + 4*cap(b.sizes)
}

type partStream struct {
	ready  chan struct{}
	unsent []bundle // parts.mu guards the rest.
	bytes  int
	// framing is the first part that the stream has taken and has yet to send, or 0. While sending, it may be waiting for capture.
	framing uint64
	sending bool
}

// owes reports whether the stream has yet to send a part, for no other reason than that the store has had no time.
func (st *partStream) owes(serial uint64) bool {
	return !st.sending && (st.framing != 0 && st.framing <= serial || len(st.unsent) > 0 && st.unsent[0].first <= serial)
}

// Offer takes a part whose locks have just been proposed. Serials must rise.
func (s *Server) Offer(serial uint64, part Part) {
	p := &s.parts
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.streams) == 0 {
		return
	}
	if serial != p.open.next() {
		s.handOverLocked()
		p.open.first = serial
	}
	before := len(p.open.changes)
	p.open.changes = part.AppendChanges(p.open.changes)
	p.open.sizes = append(p.open.sizes, uint32(len(p.open.changes)-before))
	if p.open.bytes() >= bundleBytes {
		s.handOverLocked()
	}
}

// Precede is called before each message to the oracle, and returns how long that must wait before it asks again.
// So parts go at the pace of votes, and mostly leave while their locks are still being replicated. On a store that is
// short of cores they may not, and the votes then wait, since a stamp without its part would hold everybody's checkpoint.
func (s *Server) Precede(m *sequence.Up) (wait time.Duration) {
	var serial uint64
	for i := range m.Votes {
		serial = max(serial, m.Votes[i].Serial)
	}
	p := &s.parts
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case len(p.open.sizes) == 0:
	case serial >= p.open.first:
		s.handOverLocked()
		return headStart
	case time.Since(p.handedAt) >= partsEvery:
		s.handOverLocked()
	}
	if serial != 0 && slices.ContainsFunc(p.streams, func(st *partStream) bool { return st.owes(serial) }) {
		return headStart
	}
	return 0
}

func (s *Server) handOverLocked() {
	p := &s.parts
	b := p.open
	if len(b.sizes) == 0 {
		return
	}
	p.open, p.handedAt = bundle{first: b.next()}, time.Now()
	for _, st := range p.streams {
		for st.bytes > maxUnsentPartBytes {
			s.metrics.discardedParts.Add(float64(len(st.takeOldest().sizes)))
		}
		st.unsent, st.bytes = append(st.unsent, b), st.bytes+b.bytes()
		select {
		case st.ready <- struct{}{}:
		default:
		}
	}
}

func (st *partStream) takeOldest() *bundle {
	b := st.unsent[0]
	st.unsent[0] = bundle{}
	st.unsent, st.bytes = st.unsent[1:], st.bytes-b.bytes()
	return &b
}

// Parts implements pb.PublisherServer.
func (s *Server) Parts(hello *pb.StreamHello, rpc pb.Publisher_PartsServer) error {
	if err := hello.GetTarget().Check(s.cfg.Cluster, s.cfg.Store, s.cfg.Timeline); err != nil {
		return err
	}
	st := &partStream{ready: make(chan struct{}, 1)}
	if !s.parts.attach(st) {
		return status.Errorf(codes.ResourceExhausted, "store %d already has %d streams of parts", s.cfg.Store, maxStreams)
	}
	defer s.parts.detach(st)
	shard := change.Partition{Index: hello.GetPartition(), Of: hello.GetPartitions()}
	for {
		select {
		case <-rpc.Context().Done():
			return rpc.Context().Err()
		case <-s.closed:
			return status.Error(codes.Unavailable, "the store has stopped")
		case <-st.ready:
		}
		for run := s.parts.takeRun(st); len(run) > 0; run = s.parts.takeRun(st) {
			// The caller's decisions are from one timeline, and so must these be.
			if err := hello.GetTarget().Check(s.cfg.Cluster, s.cfg.Store, s.cfg.Timeline); err != nil {
				return err
			}
			frame := frameOf(run, s.cfg.Incarnation, shard)
			s.parts.beginSending(st)
			if err := rpc.Send(frame); err != nil {
				return err
			}
		}
	}
}

func (p *parts) attach(st *partStream) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.streams) >= maxStreams {
		return false
	}
	p.streams = append(p.streams, st)
	return true
}

func (p *parts) detach(st *partStream) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.streams = slices.DeleteFunc(p.streams, func(o *partStream) bool { return o == st })
}

// takeRun returns the oldest bundles that make one frame.
func (p *parts) takeRun(st *partStream) (run []*bundle) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for bytes := 0; len(st.unsent) > 0 && bytes < bundleBytes; {
		if len(run) > 0 && st.unsent[0].first != run[len(run)-1].next() {
			break
		}
		bytes += st.unsent[0].bytes()
		run = append(run, st.takeOldest())
	}
	if st.framing, st.sending = 0, false; len(run) > 0 {
		st.framing = run[0].first
	}
	return run
}

func (p *parts) beginSending(st *partStream) {
	p.mu.Lock()
	defer p.mu.Unlock()
	st.framing, st.sending = 0, true
}

// frameOf keeps the changes of one shard. Every part has a size, since capture must know that it lacks nothing of it.
func frameOf(run []*bundle, incarnation uint64, shard change.Partition) *pb.PartsFrame {
	f := &pb.PartsFrame{Incarnation: incarnation, First: run[0].first}
	if len(run) == 1 && shard.Of <= 1 {
		f.Sizes, f.Changes = run[0].sizes, run[0].changes
		return f
	}
	var kept change.Block
	for _, b := range run {
		rest := b.changes
		f.Sizes = slices.Grow(f.Sizes, len(b.sizes))
		kept = slices.Grow(kept, len(rest)/int(max(shard.Of, 1)))
		for _, size := range b.sizes {
			before := len(kept)
			for r := range rest[:size].Records() {
				if shard.Contains(r.Key()) {
					kept = kept.AppendRecord(r)
				}
			}
			f.Sizes, rest = append(f.Sizes, uint32(len(kept)-before)), rest[size:]
		}
	}
	f.Changes = kept
	return f
}
