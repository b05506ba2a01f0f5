package sim

import (
	"flag"
	"testing"
)

var partingSeeds = flag.Uint64("parting-seeds", 60, "how many seeds to run that aim at partings")

func TestWithPartings(t *testing.T) {
	reached := runSeeds(t, RunWithPartings, "parting-seeds", *partingSeeds)
	if *partingSeeds >= 60 {
		expectReached(t, reached, "partings", "plots: a parting is betrayed", "plots: restarts beside a dead store")
	}
}
