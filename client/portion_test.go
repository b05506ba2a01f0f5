package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
)

func TestAWorkersBatchesFitThePaceOfItsProgram(t *testing.T) {
	whole := Batch{Checkpoint: &Checkpoint{TS: 9}}
	for i := range 2000 {
		key := fmt.Appendf(nil, "%04d", i)
		if i < 100 {
			whole.Rows = whole.Rows.Append(change.Change{TS: 1, Key: key})
		} else {
			whole.Changes, whole.Before = whole.Changes.Append(change.Change{TS: 9, Key: key}), whole.Before.Append(change.Change{TS: 9, Key: key, Value: key})
		}
	}
	for each, mostBatches := range map[time.Duration]int{time.Microsecond: 5, 200 * time.Millisecond: 90, time.Minute: 2000} {
		var p portion
		batches, next := 0, 0
		for rest := &whole; rest != nil; batches++ {
			var b Batch
			b, rest = p.cut(*rest)
			for c := range b.All() {
				if key := fmt.Sprintf("%04d", next); string(c.Key) != key || c.Row != (next < 100) || !c.Row && string(c.Before) != key {
					t.Fatalf("item %d is %+v", next, c)
				}
				next++
			}
			away := each * time.Duration(p.given)
			if away > max(portionTime, each) || (b.Checkpoint != nil) != (rest == nil) {
				t.Fatalf("at %s for each, a batch takes %s, and has the checkpoint %v after %d items", each, away, b.Checkpoint, next)
			}
			p.took(away)
		}
		if next != 2000 || batches > mostBatches {
			t.Errorf("at %s for each, %d items came in %d batches", each, next, batches)
		}
	}
}
