package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const smallDiskBytes, smallDiskRowBytes = 50 << 20, 100 << 10

// A meteredDisk has what the files in dir leave of smallDiskBytes.
type meteredDisk struct {
	vfs.FS
	dir      string
	others   atomic.Int64 // The size of other programs' files.
	overflow atomic.Bool
}

func (d *meteredDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	used := uint64(d.others.Load())
	seen := map[uint64]bool{} // An ingested table has two names for a while.
	err := filepath.Walk(d.dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() { // Files come and go.
			if inode := info.Sys().(*syscall.Stat_t).Ino; !seen[inode] {
				seen[inode], used = true, used+uint64(info.Size())
			}
		}
		return nil
	})
	if used > smallDiskBytes {
		d.overflow.Store(true)
	}
	return vfs.DiskUsage{TotalBytes: smallDiskBytes, AvailBytes: smallDiskBytes - min(used, smallDiskBytes)}, err
}

// An unevenCluster has two stores with ample disks, and a third with a small one.
type unevenCluster struct {
	*testing.T
	ctx     context.Context
	control *controltest.Cluster
	stores  []*gaugedStore
	db      *kv.DB
}

func startUnevenCluster(t *testing.T) *unevenCluster {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	c := &unevenCluster{T: t, ctx: ctx, control: controltest.Start(t, controltest.Options{})}
	for range 3 {
		c.stores = append(c.stores, addGaugedStore(t, c.control, ampleBytes))
	}
	c.awaitReady()
	small := c.stores[2]
	small.stop()
	small.metered = &meteredDisk{FS: vfs.Default, dir: small.dir}
	small.start(0)
	c.awaitReady()
	var err error
	c.db, err = kv.Connect(ctx, kv.Config{Control: c.control.Addresses()})
	must(t, err)
	t.Cleanup(func() { c.db.Close() })
	return c
}

func (c *unevenCluster) retry(what string, try func() error) {
	c.Helper()
	for {
		err, small := try(), c.stores[2]
		switch {
		case small.metered != nil && small.metered.overflow.Load():
			c.Fatal("the store has written more than its disk holds")
		case err == nil:
			return
		case !sleep.For(c.ctx, 50*time.Millisecond):
			log, _ := os.ReadFile(small.log.Name())
			c.Fatalf("%s: %v\n%s", what, err, log[max(len(log)-4000, 0):])
		}
	}
}

func (c *unevenCluster) awaitReady() {
	c.Helper()
	c.retry("all replicas catch up", func() error {
		_, err := c.control.Admin().WaitReady(c.ctx, len(c.stores), 0)
		return err
	})
}

func (c *unevenCluster) write(from, to int, deletes bool) {
	c.Helper()
	for row := from; row < to; row++ {
		w := kv.Write{Key: fmt.Appendf(nil, "%04d", row), Delete: deletes}
		if !deletes {
			w.Value = make([]byte, smallDiskRowBytes)
			_, _ = rand.Read(w.Value) // It never fails.
		}
		c.retry("a write", func() error { // The small store refuses them until it has handed over its leaders.
			_, err := c.db.Write(c.ctx, w)
			return err
		})
	}
}

func TestAFollowerThatIsOutgrownStaysUpAndCatchesUpOnceItsRangeHasShrunk(t *testing.T) {
	t.Parallel()
	const rows = smallDiskBytes / smallDiskRowBytes * 6 / 5
	c := startUnevenCluster(t)
	c.write(0, rows, false)
	c.write(0, rows*3/4, true)
	c.collect()
	c.awaitReady()
}

func (c *unevenCluster) collect() {
	status, err := c.control.Admin().Status(c.ctx)
	must(c.T, err)
	c.retry("a collection", func() error {
		_, err := c.control.Admin().ForceGC(c.ctx, status.Now)
		return err
	})
}

// leave has another file take all but some percent of the small store's reserve.
func (c *unevenCluster) leave(percent int64) {
	small, want := c.stores[2], smallDiskBytes/10*percent/100
	// The store lays its ballast and shrinks its log meanwhile.
	for still := 0; still < 20 && sleep.For(c.ctx, 100*time.Millisecond); still++ {
		if extra := int64(small.current.Load().disk.Space().Free) - want; extra > want/20 {
			small.metered.others.Add(extra / 3)
			still = 0
		}
	}
}

func TestAFollowerCatchesUpAfterDeletesHoweverLittleRoomOthersHaveLeftIt(t *testing.T) {
	t.Parallel()
	const rows = 360
	for name, given := range map[string]struct{ leftPercent, deleted int }{"all rows": {12, rows}, "a few rows": {57, 10}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startUnevenCluster(t)
			c.write(0, rows, false)
			c.awaitReady()
			c.leave(int64(given.leftPercent))
			c.write(rows, rows+1, false)
			c.write(0, given.deleted, true)
			c.collect()
			c.awaitReady()
		})
	}
}

func TestAStoreReplacesARangeThatItHasNoRoomToCopy(t *testing.T) {
	t.Parallel()
	const rows = smallDiskBytes / smallDiskRowBytes * 3 / 5
	c := startUnevenCluster(t)
	c.write(0, rows, false)
	c.awaitReady()
	c.stores[2].stop()
	c.write(rows, rows+10, false)
	c.collect() // Or it would be sent only those rows.
	c.retry("the others hear of the collection", func() error { return haveHorizons(c.stores[:2]) })
	for _, s := range c.stores[:2] { // They forget the entries that the third lacks.
		running := s.current.Load()
		get(running, func() bool { running.host.SaveAll(); return true })
		s.stop()
		s.start(ampleBytes)
	}
	c.stores[2].start(0)
	c.awaitReady()
	small := c.stores[2].current.Load()
	if stats, _ := get(small, small.host.Stats); stats.SnapshotsInstalled == stats.DeltasInstalled {
		t.Error("it has needed no whole snapshot")
	}
}

func haveHorizons(stores []*gaugedStore) error {
	for _, s := range stores {
		if running := s.current.Load(); running != nil {
			if known, _ := get(running, running.host.Horizons); known.Bottom() > 0 {
				continue
			}
		}
		return errors.New("a store has none")
	}
	return nil
}
