package shard

import (
	"crypto/rand"

	"github.com/rangefeed/rangefeed/internal/capture/pending"
)

const spoolDir = "spool"

// NewSpool returns an empty spool, for a reader to sort the stores' history in. Its name
// is random, because the readers of a shard that was closed may still be removing theirs.
func (s *Shard) NewSpool(blockBytes int) *pending.Spool {
	return pending.NewSpool(s.cfg.FS, s.cfg.FS.PathJoin(s.cfg.Dir, spoolDir, rand.Text()), blockBytes)
}

// MaxSpoolBytes is the disk that all spools together may take. Beside a full spill,
// it leaves each of the two logs its newest segment.
func (s *Shard) MaxSpoolBytes() int64 { return s.cfg.DiskBytes/2 - 2*s.cfg.DiskBytes/minSegments }

// SetSpoolBytes has the log make way for spools of so many bytes in all, at its next flush.
func (s *Shard) SetSpoolBytes(bytes int64) {
	s.spooled.Store(bytes)
	nudge(s.dirty)
}
