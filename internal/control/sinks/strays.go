package sinks

import (
	"fmt"
	"slices"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// DropStrays follows a report from a partition that has a destination. It forgets the starts of that sink which were
// refused a while ago for having another number of partitions. No process will ever report under those names again.
func DropStrays(r *pb.SinksRecord, records *pb.SinkRecords, report *pb.SinkReport, now timestamp.TS) {
	var partitions int
	_, err := fmt.Sscanf(findRecord(records, report.Name).GetDefinition().GetSettings(), "partitions=%d", &partitions)
	sink := familyOf(report.Name)
	isPartition := func(name string) bool {
		var index int
		_, err := fmt.Sscanf(name[len(sink):], ".%d", &index)
		return name == sink && partitions == 1 || err == nil && partitions > 1 && index < partitions
	}
	if err != nil || report.State != pb.SinkRunning || report.Process == "" || !isPartition(report.Name) {
		return
	}
	r.Sinks = slices.DeleteFunc(r.Sinks, func(e *pb.SinkEntry) bool {
		neverBegan := e.Report.Destination == "" && !e.Report.HasProgress() && now.Sub(timestamp.TS(e.Heard)) > silentAfter
		return neverBegan && familyOf(e.Report.Name) == sink && !isPartition(e.Report.Name)
	})
}
