package engine

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/disk/crashfs"
)

func TestAnAdditionKeepsTheKeysAroundItAndOutlastsAPowerCut(t *testing.T) {
	for _, rows := range []int{3, 2 * maxStagedInMemoryBytes >> 16} {
		fs := crashfs.New()
		disk, twin := open(t, fs), NewMemory()
		for _, e := range []Engine{twin, disk} {
			e.Set([]byte("vc0001-old"), []byte("old"))
			e.Commit()
			earlier := e.View()
			stage := e.NewStage(Bounds{Lower: []byte("vb"), Upper: []byte("vd"), Adds: true})
			for i := range rows {
				check(t, stage.Set(fmt.Appendf(nil, "vc%04d", i), bytes.Repeat([]byte{byte(i)}, 1<<16)))
			}
			check(t, stage.Finish())
			e.Install(stage, nil)
			stage.Discard()
			e.Sync()()
			if seen := len(contents(t, earlier, everything)); seen != 1 {
				t.Errorf("an earlier view of %T has %d keys", e, seen)
			}
			earlier.Close()
		}
		crashed, want := open(t, fs.CrashClone(vfs.CrashCloneCfg{})), contents(t, twin, everything)
		for _, e := range []Engine{disk, crashed} {
			if got := contents(t, e, everything); len(got) != rows+1 || !slices.Equal(got, want) {
				t.Errorf("after %d keys were added to one, there are %d, or others", rows, len(got))
			}
		}
	}
}
