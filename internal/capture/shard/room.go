package shard

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// The cache leaves one part in leftShare of its disk to others, but no more than maxLeftBytes. A store on that disk then has ample room.
	leftShare, maxLeftBytes = 4, 3 << 30
	// startBytes is far more than a node writes before its first flush.
	startBytes = 4 << 20
)

// fitDisk lowers the budget to what the disk has room for, or raises it again. own is what the logs and the spill take of that.
func (s *Shard) fitDisk(own int64) (budget int64) {
	budget = s.cfg.DiskBytes
	if usage, err := s.cfg.FS.GetDiskUsage(s.cfg.Dir); err == nil && usage.TotalBytes > 0 {
		room := own + int64(usage.AvailBytes)
		budget = min(budget, max(room-min(int64(usage.TotalBytes)/leftShare, maxLeftBytes), room/2))
	}
	if s.diskBytes.Store(budget); budget < s.cfg.DiskBytes && s.cramped.CompareAndSwap(false, true) {
		s.cfg.Log.Warn("the disk has less room than --disk, so this node keeps less, and readers that are further behind are served from the stores", "bytes", budget)
	}
	return budget
}

// MakeRoom deletes the oldest files of the cache in dir, if its disk is too full for a start. It must come before Open.
func MakeRoom(files vfs.FS, dir string) error {
	for _, part := range []string{spoolDir, spillDir, previousDir, logDir} {
		names, err := files.List(files.PathJoin(dir, part))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return diskError(dir, err)
		}
		for _, name := range slices.Sorted(slices.Values(names)) {
			if usage, err := files.GetDiskUsage(dir); err != nil || usage.TotalBytes == 0 || usage.AvailBytes >= startBytes {
				return nil
			}
			if err := files.RemoveAll(files.PathJoin(dir, part, name)); err != nil {
				return diskError(dir, err)
			}
		}
	}
	return nil
}
