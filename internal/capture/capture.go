// Package capture is the role that turns the stores' streams into the feed.
//
// A change passes through its packages in this order:
//
//	subscriber  one stream per store, and the checkpoint that they add up to
//	pending     changes that wait for the checkpoint, in memory or spilled
//	log         changes in the feed's order, in segments on disk
//	shard       those two under one budget, and the sealing between them
//	cursor      one reader's place in the log, the pending set or the stores
//	serve       HTTP and gRPC, and the merging of shards
//
// The feed is a function of the stores' history alone, so capture nodes know
// nothing of each other's state, and a node's directory may be lost at any time.
package capture

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/capture/serve"
	"github.com/rangefeed/rangefeed/internal/capture/shard"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
)

// waitNotice is how long control may be missing before the log says so.
const waitNotice = 5 * time.Second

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
	link, err := uplink.New(uplink.Config{Addresses: cfg.Control, Dial: n.Dial, Dir: n.Dir, Log: n.Log, Stuck: n.Stuck})
	if err != nil {
		return err
	}
	c := &capture{cfg: cfg, node: n, link: link, history: backfill.New(backfill.Config{Directory: link, Dial: n.Dial})}
	defer c.history.Close()
	c.started = make(chan struct{})
	c.front, err = serve.New(n, serve.Config{Control: link, Cursors: c, Shard: cfg.Shard, Checkpoint: c.checkpoint, Started: c.started})
	if err != nil {
		return err
	}
	defer c.front.Close()

	g, gctx := errgroup.WithContext(ctx)
	g.Go(func() error { return link.Run(gctx) })
	g.Go(func() error { return n.Serve(gctx) })
	g.Go(func() error { return c.run(gctx) })
	if err := g.Wait(); ctx.Err() == nil || !errors.Is(err, ctx.Err()) {
		return err
	}
	return nil
}

type capture struct {
	cfg     Config
	node    *node.Node
	link    *uplink.Link
	history *backfill.Client
	front   *serve.Server

	// started is closed once control has been heard, and the rest are set.
	started chan struct{}
	shard   *shard.Shard
	intake  *intake
	cursors *cursor.Source
}

// Open implements cursor.Opener.
func (c *capture) Open(req cursor.Request) cursor.Cursor { return c.cursors.Open(req) }

func (c *capture) checkpoint(keys span.Set) timestamp.TS { return c.cursors.Oldest(keys).Resolved }

func (c *capture) run(ctx context.Context) (err error) {
	cluster, err := c.awaitCluster(ctx)
	if err != nil {
		return err
	}
	fs := disk.Watch(vfs.Default, disk.Hooks{Begin: c.node.WatchDisk})
	c.shard, err = shard.Open(c.cfg.shard(fs, filepath.Join(c.node.Dir, "feed"), cluster, c.node.Log))
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, c.shard.Close()) }()

	g, ctx := errgroup.WithContext(ctx)
	c.intake = &intake{cfg: c.cfg, node: c.node, link: c.link, shard: c.shard}
	if err := c.intake.restart(ctx); err != nil {
		return err
	}
	c.cursors = cursor.NewSource(c.cfg.cursors(c.shard, c.intake, c.history))
	c.registerMetrics()
	close(c.started)
	c.node.SetReady(true)
	g.Go(func() error { return c.shard.Run(ctx) })
	g.Go(func() error { return c.intake.run(ctx) })
	g.Go(func() error { c.report(ctx); return nil })
	return g.Wait()
}

// awaitCluster returns the cluster's id, without which the log cannot be trusted.
func (c *capture) awaitCluster(ctx context.Context) (uint64, error) {
	notice := time.After(waitNotice)
	for {
		view, changed := c.link.View()
		if view.ClusterID != 0 {
			return view.ClusterID, nil
		}
		select {
		case <-changed:
		case <-notice:
			c.node.Log.Info("waiting for control", "addresses", c.cfg.Control)
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}
