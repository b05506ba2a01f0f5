package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rangefeed/rangefeed/internal/archive"
)

// A RollCall is how a command learns that no standby has been promoted, before it lets a cluster write.
type RollCall struct {
	// Wait is how long the standbys get to say so themselves.
	Wait time.Duration
	// NotPromoted are those that need not, since the operator has made sure of it.
	NotPromoted []uint64
}

// callRoll asks the standbys through the location, and repeats grant until they have answered or their time is up.
func (c *Cluster) callRoll(ctx context.Context, o RollCall, ask func() (uint64, error), grant func(asked uint64) error) error {
	var asked uint64
	if err := c.useLocation(ctx, func() (err error) {
		asked, err = ask()
		return err
	}); err != nil {
		return err
	}
	c.log.Info("making sure that no other cluster has been promoted")
	since := time.Now()
	return c.useLocation(ctx, func() error {
		late := time.Since(since) >= o.Wait
		err := grant(asked)
		if silent, ok := errors.AsType[archive.SilentStandbys](err); ok && late {
			return refusal{fmt.Errorf("%w, which may have been promoted with --offline, so this cluster still takes no writes. "+
				"If that one is still a standby, start `rangefeed standby` for it, and run this again. If it is lost, or all of its directories have been moved, make sure that it has not been promoted, "+
				"or else stop its nodes for good and give up its commits. Then run this again with --not-promoted %s",
				silent, append(silent, o.NotPromoted...).IDs())}
		}
		return err
	})
}
