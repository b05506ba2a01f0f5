package placement

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

func TestAStoreInANewRackGetsItsShareOfReplicas(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "Balance stops long before a new or returning rack has its share of replicas") {
		return
	}
	for _, size := range []int{1, 8} {
		w := newWorld(t, 1000, size, size, size)
		w.settle()
		w.add(size, "new")
		w.settle()
		w.check(3, 15)
	}
}
