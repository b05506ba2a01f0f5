package capture

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/capture/shard"
	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// forgetAfter is how long the node keeps changes once it has heard that the horizon has passed them. A horizon may be
// forced up to the present, and the feeds that are open then need a moment to get beyond it.
const forgetAfter = 10 * time.Second

// forget removes from the disk what the stores have collected, until ctx ends or the disk fails.
func (c *capture) forget(ctx context.Context, s *shard.Shard) error {
	for {
		// While control does not answer this gives 0, and the horizon does not move either.
		horizon, _ := c.link.Horizon(ctx)
		if !sleep.For(ctx, forgetAfter) {
			return nil
		}
		if horizon == 0 {
			continue
		}
		if err := s.Forget(horizon); err != nil {
			return err
		}
		if err := c.forgetRetired(horizon); err != nil { // The operator may be moving it.
			c.node.Log.Warn("cannot remove collected changes from a log that was set aside", "error", err)
		}
	}
}

func (c *capture) forgetRetired(horizon timestamp.TS) error {
	holders, err := disk.Retired(c.node.Dir, 0)
	for _, holder := range holders {
		err = errors.Join(err, shard.ForgetIn(vfs.Default, filepath.Join(holder, feedDir), horizon))
	}
	return err
}
