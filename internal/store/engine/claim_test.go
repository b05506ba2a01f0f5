package engine

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAStageFailsBeforeItFillsTheDisk(t *testing.T) {
	t.Parallel()
	disk := newSmallDisk(vfs.NewMem(), 20<<20)
	e := open(t, disk)
	for _, stage := range []Stage{e.NewStage(Prefixed(LockPrefix)), e.NewStage(Bounds{Lower: []byte{LockPrefix}, Upper: []byte{LockPrefix + 1}, Adds: true})} {
		var err error
		for i, value := uint32(0), make([]byte, 10_000); err == nil; i++ {
			_, _ = rand.Read(value) // It never fails.
			err = stage.Set(binary.BigEndian.AppendUint32([]byte{LockPrefix}, i), value)
		}
		if stage.Discard(); !errors.Is(err, ErrNoRoom) || !e.Cramped() || stagedBytes(disk, "data") > 0 {
			t.Fatalf("the stage ended with %v, and left %d bytes", err, stagedBytes(disk, "data"))
		}
	}
}

func TestStagesDoNotCountOnTheSameRoom(t *testing.T) {
	t.Parallel()
	e := open(t, newSmallDisk(vfs.NewMem(), 100<<20))
	claim := func(size uint64) (Stage, error) { return e.ClaimStage(t.Context(), size, Needed, Prefixed(LockPrefix)) }
	first, err := claim(50 << 20)
	check(t, err)
	small, err := claim(10 << 20)
	check(t, err)
	if _, err := claim(50 << 20); !errors.Is(err, ErrRoomClaimed) {
		t.Fatalf("110 MiB are staged in 100: %v", err)
	}
	first.Discard()
	small.Discard()
	alone, err := claim(1 << 30) // It may compress well.
	check(t, err)
	alone.Discard()
}

func TestStagedFilesDoNotKeepAStoreFromStarting(t *testing.T) {
	t.Parallel()
	disk := newSmallDisk(vfs.NewMem(), 10<<20)
	check(t, disk.MkdirAll("data/"+stageDirName, 0o755))
	f, err := disk.Create("data/"+stageDirName+"/left", vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = f.Write(make([]byte, 8<<20))
	if check(t, errors.Join(err, f.Close())); Exhausted(disk, "data") {
		t.Error("the store waits for room that its start would free")
	}
}

func TestNobodyCountsOnTheRoomThatAFlushWillTake(t *testing.T) {
	t.Parallel()
	disk := newSmallDisk(vfs.NewMem(), 160<<20)
	e, err := OpenPebble(PebbleConfig{
		Dir: "data", FS: disk, Log: slog.Default(), Fatal: func(err error) { panic(err) },
		Sizes: Sizes{MemTableBytes: 32 << 20, LogFileBytes: 4 << 20},
	})
	check(t, err)
	for i := range 10 { // Memtables begin small, and double.
		writeRows(e, i*rowsPerWrite)
		check(t, e.DB().Flush())
	}
	for i := range 50 {
		writeRows(e, i*rowsPerWrite)
	}
	before := disk.used("data")
	disk.size.Store(before + 12<<20)
	if free, _ := e.unclaimed(); free > 8<<20 {
		t.Errorf("with 12 MiB free and 5 MB to be flushed, the ballast would count on %d bytes", free)
	}
	check(t, e.Close())
}

func TestAFullDiskGetsBackTheRoomOfAFewDeletedValues(t *testing.T) {
	t.Parallel()
	const rows, valueBytes = 3000, 4000
	disk := newSmallDisk(vfs.NewMem(), 160<<20)
	e := open(t, disk)
	value := make([]byte, valueBytes)
	for row := range rows {
		_, _ = rand.Read(value) // It never fails.
		if e.Set(rowKey(row), value); row%50 == 49 {
			e.Sync()()
		}
	}
	for row := 0; row < rows; row += 10 {
		e.Delete(rowKey(row))
	}
	e.Sync()()
	e.Compact(t.Context())
	disk.size.Store(disk.used("data") + 14<<20)
	for deadline := time.Now().Add(2 * time.Minute); e.TableBytes() > rows*valueBytes*94/100; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("a tenth of %d bytes was deleted, and %d are left", rows*valueBytes, e.TableBytes())
		}
	}
}

func TestAStageThatCanBeDoneWithoutLeavesRoomToCollectGarbage(t *testing.T) {
	t.Parallel()
	disk := newSmallDisk(vfs.NewMem(), 20<<20)
	e := open(t, disk)
	stage, err := e.ClaimStage(t.Context(), 1<<30, Optional, Prefixed(LockPrefix))
	check(t, err)
	defer stage.Discard()
	for i, value := uint32(0), make([]byte, 10_000); err == nil; i++ {
		_, _ = rand.Read(value) // It never fails.
		err = stage.Set(binary.BigEndian.AppendUint32([]byte{LockPrefix}, i), value)
	}
	// The ballast may be growing, and counts twice meanwhile.
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		if left := e.Space(); !errors.Is(err, ErrNoRoom) || time.Now().After(deadline) {
			t.Fatalf("the stage ended with %v, and left %+v", err, left)
		} else if left.For(Needed) > left.Reserve/20 {
			return
		}
	}
}

func TestAStageAndTheWriterDoNotCountOnTheSameRoom(t *testing.T) {
	t.Parallel()
	e := open(t, newSmallDisk(vfs.NewMem(), 100<<20))
	stage, err := e.ClaimStage(t.Context(), 50<<20, Needed, Prefixed(LockPrefix))
	check(t, err)
	defer stage.Discard()
	if left, _ := e.LastSpace(); left.Free > 50<<20 {
		t.Errorf("the writer counts on %d bytes", left.Free)
	}
	e.Claim(30 << 20)
	if _, err := e.ClaimStage(t.Context(), 20<<20, Needed, Prefixed(LockPrefix)); !errors.Is(err, ErrRoomClaimed) {
		t.Errorf("a stage gets the writer's room: %v", err)
	}
}

func TestWhatFreesRoomGoesOnAlthoughStalledLocksWereToHaveAllOfIt(t *testing.T) {
	t.Parallel()
	disk := newSmallDisk(vfs.NewMem(), 160<<20)
	e := open(t, disk)
	for i := range 300 {
		writeRows(e, i*rowsPerWrite)
	}
	e.Compact(t.Context())
	before := e.TableBytes()
	e.Expect(1<<30, 0)
	for row := range 100 * rowsPerWrite {
		if row%4 > 0 {
			e.Delete(rowKey(row))
		}
	}
	e.Sync()()
	for deadline := time.Now().Add(time.Minute); !e.Compact(t.Context()) || e.TableBytes() > before*9/10; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d of %d bytes are left", e.TableBytes(), before)
		}
	}
	if _, err := e.ClaimStage(t.Context(), 0, Needed, Prefixed(LockPrefix)); !errors.Is(err, ErrNoRoom) {
		t.Errorf("a stage that frees nothing is lent their room too: %v", err)
	}
}

func TestStagesThatFreeRoomTogetherLeaveHalfOfItForTheirCompaction(t *testing.T) {
	t.Parallel()
	var e Pebble
	for _, c := range []struct{ free, floor uint64 }{{200, 110}, {120, 110}, {300, 160}, {900, 250}} {
		if floor := e.stageFloor(Space{c.free, 1000}, Freeing); floor != c.floor {
			t.Errorf("with %d free it leaves %d, want %d", c.free, floor, c.floor)
		}
	}
}
