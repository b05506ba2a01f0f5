package mover

import (
	"context"

	"golang.org/x/time/rate"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// While the oracle sheds, the planner's moves begin at one a second for each storesPerMove stores, or at leastMoves.
// A move is five changes of members and a snapshot, which cost as much as hundreds of commits. Repair never stops altogether.
const storesPerMove, leastMoves = 4, 16

// yield waits until one of the planner's tasks may begin.
func (m *Mover) yield(ctx context.Context, t *placement.Task) error {
	if t.Goal.Voters == (directory.Copyset{}) || m.cfg.Overloaded == nil {
		return nil
	}
	for m.cfg.Overloaded() {
		if m.yielding.SetLimit(rate.Limit(max(len(m.cfg.Roster().GetStores())/storesPerMove, leastMoves))); m.yielding.Allow() {
			break
		}
		if !sleep.For(ctx, planInterval) {
			return ctx.Err()
		}
	}
	return nil
}
