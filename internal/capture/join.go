package capture

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/rangefeed/rangefeed/internal/capture/join"
	"github.com/rangefeed/rangefeed/internal/capture/shard"
	"github.com/rangefeed/rangefeed/internal/capture/subscriber"
	"github.com/rangefeed/rangefeed/internal/capture/testimony"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
)

// A joinKeeper is what the node's joins have in common, from one subscriber and timeline to the next.
type joinKeeper struct {
	cfg       Config
	node      *node.Node
	link      *uplink.Link
	alarm     alarm
	metrics   *subscriber.JoinMetrics
	testimony *testimony.Keeper
	// off says that a promise was broken, in this run or in one whose record was still there at the start.
	off atomic.Bool
}

func newJoinKeeper(cfg Config, n *node.Node, link *uplink.Link, a alarm) *joinKeeper {
	k := &joinKeeper{cfg: cfg, node: n, link: link, alarm: a, metrics: subscriber.NewJoinMetrics(n.Metrics)}
	if k.off.Store(a.rings()); k.off.Load() {
		n.Log.Warn("this node has a record of a promise that was broken, so it does not use the log of decisions; once that is understood, delete the record and restart the node", "record", a.path)
	}
	return k
}

func (k *joinKeeper) config(s *shard.Shard) subscriber.JoinConfig {
	if k.off.Load() {
		return subscriber.JoinConfig{}
	}
	return subscriber.JoinConfig{
		Bytes: k.cfg.joinBytes(), Decisions: k.followDecisions, Ahead: s.RunAhead, Metrics: k.metrics,
		Differs: func(d *join.Difference, checkpoint timestamp.TS) error { return k.differs(s, d, checkpoint) },
	}
}

// differs goes on with the stores alone. If the join has moved the checkpoint, the log may be wrong up to there.
// So that part becomes a gap, which readers fill from the stores.
func (k *joinKeeper) differs(s *shard.Shard, d *join.Difference, checkpoint timestamp.TS) error {
	k.off.Store(true)
	if checkpoint < d.TS {
		cause := fmt.Errorf("%w; no consumer was affected", d)
		k.node.Log.Error("the join is now off on this node", "error", cause)
		return k.alarm.raise(cause)
	}
	cause := fmt.Errorf("%w, and check what consumers took since %s with `rangefeed audit`", d, min(d.TS-1, d.Frontier))
	k.node.Log.Error("the join is now off on this node", "error", cause)
	return errors.Join(s.Seal(), s.Forget(checkpoint), k.alarm.raise(cause))
}
