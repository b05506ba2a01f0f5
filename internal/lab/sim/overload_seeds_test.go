//go:build integration

package sim

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

func TestAnOverloadEndsWithItsCauseOnOtherSeeds(t *testing.T) {
	for seed := uint64(2); seed <= 7; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { testOverloads(t, seed, *surgeSeconds) })
	}
}

func TestALongOverloadEndsWithItsCause(t *testing.T) {
	if knownbug.Expected(t, "An overload can hold the checkpoint for over two seconds") {
		return
	}
	testOverloads(t, 1, 20)
}
