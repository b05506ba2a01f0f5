// Package previous looks up each sealed change's previous value once, for all of
// a node's feeds, and keeps it in a log beside the changes.
//
// A record of that log has the timestamp and key of a change, and the value that
// the change replaced. It is a delete if there was none. The log may lack any
// record: nothing is looked up while no feed follows it, and a lookup that fails
// is left out. A reader matches records by timestamp and key, so it never takes a
// wrong value, and asks the stores itself for one that it does not find.
package previous

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/capture/shard"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// MaxLookups may be under way at once. Whatever is sealed while all are busy goes
// into the next one.
const MaxLookups = 8

// History reads the stores. *backfill.Client is one.
type History interface {
	Previous(ctx context.Context, changes []change.Record) ([][]byte, error)
}

// Config says whose previous values are kept, and where they come from.
type Config struct {
	Shard   *shard.Shard
	History History
	// LookupBytes is about the most changes that one lookup is for.
	LookupBytes int
	// LookupInterval is the least time between the starts of two lookups, unless the
	// first was full. A lookup costs a call to nearly every store however few changes
	// it has, so this bounds the calls that a store gets, whatever the cluster's size.
	LookupInterval time.Duration
	// LookupTimeout ends a lookup, so that a range without a leader does not hold
	// up a feed that needs none of its changes.
	LookupTimeout time.Duration
}

// A Keeper fills a shard's log of previous values. It is safe for concurrent use.
type Keeper struct {
	cfg    Config
	wanted chan struct{} // Says that there is a first follower.

	mu        sync.Mutex
	followers int
	from      timestamp.TS  // The shard's head when the first of them came.
	grown     chan struct{} // Closed and replaced when the log grows. Nil once Run has ended.
}

// NewKeeper returns a Keeper, which does nothing until Run is called.
func NewKeeper(cfg Config) *Keeper {
	return &Keeper{cfg: cfg, wanted: make(chan struct{}, 1), grown: make(chan struct{})}
}

// A lookup is for consecutive changes of the shard's log.
type lookup struct {
	skipTo  timestamp.TS // If not 0, the changes up to here come first, and are left out.
	changes []change.Record
	through timestamp.TS // 0 if the changes end inside a transaction.
	full    bool         // More changes were waiting.
	values  [][]byte     // Nil if the lookup failed.
	done    chan struct{}
}

// Run keeps previous values for as long as there are followers. It returns nil
// when ctx ends, and an error if the disk is full or failing.
func (k *Keeper) Run(ctx context.Context) error {
	defer k.announce(nil)
	slots, lookups := make(chan struct{}, MaxLookups), make(chan *lookup, MaxLookups)
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error {
		defer close(lookups)
		t := tail{keeper: k, after: k.cfg.Shard.PreviousHead()}
		for {
			select {
			case slots <- struct{}{}:
			case <-ctx.Done():
				return nil
			}
			l := t.await(ctx)
			if l == nil {
				return nil
			}
			lookups <- l
			g.Go(func() error { k.lookUp(ctx, l); return nil })
			if !l.full {
				sleep.For(ctx, k.cfg.LookupInterval)
			}
		}
	})
	g.Go(func() error {
		framer := &log.Framer{MaxBytes: k.cfg.Shard.BlockBytes(), Emit: k.cfg.Shard.AppendPrevious}
		for l := range lookups {
			<-l.done
			if err := k.keep(framer, l); err != nil {
				return err
			}
			k.announce(make(chan struct{}))
			<-slots
		}
		return nil
	})
	return g.Wait()
}

func (k *Keeper) lookUp(ctx context.Context, l *lookup) {
	defer close(l.done)
	if len(l.changes) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, k.cfg.LookupTimeout)
	defer cancel()
	// Each reader that needs these values will ask for them, and meet the error itself.
	if values, err := k.cfg.History.Previous(ctx, l.changes); err == nil {
		l.values = values
	}
}

// keep appends the result of a lookup to the log.
func (k *Keeper) keep(framer *log.Framer, l *lookup) error {
	if l.skipTo != 0 {
		framer.Reset()
		k.cfg.Shard.SkipPrevious(l.skipTo)
	}
	var scratch change.Block
	for i, value := range l.values {
		scratch = scratch[:0].Append(change.Change{TS: l.changes[i].TS(), Key: l.changes[i].Key(), Value: value, Delete: value == nil})
		if err := framer.Add(scratch.First()); err != nil {
			return err
		}
	}
	if l.through == 0 {
		return nil
	}
	return framer.End(l.through)
}

// announce wakes the readers that wait for the log.
func (k *Keeper) announce(next chan struct{}) {
	k.mu.Lock()
	defer k.mu.Unlock()
	close(k.grown)
	k.grown = next
}

// follow counts followers as they come and go.
func (k *Keeper) follow(delta int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.followers == 0 {
		k.from = k.cfg.Shard.Head()
		select {
		case k.wanted <- struct{}{}:
		default:
		}
	}
	k.followers += delta
}

// demand reports whether there are followers, and above which timestamp.
func (k *Keeper) demand() (from timestamp.TS, followed bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.from, k.followers > 0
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
