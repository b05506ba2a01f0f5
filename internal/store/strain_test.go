package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/admission"
)

func TestStrainIsReportedWhileItLastsAndForOneWindowMore(t *testing.T) {
	var m strainMeter
	for second, step := range []struct {
		queueFull, tooManyLocks float64
		conflicts               int
		want                    string
	}{
		{0, 9000, 0, ""}, // These were refused under an earlier store id.
		{0, 9000, minHotConflicts - 1, ""},
		{1, 9000, 0, "1 queue_full;"},
		{1, 9299, minHotConflicts, "100 too_many_locks;k 50"},
		{601, 9299, 400, "300 queue_full;k 400"},
		{601, 9299, 3, "300 queue_full;k 400"},
		{601, 9299, 0, "200 queue_full;k 400"},
		{601, 9299, 0, ""},
	} {
		refusals, hot := m.add(strainSample{
			at:      time.Unix(int64(second), 0),
			refused: map[string]float64{"queue_full": step.queueFull, "too_many_locks": step.tooManyLocks},
			hottest: admission.HotKey{Key: "k", PerSecond: step.conflicts},
		})
		got := ""
		if refusals != nil {
			got = fmt.Sprintf("%d %s;", refusals.PerSecond, refusals.Reason)
		}
		if hot != nil {
			got += fmt.Sprintf("%s %d", hot.Key, hot.ConflictsPerSecond)
		}
		if got != step.want {
			t.Errorf("at second %d: %q, want %q", second, got, step.want)
		}
	}
}
