package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestOnlyARangesOwnLeaderVouchesForItsPresentKeys(t *testing.T) {
	d := directory.New()
	for i, bounds := range [][2]string{{"", "b"}, {"b", "c"}, {"c", "d"}, {"d", "e"}, {"f", ""}} { // No range has "e".
		d.Report(&pb.RangeState{Leader: 1, Term: 1, Range: &pb.Range{
			Id: uint64(i + 1), Version: 7, ConfVersion: 1, Start: []byte(bounds[0]), End: []byte(bounds[1]),
			Voters: []uint64{pb.ReplicaID(1, 1), pb.ReplicaID(1, 2), pb.ReplicaID(1, 3)},
		}}, time.Time{})
	}
	missed := []span.Span{{}}
	for _, roll := range []struct {
		name        string
		leader, old []uint64
		want        string
	}{
		{"an old version and a deposed leader", []uint64{1, 7, 2, 6, 4, 7}, []uint64{3, 7}, "b-d e- "},
		{"a later roll adds to the first", []uint64{3, 7, 5, 7}, nil, "b-c e-f "},
		{"a hole stays", []uint64{2, 7}, nil, "e-f "},
	} {
		missed = stillMissed(d, missed, map[uint64]*pb.RollResponse{1: {Whole: roll.leader}, 2: {Whole: roll.old}})
		got := ""
		for _, sp := range missed {
			got += fmt.Sprintf("%s-%s ", sp.Start, sp.End)
		}
		if got != roll.want {
			t.Errorf("%s: missed %q, want %q", roll.name, got, roll.want)
		}
	}
}
