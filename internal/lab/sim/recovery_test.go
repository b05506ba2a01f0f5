package sim

import (
	"flag"
	"testing"
)

var recoverySeeds = flag.Uint64("recovery-seeds", 120, "how many seeds lose quorums, and recover them")

func TestRangesThatLoseTheirQuorumsAreRecovered(t *testing.T) {
	reached := runSeeds(t, RunRecovery, "recovery-seeds", *recoverySeeds)
	for _, what := range []string{"gaps without a copy", "gaps from a whole replica", "outdated replicas", "versions lost", "interruptions"} {
		n := reached["recovery: "+what]
		if t.Logf("%8d %s", n, what); n == 0 && *recoverySeeds >= 120 {
			t.Errorf("no seed reached %q", what)
		}
	}
}

// In this seed the only survivor is a deposed leader, and one of its voters has left a store that is still up.
func TestADeposedLeaderDoesNotHideAGap(t *testing.T) {
	if result := RunRecovery(205, nil); result.Err != nil {
		t.Error(result.Err)
	}
}

// In this seed a store tells a restarted replica of a move that only its own log has. It is then lost, and so is the move's target.
func TestAMoveThatOnlyALostStoreHadHoldsNoRange(t *testing.T) {
	if result := RunRecovery(5713, nil); result.Err != nil {
		t.Error(result.Err)
	}
}
