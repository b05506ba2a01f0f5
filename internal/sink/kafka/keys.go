package kafka

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// ListKeys implements sink.KeyLister. Compaction leaves a record of each row.
func (w *writer) ListKeys(ctx context.Context, t *tables.Table, visit func(key []byte)) (whole bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(openTimeout, cancel)
	defer stalled.Stop()

	admin := kadm.NewClient(w.producer)
	_, wrapsKeys := w.format.(*debeziumFormat)
	scanErr := w.scan(ctx, admin, kgo.ReadCommitted(), []string{t.Topic}, math.MaxInt64, func(r *kgo.Record) bool {
		if stalled.Reset(openTimeout); wrapsKeys {
			visit(parseKey(r).stored())
		} else {
			visit(r.Key)
		}
		return true
	})
	starts, err := admin.ListStartOffsets(ctx, t.Topic)
	if err := errors.Join(scanErr, err, starts.Error()); err != nil {
		return false, classify(err)
	}
	whole = true
	starts.Each(func(start kadm.ListedOffset) { whole = whole && start.Offset == 0 })
	return whole, nil
}
