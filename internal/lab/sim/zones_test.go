package sim

import (
	"flag"
	"testing"
)

var zoneSeeds = flag.Uint64("zone-seeds", 60, "how many seeds to run with faults that take a zone")

func TestWithLostZones(t *testing.T) {
	reached := runSeeds(t, RunWithLostZones, "zone-seeds", *zoneSeeds)
	if *zoneSeeds >= 60 {
		expectReached(t, reached, "commits", "zones: killed", "zones: frozen", "zones: slow", "zones: cut off", "zones: unheard", "zones: deaf")
	}
}
