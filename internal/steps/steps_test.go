package steps

import (
	"sync"
	"testing"
)

func TestStepsRunOneAtATimeAndInEachCallersOrder(t *testing.T) {
	t.Parallel()
	const callers, each = 16, 2000
	var s Queue
	var all sync.WaitGroup
	var ran int
	for range callers {
		all.Go(func() {
			next := 0
			for i := range each {
				s.Do(func() {
					if ran++; next == i {
						next++
					}
				})
			}
			if s.Await(func() {}); next != each {
				t.Errorf("only %d steps ran in their order", next)
			}
		})
	}
	if all.Wait(); ran != callers*each {
		t.Errorf("%d steps ran", ran)
	}
}
