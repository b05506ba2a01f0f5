package affinity

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Allowed returns the numbers of the cores that the calling thread may use, in order.
func Allowed() (numbers []int, err error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	for core := 0; len(numbers) < set.Count(); core++ {
		if set.IsSet(core) {
			numbers = append(numbers, core)
		}
	}
	return numbers, nil
}

// Confine keeps a thread, and all that it starts from now on, to some cores. Thread 0 is the caller's.
func Confine(thread int, numbers []int) error {
	var set unix.CPUSet
	for _, core := range numbers {
		set.Set(core)
	}
	return unix.SchedSetaffinity(thread, &set)
}

// ConfineProcess does so for every thread of this process.
func ConfineProcess(numbers []int) error {
	for range 2 { // The second pass catches the threads that were made during the first.
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := Confine(id, numbers); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}
