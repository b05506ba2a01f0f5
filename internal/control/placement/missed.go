package placement

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Miss follows a capture node's report that one silent store holds its checkpoint. Every feed of the shard then waits, unless
// another of its nodes is better off, so the store is slow at once. Its watermark, as control has it, must show that it is
// alive, since the peers of a dead one need no order. Miss takes the capture nodes that are up, and reports whether that is news.
func (j *Judge) Miss(by *pb.CaptureState, watermark timestamp.TS, captures []*pb.CaptureState, now time.Time) bool {
	for _, c := range captures {
		twin := c.GetInfo().GetShard() == by.GetInfo().GetShard() && c.GetInfo().GetShards() == by.GetInfo().GetShards()
		if twin && (c.MissedStore != by.MissedStore || timestamp.TS(c.Checkpoint) >= watermark) {
			return false
		}
	}
	return j.markFor(by.MissedStore, "its silence held the checkpoint of some shard", now)
}
