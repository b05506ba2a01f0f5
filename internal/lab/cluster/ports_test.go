package cluster

import "testing"

func TestNodesListenOutsideTheOutgoingPorts(t *testing.T) {
	for _, outgoing := range []portRange{outgoingPorts(), {32768, 60999}, {16384, 32767}, {16000, 65535}, {10000, 65535}, {1024, 60999}} {
		r := listeningPorts(outgoing)
		overlaps := r.low <= outgoing.high && outgoing.low <= r.high
		if overlaps && outgoing.high-outgoing.low < 60_000 || r.low < 1024 || r.high > 65535 {
			t.Errorf("with connections from %v, nodes listen on %v", outgoing, r)
		}
	}
}
