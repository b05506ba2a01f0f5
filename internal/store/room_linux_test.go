package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/uplink"
)

// A store that ends instead never learns that it has been replaced.
func TestAStoreWaitsForRoomThoughItsDiskHasNoByteLeft(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A store whose disk has no byte left ends at every start", "the disk is full or failing") {
		return
	}
	const ample = 50 << 30
	control := controltest.Start(t, controltest.Options{})
	stores := []*gaugedStore{addGaugedStore(t, control, ample), addGaugedStore(t, control, ample), addGaugedStore(t, control, ample)}
	_, err := control.Admin().WaitReady(t.Context(), len(stores), 0)
	must(t, err)
	full := stores[2]
	full.stop()
	must(t, os.Symlink("/dev/full", filepath.Join(full.dir, uplink.MemoryFile+".tmp")))
	full.start(0)
	time.Sleep(3 * time.Second) // It saves what it hears from control every two seconds.
	full.stop()                 // This fails if it has ended with an error.
}
