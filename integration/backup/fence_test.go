package backup

import (
	"path/filepath"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestAStoreThatAnybodyCanReachUsesOnlyTheLocationsThatItWasGiven(t *testing.T) {
	t.Parallel()
	s, dir := start(t, cluster.Config{Args: map[cluster.Role][]string{cluster.Store: {"--insecure"}}}), t.TempDir()
	root := filepath.Join(dir, "backups")
	s.begin("kv", "put", "a", "1").succeeds()
	s.begin("backup", "--to", root+"/daily").fails(1, "--backups")
	for _, store := range s.Stores {
		store.Kill()
		store.Args = append(store.Args, "--backups", root)
	}
	must(t, s.Start(), s.WaitReady(t.Context()))
	s.begin("backup", "--to", root+"-of-others").fails(1, "--backups")
	if taken := s.begin("backup", "--to", root+"/daily", "--json").succeeds(); taken.Count != 1 {
		t.Errorf("the backup has %d rows", taken.Count)
	}
}
