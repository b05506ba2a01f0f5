package sim

import (
	"flag"
	"testing"
)

var roomSeeds = flag.Uint64("room-seeds", 60, "how many seeds to run with disks that fill")

func TestWithFullDisks(t *testing.T) {
	reached := runSeeds(t, RunWithFullDisks, "room-seeds", *roomSeeds)
	if *roomSeeds >= 60 {
		expectReached(t, reached, "full disks", "commits", "snapshots", "splits", "merges")
	}
}
