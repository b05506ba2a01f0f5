package conformance

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestACollectedValueLeavesCapturesDisk(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	live, aside := filepath.Join(s.Captures[0].Dir, "feed"), filepath.Join(s.Captures[0].Dir, "retired", "cluster-0-earlier", "feed")
	copies := func(dir, value string) (n int) {
		_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error { // Files may vanish meanwhile.
			b, _ := os.ReadFile(path)
			n += bytes.Count(b, []byte(value))
			return nil
		})
		return n
	}
	s.commit("driver/1", "+15550004321")
	horizon := s.commit("driver/1", "erased")[0].TS
	later := s.commit("driver/2", "+15550009999")
	s.eventually("capture has written the values", func() bool { return copies(live, "+15550009999") == 1 })
	s.must(os.CopyFS(aside, os.DirFS(live)))

	s.eventually("the horizon is raised", func() bool { return s.command("gc", "--force", "--horizon", fmt.Sprint(horizon)).Run() == nil })
	s.eventually("the value is gone", func() bool { return copies(s.Captures[0].Dir, "+15550004321") == copies(aside, "+15550004321") })
	s.feed("from=%d&until=%d", horizon, later[0].TS).ends(later[0].TS, later)

	// A second pass shows that the first has ended.
	s.eventually("the horizon is raised again", func() bool { return s.command("gc", "--force", "--horizon", fmt.Sprint(later[0].TS)).Run() == nil })
	s.eventually("the later value is gone", func() bool { return copies(live, "+15550009999") == 0 })
	if copies(aside, "+15550004321") == 0 {
		t.Error("a log that was set aside, and may be the last copy of lost commits, has been cut")
	}
}
