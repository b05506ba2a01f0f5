package store

import "testing"

func TestTheDefaultMemoryFollowsTheDataWithinTheMachine(t *testing.T) {
	const gib = 1 << 30
	for _, c := range []struct{ data, machine, want int64 }{
		{0, 128 * gib, gib}, {700 * gib, 128 * gib, 8 * gib}, {700 * gib, 8 * gib, 4 * gib}, {700 * gib, 0, 8 * gib}, {0, gib / 8, MinMemory},
	} {
		if got := defaultMemory(c.data, c.machine); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestOnlyAStoreWithMoreThanTheBaseMemoryHasSpareLogs(t *testing.T) {
	const gib = 1 << 30
	for memory, want := range map[int64]int{0: 0, MinMemory: 0, gib: 0, 17 * gib: 4 * gib} {
		if got := spareLogBytes(memory); got != want {
			t.Errorf("a memory of %d has %d", memory, got)
		}
	}
}
