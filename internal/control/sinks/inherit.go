package sinks

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Carry returns the entries as another cluster takes them over. Errors and counts of deletions stay behind,
// and so do the sinks of the backup's log, since a location belongs to one cluster.
func Carry(r *pb.SinksRecord) []*pb.SinkEntry {
	entries := slices.DeleteFunc(proto.CloneOf(r).GetSinks(), func(e *pb.SinkEntry) bool { return e.Report.Kind == "backup" })
	for _, e := range entries {
		e.Report.Error, e.Report.Deletions, e.ErrorAt = "", nil, 0
	}
	return entries
}

// Inherit takes over what a parent has carried, in place of any entries with the same names.
func Inherit(r *pb.SinksRecord, carried []*pb.SinkEntry, now timestamp.TS) {
	for _, e := range carried {
		e = proto.CloneOf(e)
		e.Report.Started = min(e.Report.Started, uint64(now)) // The parent's clocks may be ahead, and must supersede no later process.
		if i, found := search(r, e.Report.Name); found {
			r.Sinks[i] = e
		} else {
			r.Sinks = slices.Insert(r.Sinks, i, e)
		}
	}
}

// RecordAfter is Record for a record that may lack the reports up to unknownUntil. It cannot vouch for
// a destination that has had no new owner since then, and so refuses the questions about one.
func RecordAfter(r *pb.SinksRecord, report *pb.SinkReport, unknownUntil, now timestamp.TS) error {
	if report.Owned == nil || unknownUntil == 0 || *report.Owned > uint64(unknownUntil) {
		return Record(r, report, now)
	}
	lacksDiscards := report.Discarded != nil && *report.Discarded < uint64(unknownUntil)
	if !lacksDiscards && report.Length == nil {
		return Record(r, report, now)
	}
	err := Record(proto.CloneOf(r), report, now)
	if errors.Is(err, pb.ErrDiscardsLost) {
		if i, _ := search(r, report.Name); r.Sinks[i].Report.GetDiscarded() < uint64(unknownUntil) {
			err = nil // The time that it names would not be enough.
		}
	}
	switch {
	case err != nil:
		return err
	case lacksDiscards:
		return fmt.Errorf("%w, or may be: the cluster has been restored or recovered, and does not know which its sink had stored by %d", pb.ErrDiscardsLost, uint64(unknownUntil))
	}
	return pb.ErrRecordsLost
}
