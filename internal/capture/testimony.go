package capture

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/capture/testimony"
	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// testimonyShare is like the other shares of the heap. It is used only while the log of decisions is on.
const testimonyShare = 16

func (c *capture) openTestimony() *testimony.Keeper {
	return testimony.Open(testimony.Config{
		FS:  disk.Watch(vfs.Default, disk.Hooks{Begin: c.node.WatchDisk}),
		Dir: c.node.Dir, Bytes: int(heapBytes(c.cfg.Memory) / testimonyShare), Resolved: c.resolvedByStores, Log: c.node.Log,
		Offer: func(ctx context.Context, open []*pb.DecisionBatch) { c.link.OfferDecisions(ctx, c.node.Addr, open) },
	})
}

// resolvedByStores leaves out where a subscriber has begun, which no store has said.
func (c *capture) resolvedByStores() timestamp.TS {
	view, _ := c.link.View()
	resolved := view.Timelines.Settled()
	if p := c.current.Load(); p != nil {
		if frontier := p.intake.current.Load().Checkpoint(); frontier > timestamp.TS(p.intake.from.Load()) {
			resolved = max(resolved, frontier)
		}
	}
	return resolved
}

// followDecisions keeps each batch before the join has it. In shadow they have no tags, and nothing is delivered by them.
func (k *joinKeeper) followDecisions(ctx context.Context, take func(*sequence.Batch)) {
	k.testimony.Follow(func(add func(*sequence.Batch)) {
		k.link.FollowDecisions(ctx, func(b *sequence.Batch) {
			if view, _ := k.link.View(); b.Named() || b.StampBytes() == 0 || view.DecisionLog.GetMode() != pb.DecisionLog_MODE_ON {
				add(b)
			}
		})
	}, take)
}
