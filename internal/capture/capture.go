package capture

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/capture/gateway"
	"github.com/rangefeed/rangefeed/internal/capture/previous"
	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/capture/shard"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
)

// waitNotice is how long control may be missing before the log says so.
const waitNotice = 5 * time.Second

const feedDir = "feed"

// Config is a capture node's own settings.
type Config struct {
	Control []string
	// Memory and Disk are budgets in bytes. LimitMemory makes the first one hold
	// for garbage too.
	Memory, Disk int64
	// Shard is the keys that this node holds. The zero value is all of them.
	Shard change.Partition
}

// Run serves the feed until ctx ends. It returns early if the disk fails, if
// control refuses this node, or if a store breaks a promise.
func Run(ctx context.Context, n *node.Node, cfg Config) error {
	if cfg.Shard.Of <= 1 {
		cfg.Shard = change.Partition{}
	}
	if err := shard.MakeRoom(vfs.Default, filepath.Join(n.Dir, feedDir)); err != nil {
		return err
	}
	link, err := uplink.New(uplink.Config{Addresses: cfg.Control, Dial: n.Dial, Dir: n.Dir, Cache: true, Log: n.Log, Stuck: n.Stuck, Version: n.Version})
	if err != nil {
		return err
	}
	n.SetCluster(link.ClusterID)
	// It names no mark, so control never refuses it: a cache follows its cluster through a restore.
	n.SetTimeline(func() node.Stamp { return node.Stamp{Timeline: link.Timeline()} }, func(theirs node.Stamp) bool { return theirs.Timeline == link.Timeline() })
	c := &capture{lag: newLagMetric(), cfg: cfg, node: n, link: link, history: backfill.New(backfill.Config{Directory: link, Dial: n.Dial, PreviousBytes: cfg.previousBytes()})}
	defer c.history.Close()
	c.started = make(chan struct{})
	c.front, err = serve.New(n, serve.Config{
		Control: uplink.ForFeeds{Link: link}, Cursors: c, Shard: cfg.Shard, Checkpoint: c.checkpoint, Joined: c.joined, Started: c.started, Timeline: c.timeline, Unanswered: c.unanswered,
		WithoutQuorum: c.withoutQuorum, Limits: serve.Limits{WideBatchBytes: cfg.wideBatchBytes()},
		OpenPrevious: func(follow bool) serve.KeptValues { return c.current.Load().previous.Open(follow) },
	})
	if err != nil {
		return err
	}
	defer c.front.Close()
	hasOthersIDs := func() bool {
		view, _ := link.View()
		return view.Horizons.Bottom() < view.Lineage.FilledUntil()
	}
	defer gateway.New(n, cfg.Control, link.ClusterID, hasOthersIDs, c.history, c.leaderless).Close()

	alarm := newAlarm(n.Dir, n.Metrics)
	c.join = newJoinKeeper(cfg, n, link, alarm)
	c.join.testimony = c.openTestimony()
	defer c.join.testimony.Close()
	n.SetCatchUpCheck(c.checkCaughtUp)
	g, gctx := errgroup.WithContext(ctx)
	g.Go(func() error { return link.Run(gctx) })
	g.Go(func() error { c.join.testimony.Run(gctx); return nil })
	g.Go(func() error { return n.Serve(gctx) })
	g.Go(func() error { return alarm.record(c.run(gctx)) })
	if err := g.Wait(); ctx.Err() == nil || !errors.Is(err, ctx.Err()) {
		return err
	}
	return nil
}

type capture struct {
	lag     lagMetric
	cfg     Config
	node    *node.Node
	link    *uplink.Link
	history *backfill.Client
	front   *serve.Server
	join    *joinKeeper

	// started is closed once control has been heard, and current is set.
	started chan struct{}
	current atomic.Pointer[pipeline]
}

// A pipeline is all that a node holds of one timeline. When another begins, the
// cluster may have been restored to an earlier state. So the node then does as it
// does at a start: it drops the changes that wait, and opens its log anew, which
// keeps only what the new timeline is sure to have.
type pipeline struct {
	timeline uint64
	shard    *shard.Shard
	intake   *intake
	cursors  *cursor.Source
	previous *previous.Keeper
}

// Open implements cursor.Opener.
func (c *capture) Open(req cursor.Request) cursor.Cursor { return c.current.Load().cursors.Open(req) }

func (c *capture) checkpoint(keys span.Set) timestamp.TS {
	return c.current.Load().cursors.Oldest(keys).Resolved
}

func (c *capture) joined() timestamp.TS { return c.current.Load().intake.current.Load().Joined() }

func (c *capture) unanswered(keys span.Set) *cursor.Blocker {
	p := c.current.Load()
	oldest := p.cursors.Oldest(keys)
	if oldest.Resolved > timestamp.TS(p.intake.from.Load()) {
		return nil
	}
	return cursor.BlockerOf(oldest)
}

// leaderless implements [gateway.Leaderless].
func (c *capture) leaderless(key []byte) (since time.Time, is bool) {
	p := c.current.Load()
	if p == nil {
		return time.Time{}, false
	}
	oldest := p.intake.Oldest(span.Key(key))
	return oldest.Resolved.Time(), oldest.Cause.Unled()
}

func (c *capture) withoutQuorum(keys span.Set) *cursor.Blocker {
	oldest := c.current.Load().cursors.Oldest(keys)
	if !oldest.Cause.Unled() {
		return nil
	}
	return cursor.BlockerOf(oldest)
}

func (c *capture) timeline() uint64 { return c.current.Load().timeline }

func (c *capture) run(ctx context.Context) error {
	notice := time.AfterFunc(waitNotice, func() { c.node.Log.Info("waiting for control", "addresses", c.cfg.Control) })
	timelines, err := c.awaitTimelineAfter(ctx, 0)
	notice.Stop()
	for err == nil {
		if err = c.follow(ctx, timelines); errors.Is(err, errTimelineEnded) {
			c.node.Log.Info("a new timeline has begun; this node reads the latest changes from the stores again")
			timelines, err = c.awaitTimelineAfter(ctx, timelines.Current())
		}
	}
	return err
}

var errTimelineEnded = errors.New("the timeline has ended")

// follow runs a pipeline until the current one of timelines ends. It never returns nil.
func (c *capture) follow(ctx context.Context, timelines timeline.Chain) (err error) {
	p := &pipeline{timeline: timelines.Current()}
	fs := disk.Watch(vfs.Default, disk.Hooks{Begin: c.node.WatchDisk})
	p.shard, err = c.openShard(c.cfg.shard(fs, filepath.Join(c.node.Dir, feedDir), timelines, c.node.Log))
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(p.shard.Close(), err) }()

	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error {
		_, err := c.awaitTimelineAfter(ctx, p.timeline)
		return cmp.Or(err, errTimelineEnded)
	})
	g.Go(func() error {
		p.intake = &intake{cfg: c.cfg, node: c.node, link: c.link, timeline: p.timeline, shard: p.shard, join: c.join}
		p.previous = previous.NewKeeper(c.cfg.previous(p.shard, p.intake.setPrevious))
		p.intake.previous = p.previous
		if err := p.intake.restart(ctx); err != nil {
			return err
		}
		p.cursors = cursor.NewSource(c.cfg.cursors(p.shard, p.intake, c.history))
		c.publish(p)
		g.Go(func() error { return p.previous.Run(ctx) })
		g.Go(func() error { return p.shard.Run(ctx) })
		g.Go(func() error { return c.forget(ctx, p) })
		g.Go(func() error { c.report(ctx, p); return nil })
		return p.intake.run(ctx)
	})
	return g.Wait()
}

// publish has readers served from p.
func (c *capture) publish(p *pipeline) {
	first := c.current.Swap(p) == nil
	if first {
		c.registerMetrics()
		close(c.started)
		c.node.SetReady(true)
	}
}

// awaitTimelineAfter returns the cluster's timelines, once there is a current one
// other than the given one. Without them, the log cannot be trusted.
func (c *capture) awaitTimelineAfter(ctx context.Context, id uint64) (timeline.Chain, error) {
	for {
		view, changed := c.link.View()
		if view.Timelines.Current() != id {
			return view.Timelines, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
