//go:build integration

package sim

import (
	"fmt"
	"testing"
)

func TestAnOverloadEndsWithItsCauseOnOtherSeeds(t *testing.T) {
	for seed := uint64(2); seed <= 7; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { testOverloads(t, seed, *surgeSeconds) })
	}
}

func TestALongOverloadEndsWithItsCause(t *testing.T) {
	testOverloads(t, 1, 20)
}
