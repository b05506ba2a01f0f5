// Package previous keeps the values that changes replaced, for all of a node's
// feeds, in a log beside the changes.
//
// While some feed follows that log, the stores are asked to send the previous value
// of each commit. A record has the timestamp and key of a change, and the value that
// the change replaced. It is a delete if there was none. The log may lack any record:
// stores send none for what they catch up on, and both ends leave out what they have no
// room for. A reader matches records by timestamp and key, so it never takes a wrong
// value, and asks the stores itself for one that it does not find. A [Scanner] gets such records
// from the stores' history, for a feed that is far behind.
package previous

import (
	"context"
	"sync"
	"time"

	"github.com/google/btree"

	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/capture/shard"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	treeDegree = 16
	// entryBytes is about what the tree takes for each record.
	entryBytes = 48
)

// Config says whose previous values are kept, and how they are asked for.
type Config struct {
	Shard *shard.Shard
	// Want tells the stores whether to send previous values. It must not call the Keeper.
	Want func(bool)
	// WaitingBytes of values may wait for the checkpoint. Further ones are left out.
	WaitingBytes int
	// Patience is how far the checkpoint may pass a value that a store still owes. Then
	// the log goes on without it, since that store may have died and been replaced.
	Patience time.Duration
}

// A Keeper fills a shard's log of previous values. It is safe for concurrent use.
type Keeper struct {
	cfg  Config
	wake chan struct{} // Tells Run of a first follower, or that a store owes less.

	mu        sync.Mutex
	followers int
	from      timestamp.TS  // The shard's head when the first of them came.
	grown     chan struct{} // Closed and replaced when the log grows. Nil once Run has ended.

	waiting      *btree.BTreeG[change.Record]
	waitingBytes int
	owed         map[uint64]timestamp.TS // By store, the lowest timestamp whose value is still to come.
	through      timestamp.TS            // Values at or below this come too late for the log.
}

// NewKeeper returns a Keeper, which writes nothing until Run is called.
func NewKeeper(cfg Config) *Keeper {
	return &Keeper{cfg: cfg, wake: make(chan struct{}, 1), grown: make(chan struct{}), owed: map[uint64]timestamp.TS{},
		waiting: btree.NewG(treeDegree, func(a, b change.Record) bool { return change.Compare(a, b) < 0 })}
}

// Add takes values as they come from a store, and keeps the block. The store has yet to
// send some at or above owed, unless that is 0. Add must hear of those before the shard
// is advanced past them, or they are left out.
func (k *Keeper) Add(store uint64, values change.Block, owed timestamp.TS) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.followers == 0 {
		return
	}
	for r := range values.Records() {
		if r.TS() <= k.through || k.waitingBytes >= k.cfg.WaitingBytes {
			continue
		}
		if _, repeated := k.waiting.ReplaceOrInsert(r); !repeated {
			k.waitingBytes += len(r) + entryBytes
		}
	}
	if before := k.owed[store]; before != 0 && before != owed {
		k.nudge()
	}
	if owed == 0 {
		delete(k.owed, store)
	} else {
		k.owed[store] = owed
	}
}

// Run writes the log for as long as there are followers. It returns nil when ctx
// ends, and an error if the disk is full or failing.
func (k *Keeper) Run(ctx context.Context) error {
	defer k.announce(nil)
	framer := &log.Framer{MaxBytes: k.cfg.Shard.BlockBytes(), Emit: k.cfg.Shard.AppendPrevious}
	for {
		sealed := k.cfg.Shard.Sealed()
		due, followed := k.takeDue(min(k.cfg.Shard.Head(), k.cfg.Shard.Frontier())) // A value is read only once its store has the commit.
		if err := k.keep(framer, due); err != nil {
			return err
		}
		if !followed {
			sealed = nil
		}
		select {
		case <-sealed:
		case <-k.wake:
		case <-ctx.Done():
			return nil
		}
	}
}

// A stretch is all the values that the log will have above after, and at or below through.
type stretch struct {
	after, through timestamp.TS
	values         []change.Record
}

// takeDue removes the values that are sealed, as far as no store owes an earlier one.
func (k *Keeper) takeDue(head timestamp.TS) (due stretch, followed bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.followers == 0 {
		return stretch{}, false
	}
	due.after, due.through = k.through, head
	for _, owed := range k.owed {
		if head.Sub(owed) < k.cfg.Patience {
			due.through = min(due.through, owed-1)
		}
	}
	for r, ok := k.waiting.Min(); ok && r.TS() <= due.through; r, ok = k.waiting.Min() {
		k.waiting.DeleteMin()
		due.values, k.waitingBytes = append(due.values, r), k.waitingBytes-len(r)-entryBytes
	}
	k.through = max(k.through, due.through)
	return due, true
}

// keep appends a stretch to the log.
func (k *Keeper) keep(framer *log.Framer, s stretch) error {
	if s.through <= s.after {
		return nil
	}
	if s.after > k.cfg.Shard.PreviousHead() {
		k.cfg.Shard.SkipPrevious(s.after)
	}
	for _, r := range s.values {
		if err := framer.Add(r); err != nil {
			return err
		}
	}
	if err := framer.End(s.through); err != nil {
		return err
	}
	k.announce(make(chan struct{}))
	return nil
}

// announce wakes the readers that wait for the log.
func (k *Keeper) announce(next chan struct{}) {
	k.mu.Lock()
	defer k.mu.Unlock()
	close(k.grown)
	k.grown = next
}

func (k *Keeper) nudge() {
	select {
	case k.wake <- struct{}{}:
	default:
	}
}

// follow counts a new follower. The first has the stores begin to send values.
func (k *Keeper) follow() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.followers++
	if k.followers == 1 {
		k.from = max(k.cfg.Shard.Head(), k.cfg.Shard.PreviousHead())
		k.through = max(k.through, k.from)
		k.cfg.Want(true)
		k.nudge()
	}
}

// unfollow undoes follow. The last follower has the stores stop.
func (k *Keeper) unfollow() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.followers--
	if k.followers == 0 {
		k.cfg.Want(false)
		k.waiting.Clear(false)
		k.waitingBytes = 0
		clear(k.owed)
	}
}

// coming returns a channel that closes when the log has grown, or nil if a
// follower would wait in vain for the log to reach ts.
func (k *Keeper) coming(ts timestamp.TS) <-chan struct{} {
	k.mu.Lock()
	defer k.mu.Unlock()
	if ts <= k.from {
		return nil
	}
	return k.grown
}
