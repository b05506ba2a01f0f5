package node

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// DefaultStuckAfter is far beyond what a slow disk or a busy loop takes.
	DefaultStuckAfter = 10 * time.Second
	watchdogInterval  = 250 * time.Millisecond
	// maxWatchdogTick is the most that one tick counts for, so that a process which
	// was paused or starved does not blame its work for the time.
	maxWatchdogTick = 2 * watchdogInterval
)

// A watchdog knows the oldest piece of work that has not ended.
type watchdog struct {
	limit time.Duration
	stuck atomic.Pointer[error] // Nil unless some work is older than limit.

	mu    sync.Mutex
	awake time.Duration // How long the process has been seen to run.
	open  map[*work]struct{}
}

type work struct {
	what  string
	began time.Duration
}

// Watch marks work that must end soon if the node is to be of any use. While some
// has lasted Config.StuckAfter, the node plays dead: it hangs up, refuses every call
// but for metrics and the profiler, and Stuck says why. So others give up on it as
// on a node that has died, and yet it returns if the work does end.
func (n *Node) Watch(what string) (end func()) {
	d := &n.watchdog
	d.mu.Lock()
	defer d.mu.Unlock()
	w := &work{what, d.awake}
	d.open[w] = struct{}{}
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.open, w)
	}
}

// WatchDisk is Watch for a call on a file.
func (n *Node) WatchDisk() (end func()) { return n.Watch("its disk") }

// Stuck returns why the node plays dead, or nil.
func (n *Node) Stuck() error {
	if err := n.watchdog.stuck.Load(); err != nil {
		return *err
	}
	return nil
}

// tick returns what has lasted longest, if that is too long.
func (d *watchdog) tick(elapsed time.Duration) (overdue string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.awake += min(elapsed, maxWatchdogTick)
	oldest := d.awake - d.limit
	for w := range d.open {
		if w.began < oldest {
			overdue, oldest = w.what, w.began
		}
	}
	return overdue
}

func (n *Node) keepWatch(ctx context.Context) {
	for last := time.Now(); sleep.Aligned(ctx, watchdogInterval); last = time.Now() {
		switch overdue := n.watchdog.tick(time.Since(last)); {
		case overdue != "" && n.Stuck() == nil:
			err := fmt.Errorf("this node is stuck: it has waited %s for %s", n.watchdog.limit, overdue)
			n.watchdog.stuck.Store(&err)
			n.limiter.closeAll()
			// Last, since the log may be on that disk.
			n.Log.Error(err.Error() + "; it serves nobody until that ends: check the disk, or restart the node")
		case overdue == "" && n.Stuck() != nil:
			n.watchdog.stuck.Store(nil)
			n.Log.Info("this node is no longer stuck")
		}
	}
}

// AwaitHungStop returns an error if the node is to stop, because ctx has ended or Serve
// is ending, and cannot: it is stuck, or it takes twice Config.StuckAfter. The caller must
// then end the process, which is as safe as a crash. It returns nil once stopped is closed.
func (n *Node) AwaitHungStop(ctx context.Context, stopped <-chan struct{}) error {
	select {
	case <-ctx.Done():
	case <-n.stopping:
	case <-stopped:
		return nil
	}
	ticker := time.NewTicker(watchdogInterval)
	defer ticker.Stop()
	for range 2 * n.watchdog.limit / watchdogInterval {
		select {
		case <-ticker.C:
		case <-stopped:
			return nil
		}
		if err := n.Stuck(); err != nil {
			return fmt.Errorf("gave up on an orderly stop: %w", err)
		}
	}
	return fmt.Errorf("gave up on an orderly stop after %s", 2*n.watchdog.limit)
}
