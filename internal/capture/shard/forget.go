package shard

import (
	"errors"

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
