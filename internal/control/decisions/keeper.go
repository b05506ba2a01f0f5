package decisions

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/wal"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// messageBytes is about the most that one message between control nodes has.
	messageBytes = 512 << 10
	// A node takes no more from the oracle while so much waits for its disk.
	maxUnwrittenBytes = 32 << 20
	trimInterval      = 250 * time.Millisecond
	// retryPause separates the looks at something that is awaited, and the attempts on a peer.
	retryPause = 20 * time.Millisecond
)

// ErrDeposed says that a later epoch has begun.
var ErrDeposed = errors.New("a later oracle has taken over the log of decisions")

var errFull = errors.New("this node's copy of the log of decisions is full, since it does not hear what is settled")

// Members is this node's view of control's quorum. See quorum.Quorum.
type Members interface {
	Err() error
	ClusterID() uint64
	Size() int
	Member() uint64
	PeerMember(i int) uint64
	PeerAddress(i int) string
}

// Record is the oracle's. See quorum.Record.
type Record interface {
	Local() *pb.OracleRecord
	Update(context.Context, func(*pb.OracleRecord) error) error
}

// Config connects a Keeper to its node.
type Config struct {
	// Dir is the node's. The log has a directory in it from its first entry on.
	FS  vfs.FS
	Dir string
	// MaxBytes takes the place of DefaultMaxBytes.
	MaxBytes int
	// Durable, if set, is told how long each of the oracle's batches has taken to become that.
	Durable func(time.Duration)
	Members Members
	Record  Record
	Log     *slog.Logger
}

// A Keeper has one node's copy of the log. It is safe for concurrent use, and works while Run does.
type Keeper struct {
	cfg    Config
	files  atomic.Pointer[files]
	hub    hub
	writer atomic.Pointer[Writer] // The latest, if this node has been the oracle.

	mu   sync.Mutex
	copy Copy
	// No entry is taken from an epoch below promised. A start need not remember that, since it is also in the record.
	promised uint64
	// wholeFrom is the first epoch of which this process has all that the node has ever acknowledged.
	wholeFrom uint64
	// wholeAt is how many records the node had taken when it last caught up. They are not safe until it has synced them.
	wholeAt   uint64
	unwritten []Entry
	// unwrittenBytes also counts those that are being written.
	unwrittenBytes int
	// The files have synced written records, which bring the copy to those heads. The map is replaced, and never changed.
	records, written uint64
	synced           Heads
	grew, wrote      bell
}

// A bell wakes all who wait for it. Its owner's mutex guards it.
type bell struct{ next chan struct{} }

func (b *bell) wait() <-chan struct{} {
	if b.next == nil {
		b.next = make(chan struct{})
	}
	return b.next
}

func (b *bell) ring() {
	if b.next != nil {
		close(b.next)
		b.next = nil
	}
}

func await(ctx context.Context, rung <-chan struct{}) bool {
	select {
	case <-rung:
		return true
	case <-ctx.Done():
		return false
	}
}

// NewKeeper returns a Keeper with an empty copy. Call Load before anything else.
func NewKeeper(cfg Config) *Keeper {
	cfg.MaxBytes = cmp.Or(cfg.MaxBytes, DefaultMaxBytes)
	if cfg.Durable == nil {
		cfg.Durable = func(time.Duration) {}
	}
	return &Keeper{cfg: cfg, wholeFrom: math.MaxUint64}
}

// Load reads the node's files, if it has any. It deletes damaged ones, since a node that has started is not relied on to have anything.
func (k *Keeper) Load() error {
	if !k.cfg.files().Exists() {
		return nil
	}
	f, err := openFiles(k.cfg.files(), func(e Entry) { k.copy.Add(e) })
	if errors.Is(err, wal.ErrDamaged) {
		k.cfg.Log.Warn("this node's copy of the log of decisions is damaged, so it will take a new one from its peers", "error", err)
		k.copy = Copy{}
		return k.failed(k.cfg.files().Remove())
	} else if err != nil {
		return k.failed(err)
	}
	k.files.Store(f)
	k.records, k.written, k.synced = f.log.Last(), f.log.Last(), k.copy.Heads()
	return nil
}

func (k *Keeper) failed(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the disk under %s is full or failing: %w; free some space if you can, and start the node again", k.cfg.Dir, err)
}

// Run keeps the files until ctx ends. It returns an error only if the disk fails.
func (k *Keeper) Run(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return k.keepWriting(ctx) })
	g.Go(func() error { return k.keepTrimming(ctx) })
	for k.cfg.Members.Err() != nil && sleep.For(ctx, retryPause) {
	}
	if ctx.Err() == nil { // An earlier process has heard from no later epoch than the record now has.
		k.beWholeFrom(k.cfg.Record.Local().Epoch + 1)
	}
	err := g.Wait()
	if f := k.files.Load(); f != nil {
		err = cmp.Or(err, f.log.Close())
	}
	return k.failed(err)
}

func (k *Keeper) beWholeFrom(epoch uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if epoch < k.wholeFrom {
		k.wholeFrom, k.wholeAt = epoch, k.records
	}
}

func (k *Keeper) keepWriting(ctx context.Context) error {
	for ctx.Err() == nil {
		k.mu.Lock()
		entries, bytes, heads, grew := k.unwritten, k.unwrittenBytes, k.copy.Heads(), k.grew.wait()
		k.unwritten = nil
		k.mu.Unlock()
		if len(entries) == 0 {
			await(ctx, grew)
			continue
		}
		if k.files.Load() == nil {
			f, err := openFiles(k.cfg.files(), func(Entry) {})
			if err != nil {
				return err
			}
			k.files.Store(f)
		}
		if err := k.files.Load().write(entries); err != nil {
			return err
		}
		k.mu.Lock()
		k.synced, k.written, k.unwrittenBytes = heads, entries[len(entries)-1].record, k.unwrittenBytes-bytes
		k.wrote.ring()
		k.mu.Unlock()
	}
	return nil
}

func (k *Keeper) keepTrimming(ctx context.Context) error {
	for sleep.Aligned(ctx, trimInterval) {
		f := k.files.Load()
		if f == nil || k.cfg.Members.Err() != nil {
			continue
		}
		r := k.cfg.Record.Local()
		k.mu.Lock()
		k.copy.Trim(r)
		from := k.copy.firstRecord(k.written)
		k.mu.Unlock()
		if err := f.log.Trim(from); err != nil {
			return err
		}
	}
	return nil
}

// Bytes returns about how much memory the copy takes.
func (k *Keeper) Bytes() int {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.copy.Bytes()
}

// Batches returns how many this node has ever put in its present files.
func (k *Keeper) Batches() uint64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.records
}

// Whole reports whether this node could stand in for the oracle's copy. After a start, that takes until the oracle has brought it up to date.
func (k *Keeper) Whole() bool {
	r := k.cfg.Record.Local()
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.written >= k.wholeAt && !slices.ContainsFunc(r.Segments, func(s *pb.LogSegment) bool {
		return s.Ended && k.synced[s.Id] < s.Last || !s.Ended && k.wholeFrom > s.Epoch
	})
}

// Tend is the function of that name, for this copy.
func (k *Keeper) Tend(r *pb.OracleRecord, id uint64) { Tend(r, k.Bytes(), k.cfg.MaxBytes, id) }

// take adds entries on behalf of an epoch, and shuts out the earlier ones.
func (k *Keeper) take(epoch uint64, entries ...Entry) error {
	recorded := k.cfg.Record.Local().Epoch
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.promised = max(k.promised, recorded, epoch); epoch < k.promised {
		return ErrDeposed
	}
	for _, e := range entries {
		if e.record = k.records + 1; k.copy.Add(e) {
			k.records, k.unwritten, k.unwrittenBytes = e.record, append(k.unwritten, e), k.unwrittenBytes+e.Bytes()
			k.grew.ring()
		}
	}
	return nil
}

func (k *Keeper) takeSent(epoch uint64, sent []*pb.LogEntry) error {
	entries := make([]Entry, len(sent))
	for i, p := range sent {
		var err error
		if entries[i], err = entryOf(p); err != nil {
			return err
		}
	}
	return k.take(epoch, entries...)
}

// beyond is Copy.Beyond for one message. It also returns a channel that closes when there may be more.
func (k *Keeper) beyond(heads Heads) (sent []*pb.LogEntry, grew <-chan struct{}) {
	k.mu.Lock()
	entries, grew := k.copy.Beyond(heads, messageBytes), k.grew.wait()
	k.mu.Unlock()
	for _, e := range entries {
		sent = append(sent, e.proto())
	}
	return sent, grew
}

// receipt returns what an epoch may be told, which must not be modified, and a channel that closes when more is synced.
// One that has been shut out is told nothing: a successor may since have brought entries here that it has declared void.
func (k *Keeper) receipt(epoch uint64) (_ *pb.LogReceipt, wrote <-chan struct{}, _ error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if epoch < k.promised {
		return nil, nil, ErrDeposed
	}
	return &pb.LogReceipt{Heads: k.synced, WholeFrom: k.wholeFrom}, k.wrote.wait(), nil
}

func (k *Keeper) snapshot() *Copy {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.copy.snapshot()
}

// Replicate serves an oracle on another node.
func (k *Keeper) Replicate(stream pb.Decisions_ReplicateServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	// Any epoch that an earlier process has promised is in etcd, and this one has read etcd since it started.
	member := k.cfg.Members.Member()
	if err := k.cfg.Members.Err(); err != nil || member == 0 {
		return cmp.Or(err, errors.New("this control node is not a member yet"))
	}
	if err := k.checkCluster(first.ClusterId); err != nil {
		return err
	}
	if err := k.take(first.Epoch); err != nil {
		return err
	}
	receipt, wrote, err := k.receipt(first.Epoch) // Before the entries, which are then at least those that make it whole.
	if err != nil {
		return err
	}
	for heads := cloneHeads(first.Heads); ; {
		entries, _ := k.beyond(heads)
		if len(entries) == 0 {
			break
		}
		if err := stream.Send(&pb.LogReceipt{Entries: entries}); err != nil {
			return err
		}
	}
	// Recv ends only once this handler has returned, so it cannot be waited for.
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	go func() { end(k.takeAppends(first.Epoch, stream)) }()
	for receipt.Member = member; err == nil; receipt, wrote, err = k.receipt(first.Epoch) {
		if err := stream.Send(receipt); err != nil {
			return err
		}
		if !await(ctx, wrote) {
			return context.Cause(ctx)
		}
	}
	return err
}

func (k *Keeper) checkCluster(id uint64) error {
	if own := k.cfg.Members.ClusterID(); id != own {
		return fmt.Errorf("this node belongs to cluster %d, not %d", own, id)
	}
	return nil
}

func (k *Keeper) takeAppends(epoch uint64, stream pb.Decisions_ReplicateServer) error {
	for {
		if err := k.awaitRoom(stream.Context()); err != nil {
			return err
		}
		m, err := stream.Recv()
		if err != nil {
			return err
		}
		if err := k.takeSent(epoch, m.Entries); err != nil {
			return err
		}
		if m.CaughtUp {
			k.beWholeFrom(epoch)
		}
	}
}

// awaitRoom keeps a node whose disk hangs, or that is cut off from etcd, from filling its memory. The oracle goes on with the third.
func (k *Keeper) awaitRoom(ctx context.Context) error {
	for {
		k.mu.Lock()
		full, behind, wrote := k.copy.Bytes() > 2*hardLimit(k.cfg.MaxBytes), k.unwrittenBytes > maxUnwrittenBytes, k.wrote.wait()
		k.mu.Unlock()
		switch {
		case full:
			return errFull
		case !behind:
			return nil
		case !await(ctx, wrote):
			return ctx.Err()
		}
	}
}

func cloneHeads(heads Heads) Heads {
	clone := Heads{}
	maps.Copy(clone, heads)
	return clone
}
