package verify

import (
	"context"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	strainInterval = 200 * time.Millisecond
	// usualSync is what a sync may take before the disk counts as busy.
	usualSync = 20 * time.Millisecond
)

// watchStrain records what the machine takes from the nodes and from this process, until ctx ends. It asks only the
// kernel, so a node that hangs, sleeps or spins on a core of its own is excused nothing.
func watchStrain(ctx context.Context, r *history.Recorder, dir string, nodes []*cluster.Node) error {
	probe, err := os.CreateTemp(dir, "sync-")
	if err != nil {
		return err
	}
	defer os.Remove(probe.Name())
	defer probe.Close()
	own, threads := threadsOf(os.Getpid()), make([]map[string]threadTimes, len(nodes))
	for began, idle := r.Now(), idleTime(); sleep.For(ctx, strainInterval); {
		syncing := r.Now()
		if _, err := probe.WriteAt([]byte{0}, 0); err != nil {
			return err
		}
		if err := probe.Sync(); err != nil {
			return err
		}
		strain := history.Strain{Interval: r.Since(began)}
		for i, n := range nodes {
			before := threads[i]
			threads[i] = threadsOf(n.PID())
			strain.Lost += lostBetween(before, threads[i], strain.Return-began) / time.Duration(len(nodes))
		}
		before := own
		own = threadsOf(os.Getpid())
		wasIdle, length := idle, strain.Return-began
		idle = idleTime()
		strain.Lost = forWantOfCores(max(strain.Lost, lostBetween(before, own, length)), idle-wasIdle, length)
		strain.Lost = max(strain.Lost, strain.Return-syncing-usualSync)
		r.Update(func(h *history.History) { h.Strains = append(h.Strains, strain) })
		began = strain.Return
	}
	return nil
}

// forWantOfCores returns how much of some waiting was the machine's doing. Threads also wait for
// idle cores to wake, so none counts if the cores were idle for the whole interval between them.
func forWantOfCores(waited, idle, interval time.Duration) time.Duration {
	return time.Duration(float64(waited) * min(max(1-float64(idle)/float64(interval), 0), 1))
}

// idleTime sums how long the cores that this process may use have been idle.
func idleTime() (idle time.Duration) {
	const jiffy = 10 * time.Millisecond
	status, _ := os.ReadFile("/proc/self/status")
	_, mask, _ := strings.Cut(string(status), "Cpus_allowed:")
	mask, _, _ = strings.Cut(mask, "\n")
	allowed, known := new(big.Int).SetString(strings.ReplaceAll(strings.TrimSpace(mask), ",", ""), 16)
	stat, _ := os.ReadFile("/proc/stat")
	for line := range strings.Lines(string(stat)) {
		var core, busy, asleep, onDisk int
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d", &core, &busy, &busy, &busy, &asleep, &onDisk)
		if all := strings.HasPrefix(line, "cpu "); known && err == nil && !all && allowed.Bit(core) == 1 {
			idle += time.Duration(asleep+onDisk) * jiffy
		}
	}
	return idle
}

// threadTimes are how long a thread has had a core, and how long it has waited for one.
type threadTimes struct{ ran, waited time.Duration }

// threadsOf returns none where the kernel does not tell.
func threadsOf(pid int) map[string]threadTimes {
	threads := map[string]threadTimes{}
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, file := range files {
		var t threadTimes
		text, _ := os.ReadFile(file) // The thread may have ended.
		if _, err := fmt.Sscan(string(text), &t.ran, &t.waited); err == nil {
			threads[file] = t
		}
	}
	return threads
}

// lostBetween returns how much of an interval a process waited for a core. If its threads
// wanted more than one core between them, that is the share of their time that they waited.
func lostBetween(before, after map[string]threadTimes, interval time.Duration) time.Duration {
	var ran, waited time.Duration
	for thread, now := range after {
		if then, known := before[thread]; known {
			ran, waited = ran+now.ran-then.ran, waited+now.waited-then.waited
		}
	}
	return time.Duration(float64(waited) * float64(interval) / float64(max(ran+waited, interval)))
}
