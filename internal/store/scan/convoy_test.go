package scan

import (
	"fmt"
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
