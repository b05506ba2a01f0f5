package store

import (
	"errors"
	"fmt"
)

// checkCaughtUp is the condition of /readyz. It goes by the latest stats, and so never waits for the loop.
func (p *process) checkCaughtUp() error {
	s, err := p.running()
	if err != nil {
		return err
	}
	switch stats := s.stats.Load(); {
	case s.stopping.Load():
		return errors.New("this store is stopping")
	case s.damaged.Load():
		return errors.New("this store has a damaged table")
	case stats.CatchingUp > 0:
		return fmt.Errorf("%d of this store's replicas have yet to catch up since its start", stats.CatchingUp)
	case len(stats.Leaderless) > 0:
		return fmt.Errorf("this store knows of no leader of range %d", stats.Leaderless[0].Id)
	}
	return nil
}
