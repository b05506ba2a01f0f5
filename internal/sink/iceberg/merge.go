package iceberg

import (
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"iter"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/parquet"
)

// An entry is the latest that some run or buffer knows of a key.
type entry struct {
	key, value []byte
	ts         client.Timestamp
	flags      flags
	parsed     parquet.Parsed
}

type flags byte

const (
	deleted flags = 1 << iota
	// hides says that an older run may have the key, and so a delete must be written.
	hides
	// excused says that a misfit is not to be refused, since that has been done before.
	excused
)

// A source yields entries in key order, a few at a time and each key once. They last until it is resumed.
type source = iter.Seq2[[]entry, error]

// A buffer yields batchEntries at once from memory, and about batchBytes from a file.
const batchEntries, batchBytes = 128, 32 << 10

type cursor struct {
	next    func() ([]entry, error, bool)
	entries []entry
	age     int
}

// fill leaves the cursor without entries only at its end.
func (c *cursor) fill(ctx context.Context) (err error) {
	for more := true; len(c.entries) == 0 && more && err == nil; {
		c.entries, err, more = c.next()
		err = cmp.Or(err, ctx.Err())
	}
	return err
}

// cursors is a heap, by key and then with the newest first.
type cursors []*cursor

func (h cursors) Len() int      { return len(h) }
func (h cursors) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)   { *h = append(*h, c.(*cursor)) }

func (h cursors) Less(i, j int) bool {
	order := bytes.Compare(h[i].entries[0].key, h[j].entries[0].key)
	return order < 0 || order == 0 && h[i].age < h[j].age
}

func (h *cursors) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// merge visits the newest entry of each key, in key order. That hides older runs if any of the key's entries did.
// The sources come newest first.
func merge(ctx context.Context, sources []source, visit func(entry) error) error {
	var open cursors
	for age, s := range sources {
		next, stop := iter.Pull2(s)
		defer stop()
		c := &cursor{next: next, age: age}
		if err := c.fill(ctx); err != nil {
			return err
		} else if len(c.entries) > 0 {
			heap.Push(&open, c)
		}
	}
	var newest entry
	for len(open) > 0 {
		e := &open[0].entries[0]
		newest = entry{append(newest.key[:0], e.key...), append(newest.value[:0], e.value...), e.ts, e.flags, append(newest.parsed[:0], e.parsed...)}
		for len(open) > 0 && bytes.Equal(open[0].entries[0].key, newest.key) {
			c := open[0]
			newest.flags, c.entries = newest.flags|c.entries[0].flags&hides, c.entries[1:]
			if err := c.fill(ctx); err != nil {
				return err
			} else if len(c.entries) == 0 {
				heap.Pop(&open)
			} else {
				heap.Fix(&open, 0)
			}
		}
		if err := visit(newest); err != nil {
			return err
		}
	}
	return nil
}
