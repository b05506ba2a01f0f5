package mover

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/placement"
)

func TestAStoreThatSeemsDownIsWaitedForAfterAStall(t *testing.T) {
	down := &placement.Refusal{Why: "store 1 is down", Passing: true}
	for _, before := range []error{errNoLeader, down} {
		synctest.Test(t, func(t *testing.T) {
			var pace retry
			err := pace.after(t.Context(), before)
			time.Sleep(2 * downPatience)
			woken := time.Now()
			for err == nil {
				err = pace.after(t.Context(), down)
			}
			if waited := time.Since(woken); !errors.Is(err, down) || waited < downPatience/2 || waited > 2*downPatience {
				t.Errorf("after %q and a stall, the request waited %s and ended with %q", before, waited, err)
			}
		})
	}
}
