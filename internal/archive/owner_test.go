package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestASoundBackupIsRestoredThoughTheLocationsOwnerIsDamaged(t *testing.T) {
	if knownbug.Expected(t, "A backup location whose file `cluster` is damaged cannot be restored", "/cluster is damaged") {
		return
	}
	r := newRig(t, 7)
	r.backUp(10)
	path := filepath.Join(r.dir, ownerPath)
	owner, err := os.ReadFile(path)
	must(t, err)
	owner[len(owner)-1]++
	must(t, os.Remove(path), os.WriteFile(path, owner, 0o600))
	if _, err := r.Plan(t.Context(), 0, timestamp.Max); err != nil {
		t.Error(err)
	}
}
