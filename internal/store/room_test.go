package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/replica"
)

// A gaugedDisk has as much left as the test says, of 100 GiB unless it says otherwise.
type gaugedDisk struct {
	vfs.FS
	free, total atomic.Uint64
}

func (d *gaugedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: cmp.Or(d.total.Load(), 100<<30), AvailBytes: d.free.Load()}, nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openGauged(t *testing.T) (*gaugedDisk, *engine.Pebble) {
	files := &gaugedDisk{FS: vfs.NewMem()}
	files.free.Store(ampleBytes)
	disk, err := engine.OpenPebble(engine.PebbleConfig{Dir: "data", FS: files, Log: slog.Default(), Fatal: func(err error) { panic(err) }})
	must(t, err)
	t.Cleanup(func() { disk.Close() })
	return files, disk
}

func TestAFullStoreStaysSoUntilItHasGainedMoreThanALittle(t *testing.T) {
	t.Parallel()
	files, disk := openGauged(t)
	for _, c := range []struct {
		mib  uint64
		room engine.Room
	}{{1100, engine.Short}, {1000, engine.Full}, {1100, engine.Full}, {1300, engine.Short}, {1100, engine.Short}} {
		if files.free.Store(c.mib << 20); disk.Room() != c.room {
			t.Fatalf("with %d MiB its room is %d, want %d", c.mib, disk.Room(), c.room)
		}
	}
}

func TestWhatTheLogHasYetToWriteCountsAsUsed(t *testing.T) {
	t.Parallel()
	_, disk := openGauged(t)
	awaitAllFree := func() { // A start claims some room for a while.
		for deadline := time.Now().Add(time.Minute); disk.Space().Free != ampleBytes; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("it counts on only %d bytes", disk.Space().Free)
			}
		}
	}
	awaitAllFree()
	disk.Append(1, make([]byte, 1<<20))
	wait := disk.Sync()
	if free := disk.Space().Free; free > ampleBytes-1<<20 {
		t.Errorf("it counts on %d bytes before the sync", free)
	}
	wait()
	awaitAllFree()
}

// A full store takes no values, so no write would ever make Pebble compact.
func TestAFullStoreGivesBackTheSpaceOfAllThatItHasDeleted(t *testing.T) {
	t.Parallel()
	const rows, rowBytes, deleted = 150_000, 400, 3000 // Under a thirtieth.
	files, disk := openGauged(t)
	key := func(row int) []byte { return binary.BigEndian.AppendUint32([]byte{engine.MetaPrefix}, uint32(row)) }
	value := make([]byte, rowBytes)
	for row := range rows {
		_, _ = rand.Read(value) // It never fails.
		if disk.Set(key(row), value); row%1000 == 999 {
			disk.Sync()()
		}
	}
	disk.Compact(t.Context())

	space := reclaimer{disk: disk}
	for i, c := range []struct {
		name   string
		counts replica.Counts
		// The store had room when it deleted, and the host no longer knows where that was.
		hadRoom bool
	}{
		{"what was deleted before the start", replica.Counts{}, true},
		{"a replica that has been moved away", replica.Counts{Destroyed: 1}, false},
		{"a little garbage", replica.Counts{Destroyed: 1, GarbageBytes: deleted * rowBytes}, false},
		{"garbage from before it was full again", replica.Counts{Destroyed: 1, GarbageBytes: 2 * deleted * rowBytes}, true},
	} {
		before := disk.TableBytes()
		for row := range deleted {
			disk.Delete(key(i*deleted + row))
		}
		disk.Sync()()
		space.takeWaste = func(uint64) []engine.Bounds {
			if c.hadRoom {
				return nil
			}
			return []engine.Bounds{{Lower: key(i * deleted), Upper: key((i + 1) * deleted)}}
		}
		if c.hadRoom {
			files.free.Store(50 << 30)
			space.giveBackSpace(t.Context(), c.counts)
		}
		files.free.Store(512 << 20)
		if space.giveBackSpace(t.Context(), c.counts); disk.TableBytes() > before-deleted*rowBytes/2 {
			t.Errorf("%s still takes its space", c.name)
		}
	}
}

// A gaugedStore runs in the test's process.
type gaugedStore struct {
	*process
	t            *testing.T
	control      *controltest.Cluster
	dir, address string
	disk         gaugedDisk
	metered      *meteredDisk // Takes the place of disk, if it is set.
	log          *os.File
	stop         func()
}

func addGaugedStore(t *testing.T, control *controltest.Cluster, freeBytes uint64) *gaugedStore {
	s := &gaugedStore{t: t, control: control, dir: t.TempDir(), address: controltest.FreeAddresses(t, 1)[0], disk: gaugedDisk{FS: vfs.Default}}
	var err error
	s.log, err = os.CreateTemp(t.TempDir(), "log")
	must(t, err)
	t.Cleanup(func() { s.log.Close() })
	if s.start(freeBytes); !s.servesWithin(time.Minute) {
		t.Fatal("a new store does not serve")
	}
	return s
}

func (s *gaugedStore) start(freeBytes uint64) {
	s.disk.free.Store(freeBytes)
	n, err := node.Open(node.Config{Role: "store", Data: s.dir, Listen: s.address, Log: slog.New(slog.NewTextHandler(s.log, nil))})
	must(s.t, err)
	p, err := newProcess(n, Config{Control: s.control.Addresses(), Fatal: func(err error) { panic(err) }})
	must(s.t, err)
	if p.files, s.process = &s.disk, p; s.metered != nil {
		p.files = s.metered
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- p.run(ctx) }()
	s.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			s.t.Error(err) // Fatal would make OnceFunc panic.
		}
		n.Close()
	})
	s.t.Cleanup(s.stop)
}

func (s *gaugedStore) servesWithin(d time.Duration) bool {
	for deadline := time.Now().Add(d); s.current.Load() == nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func TestAStoreThatHasFilledItsDiskAgainStaysStoppedUntilThatIsOfNoUse(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(full, other *gaugedStore){
		"it has room":      func(full, _ *gaugedStore) { full.disk.free.Store(ampleBytes) },
		"a range needs it": func(_, other *gaugedStore) { other.stop() },
		"it is replaced": func(full, _ *gaugedStore) {
			addGaugedStore(full.t, full.control, ampleBytes)
			if full.servesWithin(time.Minute) && full.current.Load().id == 3 {
				full.t.Error("it has opened its old data, which takes room")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var opts controltest.Options
			opts.Config.Placement.RepairAfter = 2 * absenceTime
			control := controltest.Start(t, opts)
			stores := []*gaugedStore{addGaugedStore(t, control, ampleBytes), addGaugedStore(t, control, ampleBytes), addGaugedStore(t, control, ampleBytes)}
			_, err := control.Admin().WaitReady(t.Context(), len(stores), 0)
			must(t, err)
			full := stores[2]
			full.stop()
			ballast := filepath.Join(full.dir, dataDirName, "ballast")
			must(t, os.WriteFile(ballast, nil, 0o600))
			if full.start(1 << 20); full.servesWithin(absenceTime + time.Second) {
				t.Fatal("it has started with no room, though every range has a quorum without it")
			}
			if _, err := os.Stat(ballast); err == nil {
				t.Fatal("it keeps its ballast, and so has no room for what it hears from control")
			}
			if then(full, stores[1]); !full.servesWithin(time.Minute) {
				t.Fatal("it is still stopped")
			}
		})
	}
}
