package backup

import (
	"context"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A billing sink has the stores audit its open period a minute at a time, and holds the history for that under its name with periodsSuffix.
const auditLag, periodsSuffix = 2 * time.Minute, ".periods"

// planForBilling starts from an older backup if the history ends so soon after the latest that a billing sink
// may not have audited up to that. The restored cluster could not audit the rest, and the period would never close.
func (r *restore) planForBilling(ctx context.Context) {
	latest := timestamp.TS(r.plan.Parent.Ts)
	needed := latest
	for _, h := range consumersOf(r.plan.Parent) {
		if strings.HasSuffix(h.Name, periodsSuffix) {
			needed = min(needed, timestamp.TS(h.Ts))
		}
	}
	if needed == latest || r.plan.At.Sub(latest) > auditLag {
		return
	}
	older, err := r.from.Plan(ctx, 0, needed)
	if err == nil {
		older, err = r.from.Plan(ctx, timestamp.TS(older.Parent.Ts), r.plan.At)
	}
	if err != nil {
		r.log.Warn("the billing period that was open at the backup may never close, since no older backup can be used instead", "because", err)
		return
	}
	r.log.Info("starting from an older backup, so that the open billing period can close; --backup chooses another")
	r.plan = older
}
