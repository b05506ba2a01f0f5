package uplink

import (
	"context"
	"testing"
)

func TestOnlyANewClaimToBeTheOracleEndsTheStreamsToOtherNodes(t *testing.T) {
	l := &Link{controls: []*control{{}, {}, {}}}
	for _, c := range []struct {
		name   string
		node   int
		oracle bool
		ended  [3]bool
	}{
		{"the first oracle", 0, true, [3]bool{false, true, true}},
		{"its next notice leaves a relayed session alone", 0, true, [3]bool{}},
		{"a follower", 1, false, [3]bool{}},
		{"a successor to the frozen oracle", 1, true, [3]bool{true, false, true}},
		{"the old oracle wakes and repeats its claim", 0, true, [3]bool{}},
		{"it learns that it is deposed", 0, false, [3]bool{}},
		{"it is elected again", 0, true, [3]bool{false, true, true}},
	} {
		var ended [3]bool
		for i, node := range l.controls {
			ctx, cancel := context.WithCancel(t.Context())
			node.reign.add(ctx, func() { ended[i] = true; cancel() })
		}
		if l.hearOffice(l.controls[c.node], c.oracle); ended != c.ended {
			t.Errorf("%s: the streams that ended are %v, want %v", c.name, ended, c.ended)
		}
	}
}
