package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A Consumer describes one reader of the feed. It reads capture's shards in parallel.
type Consumer struct {
	Name      string
	Table     string           // If set, the only one to read.
	Prefixes  [][]byte         // If set, how it asks for Table. They must cover it.
	HTTP      bool             // It reads all keys from the first capture node, without the Go client.
	Partition client.Partition // For a consumer spread over several processes of one Name.
	KeyOrder  bool
	// Stall is when it reads nothing. If that is from the start, it connects only afterwards.
	Stall result.Window
	// Previous is when it asks for previous values, by the time of the commits. It checks them all.
	Previous result.Window
	// Apart keeps its lag out of the figure for all consumers.
	Apart bool
	// Prefer is the index of the capture node to try first.
	Prefer int
	// Hedge says when it follows a shard on two capture nodes.
	Hedge client.Hedge
	// Only, if set, is the one capture node that it may use.
	Only string
}

// consuming is a Consumer at work.
type consuming struct {
	Consumer
	session *Session

	mu      sync.Mutex
	record  result.Consumer
	reached []timestamp.TS // By shard.
	checks  []*valueCheck  // By shard. Nil unless it ever asks for previous values.
}

// broken marks a promise that the feed broke, as opposed to a failure to read it.
type broken struct{ error }

// Consume reads and checks the feed until EndFeeds. What goes wrong with the
// feed itself is not returned but recorded, for the merge to judge.
func (s *Session) Consume(ctx context.Context, spec Consumer) error {
	feeds, err := s.feedClient(ctx, spec)
	if err != nil {
		return err
	}
	defer feeds.Close()
	c := &consuming{Consumer: spec, session: s, record: result.Consumer{
		Name: spec.Name, Table: spec.Table, Apart: spec.Apart || spec.Table != "" || spec.KeyOrder || spec.Stall.To > 0,
		Woke:        micros(seconds(spec.Stall.To)),
		Checkpoints: []result.Mark{{At: s.now(), TS: s.from}},
		Ledger:      result.NewLedger(s.plan),
	}}
	err = c.read(ctx, feeds)
	_, wrong := errors.AsType[broken](err)
	_, rejected := errors.AsType[*client.BrokenFeedError](err)
	if wrong || rejected {
		c.record.Broken = err.Error()
	} else if err != nil {
		c.record.Problem = err.Error()
	}
	s.record(func(p *result.Part) { p.Consumers = append(p.Consumers, &c.record) })
	return ctx.Err()
}

func (s *Session) feedClient(ctx context.Context, spec Consumer) (*client.Client, error) {
	if spec.Only != "" {
		return client.New(client.Config{Addresses: []string{spec.Only}, Route: client.RouteListed, Certs: s.target.Certs})
	}
	addrs, err := s.captures(ctx)
	if err != nil {
		return nil, err
	}
	first := spec.Prefer % len(addrs)
	return client.New(client.Config{Addresses: slices.Concat(addrs[first:], addrs[:first]), Hedge: spec.Hedge, Certs: s.target.Certs})
}

func (s *Session) captures(ctx context.Context) (addrs []string, err error) {
	if len(s.target.Capture) > 0 {
		return s.target.Capture, nil
	}
	status, err := s.admin.Status(ctx)
	if err != nil {
		return nil, err
	}
	for _, c := range status.Captures {
		if c.Up {
			addrs = append(addrs, c.Address)
		}
	}
	if len(addrs) == 0 {
		return nil, errors.New("the cluster has no capture node to read from; start one, or run with no consumers")
	}
	return addrs, nil
}

func (c *consuming) read(ctx context.Context, feeds *client.Client) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go c.giveUpIfStuck(ctx, cancel)
	if c.Stall.From == 0 && c.Stall.To > 0 {
		c.session.sleepUntil(ctx, c.Stall.To)
	}
	options := client.Options{From: &c.session.from, Keys: client.Keys{Partition: c.Partition}}
	options.Keys.Prefixes = c.Prefixes
	if len(c.Prefixes) == 0 {
		options.Keys.Prefix = []byte(c.Table)
	}
	if c.KeyOrder {
		options.Order = client.KeyOrder
	}
	if w := c.Previous; w.To > 0 {
		defer func() {
			for _, check := range c.checks {
				c.session.noteChecked(check)
			}
		}()
		for _, end := range []int{w.From, w.To} {
			options.Until = new(c.session.timestampAt(end))
			if err := c.readStretch(ctx, feeds, options); err != nil {
				return err
			}
			options.From, options.Until, options.Before = options.Until, nil, !options.Before
		}
	}
	return c.readStretch(ctx, feeds, options)
}

// readStretch reads to options.Until, or else until EndFeeds.
func (c *consuming) readStretch(ctx context.Context, feeds *client.Client, options client.Options) error {
	readers, err := c.openReaders(ctx, feeds, options)
	if err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	c.reached = slices.Repeat([]timestamp.TS{*options.From}, len(readers))
	for c.Previous.To > 0 && len(c.checks) < len(readers) {
		c.checks = append(c.checks, c.session.newValueCheck())
	}
	group, reading := errgroup.WithContext(ctx)
	for shard, r := range readers {
		group.Go(func() error { return c.follow(reading, shard, r, options) })
	}
	if err = group.Wait(); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (c *consuming) openReaders(ctx context.Context, feeds *client.Client, o client.Options) (readers []feedReader, _ error) {
	switch {
	case c.HTTP:
		r, err := c.session.openHTTPReader(ctx, *o.From)
		return []feedReader{r}, err
	case o.Keys.Partition.Of > 1:
		r, err := feeds.Read(ctx, o)
		return []feedReader{r}, err
	}
	shards, err := feeds.ReadShards(ctx, o)
	for _, r := range shards {
		readers = append(readers, r)
	}
	return readers, err
}

func (c *consuming) follow(ctx context.Context, shard int, r feedReader, o client.Options) error {
	s := c.session
	stream := result.NewStream(s.plan, *o.From, !c.KeyOrder)
	defer func() {
		r.Close()
		c.mu.Lock()
		defer c.mu.Unlock()
		c.record.Absorb(stream)
	}()
	for {
		if second := int(s.now() / result.Second); second >= c.Stall.From && second < c.Stall.To {
			s.sleepUntil(ctx, c.Stall.To)
		}
		batch, err := r.Next(ctx)
		if err != nil {
			return err
		}
		now := s.now()
		for change := range batch.All() {
			if err := stream.Change(now, change.TS, change.Key, change.Value, change.Delete); err != nil {
				return broken{err}
			}
			if c.checks == nil {
				continue
			}
			if err := c.checks[shard].take(change, o.Before); err != nil {
				return broken{err}
			}
		}
		if beat := batch.Heartbeat; beat != nil && beat.Cause != "" {
			s.explained.Add(1)
		} else if beat != nil {
			s.unexplained.Add(1)
		}
		if batch.Checkpoint == nil {
			continue
		}
		if err := stream.Checkpoint(batch.Checkpoint.TS); err != nil {
			return broken{err}
		}
		c.reach(shard, batch.Checkpoint.TS)
		if end := cmp.Or(o.Until, new(timestamp.TS(s.until.Load()))); batch.Checkpoint.TS >= *end {
			return nil
		}
	}
}

func (c *consuming) reach(shard int, ts timestamp.TS) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reached[shard] = ts
	if all := slices.Min(c.reached); all > c.lastLocked() {
		c.record.Reached(c.session.plan, c.session.now(), all)
		if uint64(all) > c.session.checkpoint.Load() {
			c.session.checkpoint.Store(uint64(all))
		}
	}
}

func (c *consuming) lastLocked() timestamp.TS {
	return c.record.Checkpoints[len(c.record.Checkpoints)-1].TS
}

func (c *consuming) giveUpIfStuck(ctx context.Context, cancel context.CancelCauseFunc) {
	var before timestamp.TS
	var since time.Time
	for waiting := c.session.sleepUntil(ctx, c.session.plan.Seconds); waiting; waiting = sleep.For(ctx, pollInterval) {
		c.mu.Lock()
		last := c.lastLocked()
		c.mu.Unlock()
		if last != before {
			before, since = last, time.Now()
		} else if time.Since(since) > c.session.patience {
			cancel(fmt.Errorf("its checkpoint stood at %s for %s", last, c.session.patience))
		}
	}
}
