package shard

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/capture/pending"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Forget removes the changes at or below horizon from both logs and from the spill.
// Later ones that go with them leave a gap, which readers fill from the stores.
func (s *Shard) Forget(horizon timestamp.TS) error {
	s.update(func() []*pending.Run { return s.set.LoseRunsFrom(horizon) })
	nudge(s.sealDue)
	if err := errors.Join(s.log.Forget(horizon), s.previous.Forget(horizon)); err != nil {
		return diskError(s.cfg.Dir, err)
	}
	return s.Flush()
}

// ForgetIn is Forget for the directory of a shard that has been set aside. Its spill and
// its spools go whole, since only the process that wrote them could read them.
func ForgetIn(fs vfs.FS, dir string, horizon timestamp.TS) error {
	return errors.Join(
		fs.RemoveAll(fs.PathJoin(dir, spillDir)), fs.RemoveAll(fs.PathJoin(dir, spoolDir)),
		log.ForgetIn(log.Config{FS: fs, Dir: fs.PathJoin(dir, logDir)}, horizon),
		log.ForgetIn(log.Config{FS: fs, Dir: fs.PathJoin(dir, previousDir)}, horizon))
}
