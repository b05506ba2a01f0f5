package store

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
)

func TestAStoreThatIsSetBackWithItsMemoryGivesUpItsDisk(t *testing.T) {
	t.Parallel()
	first, control := startStore(t, 0)
	control.Nodes[0].HearLostFuture(first.id, 1<<20)
	controltest.Eventually(t, func() error {
		s, err := first.running()
		if s == first {
			return fmt.Errorf("store %d still serves", s.id)
		}
		return err
	})
}
