package backup

import (
	"context"
	"errors"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// recordsPatience is how long the changes of a segment wait for control. Ledgers wait in turn for a log that has gone on without the orders.
const recordsPatience = 2 * time.Second

// addSinkRecords gives a segment of partition 0 the orders that control keeps for the sinks, or only their revision if the log has that.
// A standby reads no segment that covers no time.
func (w *writer) addSinkRecords(ctx context.Context, timeline uint64, s *archive.Segment) {
	if timeline != w.timeline { // Control may have been set back, and used a revision again.
		w.savedRecords = nil
	}
	if w.slot.Partition == 0 && s.Until > s.From {
		s.SinkRecords = w.askForRecords(ctx)
	}
}

// confirmSinkRecords follows a segment that has been stored, and lets the ledgers go on that wait for it.
func (w *writer) confirmSinkRecords(ctx context.Context, s *archive.Segment) {
	if s.SinkRecords.GetRecords() != nil {
		w.savedRecords = &s.SinkRecords.Revision
		w.askForRecords(ctx)
	}
}

func (w *writer) askForRecords(ctx context.Context) *archive.SinkRecords {
	limited, cancel := context.WithTimeout(ctx, recordsPatience)
	defer cancel()
	name := sink.Config{Name: w.session.Name, Keys: client.Keys{Partition: w.session.Partition}}.Consumer()
	records, err := w.feed.SaveSinkRecords(limited, name, w.savedRecords)
	if err != nil && ctx.Err() == nil && !errors.Is(err, client.ErrNoSinkOrders) {
		w.warnings.Do(func() {
			w.log.Warn("the log goes on without the sinks' discards for now, and will add them", "because", err)
		})
	}
	return records
}
