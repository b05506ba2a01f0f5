package placement

import (
	"testing"
)

func TestAStoreInANewRackGetsItsShareOfReplicas(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 8} {
		w := newWorld(t, 1000, size, size, size)
		w.settle()
		w.add(size, "new")
		w.settle()
		w.check(3, 15)
	}
}
