package txn

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
)

// moveCounter is a reader, and its one iterator. It keeps the longest run of moves that nobody has reset.
type moveCounter struct {
	engine.Iterator
	disk    engine.Reader
	run     atomic.Int64
	longest int64
}

func (c *moveCounter) Iter(b engine.Bounds) engine.Iterator { c.Iterator = c.disk.Iter(b); return c }
func (c *moveCounter) Next() bool                           { c.count(); return c.Iterator.Next() }
func (c *moveCounter) SeekLT(key []byte) bool               { c.count(); return c.Iterator.SeekLT(key) }
func (c *moveCounter) count()                               { c.longest = max(c.longest, c.run.Add(1)) }

// The rows are all too new, so the scans return nothing. The goroutine stands for the store's loop.
func TestALongScanLetsOtherGoroutinesRun(t *testing.T) {
	const rows, mostMoves = 100_000, 8192
	disk, w := engine.NewMemory(), mvcc.Writer{}
	for i := range rows {
		w.Write(disk, mvcc.Version{Key: fmt.Appendf(nil, "%06d", i), TS: 20, Start: 19, Kind: mvcc.Put})
	}
	disk.Commit()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for name, walk := range map[string]func(engine.Reader, func(key, value []byte) bool) error{
		"forward": func(r engine.Reader, visit func(key, value []byte) bool) error {
			return mvcc.Rows(r, span.Span{}, 10, visit)
		},
		"backward": func(r engine.Reader, visit func(key, value []byte) bool) error {
			return mvcc.RowsBackward(r, span.Span{}, 10, visit)
		},
	} {
		counter := &moveCounter{disk: disk}
		var done atomic.Bool
		var wg sync.WaitGroup
		wg.Go(func() {
			for ; !done.Load(); runtime.Gosched() {
				counter.run.Store(0)
			}
		})
		q := reading{rows: walk, limit: 1, reply: func([]*kvrpcpb.KvPair, *kvrpcpb.KeyError) any { return nil }}
		_, err := q.gather(counter, nil, AnyRoom)
		done.Store(true)
		wg.Wait()
		if err != nil || counter.longest > mostMoves {
			t.Errorf("a %s scan made %d moves while another goroutine waited: %v", name, counter.longest, err)
		}
	}
}
