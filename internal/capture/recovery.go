package capture

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/rangefeed/rangefeed/internal/capture/shard"
	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// openShard first sets aside a log that was begun before a recovery of ranges. Any part of that may have commits which
// the stores have lost, so it must not be served. It may also be their last copy, so it is left for an operator to delete.
func (c *capture) openShard(cfg shard.Config) (*shard.Shard, error) {
	logged, err := shard.Timelines(cfg)
	if err != nil {
		return nil, fmt.Errorf("open capture's log: %w", err)
	}
	view, _ := c.link.View()
	if slices.ContainsFunc(cfg.Timelines, func(t *pb.Timeline) bool {
		return view.Lineage.LostRanges(timestamp.TS(t.Began)) && slices.Contains(logged, t.Id)
	}) {
		kept, err := disk.Retire(c.node.Dir, filepath.Base(cfg.Dir), 0)
		if err != nil {
			return nil, fmt.Errorf("the disk is full or failing: %w", err)
		}
		c.node.Log.Warn("set the log aside, since it may have commits that a recovery of ranges has lost; it does not count towards --disk, so delete it or move it elsewhere", "kept", kept)
	}
	cfg.Sealed = c.lag.observe
	return shard.Open(cfg)
}
