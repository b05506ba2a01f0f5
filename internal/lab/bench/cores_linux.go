package bench

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// divideCores moves this process onto the last few of its cores. It returns what moves
// the calling thread onto the others, for the nodes to be started from.
func divideCores(own int) (confine func() error, err error) {
	var nodes, ours unix.CPUSet
	if err := unix.SchedGetaffinity(0, &nodes); err != nil {
		return nil, err
	}
	if own >= nodes.Count() {
		return nil, fmt.Errorf("--own-cores %d leaves the nodes none of the %d cores", own, nodes.Count())
	}
	for core, seen, all := 0, 0, nodes.Count(); seen < all; core++ {
		if !nodes.IsSet(core) {
			continue
		}
		seen++
		if seen > all-own {
			nodes.Clear(core)
			ours.Set(core)
		}
	}
	// The second pass catches the threads that were made during the first.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return nil, err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, &ours); err != nil && !errors.Is(err, unix.ESRCH) {
				return nil, err
			}
		}
	}
	return func() error { return unix.SchedSetaffinity(0, &nodes) }, nil
}
