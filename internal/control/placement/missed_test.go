package placement

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestALiveStoreThatAllNodesOfAShardMissIsSlowAtOnce(t *testing.T) {
	capture := func(shard uint32, missed uint64) *pb.CaptureState {
		return &pb.CaptureState{Info: &pb.CaptureInfo{Shard: shard, Shards: 2}, Checkpoint: 10, MissedStore: missed}
	}
	for name, c := range map[string]struct {
		other     *pb.CaptureState
		watermark timestamp.TS
		slow      bool
	}{
		"both twins miss it":           {capture(0, 3), 11, true},
		"only another shard hears it":  {capture(1, 0), 11, true},
		"a twin hears it":              {capture(0, 0), 11, false},
		"a twin misses another":        {capture(0, 2), 11, false},
		"control has heard no more of": {capture(0, 3), 10, false},
	} {
		var j Judge
		now, by := time.Unix(1, 0), capture(0, 3)
		j.Observe(now, map[uint64]*pb.StoreStats{1: {}, 2: {}, 3: {}})
		if news := j.Miss(by, c.watermark, []*pb.CaptureState{by, c.other}, now); news != c.slow || j.Slow(3) != c.slow {
			t.Errorf("%s: news is %v, and slow is %v", name, news, j.Slow(3))
		}
	}
}
