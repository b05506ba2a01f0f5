package scan

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
)

func TestRowsThatAStalledPartitionDoesNotFetchAreBoundedAndThenForgotten(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const valueBytes = 64 << 10
		e, c := engine.NewMemory(), &Convoys{}
		for row := range 3 * maxKeptBytes / valueBytes {
			new(mvcc.Writer).Write(e, mvcc.Version{Key: fmt.Appendf(nil, "%05d", row), TS: 1, Kind: mvcc.Put, Value: make([]byte, valueBytes)})
		}
		e.Commit()
		read := func(index uint32, sp span.Span) (rest span.Span, done bool) {
			leg := c.Join(t.Context(), Want{change.Partition{Index: index, Of: 2}, mvcc.AsOf{TS: 1, WrittenBy: 1}, 512 << 10}, sp.Start)
			defer leg.End()
			_, rest, done, err := leg.Read(e, sp, 0, 1)
			if err != nil {
				t.Fatal(err)
			}
			return rest, done
		}
		kept := func() (bytes int) {
			c.mu.Lock()
			defer c.mu.Unlock()
			for _, s := range c.trail {
				for _, h := range s.kept {
					bytes += cap(h.rows)
				}
			}
			return bytes
		}
		read(1, span.Span{})
		for rest, done := (span.Span{}), false; !done; {
			rest, done = read(0, rest)
		}
		if bytes := kept(); bytes < maxKeptBytes/2 || bytes > maxKeptBytes {
			t.Errorf("%d bytes are kept", bytes)
		}
		if time.Sleep(2 * forgetAfter); kept() > 0 {
			t.Error("they are kept for ever")
		}
	})
}

// After a split, one call covers several ranges. Its caller goes on from the first key that was left unread.
func TestEachRowComesOnceAndInOrderWhenCallsCoverSeveralRanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rows, rangeRows, partitions = 400, 50, 3
		key := func(row int) []byte { return fmt.Appendf(nil, "%05d", row) }
		e, c := engine.NewMemory(), &Convoys{}
		var want, got [partitions][]string
		for row := range rows {
			new(mvcc.Writer).Write(e, mvcc.Version{Key: key(row), TS: 1, Kind: mvcc.Put, Value: make([]byte, 100)})
			index := change.PartitionOf(key(row), partitions)
			want[index] = append(want[index], string(key(row)))
		}
		e.Commit()
		call := func(index uint32, start []byte) (next []byte) {
			leg := c.Join(t.Context(), Want{change.Partition{Index: index, Of: partitions}, mvcc.AsOf{TS: 1, WrittenBy: 1}, 1000}, start)
			defer leg.End()
			var unread [][]byte
			for row := 0; row < rows; row += rangeRows {
				sp := span.Span{Start: key(row), End: key(row + rangeRows)}.Intersect(span.Span{Start: start})
				if sp.Empty() {
					continue
				}
				block, rest, done, err := leg.Read(e, sp, 0, 1)
				if err != nil {
					t.Fatal(err)
				}
				for r := range block.Records() {
					got[index] = append(got[index], string(r.Key()))
				}
				if !done {
					unread = append(unread, rest.Start)
				}
			}
			return append(unread, key(rows))[0]
		}
		starts := [partitions][]byte{key(0), key(0), key(0)}
		for turn := range uint32(rows) {
			starts[turn%partitions] = call(turn%partitions, starts[turn%partitions])
		}
		for index := range partitions {
			if !slices.Equal(got[index], want[index]) {
				t.Errorf("partition %d got %v, want %v", index, got[index], want[index])
			}
		}
	})
}
