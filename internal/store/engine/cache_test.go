package engine

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/change"
)

// A search for a key that a table lacks reads the blocks on either side of its place.
func TestKeysBesideTheLargestValueDoNotEachReadItFromTheDisk(t *testing.T) {
	const keys = 50
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, cores := range []int{1, 2, 4, 5, 6, 7, 8, 9, 32} {
		runtime.GOMAXPROCS(cores)
		e := open(t, vfs.NewMem())
		e.Set([]byte("a"), make([]byte, change.MaxValueBytes))
		e.Set([]byte("z"), nil)
		e.Commit()
		check(t, e.DB().Compact(t.Context(), []byte("a"), []byte("zz"), false))
		before := e.db.Metrics().BlockCache.Misses
		for i := range keys {
			b := Bounds{Lower: fmt.Appendf(nil, "k%02d", i), Upper: fmt.Appendf(nil, "k%02d", i+1)}
			it := e.Iter(b)
			it.SeekLT(b.Upper)
			check(t, it.Close())
		}
		if reads := e.db.Metrics().BlockCache.Misses - before; reads > keys/5 {
			t.Errorf("with %d cores, %d keys took %d reads of the disk", cores, keys, reads)
		}
	}
}
