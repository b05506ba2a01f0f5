package capture

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/capture/shard"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	reportInterval     = 200 * time.Millisecond
	maxReportedReaders = 100
	// answerTime is how long the ranges may take to answer a node that has just started.
	answerTime = time.Second
)

// shown returns what status, the page and the metrics give as the node's checkpoint.
func (in *intake) shown(checkpoint timestamp.TS) timestamp.TS {
	view, _ := in.link.View()
	return countLagFrom(checkpoint, timestamp.TS(in.from.Load()), view.Timelines, time.Since(*in.began.Load()))
}

// countLagFrom returns the checkpoint, if it has moved since the node started at from. Until then it
// is only where the node chose to start, and some range may have been stuck for long before. The settled
// timestamp stops a few seconds short of such a range, and outlasts any restart.
func countLagFrom(checkpoint, from timestamp.TS, timelines timeline.Chain, sinceStart time.Duration) timestamp.TS {
	if checkpoint > from || len(timelines) == 0 {
		return checkpoint
	}
	settled := timestamp.TS(timelines[len(timelines)-1].Settled)
	if sinceStart < answerTime && from.Sub(settled) <= maxResumeGap {
		return checkpoint // A sound start must not look late.
	}
	return min(checkpoint, settled)
}

// report tells control how this node is doing, until ctx ends. It always names
// what is furthest behind. Control has the oracle, and judges if that is late.
func (c *capture) report(ctx context.Context, p *pipeline) {
	ticker := time.NewTicker(reportInterval)
	defer ticker.Stop()
	var changesPerSecond, counted uint64
	var recentLags lagWindow
	for countedAt := time.Now(); ; {
		stats, oldest := p.shard.Stats(), p.intake.Oldest(span.Span{})
		if elapsed := time.Since(countedAt); elapsed >= time.Second {
			changesPerSecond = uint64(float64(stats.SealedChanges-counted) / elapsed.Seconds())
			counted, countedAt = stats.SealedChanges, time.Now()
		}
		readers := c.front.Readers(maxReportedReaders)
		for _, r := range readers {
			r.BacklogBytes = p.shard.Backlog(timestamp.TS(r.GetCheckpoint()))
		}
		waits := p.intake.current.Load().Waits()
		if waits.Lag = recentLags.add(c.lag.buckets()); c.node.Version.Active() < version.Fourth {
			waits.Straggler, waits.Lag = nil, nil
		}
		blocker := cursor.BlockerOf(oldest)
		c.link.Reporter().SetCapture(&pb.CaptureState{
			Info:       &pb.CaptureInfo{Address: c.node.Addr, Zone: c.node.Zone, Shard: c.cfg.Shard.Index, Shards: max(c.cfg.Shard.Of, 1)},
			Checkpoint: uint64(p.intake.shown(oldest.Resolved)), HeldBy: blocker.Laggard, HeldByStore: blocker.Store,
			MemoryBytes: memoryInUse(), DiskBytes: uint64(stats.Log.Bytes + stats.Previous.Bytes + stats.Pending.Disk), ChangesPerSecond: changesPerSecond,
			Readers: readers, HeardStores: p.intake.current.Load().Heard(), Unmoved: uint64(oldest.Resolved) <= p.intake.from.Load(),
			MissedStore: p.intake.current.Load().Missed(), Waits: waits,
			Joined: uint64(p.intake.current.Load().Joined()), BrokenPromise: c.join.alarm.rings() && c.node.Version.Active() >= version.Fourth,
			Build: pb.NewBuild(c.node.Version.Supports()), Run: c.node.Run,
		})
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// checkCaughtUp is the condition of /readyz: the checkpoint has passed the moment at which the node began to read.
func (c *capture) checkCaughtUp() error {
	if p := c.current.Load(); uint64(p.intake.Oldest(span.Span{}).Resolved) <= p.intake.from.Load() {
		return errors.New("this capture node's checkpoint has yet to move; `rangefeed status` says what holds it")
	}
	return nil
}

func (c *capture) registerMetrics() {
	const prefix = "rangefeed_capture_"
	gauge := func(name, help string, value func() float64) {
		c.node.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, value))
	}
	counter := func(name, help string, value func() float64) {
		c.node.Metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: prefix + name, Help: help}, value))
	}
	seconds := func(ts timestamp.TS) float64 { return float64(ts.Time().UnixMilli()) / 1000 }
	shard := func() shard.Stats { return c.current.Load().shard.Stats() }
	cursors := func() cursor.Stats { return c.current.Load().cursors.Stats() }

	frontier := func() timestamp.TS { return c.current.Load().intake.shown(c.checkpoint(span.Set{})) }
	c.node.Metrics.MustRegister(c.lag)
	gauge("checkpoint_timestamp_seconds", "The checkpoint, as Unix time.",
		func() float64 { return seconds(max(frontier(), c.joined())) })
	gauge("frontier_timestamp_seconds", "How far all stores are resolved, as Unix time. The join may take the checkpoint up to 5 s beyond it.",
		func() float64 { return seconds(frontier()) })
	gauge("log_oldest_timestamp_seconds", "Where the log begins, as Unix time. Older changes come from the stores.",
		func() float64 { return seconds(shard().Log.Oldest) })
	gauge("memory_budget_bytes", "The value of --memory.", func() float64 { return float64(c.cfg.Memory) })
	gauge("disk_budget_bytes", "The value of --disk.", func() float64 { return float64(c.cfg.Disk) })
	gauge("log_bytes", "Disk taken by the log.", func() float64 { return float64(shard().Log.Bytes) })
	gauge("previous_log_bytes", "Disk taken by previous values.", func() float64 { return float64(shard().Previous.Bytes) })
	gauge("pending_bytes", "Memory taken by changes that wait for the checkpoint.",
		func() float64 { return float64(shard().Pending.Chunks) })
	gauge("spill_bytes", "Disk taken by changes that wait for the checkpoint.",
		func() float64 { return float64(shard().Pending.Disk) })
	gauge("cursors", "Open cursors on this node's shard.", func() float64 { return float64(cursors().Cursors) })
	gauge("replay_waiting_cursors", "Cursors that wait their turn to read from the stores.",
		func() float64 { return float64(cursors().ReplayWaiters) })
	counter("sealed_changes_total", "Changes put in the log.", func() float64 { return float64(shard().SealedChanges) })
	counter("sealed_bytes_total", "Bytes of changes put in the log.", func() float64 { return float64(shard().SealedBytes) })
	counter("replayed_bytes_total", "Bytes read from the stores for cursors that the log could not serve.",
		func() float64 { return float64(cursors().ReplayedBytes) })
	counter("cache_losses_total", "Parts of the log or the spill that were damaged, or given up for want of disk.",
		func() float64 { return float64(shard().Losses) })
}
