//go:build integration

package backup

import (
	"os"
	"regexp"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestARestoreThatMeetsADamagedFileOfTheLogNamesATimeThatWorks(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Config{}), t.TempDir()
	backup := s.begin("backup", "--to", dir, "--json").succeeds().TS
	s.begin("kv", "put", "invoice", "sound").succeeds()
	s.logUpToNow("log", dir, "--from", backup.String()).succeeds()
	sound := len(glob(t, dir, "log/*/*/*-*"))
	s.begin("kv", "put", "invoice", "damaged").succeeds()
	s.logUpToNow("log", dir).succeeds()
	s.Stop()
	for _, file := range glob(t, dir, "log/*/*/*-*")[sound:] {
		data, err := os.ReadFile(file)
		must(t, err, os.WriteFile(file, make([]byte, len(data)), 0o600))
	}

	r := start(t, cluster.Config{})
	failed := r.begin("restore", "--from", dir)
	failed.fails(1, "from empty directories, and give --at ")
	r.Stop()

	r = start(t, cluster.Config{})
	r.begin("restore", "--from", dir, "--at", regexp.MustCompile(`give --at (\d+)`).FindStringSubmatch(failed.stderr())[1]).succeeds()
	r.wantRows(r.now(), map[string]string{"invoice": "sound"})
}
