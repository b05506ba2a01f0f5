package archive

import (
	"cmp"
	"slices"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// SinkRecords are the orders that control keeps for the sinks. The sink uses this name.
type SinkRecords = pb.CarriedSinkRecords

// sinkRecords returns the latest that the backups and segments have of the sinks' orders, or nil. A restore takes those whatever time
// it goes back to, since a version from before that time may have been discarded after it.
func (c Contents) sinkRecords() (latest *pb.CarriedSinkRecords) {
	var all []*pb.CarriedSinkRecords
	for _, b := range c.Backups {
		all = append(all, b.Manifest.GetOrigin().GetSinkRecords())
	}
	for _, l := range c.Logs {
		for _, s := range l.segments[0] {
			all = append(all, s.SinkRecords)
		}
	}
	slices.SortStableFunc(all, func(a, b *pb.CarriedSinkRecords) int { return cmp.Compare(a.GetAsOf(), b.GetAsOf()) })
	for _, next := range all {
		latest = latest.Merge(next)
	}
	return latest
}

// sinkRecordsAfter is sinkRecords for a restore from a backup. Damage may hide a later segment than those that can be read.
func (c Contents) sinkRecordsAfter(backup timestamp.TS) *pb.CarriedSinkRecords {
	if end, _ := c.cover(backup, timestamp.Max); c.obstacle(end) != nil {
		return c.sinkRecords().Unawaited()
	}
	return c.sinkRecords()
}
