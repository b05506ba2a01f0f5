// Package testimony keeps the stamps that a capture node may have delivered, and that the stores have yet to commit.
//
// If all of control's disks are lost, these are nowhere else. Their transactions would roll back, and every
// consumer that has had one would be refused. So the node offers them to the control that is rebuilt.
//
// # Invariant
//
// The join is given a stamp only once it is synced here. A batch that cannot be kept is a gap for the join,
// so a slow, full or failing disk only leaves the checkpoint to the stores.
package testimony

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// lookInterval is how often the batches are trimmed. They are offered if none has come since the last look.
	lookInterval = 500 * time.Millisecond
	// The files are removed after idleLooks with nothing to keep.
	idleLooks = 20
	// maxWaiting bounds the batches that wait for the disk. That is about a second's worth.
	maxWaiting = 1024
)

// Config connects a Keeper to its node.
type Config struct {
	// Dir is the node's.
	FS  vfs.FS
	Dir string
	// Bytes bounds the batches that are kept.
	Bytes int
	// Resolved returns a timestamp up to which the stores have committed every change of the node's keys.
	Resolved func() timestamp.TS
	// Offer gives the batches, which may be none, to each control node that waits to be rebuilt.
	Offer func(context.Context, []*pb.DecisionBatch)
	Log   *slog.Logger
}

// A Keeper is safe for concurrent use.
type Keeper struct {
	cfg   Config
	files files

	mu    sync.Mutex
	open  []kept // In the order of their records.
	bytes int    // These include the batches that wait for the disk.
	added uint64
}

// A kept batch has the number of its record in the files.
type kept struct {
	*sequence.Batch
	record uint64
}

// Open returns a Keeper with what the node's last process has saved.
func Open(cfg Config) *Keeper {
	k := &Keeper{cfg: cfg, files: newFiles(cfg)}
	k.open = k.files.load()
	for _, b := range k.open {
		k.bytes += b.Bytes()
	}
	return k
}

// Follow runs source until that returns, and passes its batches on to take, in order. Those with tagged stamps are
// synced first, and left out if they cannot be. The source never waits for the disk.
func (k *Keeper) Follow(source func(add func(*sequence.Batch)), take func(*sequence.Batch)) {
	waiting := make(chan *sequence.Batch, maxWaiting)
	var wg sync.WaitGroup
	wg.Go(func() {
		defer close(waiting)
		source(func(b *sequence.Batch) {
			if len(waiting) < maxWaiting && (!b.Named() || k.reserve(b.Bytes())) {
				waiting <- b
			}
		})
	})
	for first := range waiting {
		group := []*sequence.Batch{first}
		for range len(waiting) {
			group = append(group, <-waiting)
		}
		for _, b := range k.keep(group) {
			take(b)
		}
	}
	wg.Wait()
}

func (k *Keeper) reserve(bytes int) bool {
	fits := func() bool {
		k.mu.Lock()
		defer k.mu.Unlock()
		if k.bytes >= k.cfg.Bytes {
			return false
		}
		k.bytes += bytes
		return true
	}
	if fits() {
		return true
	}
	k.forgetCommitted()
	return fits()
}

// keep syncs a group of batches, and returns those that may be passed on.
func (k *Keeper) keep(group []*sequence.Batch) []*sequence.Batch {
	named := slices.DeleteFunc(slices.Clone(group), func(b *sequence.Batch) bool { return !b.Named() })
	if len(named) == 0 {
		return group
	}
	k.files.Lock()
	defer k.files.Unlock()
	written, ok := k.files.write(named)
	k.mu.Lock()
	defer k.mu.Unlock()
	if ok {
		k.open, k.added = append(k.open, written...), k.added+1
		return group
	}
	for _, b := range named {
		k.bytes -= b.Bytes()
	}
	return slices.DeleteFunc(group, (*sequence.Batch).Named)
}

func (k *Keeper) forgetCommitted() {
	resolved := k.cfg.Resolved()
	k.mu.Lock()
	defer k.mu.Unlock()
	n := 0
	for ; n < len(k.open) && k.open[n].Fence <= resolved; n++ {
		k.bytes -= k.open[n].Bytes()
	}
	k.open = slices.Delete(k.open, 0, n)
}

// Run trims and offers the batches until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	for seen, idle := uint64(0), 0; sleep.Aligned(ctx, lookInterval); {
		k.forgetCommitted()
		k.files.Lock()
		k.mu.Lock()
		open, silent := slices.Clone(k.open), k.added == seen
		seen = k.added
		k.mu.Unlock()
		if idle++; len(open) > 0 || !silent {
			idle = 0
		}
		k.files.trim(open, idle >= idleLooks)
		k.files.Unlock()
		if silent {
			var offered []*pb.DecisionBatch
			for _, b := range open {
				offered = append(offered, b.Proto())
			}
			k.cfg.Offer(ctx, offered)
		}
	}
}

// Close follows Run and every Follow.
func (k *Keeper) Close() { k.files.close() }
