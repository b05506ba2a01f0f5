package backup

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A billing sink has the stores audit its open period a minute at a time, and holds the history for that under its name with periodsSuffix.
const auditLag, periodsSuffix = 2 * time.Minute, ".periods"

// planForBilling starts from an older backup if the history ends so soon after the latest that a billing sink
// may not have audited up to that. The restored cluster could not audit the rest, and the period would never close.
func (r *restore) planForBilling(ctx context.Context) {
	latest := timestamp.TS(r.plan.Parent.Ts)
	var needed []timestamp.TS
	for _, h := range consumersOf(r.plan.Parent) {
		if strings.HasSuffix(h.Name, periodsSuffix) && timestamp.TS(h.Ts) < latest {
			needed = append(needed, timestamp.TS(h.Ts))
		}
	}
	if len(needed) == 0 || r.plan.At.Sub(latest) > auditLag {
		return
	}
	var older *archive.Plan
	var err error
	for _, from := range slices.Sorted(slices.Values(needed)) { // An abandoned sink's hold may lie before every backup.
		if older, err = r.from.Plan(ctx, 0, from); err == nil {
			older, err = r.from.Plan(ctx, timestamp.TS(older.Parent.Ts), r.plan.At)
		}
		if err == nil {
			break
		}
	}
	if err != nil {
		r.log.Warn("the billing period that was open at the backup may never close, since no older backup can be used instead", "because", err)
		return
	}
	r.log.Info("starting from an older backup, so that the open billing period can close; if it is damaged, begin again from empty directories with --backup", "latest", latest)
	r.plan = older
}
