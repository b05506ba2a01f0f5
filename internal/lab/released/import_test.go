package released

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

func (s site) forgetHistory() {
	for ctx, now := s.step(), s.status().Now; s.command("gc", "--force", "--horizon", now).Run() != nil; {
		if !sleep.For(ctx, 100*time.Millisecond) {
			s.Fatal("the horizon does not rise")
		}
	}
}

func TestAnUpgradedClusterNeedsItsRecordOfImportsTrustedOnce(t *testing.T) {
	t.Parallel()
	s, file := open(t, "testdata/c8955f36.tar.gz"), filepath.Join(t.TempDir(), "rows.csv")
	load := func(rows, refusal string, flags ...string) {
		t.Helper()
		check(t, os.WriteFile(file, []byte("id\n"+rows), 0o600))
		out, err := s.command(append([]string{"import", file, "--key", "id", "--prefix", "trusted/"}, flags...)...).CombinedOutput()
		if (err == nil) != (refusal == "") || !strings.Contains(string(out), refusal) {
			t.Fatalf("the import of %q with %q ended with %v: %s", rows, flags, err, out)
		}
	}
	s.forgetHistory()
	load("a", "--trust-record")
	load("a", "upgrade finalize", "--trust-record")
	s.rangefeed("upgrade", "finalize")
	load("a", "--trust-record")
	load("a", "", "--trust-record")
	s.forgetHistory()
	load("b", "")
	s.same("the row is", strings.TrimSpace(s.rangefeed("kv", "get", "trusted/b")), `{"id":"b"}`)
	load("a\nc", "--existing keep") // The other guards remain.
}

func TestAClusterOfAnEarlierReleasePutsBackNoRowThatItMayHaveImported(t *testing.T) {
	t.Parallel()
	s, file := open(t, "testdata/ee6a5eae.tar.gz"), filepath.Join(t.TempDir(), "corrections.csv")
	check(t, os.WriteFile(file, []byte("id\na\n"), 0o600))
	s.rangefeed("upgrade", "finalize")
	// The cluster has nothing of this key, which is all that an unrecorded import leaves once its row has been deleted and collected.
	s.forgetHistory()
	load := []string{"import", file, "--key", "id", "--prefix", "load/"}
	if out, err := s.command(load...).CombinedOutput(); err == nil || !strings.Contains(string(out), "created by an earlier release") || !strings.Contains(string(out), "--existing keep") {
		t.Fatalf("the import ended with %v: %s", err, out)
	}
	s.same("the rows are", s.rangefeed("kv", "scan", "load/"), "")
	s.rangefeed(append(load, "--existing", "keep")...)
	s.same("the row is", strings.TrimSpace(s.rangefeed("kv", "get", "load/a")), `{"id":"a"}`)
}
