// Package lean runs the transactions of load generators, as an application would: through client/kv, each on a goroutine.
// Those that must misbehave between their locks and their commit go through TiKV's client, on the same connections.
//
// An outcome is never a guess. One that is unknown is asked for until the stores tell it, and only then reported.
package lean

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/committer"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/steps"
	"github.com/rangefeed/rangefeed/internal/window"
)

const (
	pollInterval = 5 * time.Millisecond
	// lastTry is how long after its Deadline a transaction that is under way may still end.
	lastTry = time.Second
	// So many goroutines wait for the next transaction, since a new one would have to grow its stack again.
	maxIdleWorkers = 4096
	// A second in which new transactions wait this long for a core counts as saturated. A shared machine alone causes shorter waits.
	saturatedWait = 200 * time.Millisecond
)

// Config says where the cluster is and how to treat it.
type Config struct {
	kv.Config
	// Patience is the deadline of each transaction, unless it has a Hold. Default 10 s.
	Patience time.Duration
}

// A Client runs transactions. It is safe for concurrent use.
type Client struct {
	db       *kv.DB
	patience time.Duration
	ctx      context.Context //nolint:containedctx // Transactions outlive the calls that submit them, and end with the client.
	stop     context.CancelFunc
	closing  sync.Once
	// lives end with ctx. Transactions are spread over them, since each context has a mutex for its children.
	lives [256]context.Context

	workers    sync.WaitGroup
	open       atomic.Int64
	idling     steps.Queue // Its steps own idle.
	idle       []chan job
	callbacks  steps.Queue
	sequenced  atomic.Uint64
	saturated  atomic.Int64
	lateSecond atomic.Int64 // The last that was counted as saturated.
}

type job struct {
	*Txn
	submitted time.Time
}

// Open loads the directory of ranges and connects to the stores.
func Open(ctx context.Context, cfg Config) (*Client, error) {
	db, err := kv.Connect(ctx, cfg.Config)
	if err != nil {
		return nil, err
	}
	if err := db.Warm(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("load the directory of ranges: %w", err), db.Close())
	}
	c := &Client{db: db, patience: cmp.Or(cfg.Patience, 10*time.Second)}
	c.ctx, c.stop = context.WithCancel(context.WithoutCancel(ctx))
	var stops [len(c.lives)]context.CancelFunc // They are never needed.
	for i := range c.lives {
		c.lives[i], stops[i] = context.WithCancel(c.ctx)
	}
	return c, nil
}

// Close ends the client. Open transactions are abandoned without a result.
func (c *Client) Close() {
	c.closing.Do(func() {
		c.idling.Await(func() {
			c.stop()
			for _, worker := range c.idle {
				close(worker)
			}
			c.idle = nil
		})
		c.workers.Wait()
		c.callbacks.Await(func() {})
		_ = c.db.Close() // Every outcome that will be reported has been.
	})
}

// Submit starts transactions. The caller bounds how many are open.
func (c *Client) Submit(txns ...*Txn) {
	c.open.Add(int64(len(txns)))
	now := time.Now()
	var idle []chan job
	c.idling.Await(func() {
		if c.ctx.Err() != nil {
			txns = nil
		}
		staying := max(len(c.idle)-len(txns), 0)
		c.idle, idle = c.idle[:staying], slices.Clone(c.idle[staying:])
		c.workers.Add(len(txns) - len(idle))
	})
	for i, t := range txns {
		if i < len(idle) {
			idle[i] <- job{t, now}
		} else {
			go c.work(job{t, now})
		}
	}
}

func (c *Client) work(first job) {
	defer c.workers.Done()
	life, jobs := c.lives[rand.N(len(c.lives))], make(chan job, 1)
	rest := func() {
		if len(c.idle) < maxIdleWorkers && c.ctx.Err() == nil {
			c.idle = append(c.idle, jobs)
		} else {
			close(jobs)
		}
	}
	for j, more := first, true; more; j, more = <-jobs {
		c.finish(life, j)
		c.idling.Do(rest)
	}
}

func (c *Client) finish(ctx context.Context, j job) {
	if now := time.Now(); now.Sub(j.submitted) > saturatedWait && c.lateSecond.Swap(now.Unix()) != now.Unix() {
		c.saturated.Add(1)
	}
	if r, known := c.run(ctx, j); known {
		c.callbacks.Do(func() {
			j.Done(r)
			c.open.Add(-1)
		})
	}
}

// run reports false if the client was closed before the transaction had an outcome.
func (c *Client) run(life context.Context, j job) (r Result, known bool) {
	giveUp := j.submitted.Add(c.patience)
	end := giveUp
	if !j.Deadline.IsZero() && j.Deadline.Before(giveUp) {
		giveUp, end = j.Deadline, j.Deadline.Add(lastTry)
	}
	ctx := life
	if !j.acts() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(life, end)
		defer cancel()
	}
	if j.BusyPause > 0 {
		ctx = window.Bypassed(ctx)
	}
	for ; ; r.Retries++ {
		err := c.try(ctx, life, j.Txn, &r)
		pause := RetryPause(r.Retries)
		if kv.IsOverload(err) && !errors.Is(err, kv.ErrOverloaded) {
			r.Busy, r.Reason, pause = r.Busy+1, err.Error(), cmp.Or(j.BusyPause, jittered(firstBusyPause, maxBusyPause, r.Busy))
		}
		switch late := time.Until(giveUp) < pause; {
		case r.CommitTS != 0:
			r.Outcome = Committed
		case life.Err() != nil:
			return r, false
		case (j.Intent == RollBack || j.Intent == AbandonLocks) && (err == nil || j.Once || late || errors.Is(err, kv.ErrOverloaded)):
			r.Outcome = Aborted
		case errors.Is(err, kv.ErrOverloaded) || late && !kv.IsConflict(err):
			r.Outcome = TimedOut
		case j.Once || late:
			r.Outcome = Conflicted
		default:
			sleep.For(ctx, pause)
			continue
		}
		return r, true
	}
}

// acts reports whether t does something between its locks and its commit.
func (t *Txn) acts() bool { return t.Intent > RollBack || t.Hold+t.RoundTrip > 0 || t.Locked != nil }

// try sets r.CommitTS if t commits. It has ctx for that, and life to find out whether it has.
func (c *Client) try(ctx, life context.Context, t *Txn, r *Result) error {
	if t.acts() {
		return c.act(ctx, life, t, r)
	}
	trace := committer.Trace{Spoil: t.Intent == RollBack}
	writes := make([]kv.Write, len(t.Writes))
	for i, w := range t.Writes {
		if writes[i] = (kv.Write{Key: w.Key, Value: w.Value, Delete: w.Delete}); w.Insert {
			trace.Inserts = append(trace.Inserts, w.Key)
		}
	}
	ts, err := c.commit(committer.WithTrace(ctx, &trace), t, writes)
	if errors.Is(err, committer.ErrNotSpoiled) {
		return c.act(ctx, life, t, r)
	}
	if unknown, ok := errors.AsType[*kv.UnknownError](err); ok {
		r.Unknown = true
		for resolved := err; resolved != nil && sleep.For(life, pollInterval); {
			ts, resolved = unknown.Resolve(life)
		}
	}
	r.CommitTS, r.Unknown, r.Retries = ts, r.Unknown || trace.Lost, r.Retries+max(trace.Attempts-1, 0)
	if ts != 0 && (trace.Committed || r.Unknown && trace.Attempts > 0) {
		c.sequenced.Add(1)
	}
	if trace.Spoil && trace.Attempts > 0 {
		return nil
	}
	return err
}

func (c *Client) commit(ctx context.Context, t *Txn, writes []kv.Write) (kv.Timestamp, error) {
	if !t.Reads {
		return c.db.Write(ctx, writes...)
	}
	keys := make([][]byte, len(writes))
	for i, w := range writes {
		keys[i] = w.Key
	}
	return c.db.Update(ctx, func(txn *kv.Txn) error {
		_, err := txn.BatchGet(ctx, keys...)
		for _, w := range writes {
			if w.Delete {
				err = cmp.Or(err, txn.Delete(w.Key))
			} else {
				err = cmp.Or(err, txn.Set(w.Key, w.Value))
			}
		}
		return err
	})
}

// Drain waits until every transaction has its result. It also fails if a store has ever answered in a way that the protocol forbids.
func (c *Client) Drain(ctx context.Context) error {
	for c.open.Load() > 0 && sleep.For(ctx, pollInterval) {
	}
	if fault := c.db.Stats().Fault; fault != nil {
		return fault
	} else if open := c.open.Load(); open > 0 {
		return fmt.Errorf("%d transactions are still open: %w", open, ctx.Err())
	}
	return nil
}

// Stats are what a client has counted since it was opened.
type Stats struct {
	Messages uint64 // Of sequenced commits, to and from the stores.
	// SaturatedSeconds are those in which a transaction had to wait for one of this process's cores. Its latencies are then not the cluster's alone.
	SaturatedSeconds int
	// Sequenced counts the transactions that have committed in one call.
	Sequenced uint64
}

// Stats returns the counts so far.
func (c *Client) Stats() Stats {
	return Stats{c.db.Stats().Messages, int(c.saturated.Load()), c.sequenced.Load()}
}
