package capture

import (
	"context"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// forgetAfter is how long the node keeps changes once it has heard that the horizon has passed them. A horizon may be
// forced up to the present, and the feeds that are open then need a moment to get beyond it.
const forgetAfter = 10 * time.Second

// forget removes from the disk what the stores have collected, until ctx ends or the disk fails.
// It leaves alone a log that was set aside, which may be the last copy of lost commits.
func (c *capture) forget(ctx context.Context, p *pipeline) error {
	for {
		// While control does not answer this gives 0, and the horizon does not move either.
		horizon, _ := c.link.Horizon(ctx)
		ofEachKey, _ := c.link.Horizons(ctx)
		if !sleep.For(ctx, forgetAfter) {
			return nil
		}
		p.cursors.Forget(ofEachKey)
		if horizon == 0 {
			continue
		}
		if err := p.shard.Forget(horizon); err != nil {
			return err
		}
	}
}
