package verify

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/fault"
)

func TestARunThatIsToLoseARackDoesNotEndBeforeItHas(t *testing.T) {
	t.Parallel()
	stormy, calm, noteFault := beginStorm(t.Context(), Config{Faults: []string{fault.RackLoss, "kill"}, Patience: time.Hour})
	defer calm()
	noteFault("kill")
	select {
	case <-stormy.Done():
		t.Fatal("the run has ended, and no rack was lost")
	case <-time.After(50 * time.Millisecond):
	}
	noteFault(fault.RackLoss)
	select {
	case <-stormy.Done():
	case <-time.After(time.Minute):
		t.Fatal("the run goes on after its time, although a rack has been lost")
	}
}
