package tikv

import (
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// ceiling returns how far the cluster's history is sure to reach. A demotion that
// the store has yet to hear of ends the history at or above its timeline's ceiling.
func ceiling(timelines timeline.Chain, lineage timeline.Lineage) timestamp.TS {
	if lineage.GetDemotion() != nil || len(timelines) == 0 {
		return lineage.Final()
	}
	return timelines.Ceiling()
}

// underCeiling tells each evaluation of a command the latest ceiling, which may rise while the command waits.
func underCeiling(store Store, eval func(*txn.Range) txn.Outcome) func(*txn.Range) txn.Outcome {
	return func(r *txn.Range) txn.Outcome {
		r.Ceiling = ceiling(store.Timelines(), store.Lineage())
		return eval(r)
	}
}
