package store

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/uplink"
)

// A store that ends instead never learns that it has been replaced.
func TestAStoreWaitsForRoomThoughItsDiskHasNoByteLeft(t *testing.T) {
	t.Parallel()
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

func TestAReplacedStoreWithNoByteLeftDeletesItsDataAndRejoins(t *testing.T) {
	t.Parallel()
	const ample = 50 << 30
	var opts controltest.Options
	opts.Config.Placement.RepairAfter = 2 * absenceTime
	control := controltest.Start(t, opts)
	stores := []*gaugedStore{addGaugedStore(t, control, ample), addGaugedStore(t, control, ample), addGaugedStore(t, control, ample)}
	_, err := control.Admin().WaitReady(t.Context(), len(stores), 0)
	must(t, err)
	full := stores[2]
	full.stop()
	filler := filepath.Join(full.dir, dataDirName, "filler")
	held, err := os.Create(filler)
	must(t, err)
	defer held.Close()
	full.start(0)
	addGaugedStore(t, control, ample)
	if !full.servesWithin(2*time.Minute) || full.current.Load().id == 3 {
		t.Fatal("it has not rejoined as a new store")
	}
	var stat syscall.Stat_t
	if must(t, syscall.Fstat(int(held.Fd()), &stat)); stat.Nlink != 0 {
		t.Error("it has started without freeing the room that a start takes")
	}
}
