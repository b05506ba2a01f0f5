package store

import (
	"runtime"
	"syscall"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

// A store of a large cluster that has little to do gets its messages one at a time, and spends most of its CPU on waking
// threads for them. So it becomes thrifty: it runs on one core, and takes fewer turns. That adds a few
// milliseconds to a commit, which in a large cluster waits longer for the oracle's batches. See journal/thrifty-stores.md.

const (
	minThriftyStores = 200
	thriftInterval   = 250 * time.Millisecond
	// A store becomes thrifty once it has used under calmCores for calmTime, and stops as soon as it uses busyCores.
	calmCores, busyCores = 0.3, 0.4
	calmTime             = time.Second
)

// A usage is what the process has used up to some moment.
type usage struct {
	at         time.Time
	cpu        time.Duration
	blocksRead int64
}

func measureUsage() usage {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // It fails only for bad arguments.
	return usage{at: time.Now(), cpu: time.Duration(u.Utime.Nano() + u.Stime.Nano()), blocksRead: u.Inblock}
}

// A thriftJudge says when a store should be thrifty.
type thriftJudge struct {
	last usage
	calm time.Duration
}

// judge takes the latest usage. A store that reads its disk is never thrifty, since on one core it would read one block at a time.
func (j *thriftJudge) judge(now usage, stores int) (thrifty bool) {
	elapsed, limit := now.at.Sub(j.last.at), calmCores
	if j.calm >= calmTime {
		limit = busyCores
	}
	j.calm += elapsed
	if stores < minThriftyStores || now.blocksRead > j.last.blocksRead || (now.cpu-j.last.cpu).Seconds() >= limit*elapsed.Seconds() {
		j.calm = 0
	}
	j.last = now
	return j.calm >= calmTime
}

// economizeForever leaves the process with all its cores, since the next store sizes itself by them.
func (s *store) economizeForever() {
	cores := runtime.GOMAXPROCS(0)
	set := func(thrifty bool) {
		switch {
		case s.thrifty.Swap(thrifty) == thrifty:
		case thrifty:
			setCores(1)
		default:
			setCores(cores)
		}
	}
	defer set(false)
	for j := (thriftJudge{last: measureUsage()}); sleep.Aligned(s.ctx, thriftInterval); {
		set(j.judge(measureUsage(), int(s.clusterSize.Load())))
	}
}
