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
	dir := s.Captures[0].Dir
	copies := func(value string) (n int) {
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
	s.eventually("capture has written the values", func() bool { return copies("+15550009999") == 1 })
	s.must(os.CopyFS(filepath.Join(dir, "retired", "cluster-0-earlier", "feed"), os.DirFS(filepath.Join(dir, "feed"))))

	s.eventually("the horizon is raised", func() bool { return s.command("gc", "--force", "--horizon", fmt.Sprint(horizon)).Run() == nil })
	s.eventually("the value is gone", func() bool { return copies("+15550004321") == 0 })
	s.feed("from=%d&until=%d", horizon, later[0].TS).ends(later[0].TS, later)
}
