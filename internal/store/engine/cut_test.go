package engine

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Snapshots replace four of every five spans, so each table of the last level is cut and none goes.
func TestWhatStagesHaveReplacedGivesItsSpaceBack(t *testing.T) {
	t.Parallel()
	const spans, spanBytes = 20, 400 << 10
	for _, valueBytes := range []int{minSeparateValueBytes / 2, 8 * minSeparateValueBytes} {
		e, err := OpenPebble(PebbleConfig{Dir: "data", FS: vfs.NewMem(), Log: slog.Default(), Fatal: func(err error) { panic(err) }, Sizes: Sizes{StagedInMemoryBytes: 1}})
		check(t, err)
		defer e.Close()
		twin, random := NewMemory(), rand.NewChaCha8([32]byte{})
		fill := func(span int, set func(key, value []byte)) {
			for row := range spanBytes / valueBytes {
				key, value := fmt.Appendf(nil, "l%02d/%05d", span, row), make([]byte, valueBytes)
				_, _ = random.Read(value)
				set(key, value)
				twin.Set(key, value)
			}
		}
		for span := range spans {
			fill(span, e.Set)
		}
		e.Commit()
		e.Compact(t.Context())
		live := e.TableBytes()
		for span := range spans {
			if span%5 > 0 {
				stage := e.NewStage(Bounds{Lower: fmt.Appendf(nil, "l%02d", span), Upper: fmt.Appendf(nil, "l%02d", span+1)})
				fill(span, func(key, value []byte) { check(t, stage.Set(key, value)) })
				check(t, stage.Finish())
				e.Install(stage, nil)
				stage.Discard()
			}
		}
		twin.Commit()
		files := func() uint64 {
			m := e.DB().Metrics()
			return m.Table.Local.LiveSize + m.BlobFiles.LiveSize
		}
		before := files()
		if passing, _ := e.PassingBytes(); before < live*3/2 || passing < live/5 || !e.HasCutTables() {
			t.Fatalf("%d bytes are live and %d in files, of which %d count as passing", live, before, passing)
		}
		e.CompactWithin(t.Context())
		for deadline := time.Now().Add(futileRewritePause * 3 / 4); files() > live*6/5; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("with values of %d bytes, %d bytes are live, and %d in files", valueBytes, live, files())
			}
		}
		if locks := Prefixed(LockPrefix); e.HasCutTables() || !slices.Equal(contents(t, e, locks), contents(t, twin, locks)) {
			t.Fatal("some tables are still cut, or the keys have changed")
		}
	}
}
