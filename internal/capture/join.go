package capture

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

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
	cfg         Config
	node        *node.Node
	link        *uplink.Link
	alarm       alarm
	metrics     *subscriber.JoinMetrics
	testimony   *testimony.Keeper
	differences prometheus.Counter
	// off says that a promise was broken, in this run or in one whose record was still there at the start.
	off atomic.Bool
}

func newJoinKeeper(cfg Config, n *node.Node, link *uplink.Link, a alarm) *joinKeeper {
	k := &joinKeeper{cfg: cfg, node: n, link: link, alarm: a, metrics: subscriber.NewJoinMetrics(n.Metrics)}
	k.differences = promauto.With(n.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "rangefeed_capture_join_differences_total", Help: "Times that the join and the stores disagreed, which turns the join off.",
	})
	if k.off.Store(a.rings()); k.off.Load() {
		n.Log.Warn("this node has a record of a promise that was broken, so it does not use the log of decisions; once that is understood, delete the record and restart the node", "record", a.path)
	}
	return k
}

func (k *joinKeeper) config(s *shard.Shard, timelineHasEnded func(context.Context) bool) subscriber.JoinConfig {
	if k.off.Load() {
		return subscriber.JoinConfig{}
	}
	differs := func(ctx context.Context, d *join.Difference, checkpoint timestamp.TS) (err error) {
		affected := checkpoint >= d.TS
		if affected { // The log may be wrong, so it becomes a gap, which readers fill from the stores.
			err = errors.Join(s.Seal(), s.Forget(checkpoint))
		}
		// A restore or a recovery may undo a stamp, and the stores may hear of that first. Readers' positions are then checked.
		if timelineHasEnded(ctx) {
			k.node.Log.Warn("the join had changes that did not last into the new timeline", "from", d.TS)
			return err
		}
		return errors.Join(err, k.raise(d, affected))
	}
	return subscriber.JoinConfig{Bytes: k.cfg.joinBytes(), Decisions: k.followDecisions, Ahead: s.RunAhead, Differs: differs, Metrics: k.metrics}
}

// raise has the node go on with the stores alone.
func (k *joinKeeper) raise(d *join.Difference, affected bool) error {
	k.off.Store(true)
	k.differences.Inc()
	cause := fmt.Errorf("%w; no consumer was affected", d)
	if affected {
		cause = fmt.Errorf("%w, and check what consumers took since %s with `rangefeed audit`", d, min(d.TS-1, d.Frontier))
	}
	k.node.Log.Error("the join is now off on this node", "error", cause)
	return k.alarm.raise(cause)
}
