package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// agedRowsAt is what aged stores hold at some timestamp: their old rows, and what the load has put since. It deletes nothing.
type agedRowsAt struct {
	ts      timestamp.TS
	written map[string][]byte
	sum     rowSum
}

func (m *agedRowsAt) value(key []byte) []byte {
	if value, ok := m.written[string(key)]; ok {
		return value
	}
	return workload.OldValue(key)
}

func (m *agedRowsAt) put(c client.Change) error {
	var replaced rowSum
	if old := m.value(c.Key); old != nil {
		replaced.add(c.Key, old)
	}
	m.sum.add(c.Key, c.Value)
	m.sum, m.written[string(c.Key)] = rowSum{m.sum.count - replaced.count, m.sum.digest - replaced.digest}, bytes.Clone(c.Value)
	return nil
}

// A rowTally checks and counts the rows of one snapshot, on several goroutines.
type rowTally struct {
	want *agedRowsAt

	mu    sync.Mutex
	sum   rowSum
	bytes int
}

func (t *rowTally) take(rows client.Block) error {
	var sum rowSum
	size := 0
	for c := range (client.Batch{Rows: rows}).All() {
		sum.add(c.Key, c.Value)
		if size += len(c.Key) + len(c.Value); !bytes.Equal(c.Value, t.want.value(c.Key)) {
			return &result.BrokenError{Consumer: "snapshot", Reason: fmt.Sprintf("the row %q came with the value %.40q, which it did not have then", c.Key, c.Value)}
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sum, t.bytes = rowSum{t.sum.count + sum.count, t.sum.digest + sum.digest}, t.bytes+size
	return nil
}

// agedSnapshots reads rolling snapshots of the present, one after another for as long as the window lasts. It
// checks each row, and at each end that none is missing. The rate includes the time for the changes among the rows.
func agedSnapshots(fact string, partitions uint32) func(*stage, context.Context) error {
	return func(st *stage, ctx context.Context) error {
		want := &agedRowsAt{ts: st.from, written: map[string][]byte{}, sum: sumOf(st.oldRows)}
		var took time.Duration
		var size, rows float64
		for {
			now := max(timestamp.TS(st.checkpoint.Load()), want.ts+1)
			if reached, err := st.readWhile(ctx, "snapshot", client.Options{From: &want.ts, Until: &now}, want.put); err != nil {
				return err
			} else if want.ts = now; reached != now {
				break
			}
			got, began := &rowTally{want: want}, time.Now()
			readers, reading := errgroup.WithContext(ctx)
			for i := range partitions {
				readers.Go(func() error { return st.readRolling(reading, client.Partition{Index: i, Of: partitions}, got) })
			}
			err := readers.Wait()
			if err == nil && got.sum != want.sum {
				return &result.BrokenError{Consumer: "snapshot", Reason: fmt.Sprintf("complete: the stores had %d rows, and %d arrived, or others", want.sum.count, got.sum.count)}
			} else if err = unlessOver(ctx, err); err != nil {
				return err
			}
			took, size, rows = took+time.Since(began), size+float64(got.bytes), rows+float64(got.sum.count)
		}
		st.note(fact+" MB/s for each store", size/1e6/max(took, 1).Seconds()/float64(st.cfg.Local.Stores))
		st.note(fact+" percent read", 100*rows/float64(want.sum.count))
		return nil
	}
}

// readRolling reads one partition's rolling snapshot to its end.
func (st *stage) readRolling(ctx context.Context, partition client.Partition, got *rowTally) (err error) {
	feeds, err := st.feedClient(ctx, Consumer{})
	if err != nil {
		return err
	}
	defer feeds.Close()
	r, err := feeds.Read(ctx, client.Options{From: &got.want.ts, Rolling: true, Keys: client.Keys{Partition: partition}})
	if err != nil {
		return err
	}
	defer r.Close()
	var checks errgroup.Group
	checks.SetLimit(max(runtime.GOMAXPROCS(0)/4, 1))
	for whole := false; !whole && err == nil; {
		var b client.Batch
		b, err = r.Next(ctx)
		checks.Go(func() error {
			defer b.Release()
			return got.take(b.Rows)
		})
		whole = b.Checkpoint != nil && !b.Checkpoint.Partial
	}
	return cmp.Or(checks.Wait(), err)
}
