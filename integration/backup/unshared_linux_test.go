package backup

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// Each process has its own /proc/self/cwd, just as each machine has its own /backups.
func TestADirectoryThatTheStoresDoNotShareIsRefused(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{})
	s.workingDir = t.TempDir()
	s.begin("backup", "--to", "/proc/self/cwd/backups").fails(1, "must be one shared file system")
	s.wantNoHoldOfABackup()
	if strays := glob(t, ".", "backups"); len(strays) > 0 {
		t.Errorf("a store has written %v", strays)
	}
	s.begin("backup", "--to", "backups").succeeds()
	s.begin("backup", "check", "--from", "backups").succeeds()
}
