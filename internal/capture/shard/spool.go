package shard

import (
	"crypto/rand"
	"errors"

	"github.com/rangefeed/rangefeed/internal/capture/pending"
)

const spoolDir = "spool"

var errClosed = errors.New("the shard is closed")

// A Spool is one that stops filling when its shard is closed. Its reader may be blocked
// for any time, and by then the directory and the disk's budget are the next shard's.
type Spool struct {
	*pending.Spool
	shard *Shard
}

// Write is pending.Spool.Write, but fails once the shard is closed.
func (s *Spool) Write(changes *pending.Heap) error {
	s.shard.spoolMu.RLock()
	defer s.shard.spoolMu.RUnlock()
	if s.shard.closed {
		return errClosed
	}
	return s.Spool.Write(changes)
}

func (s *Shard) stopSpools() {
	s.spoolMu.Lock()
	defer s.spoolMu.Unlock()
	s.closed = true
}

// NewSpool returns an empty spool, for a reader to sort the stores' history in. Its name
// is random, because the readers of a shard that was closed may still be removing theirs.
func (s *Shard) NewSpool(blockBytes, bins int, withSums bool) *Spool {
	return &Spool{pending.NewSpool(s.cfg.FS, s.cfg.FS.PathJoin(s.cfg.Dir, spoolDir, rand.Text()), blockBytes, bins, withSums), s}
}

// MaxSpoolBytes is the disk that all spools together may take. Beside a full spill,
// it leaves each of the two logs its newest segment.
func (s *Shard) MaxSpoolBytes() int64 {
	budget := s.diskBytes.Load()
	return budget/2 - 2*budget/minSegments
}

// SetSpoolBytes has the log make way for spools of so many bytes in all, at its next flush.
func (s *Shard) SetSpoolBytes(bytes int64) {
	s.spooled.Store(bytes)
	nudge(s.dirty)
}
