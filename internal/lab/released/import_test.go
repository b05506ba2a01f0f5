package released

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

func TestAClusterOfAnEarlierReleasePutsBackNoRowThatItMayHaveImported(t *testing.T) {
	t.Parallel()
	s, file := open(t, "testdata/ee6a5eae.tar.gz"), filepath.Join(t.TempDir(), "corrections.csv")
	check(t, os.WriteFile(file, []byte("id\na\n"), 0o600))
	s.rangefeed("upgrade", "finalize")
	// The cluster has nothing of this key, which is all that an unrecorded import leaves once its row has been deleted and collected.
	for ctx, now := s.step(), s.status().Now; s.command("gc", "--force", "--horizon", now).Run() != nil; {
		if !sleep.For(ctx, 100*time.Millisecond) {
			t.Fatal("the horizon does not rise")
		}
	}
	load := []string{"import", file, "--key", "id", "--prefix", "load/"}
	if out, err := s.command(load...).CombinedOutput(); err == nil || !strings.Contains(string(out), "created by an earlier release") || !strings.Contains(string(out), "--existing keep") {
		t.Fatalf("the import ended with %v: %s", err, out)
	}
	s.same("the rows are", s.rangefeed("kv", "scan", "load/"), "")
	s.rangefeed(append(load, "--existing", "keep")...)
	s.same("the row is", strings.TrimSpace(s.rangefeed("kv", "get", "load/a")), `{"id":"a"}`)
}
