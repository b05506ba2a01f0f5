package store

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Control hears a count from the machine's lost future, and then the store's present one.
func TestAStoreThatIsSetBackWithItsMemoryGivesUpItsDisk(t *testing.T) {
	t.Parallel()
	first, _ := startStore(t, 0)
	controltest.Eventually(t, func() error {
		s, err := first.running()
		if s == first {
			first.do(func() { first.link.Reporter().SetStats(&pb.StoreStats{Counter: 1 << 20}) })
			return fmt.Errorf("store %d still serves", s.id)
		}
		return err
	})
}
