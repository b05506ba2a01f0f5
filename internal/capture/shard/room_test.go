package shard

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A smallDisk has what the files in dir, and others, leave of its size.
type smallDisk struct {
	vfs.FS
	dir          string
	size, others int64
}

func (d *smallDisk) free() int64 {
	free := d.size - d.others
	_ = filepath.Walk(d.dir, func(_ string, info fs.FileInfo, err error) error { // It returns no error.
		if err == nil && !info.IsDir() {
			free -= info.Size()
		}
		return nil
	})
	return free
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(d.size), AvailBytes: uint64(max(d.free(), 0))}, nil
}

func TestTheCacheKeepsToADiskThatIsSmallerThanItsBudgetAndMakesRoomForAStart(t *testing.T) {
	disk := &smallDisk{FS: vfs.Default, dir: t.TempDir(), size: 48 << 20}
	cfg := Config{FS: disk, Dir: disk.dir, BlockBytes: 64 << 10, PendingBytes: 1 << 20, IndexBytes: 1 << 20, TailBytes: 1 << 20, DiskBytes: 20 << 30, Log: slog.New(slog.DiscardHandler)}
	cfg.Timelines = timeline.Chain{}.Begin(1, 0)
	s, err := Open(cfg)
	if err != nil {
		t.Fatal(err)
	}
	s.Restart(1)
	const last = 2000
	for ts := timestamp.TS(2); ts <= last; ts++ {
		if stuck := ts > 1000 && ts < 1800; !stuck {
			s.Advance(ts - 1)
		}
		if ts == 900 {
			disk.others = 8 << 20
		}
		block := change.Block{}.Append(change.Change{TS: ts, Key: []byte("k"), Value: make([]byte, 60<<10)})
		if err := errors.Join(s.Add(t.Context(), block), s.Spill(), s.Seal(), s.Flush()); err != nil || disk.free() < 0 {
			t.Fatalf("after %d changes the disk has %d bytes left: %v", ts, disk.free(), err)
		}
	}
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}

	disk.others += disk.free()
	if err := MakeRoom(disk, disk.dir); err != nil || disk.free() < startBytes {
		t.Fatalf("a start has %d bytes: %v", disk.free(), err)
	}
	if s, err = Open(cfg); err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if s.Head() != last-1 || s.Stats().Log.Bytes < maxSegmentBytes {
		t.Errorf("the newest changes have gone too: the log ends at %d, and has %d bytes", s.Head(), s.Stats().Log.Bytes)
	}
}
