package push

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

func TestARangeIsSilentOnlyWhileItsPushesKeepFailing(t *testing.T) {
	r := newRig()
	r.lock(r.fence, "a")
	stranded := r.lock(r.fence, "z")
	run := func(d time.Duration, farAnswers, want bool) {
		t.Helper()
		for end := r.now + d; r.now < end; {
			for _, call := range r.tick().Calls {
				if call.Store == near || farAnswers {
					r.answer(call, txn.Status{MinCommit: r.fence})
				} else {
					r.Returned(call, nil)
				}
			}
		}
		if r.Silent("b") || r.Silent("y") != want {
			t.Fatalf("at %s, the sound range is silent: %t, and the other: %t, want %t", r.now, r.Silent("b"), r.Silent("y"), want)
		}
	}
	run(silentAfter/2, false, false)
	run(silentAfter, false, true)
	run(time.Second, true, false)
	run(2*silentAfter, false, true)
	stranded.end()
	run(2*silentAfter, false, false)
}
