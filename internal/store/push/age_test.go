package push

import (
	"testing"
	"time"
)

func TestALargeClusterDoesNotPushLocksThatItsFencesMiss(t *testing.T) {
	for stores, want := range map[int]time.Duration{3: minAge, 100: minAge, 400: 300 * time.Millisecond} {
		var p Pusher
		p.SetClusterSize(stores)
		for range minLives {
			p.age.observe(0)
		}
		if p.age.tick(0, 0); p.Age() != want {
			t.Errorf("among %d stores, a lock is pushed after %s, want %s", stores, p.Age(), want)
		}
	}
}
