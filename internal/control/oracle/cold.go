package oracle

import (
	"context"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Unchecked returns the epoch of a cold start whose timestamps have yet to be checked against the stores, or 0.
// After a restore with slow clocks, they may have been handed out before.
func (o *Oracle) Unchecked() uint64 { return o.record.Local().Unchecked }

// MarkChecked records that the timestamps of that cold start have passed all that a restore may have lost.
func (o *Oracle) MarkChecked(ctx context.Context, epoch uint64) error {
	return o.record.Update(ctx, func(r *pb.OracleRecord) error {
		if r.Unchecked == epoch {
			r.Unchecked = 0
		}
		return nil
	})
}

// Passed reports whether now is above every timestamp that was handed out before a clock showed the given reading,
// supposing that this clock is right.
func Passed(now, reading timestamp.TS) bool { return now > reading.Add(maxLead) }

// JustConfirmed reports whether now has reached a time that an operator has just confirmed.
// Timestamps leap to that time only with the next mark.
func (o *Oracle) JustConfirmed(now timestamp.TS) bool {
	until := timestamp.TS(o.record.Local().Confirmed)
	return now <= until && now.Add(MaxStep) >= until
}
