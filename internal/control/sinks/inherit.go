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
func Inherit(r *pb.SinksRecord, parent *pb.ArchiveOrigin, now timestamp.TS) {
	r.Inherited, r.Deleted = proto.CloneOf(parent.Lengths), proto.CloneOf(parent.Carried).GetDeleted()
	for _, e := range parent.Carried.GetSinks() {
		forgetInherited(r, e.Report.Name)
		e = proto.CloneOf(e)
		e.Report.Started = min(e.Report.Started, uint64(now)) // The parent's clocks may be ahead, and must supersede no later process.
		if i, found := search(r, e.Report.Name); found {
			r.Sinks[i] = e
		} else {
			r.Sinks = slices.Insert(r.Sinks, i, e)
		}
	}
}

// Lengths returns what a descendant must know to refuse a destination that has been set back.
func Lengths(r *pb.SinksRecord) *pb.SinkLengths {
	all := &pb.SinkLengths{Sinks: slices.Clone(r.GetInherited().GetSinks())}
	for _, e := range r.GetSinks() {
		if e.Report.GetLength() > 0 {
			all.Sinks = append(all.Sinks, &pb.SinkLength{Name: e.Report.Name, Destination: e.Report.Destination, Length: e.Report.GetLength()})
		}
	}
	return all
}

// inheritedLength returns how long an ancestor knew a report's destination to be, or 0.
func inheritedLength(r *pb.SinksRecord, report *pb.SinkReport) uint64 {
	for _, known := range r.GetInherited().GetSinks() {
		if known.Name == report.Name && (known.Destination == report.Destination || known.Destination == report.Formerly) {
			return known.Length
		}
	}
	return 0
}

func forgetInherited(r *pb.SinksRecord, name string) {
	if r.Inherited != nil {
		r.Inherited.Sinks = slices.DeleteFunc(r.Inherited.Sinks, func(known *pb.SinkLength) bool { return known.Name == name })
	}
}

// CheckPassedOn refuses the report of a new commit or discard once the demotion at final has passed the record on. The promoted
// cluster takes what it was given for complete. A sink shows no commit, and closes no period, until control has its report.
func CheckPassedOn(r *pb.SinksRecord, report *pb.SinkReport, final timestamp.TS) error {
	if r.PassedOn != uint64(final) {
		return nil
	}
	var last *pb.SinkReport
	if i, found := search(r, report.Name); found {
		last = r.Sinks[i].Report
	}
	// A length is even while its commit is under way, and one more once that has succeeded.
	commits := report.GetLength() > last.GetLength()|1 || report.Commit != nil && report.Commit.Id != last.GetCommit().GetId()
	if report.GetDiscarded() > last.GetDiscarded() || report.Process != "" && commits {
		return pb.ErrPassedOn
	}
	return nil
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
	return fmt.Errorf("%w, or may be: the cluster has been restored or recovered, and does not know what its sink had committed before %d", pb.ErrRecordsLost, uint64(unknownUntil)+1)
}
