package control

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// After a cold start, in which no control node has stayed up, control's disks may be old and its clocks slow. The oracle
// would then repeat timestamps. So writers get none until the oracle has passed what the stores have heard, and their clocks.

var errColdStart = errors.New("control has restarted, and gives writers no timestamps until it has checked them against the stores")

// A coldStart holds what that check needs.
type coldStart struct {
	began time.Time     // When this process did.
	over  chan struct{} // Closed once this process has seen the oracle's timestamps checked.

	mu     sync.Mutex
	heard  timestamp.TS            // The highest timestamp that an admitted store had heard.
	clocks map[uint64]timestamp.TS // What each store's clock showed at began, going by its latest report.
}

// note takes a store's clock, and a timestamp that it has heard.
func (c *coldStart) note(store uint64, clock, heard timestamp.TS) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heard = max(c.heard, heard); clock.Sub(0) > time.Since(c.began) {
		c.clocks[store] = clock.Add(-time.Since(c.began))
	} else {
		delete(c.clocks, store)
	}
}

// awaitColdStart returns nil once timestamps that are taken from now on repeat none that a restore has lost.
func (s *server) awaitColdStart(ctx context.Context) error {
	select {
	case <-s.cold.over:
		return nil
	case <-ctx.Done():
		_, mark := s.oracle.Bounds()
		if why := s.checkColdStart(mark); why != nil {
			return why
		}
		return errors.Join(errColdStart, s.quorum.Err(), s.oracle.Doubt(), s.oracle.Behind())
	}
}

// watchColdStarts ends the wait of each cold start, until ctx ends. Every node does so, since the oracle may not hear the stores.
func (s *server) watchColdStarts(ctx context.Context) {
	over, complained := false, time.Now()
	for ok := true; ok; ok = sleep.For(ctx, watchInterval) {
		epoch := s.oracle.Unchecked()
		if over && epoch == 0 {
			continue
		}
		now, err := s.now(ctx)
		if _, mark := s.oracle.Bounds(); err != nil || mark < now { // This node has yet to apply the oracle's claim.
			continue
		}
		if epoch != 0 {
			if err := s.endColdStart(ctx, epoch, now); err != nil && time.Since(complained) > clockInterval {
				complained = time.Now()
				s.node.Log.Warn(err.Error())
			}
		}
		if !over && s.oracle.Unchecked() == 0 {
			over = true
			close(s.cold.over)
		}
	}
}

func (s *server) endColdStart(ctx context.Context, epoch uint64, now timestamp.TS) error {
	if err := s.checkColdStart(now); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, quorumWait)
	defer cancel()
	return s.oracle.MarkChecked(ctx, epoch)
}

// checkColdStart returns why the timestamps from now on may have been handed out before, or nil.
func (s *server) checkColdStart(now timestamp.TS) error {
	if s.roster.Local().FirstRange == nil {
		return nil
	}
	// Stores that died long ago stay in the roster, and may be most of it. Those that lead all ranges are enough too.
	stores, enough := s.live.Stores(s.roster.Local()), s.knowsAllRanges()
	s.cold.mu.Lock()
	defer s.cold.mu.Unlock()
	var known, up, passed int
	for _, store := range stores {
		if store.Reachable() {
			known++
		}
		if store.Up {
			if up++; s.oracle.Passed(now, s.cold.clocks[store.Id]) {
				passed++
			}
		}
	}
	switch heard := max(s.cold.heard, s.oracle.Awaited()); {
	case up == 0 || 2*up <= known && !enough:
		return fmt.Errorf("%w: only %d of %d have reported; start the others", errColdStart, up, known)
	case now <= heard:
		return fmt.Errorf("%w: one has heard a timestamp of %s, which the oracle has yet to reach", errColdStart, heard.Time().Format(time.RFC3339))
	case 2*passed < up:
		return fmt.Errorf("%w: most of their clocks are ahead of control's; correct those that are wrong, "+
			"and if control's are then right, run `rangefeed clock confirm TIME` with the present time", errColdStart)
	}
	return nil
}
