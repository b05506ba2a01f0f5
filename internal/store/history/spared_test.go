package history

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/scan"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAReadIsRefusedIfAnyOfItsKeysHasLostItsHistory(t *testing.T) {
	t.Parallel()
	s, spared, target := newStore(t, 2), span.Prefix([]byte("000/")), pb.NewStreamTarget(1, 0, 1)
	server := NewServer(s, func(f func()) { f() }, Config{
		Cluster: 1, Store: 1, Budget: scan.NewBudget(), Lineage: func() timeline.Lineage { return timeline.Lineage{} },
		Horizons: func() horizons.Map { return horizons.Sparing(50, []horizons.Hold{{Keys: span.Only(spared), From: 10}}) },
	})
	own, other := &pb.HistoryPart{Start: spared.Start, End: spared.End}, &pb.HistoryPart{Start: []byte("001/")}
	for _, c := range []struct {
		parts      []*pb.HistoryPart
		from, want uint64
	}{
		{[]*pb.HistoryPart{own}, 10, 0}, {[]*pb.HistoryPart{own}, 9, 10}, {[]*pb.HistoryPart{own, other}, 49, 50},
		{[]*pb.HistoryPart{{Start: spared.Start}}, 49, 50}, {[]*pb.HistoryPart{{}}, 50, 0},
	} {
		for _, kind := range []pb.HistoryRequest_Kind{pb.HistoryRequest_KIND_CHANGES, pb.HistoryRequest_KIND_SUM, pb.HistoryRequest_KIND_ROWS} {
			resp, err := server.Read(t.Context(), &pb.HistoryRequest{Target: target, Kind: kind, Parts: c.parts, From: c.from, Until: c.from})
			if s.must(err); resp.Horizon != c.want {
				t.Errorf("%v of %v from %d is told of the horizon %d, want %d", kind, c.parts, c.from, resp.Horizon, c.want)
			}
		}
	}
	for _, c := range []struct{ own, other, want uint64 }{{11, 51, 0}, {10, 51, 10}, {11, 50, 50}} {
		resp, err := server.Previous(t.Context(), &pb.PreviousRequest{Target: target, Keys: [][]byte{own.Start, other.Start}, Timestamps: []uint64{c.own, c.other}})
		if s.must(err); resp.Horizon != c.want {
			t.Errorf("the previous values at %d and %d are told of the horizon %d", c.own, c.other, resp.Horizon)
		}
	}
}
