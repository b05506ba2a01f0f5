package sim

import (
	"flag"
	"testing"
)

var absenceSeeds = flag.Uint64("absence-seeds", 150, "how many seeds to run with stores that catch up by deltas")

func TestWithAbsences(t *testing.T) {
	reached := runSeeds(t, RunWithAbsences, "absence-seeds", *absenceSeeds)
	if *absenceSeeds >= 150 {
		expectReached(t, reached, "deltas compared with whole ranges", "splits", "merges", "garbage bytes", "old disks", "crashes of every store", "pebble: ingestions")
	}
}
