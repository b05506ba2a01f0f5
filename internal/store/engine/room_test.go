package engine

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A smallDisk has 160 MiB or more, of which others leave size for the engine. It refuses all writes while that is used up.
type smallDisk struct {
	vfs.FS
	files *vfs.MemFS
	size  atomic.Uint64
}

func newSmallDisk(files *vfs.MemFS, size uint64) *smallDisk {
	d := &smallDisk{files: files}
	d.size.Store(size)
	d.FS = errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) && d.used("data") >= d.size.Load() {
			return syscall.ENOSPC
		}
		if op.Kind == errorfs.OpFilePreallocate && files.PathBase(op.Path) == ballastName {
			return errors.ErrUnsupported // MemFS would report success, and set nothing aside.
		}
		return nil
	}))
	return d
}

func (d *smallDisk) used(path string) (bytes uint64) {
	if info, err := d.files.Stat(path); err == nil && !info.IsDir() {
		return uint64(info.Size())
	}
	names, _ := d.files.List(path) // A file that has just gone takes nothing.
	for _, name := range names {
		bytes += d.used(d.PathJoin(path, name))
	}
	return bytes
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	size := d.size.Load()
	return vfs.DiskUsage{TotalBytes: max(size, 160<<20), AvailBytes: size - min(size, d.used("data"))}, nil
}

const rowsPerWrite = 250

func rowKey(row int) []byte {
	return binary.BigEndian.AppendUint32([]byte{MetaPrefix}, uint32(row)*2654435761) // Spread, so that all tables overlap.
}

// writeRows syncs 100 kB that do not compress.
func writeRows(e *Pebble, first int) {
	random, value := rand.NewChaCha8([32]byte{byte(first), byte(first >> 8), byte(first >> 16)}), make([]byte, 400)
	for row := first; row < first+rowsPerWrite; row++ {
		_, _ = random.Read(value)
		e.Set(rowKey(row), value)
	}
	e.Sync()()
	e.DB() // The writer does not run ahead of Pebble.
}

func countRows(t *testing.T, e *Pebble) (rows int) {
	it := e.Iter(Prefixed(MetaPrefix))
	for ok := it.First(); ok; ok = it.Next() {
		rows++
	}
	check(t, it.Close())
	return rows
}

func TestAnEngineWhoseDiskHasFilledOpensAgainOnThatDisk(t *testing.T) {
	t.Parallel()
	files := vfs.NewCrashableMem()
	disk, fatal := newSmallDisk(files, 40<<20), make(chan error)
	e, err := OpenPebble(PebbleConfig{Dir: "data", FS: disk, Log: slog.New(slog.DiscardHandler), Fatal: func(err error) {
		fatal <- err
		select {} // As near as a test can come to ending the process.
	}})
	check(t, err)
	var synced atomic.Int64
	go func() {
		for {
			if _, reserve := e.space(); disk.used(e.ballastPath()) < reserve/ballastShare && e.Room() != Ample {
				time.Sleep(roomCheckInterval / 10) // A real disk does not go from short to full within a second.
				continue
			}
			writeRows(e, int(synced.Load()))
			synced.Add(rowsPerWrite)
		}
	}()
	if err := <-fatal; !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	want, left := int(synced.Load()), newSmallDisk(files.CrashClone(vfs.CrashCloneCfg{}), 0)
	left.size.Store(left.used("data")) // Whatever the power cut has freed, others have taken.
	if rows := countRows(t, open(t, left)); rows < want {
		t.Fatalf("%d rows were synced, and %d are left", want, rows)
	}
}

func TestAnEngineWhoseDiskHasFilledWhileItWasClosedOpensAgain(t *testing.T) {
	t.Parallel()
	disk := newSmallDisk(vfs.NewMem(), 1<<40)
	e, err := OpenPebble(PebbleConfig{Dir: "data", FS: disk, Log: slog.Default(), Fatal: func(err error) { panic(err) }})
	check(t, err)
	writeRows(e, 0)
	check(t, e.Close())
	disk.size.Store(disk.used("data"))
	if rows := countRows(t, open(t, disk)); rows != rowsPerWrite {
		t.Fatalf("%d rows are left", rows)
	}
}

func TestOnlyADiskThatHasFilledTwiceIsExhausted(t *testing.T) {
	t.Parallel()
	disk := newSmallDisk(vfs.NewMem(), 30<<20)
	for _, want := range []bool{false, true} {
		e, err := OpenPebble(PebbleConfig{Dir: "data", FS: disk, Log: slog.Default(), Fatal: func(err error) { panic(err) }})
		check(t, err)
		check(t, e.Close()) // It waits for the ballast.
		disk.size.Store(disk.used("data"))
		if check(t, DropBallast(disk, "data")); Exhausted(disk, "data") != want {
			t.Fatalf("with %d bytes free, want exhausted: %t", disk.size.Load()-disk.used("data"), want)
		}
	}
}

func TestACompactionThatWouldFillTheDiskIsPutOff(t *testing.T) {
	t.Parallel()
	const rows = 200 * rowsPerWrite
	disk := newSmallDisk(vfs.NewMem(), 1<<40) // Its tables are sized for a large disk.
	e := open(t, disk)
	for first := 0; first < rows; first += rowsPerWrite {
		writeRows(e, first)
	}
	check(t, e.DB().Flush())
	disk.size.Store(disk.used("data") + 15<<20)
	if e.Compact(t.Context()) {
		t.Fatal("20 MB were compacted in 15")
	}
	writeRows(e, rows)
	disk.size.Store(1 << 40)
	if !e.Compact(t.Context()) || countRows(t, e) != rows+rowsPerWrite {
		t.Fatalf("with room, the compaction failed, or left %d rows", countRows(t, e))
	}
}

func TestTheBallastAndACompactionDoNotCountOnTheSameRoom(t *testing.T) {
	t.Parallel()
	disk, laying, compacted := newSmallDisk(vfs.NewMem(), 20<<20), make(chan struct{}), make(chan struct{})
	files := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && disk.PathBase(op.Path) == ballastName {
			close(laying)
			select {
			case <-compacted:
			case <-time.After(time.Second): // The compaction waits, as it should.
			}
		}
		return nil
	}))
	e, err := OpenPebble(PebbleConfig{Dir: "data", FS: files, Log: slog.Default(), Fatal: func(err error) { panic(err) }})
	check(t, err)
	<-laying
	table, err := disk.Create("data/compacted", vfs.WriteCategoryUnspecified)
	for f := (&compactedFile{File: table, e: e}); err == nil; {
		_, err = f.Write(make([]byte, 128<<10))
	}
	close(compacted)
	check(t, e.Close()) // It waits for the ballast.
	if free, reserve := e.space(); !errors.Is(err, errNoRoom) || free < reserve/compactionShare/2 {
		t.Fatalf("the compaction ended with %v, and %d bytes are free", err, free)
	}
}

// Writers that go through the keys side by side leave a level 0 that is shallow, and can only be compacted as a whole.
func TestAChainOfTablesInLevel0DoesNotOutgrowTheReserve(t *testing.T) {
	t.Parallel()
	e := open(t, newSmallDisk(vfs.NewMem(), 160<<20))
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 400)
	for i := range 100 {
		link := 2*i%100 + i/50 // The odd ones join the even ones.
		for row := range 300 {
			_, _ = random.Read(value)
			check(t, e.db.Set(binary.BigEndian.AppendUint32([]byte{MetaPrefix}, uint32(link*290+row)), value, pebble.NoSync))
		}
		check(t, e.db.Flush())
	}
	for deadline := time.Now().Add(time.Minute); e.db.Metrics().Levels[0].TablesSize > int64(e.reserve/2); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("level 0 has %d bytes, and the reserve %d", e.db.Metrics().Levels[0].TablesSize, e.reserve)
		}
	}
}
