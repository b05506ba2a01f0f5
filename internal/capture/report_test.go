package capture

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestLagCountsFromWhatIsSettledUntilTheCheckpointMoves(t *testing.T) {
	from := timestamp.At(time.Unix(1e9, 0))
	recent, old := from.Add(-3*time.Second), from.Add(-time.Hour)
	for name, row := range map[string]struct {
		checkpoint, settled timestamp.TS
		sinceStart          time.Duration
		want                timestamp.TS
	}{
		"a sound start":                  {from, recent, 0, from},
		"a range does not answer":        {from, recent, answerTime, recent},
		"a range has long been stuck":    {from, old, 0, old},
		"only this node is cut off":      {from, from.Add(time.Minute), time.Minute, from},
		"control alone misses the range": {from + 1, old, time.Minute, from + 1},
	} {
		timelines := timeline.Chain{{Settled: 1}, {Settled: uint64(row.settled)}}
		if got := countLagFrom(row.checkpoint, from, timelines, row.sinceStart); got != row.want {
			t.Errorf("%s: the lag counts from %v, want %v", name, got, row.want)
		}
	}
}
