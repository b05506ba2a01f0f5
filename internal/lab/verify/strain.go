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
	for began, cores := r.Now(), readCores(); sleep.For(ctx, strainInterval); {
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
		were, length := cores, strain.Return-began
		cores = readCores()
		strain.Lost = forWantOfCores(max(strain.Lost, lostBetween(before, own, length)), cores.idle-were.idle, length)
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

// coreTimes are sums over some cores. A core's time is stolen while it has work, and its host runs something else.
type coreTimes struct{ busy, idle, stolen time.Duration }

// readCores returns the times of the cores that this process may use.
func readCores() coreTimes {
	status, _ := os.ReadFile("/proc/self/status")
	stat, _ := os.ReadFile("/proc/stat")
	return parseCores(string(status), string(stat))
}

// stolenSince says how much the host has stolen since c was read.
func (c coreTimes) stolenSince() string {
	now := readCores()
	return fmt.Sprintf("meanwhile the cores worked for %s, and their host stole %s", now.busy-c.busy, now.stolen-c.stolen)
}

func parseCores(status, stat string) (sum coreTimes) {
	const jiffy = 10 * time.Millisecond
	_, mask, _ := strings.Cut(status, "Cpus_allowed:")
	mask, _, _ = strings.Cut(mask, "\n")
	allowed, known := new(big.Int).SetString(strings.ReplaceAll(strings.TrimSpace(mask), ",", ""), 16)
	for line := range strings.Lines(stat) {
		var core int
		var user, nice, system, asleep, onDisk, hard, soft, stolen int
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &user, &nice, &system, &asleep, &onDisk, &hard, &soft, &stolen)
		if all := strings.HasPrefix(line, "cpu "); known && err == nil && !all && allowed.Bit(core) == 1 {
			sum.busy += time.Duration(user+nice+system+hard+soft) * jiffy
			sum.idle += time.Duration(asleep+onDisk) * jiffy
			sum.stolen += time.Duration(stolen) * jiffy
		}
	}
	return sum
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
