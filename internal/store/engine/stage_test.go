package engine

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// smallFiles is a disk so small that tables are of 512 KiB.
type smallFiles struct{ vfs.FS }

func (smallFiles) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 160 << 20, AvailBytes: 160 << 20}, nil
}

func TestALargeStageLandsInTheLastLevelUnlessAViewNeedsWhatItReplaces(t *testing.T) {
	const rows = 5000
	key := func(part string, row int) []byte { return fmt.Appendf([]byte{MetaPrefix}, "%s%05d", part, row) }
	bounds := Bounds{Lower: key("m", 0), Upper: key("n", 0)}
	for _, viewed := range []bool{false, true} {
		e, err := OpenPebble(PebbleConfig{FS: smallFiles{vfs.NewMem()}, Log: slog.Default(), Fatal: func(err error) { panic(err) }, Sizes: Sizes{StagedInMemoryBytes: 1000}})
		check(t, err)
		harmless := e.View()
		for _, part := range []string{"a", "mm", "z"} {
			e.Set(key(part, 0), []byte("old"))
		}
		e.Sync()()
		check(t, e.DB().Flush())
		view := e.View()
		before := contents(t, view, bounds)
		if !viewed {
			view.Close()
		}

		stage, random, value := e.NewStage(bounds), rand.NewChaCha8([32]byte{}), make([]byte, 400)
		for row := range rows {
			_, _ = random.Read(value)
			check(t, stage.Set(key("m", row), value))
		}
		check(t, stage.Finish())
		e.Install(stage, []Pair{{key("b", 0), nil}})
		levels, err := e.DB().SSTables()
		check(t, err)
		if got := contents(t, e, Bounds{Lower: key("a", 0), Upper: key("z", 1)}); len(got) != rows+3 {
			t.Errorf("there are %d keys after the ingestion", len(got))
		}
		if viewed {
			if after := contents(t, view, bounds); len(before) != 1 || !slices.Equal(before, after) {
				t.Errorf("a view that had %q now has %.3q", before, after)
			}
			view.Close()
		} else if last := levels[len(levels)-1]; len(last) < 4 {
			t.Errorf("the last level has %d tables", len(last))
		}
		harmless.Close()
		check(t, e.Close())
	}
}
