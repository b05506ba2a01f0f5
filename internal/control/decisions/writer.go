package decisions

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// lookInterval is how often a writer looks whether it has a segment, and whether that makes progress.
	// A segment that begins amid an epoch is recorded about a second ahead.
	lookInterval = 100 * time.Millisecond
	// A writer gives up once a batch has not become durable in so many looks. That is longer than the oracle waits for etcd.
	maxStuckLooks = 50
)

// ErrStuck ends an epoch whose log takes no more.
var ErrStuck = errors.New("too few control nodes sync its log of decisions")

var errWrongNode = errors.New("a peer's address leads to another member than its own")

// An Epoch connects a Writer to its oracle.
type Epoch struct {
	Number uint64
	// Floor is at or above the timestamps of all earlier epochs, and below its own.
	Floor timestamp.TS
	// Dial returns a connection to another control node, which the caller does not close.
	Dial func(address string) (*grpc.ClientConn, error)
	// Wake says that more is durable, and must not block. Call runs a function on the sequencer's goroutine.
	Wake func()
	Call func(func())
	// EndTimeline begins a new timeline, unless the given one has ended.
	EndTimeline func(ctx context.Context, id uint64) error
}

// A Writer is one epoch's log. It has the methods of sequence.Log that concern the copies, and works while Run does.
type Writer struct {
	keeper *Keeper
	epoch  Epoch
	began  time.Time

	appended, durable atomic.Uint64
	// unpublished has the entries that have been appended, and not yet published. It belongs to the sequencer's goroutine.
	unpublished []Entry
	// recovered is closed once the earlier segments have ended, and this node has what is left of them.
	recovered chan struct{}

	mu sync.Mutex
	// Each of these has the peers, and then this node. A node's witness is zero until it has answered. See Inquest.
	synced    []Heads
	witnesses []uint64
	heard     bell
	asked     []question
	asking    bell
	// pending has the times at which the batches beyond the durable ones were appended.
	pending []time.Time
}

// NewWriter shuts out the earlier epochs on this node, and returns the log of a new one.
func (k *Keeper) NewWriter(e Epoch) *Writer {
	nodes := k.cfg.Members.Size()
	w := &Writer{keeper: k, epoch: e, began: time.Now(), recovered: make(chan struct{}), synced: make([]Heads, nodes), witnesses: make([]uint64, nodes)}
	_ = k.take(e.Number) // If the epoch is over already, its rounds will show that.
	k.beWholeFrom(e.Number)
	own, _, _ := k.receipt(e.Number)
	w.witnesses[nodes-1] = own.GetWholeFrom()
	k.writer.Store(w)
	return w
}

func (w *Writer) record() *pb.OracleRecord { return w.keeper.cfg.Record.Local() }

// segment returns the id of the epoch's own, or 0.
func (w *Writer) segment() uint64 { return own(w.record(), w.epoch.Number).GetId() }

// Terms is TermsOf for this epoch.
func (w *Writer) Terms(now timestamp.TS) sequence.Terms {
	return TermsOf(w.record(), w.epoch.Number, now, w.keeper.Bytes(), w.keeper.cfg.MaxBytes)
}

// Append implements sequence.Log.
func (w *Writer) Append(b *sequence.Batch) uint64 {
	w.mu.Lock()
	w.pending = append(w.pending, time.Now())
	w.mu.Unlock()
	e := Entry{Segment: w.segment(), Number: w.appended.Add(1), Batch: b}
	w.unpublished = append(w.unpublished, e)
	// A deposed oracle's own node refuses this and all that follows, so none of it becomes durable.
	_ = w.keeper.take(w.epoch.Number, e)
	return e.Number
}

// Durable implements sequence.Log.
func (w *Writer) Durable() uint64 { return w.durable.Load() }

// Publish implements sequence.Log.
func (w *Writer) Publish(b *sequence.Batch) {
	var e Entry
	for len(w.unpublished) > 0 && w.unpublished[0].Fence <= b.Fence {
		e, w.unpublished[0], w.unpublished = w.unpublished[0], Entry{}, w.unpublished[1:]
	}
	// Capture keeps the tags of what it may deliver, in case control is lost.
	tagged := w.record().DecisionLog.GetMode() == pb.DecisionLog_MODE_ON
	if w.keeper.hub.tagged.Store(tagged); relayed(b) && len(w.synced) > 1 {
		w.keeper.hub.publish(&pb.LogEntry{Segment: e.Segment, Number: e.Number})
	} else {
		w.keeper.hub.publish(&pb.LogEntry{Batch: b.ForCapture(tagged)})
	}
}

// Run returns nil when ctx ends, or else why the epoch must end.
func (w *Writer) Run(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { w.keepAnswering(ctx); return nil })
	g.Go(func() error { return w.recover(ctx) })
	for len(w.record().Segments) == 0 && sleep.For(ctx, lookInterval) {
	}
	g.Go(func() error { w.carry(ctx); return nil })
	g.Go(func() error { return w.watchProgress(ctx) })
	return g.Wait()
}

// carry keeps the peers' copies up to date, and hears how far each node has synced, until ctx ends.
func (w *Writer) carry(ctx context.Context) {
	var wg sync.WaitGroup
	own := len(w.synced) - 1
	for peer := range own {
		wg.Go(func() {
			for ok := ctx.Err() == nil; ok; ok = sleep.For(ctx, retryPause) {
				_ = w.replicate(ctx, peer) // An absent or a wrong peer is the oracle's to report.
				w.hear(peer, nil)          // It may come back with an old disk.
			}
		})
	}
	for {
		receipt, wrote, _ := w.keeper.receipt(w.epoch.Number) // Once the epoch is over, it only waits for its end.
		if w.hear(own, receipt.GetHeads()); !await(ctx, wrote) {
			wg.Wait()
			return
		}
	}
}

// awaitSynced returns true once enough accepts how far the nodes have synced, or false when ctx ends.
func (w *Writer) awaitSynced(ctx context.Context, enough func(nodes []Heads) bool) bool {
	for {
		w.mu.Lock()
		done, heard := enough(w.synced), w.heard.wait()
		w.mu.Unlock()
		if done || !await(ctx, heard) {
			return done
		}
	}
}

func (w *Writer) watchProgress(ctx context.Context) error {
	for stuck, was := 0, uint64(0); sleep.For(ctx, lookInterval); stuck++ {
		if durable := w.Durable(); durable > was || durable == w.appended.Load() {
			stuck, was = 0, durable
		} else if stuck >= maxStuckLooks {
			return ErrStuck
		}
	}
	return nil
}

// hear takes how far a node has synced.
func (w *Writer) hear(node int, synced Heads) {
	segment := w.segment()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.synced[node] = synced
	w.heard.ring()
	if durable := min(Synced(w.synced, segment), w.appended.Load()); durable > w.durable.Load() {
		for range durable - w.durable.Swap(durable) {
			w.keeper.cfg.Durable(time.Since(w.pending[0]))
			w.pending = w.pending[1:]
		}
		w.epoch.Wake()
	}
}

// replicate takes what a peer has of the earlier segments, and then keeps its copy up to date until the stream fails.
func (w *Writer) replicate(ctx context.Context, peer int) error {
	k := w.keeper
	address := k.cfg.Members.PeerAddress(peer)
	conn, err := w.epoch.Dial(address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	g, ctx := errgroup.WithContext(ctx)
	stream, err := pb.NewDecisionsClient(conn).Replicate(ctx)
	if err != nil {
		return err
	}
	heads := k.snapshot().Heads()
	_ = stream.Send(&pb.LogAppend{ClusterId: k.cfg.Members.ClusterID(), Epoch: w.epoch.Number, Heads: heads}) // Recv says why it failed.
	var first *pb.LogReceipt
	for first.GetMember() == 0 {
		if first, err = stream.Recv(); err != nil {
			return err
		}
		if err := k.takeSent(w.epoch.Number, first.Entries); err != nil {
			return err
		}
	}
	isPeer := func() bool {
		return first.Member == k.cfg.Members.PeerMember(peer) && address == k.cfg.Members.PeerAddress(peer)
	}
	if !isPeer() {
		return errWrongNode
	}
	w.mu.Lock()
	w.witnesses[peer] = min(cmp.Or(w.witnesses[peer], first.WholeFrom), first.WholeFrom)
	w.mu.Unlock()
	g.Go(func() (err error) {
		for receipt := first; err == nil; receipt, err = stream.Recv() {
			w.hear(peer, receipt.Heads)
		}
		return err
	})
	g.Go(func() error { return w.send(ctx, stream, cloneHeads(first.Heads)) })
	g.Go(func() error {
		for isPeer() && sleep.For(ctx, lookInterval) {
		}
		return errWrongNode
	})
	return g.Wait()
}

// send gives a peer the entries beyond its heads, as they come.
func (w *Writer) send(ctx context.Context, stream pb.Decisions_ReplicateClient, heads Heads) error {
	// Whatever an earlier process of that node has acknowledged was in this copy before the stream began.
	segment := w.segment()
	goal, told := w.keeper.snapshot().Head(segment), false
	for {
		entries, grew := w.keeper.beyond(heads)
		m := &pb.LogAppend{Entries: entries, CaughtUp: !told && heads[segment] >= goal}
		if len(entries) == 0 && !m.CaughtUp {
			if !await(ctx, grew) {
				return nil
			}
		} else if err := stream.Send(m); err != nil {
			return err
		}
		told = told || m.CaughtUp
	}
}
