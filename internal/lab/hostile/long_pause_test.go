//go:build integration

package hostile

import (
	"testing"
	"time"
)

// An oracle that wakes from a pause reads its own clock before it has heard its peers' again.
// This sleeps for eleven minutes, and so is the first test that the scheduler starts.
func TestOneWrongClockChangesNothingAfterALongPause(t *testing.T) {
	tg := startLeapTarget(t, 3)
	status, err := tg.admin.Status(t.Context())
	check(t, err)
	oracle := tg.cluster.NodeAt(status.Oracle)
	tg.setClock(oracle, 365*24*time.Hour)
	time.Sleep(3 * time.Second)
	if lead := tg.lead(); lead > time.Minute {
		t.Fatalf("even before the pause, timestamps are %s ahead", lead)
	}
	for _, n := range tg.cluster.Nodes() {
		n.Pause()
	}
	time.Sleep(10*time.Minute + 5*time.Second)
	for _, n := range tg.cluster.Nodes() {
		n.Resume()
	}
	time.Sleep(3 * time.Second)
	tg.setClock(oracle, 0)
	tg.mustBeUnharmed()
}
