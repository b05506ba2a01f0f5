package verify

import (
	"context"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/clients"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// finalizedLoad is how long the load goes on in the new cluster version.
const finalizedLoad = 3 * time.Second

// upgrade plays the rolling upgrade of a run that has a previous binary, beside the faults and for as long as it takes.
func upgrade(ctx context.Context, cfg Config, w *clients.Workload, rig *fault.Rig, plan fault.Plan) {
	if cfg.PreviousBinary != "" {
		w.Expect("the upgrade goes forward, back and forward again", rig.Upgrade(ctx, plan, cfg.PreviousBinary, cfg.Duration+cfg.Patience))
		sleep.For(ctx, finalizedLoad)
	}
}
