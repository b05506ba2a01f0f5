package replica

import (
	"testing"
	"time"
)

// restartAll restarts every store, as from copies of one moment, and holds their questions to control.
func (c *rig) restartAll() {
	c.run(time.Second)
	for _, n := range c.running() {
		n.restart()
		n.controlHeld = true
	}
	c.run(2 * time.Second)
}

func TestNoReplicaTakesPartBeforeControlHasItsStartAndThoseOfItsRecoveryPeers(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.restartAll()
	for _, n := range c.running() {
		if n.replica("k").rejoin.Rejoined || !n.host.Stats().Recording {
			t.Fatalf("store %d does not wait for control", n.id)
		}
	}
	c.nodes[1].controlHeld, c.nodes[2].controlHeld = false, false
	if c.put("k"); c.nodes[3].recordedStart != c.nodes[3].lastStart {
		t.Fatal("the range has gone on, on the word of a start that control does not have")
	}
}

// The second start of store 3 may be from a later disk than the first, which had vouched for the others.
func TestARecoveryPeerThatRestartsBeforeItIsOnRecordIsAskedAgain(t *testing.T) {
	t.Parallel()
	for _, heardFirst := range []bool{true, false} {
		c := newRig(t, 3)
		c.restartAll()
		peer := c.nodes[3]
		c.isolate(3)
		if peer.restart(); heardFirst {
			c.link(3, 1).cut, c.link(3, 2).cut = false, false
			c.run(time.Second)
		}
		c.nodes[1].controlHeld, c.nodes[2].controlHeld = false, false
		if c.run(2 * time.Second); c.nodes[1].replica("k").rejoin.Rejoined || c.nodes[2].replica("k").rejoin.Rejoined {
			t.Fatal("a replica has gone on, on the word of a start that control does not have")
		}
		c.heal()
		c.put("k")
	}
}

func TestAStartThatProvesNothingIsNotRecorded(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.run(time.Second)
	c.nodes[1].losePower(0)
	c.nodes[2].restart()
	c.nodes[3].restart()
	if c.run(2 * time.Second); c.nodes[2].recordedStart != 0 || c.nodes[3].recordedStart != 0 {
		t.Fatal("store 1 may yet refuse these disks, and their latest would then be shut out")
	}
}
