package kafka

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// A broker that takes a batch for a repeat answers with the offset of the earlier one.
func TestAnAcknowledgementAtATakenOffsetFailsTheCommit(t *testing.T) {
	const endAtOpen = 7
	for _, offsets := range [][]int64{{6}, {0}, {7, 8, 8}, {7, 12, 9}} {
		loads := &topic{name: "loads", ends: make([]atomic.Int64, 1)}
		loads.ends[0].Store(endAtOpen)
		loads.receipts.resume(nil, 1)
		w := &writer{byName: map[string]*topic{"loads": loads}, inTransaction: true}
		for _, offset := range offsets {
			if err := w.begin(); err != nil {
				t.Fatalf("%v failed before offset %d: %v", offsets, offset, err)
			}
			w.acknowledged(&kgo.Record{Topic: "loads", Offset: offset}, nil)
		}
		if err := w.Commit(t.Context(), sink.Progress{}); !strings.Contains(fmt.Sprint(err), "an offset that was taken") {
			t.Errorf("after %v the commit gave %v", offsets, err)
		}
	}
}
