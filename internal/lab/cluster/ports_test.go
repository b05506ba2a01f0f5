package cluster

import (
	"errors"
	"testing"
)

func TestNodesListenOutsideTheOutgoingPorts(t *testing.T) {
	for _, outgoing := range []portRange{outgoingPorts(), {32768, 60999}, {16384, 32767}, {16000, 65535}, {10000, 65535}, {1024, 60999}} {
		r := listeningPorts(outgoing)
		overlaps := r.low <= outgoing.high && outgoing.low <= r.high
		if overlaps && outgoing.high-outgoing.low < 60_000 || r.low < 1024 || r.high > 65535 {
			t.Errorf("with connections from %v, nodes listen on %v", outgoing, r)
		}
	}
}

func TestAKeptAddressGoesOnlyToItsOwnCluster(t *testing.T) {
	cfg := Config{Dir: t.TempDir()}
	c, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	release, err := KeepAddresses(cfg.Dir)
	if err = errors.Join(err, c.Close()); err != nil {
		t.Fatal(err)
	}
	defer release()
	for _, n := range c.Nodes() {
		if new(portBook).claimNew(n.Listen) == nil {
			t.Errorf("another cluster took the address of %s", n.Name)
		}
	}
	if c, err = New(cfg); err != nil {
		t.Fatal(err)
	}
	defer c.Close()
}
