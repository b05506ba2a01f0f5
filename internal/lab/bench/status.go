package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// A symptom is what a scenario expects status to show of some store.
type symptom func(client.StoreStatus) bool

// watchStatus asks for the status in the middle of each second, and records
// the seconds in which it showed the symptom. One without an answer did not.
func (st *stage) watchStatus(ctx context.Context, shows symptom) {
	st.shownInStatus = make([]bool, st.plan.Seconds)
	for second := range st.shownInStatus {
		asking, cancel := context.WithDeadline(ctx, st.zero.Add(seconds(second+1)))
		if sleep.For(asking, time.Until(st.zero.Add(seconds(second)+time.Second/2))) {
			status, err := st.admin.Status(asking)
			st.shownInStatus[second] = err == nil && slices.ContainsFunc(status.Stores, shows)
		}
		cancel()
	}
}

// summarizeStatus says, for each window, in how many of its seconds status showed the symptom.
func summarizeStatus(st *stage, s *summary, what string) {
	var counts []string
	for _, w := range st.windows {
		shown := 0
		for _, is := range st.shownInStatus[w.From:w.To] {
			shown += int(truth(is))
		}
		if w.Name != result.WarmUp {
			name, _, _ := strings.Cut(w.Name, " ") // A window of recovery is just "after".
			counts = append(counts, fmt.Sprintf("%s %d/%d", name, shown, w.To-w.From))
		}
	}
	s.line("Seconds in which status %s: %s.", what, strings.Join(counts, ", "))
}
