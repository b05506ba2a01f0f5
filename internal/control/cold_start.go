package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/oracle"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// After a cold start, in which no control node has stayed up, control's disks may be old and its clocks slow. The oracle
// would then repeat timestamps. So writers get none until the oracle has passed what the stores have heard, and their clocks.

// coldStartPatience is how long a cold start waits for most stores, from when the first has reported.
const coldStartPatience = 5 * time.Second

var errColdStart = errors.New("control has restarted, and gives writers no timestamps until it has checked them against the stores")

// A coldStart holds what that check needs.
type coldStart struct {
	began time.Time     // When this process did.
	over  chan struct{} // Closed once this process has seen the oracle's timestamps checked.

	mu     sync.Mutex
	first  time.Time               // When a store first reported.
	heard  timestamp.TS            // The highest timestamp that an admitted store had heard.
	clocks map[uint64]timestamp.TS // What each store's clock showed at began, going by its latest report.
}

// note takes a store's clock, and a timestamp that it has heard.
func (c *coldStart) note(store uint64, clock, heard timestamp.TS) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.first.IsZero() {
		c.first = time.Now()
	}
	if c.heard = max(c.heard, heard); clock.Sub(0) > time.Since(c.began) {
		c.clocks[store] = clock.Add(-time.Since(c.began))
	} else {
		delete(c.clocks, store)
	}
}

func (c *coldStart) isOver() bool {
	select {
	case <-c.over:
		return true
	default:
		return false
	}
}

// whyWritersWait returns "" unless a cold start has yet to be checked.
func (s *server) whyWritersWait() string {
	if s.cold.isOver() || s.oracle.Unchecked() == 0 {
		return ""
	}
	_, mark := s.oracle.Bounds()
	return cmp.Or(s.checkColdStart(mark), errColdStart).Error()
}

// awaitColdStart returns nil once timestamps that are taken from now on repeat none that a restore has lost.
func (s *server) awaitColdStart(ctx context.Context, patience time.Duration) error {
	if s.cold.isOver() {
		return nil
	}
	select {
	case <-s.cold.over:
		return nil
	case <-ctx.Done():
	case <-time.After(patience):
	}
	_, mark := s.oracle.Bounds()
	// With no oracle the stores cannot report, so that reason comes first.
	if why := errors.Join(s.quorum.Err(), s.oracle.Doubt(), s.oracle.Behind()); why != nil {
		return errors.Join(errColdStart, why)
	}
	return cmp.Or(s.checkColdStart(mark), errColdStart)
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
	// A timeline that began by slow clocks would take transactions of the lost history for its own.
	timelines, _ := s.oracle.Timelines()
	up, _ := s.storesUp()
	if first := timelines.First(); first <= s.oracle.Awaited() || !s.cold.passedHalf(first, up) {
		if err := s.oracle.EndTimeline(ctx, timelines.Current()); err != nil {
			return err
		}
	}
	if err := s.roster.Update(ctx, func(r *pb.RosterRecord) error { s.voidPartingsIfCold(r); return nil }); err != nil {
		return err
	}
	return s.oracle.MarkChecked(ctx, epoch)
}

// checkColdStart returns why the timestamps from now on may have been handed out before, or nil.
func (s *server) checkColdStart(now timestamp.TS) error {
	if s.roster.Local().FirstRange == nil {
		return nil
	}
	up, known := s.storesUp()
	var allLed, someLed bool
	s.live.Directory(func(d *directory.Directory) {
		allLed, someLed = d.Holes() == 0, slices.ContainsFunc(up, func(id uint64) bool { return d.Store(id).Leaders > 0 })
	})
	s.cold.mu.Lock()
	heard, waited := max(s.cold.heard, s.oracle.Awaited()), time.Since(s.cold.first)
	s.cold.mu.Unlock()
	// Most stores may be gone for good, and ranges that have their quorums must not wait for those.
	enough := 2*len(up) > known || allLed || someLed && waited > coldStartPatience
	switch {
	case len(up) == 0 || !enough:
		return fmt.Errorf("%w: only %d of %d have reported; start the others", errColdStart, len(up), known)
	case now <= heard:
		return fmt.Errorf("%w: one has heard a timestamp of %s, which the oracle has yet to reach", errColdStart, heard.Time().Format(time.RFC3339))
	case !s.cold.passedHalf(now, up) && !s.oracle.JustConfirmed(now):
		return fmt.Errorf("%w: most of their clocks are ahead of control's; correct those that are wrong, "+
			"and if control's are then right, run `rangefeed clock confirm TIME` with the present time", errColdStart)
	}
	return nil
}

// storesUp returns the stores that this node hears, and how many it could hear.
func (s *server) storesUp() (up []uint64, known int) {
	for _, store := range s.live.Stores(s.roster.Local()) {
		if store.Reachable() {
			known++
		}
		if store.Up {
			up = append(up, store.Id)
		}
	}
	return up, known
}

// passedHalf reports whether ts is above all timestamps from before this process, by the clocks of at least half of the stores.
func (c *coldStart) passedHalf(ts timestamp.TS, stores []uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	passed := 0
	for _, id := range stores {
		if oracle.Passed(ts, c.clocks[id]) {
			passed++
		}
	}
	return 2*passed >= len(stores)
}
