package kafka

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// A partition's oldest records were placed by the first count. At least half of all keys move when that grows, so a few show it.
const sampledKeys = 64

// checkPlaces refuses a topic that gained partitions under a release which went on writing to it. The
// progress then has the new count, so only the records can tell. Each is looked at once, by the first start that knows to.
func (w *writer) checkPlaces(ctx context.Context, stored progressRecord) error {
	for _, t := range w.topics {
		if _, begun := stored.Since[t.table.Name]; stored.Placed || !begun || len(t.ends) == 1 {
			continue
		}
		for i := range t.ends {
			moved, err := w.hasMovedKey(ctx, t, int32(i))
			if err != nil {
				return fmt.Errorf("read the first records of topic %s: %w", t.name, err)
			}
			if moved {
				return sink.Fatal(fmt.Errorf("topic %s was loaded with fewer partitions than its %d, so keys have moved, and readers could end with their old rows; "+
					"%s, with --topic-partitions %[2]d unless you make the topic yourself, and then start its readers afresh", t.name, len(t.ends), w.reloadRemedy(t.table)))
			}
		}
	}
	return nil
}

func (w *writer) hasMovedKey(ctx context.Context, t *topic, partition int32) (moved bool, err error) {
	// Any number of checkpoints, or of changes to a few keys, may come first. So only a wait for the next record is timed.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(openTimeout, cancel)
	defer stalled.Stop()
	first := func(end kadm.ListedOffset) int64 {
		if end.Partition != partition {
			return math.MaxInt64
		}
		return 0
	}
	keys := map[string]bool{}
	// Uncommitted, or a sibling's open transaction would hold this up.
	err = w.scanWithMarkers(ctx, kadm.NewClient(w.producer), kgo.ReadUncommitted(), []string{t.name}, first, func(r *kgo.Record) bool {
		stalled.Reset(openTimeout)
		// Checkpoints go to every partition, and a tombstone follows its envelope.
		isChange := !r.Attrs.IsControl() && r.Value != nil && len(r.Key) > 0 && !w.isCheckpointKey(r.Key)
		if isChange && w.format.owns(r) {
			keys[string(r.Key)], moved = true, t.byKey.Partition(r, len(t.ends)) != int(partition)
		}
		return !moved && len(keys) < sampledKeys
	})
	return moved, err
}
