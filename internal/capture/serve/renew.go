package serve

import (
	"context"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// A feed looks so many times within what is left of its consumer's hold, but keeps its rests within these limits.
	renewalLooks                   = 8
	minRenewalRest, maxRenewalRest = 250 * time.Millisecond, 10 * time.Minute
	// firstRenewalRest is shorter, since a proxy may cut each connection before long.
	firstRenewalRest = 30 * time.Second
)

// renewHold keeps the hold from lapsing while the reader's keys are quiet. A loop over changes can acknowledge only the
// checkpoint before its last change, and no library can tell whether the program is done with that change.
func (f *feed) renewHold(ctx context.Context) {
	for left, longest := f.req.holdLeft, firstRenewalRest; ; longest = maxRenewalRest {
		rest := min(max(left/renewalLooks, minRenewalRest), longest)
		if left <= 0 { // Only an acknowledgement can revive it.
			rest = maxRenewalRest
		}
		if !sleep.For(ctx, rest) {
			return
		}
		checkpoint := timestamp.TS(f.checkpoint.Load()) // In this order, so that no change lies between the two.
		since := timestamp.TS(f.quietSince.Load())
		if checkpoint.Sub(since) < rest/2 || f.node.Version.Active() < version.Fifth {
			continue
		}
		_ = f.askControl(ctx, func(ctx context.Context) error { // The next look tries again.
			hold, err := f.cfg.Control.StartConsumer(ctx, f.req.consumer, checkpoint, &pb.Claim{UnderWay: true, QuietSince: uint64(since)}, f.req.deletions)
			if err == nil {
				left = timestamp.TS(hold.Expires).Sub(checkpoint)
			}
			return err
		})
	}
}
