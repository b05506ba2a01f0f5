package sinks

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A sink's record has what its last owner runs with, and whether an admin has paused it. No answer of a destination depends on either.

// maxDefinitionBytes, for all sinks, keeps the record within one write of etcd.
const maxDefinitionBytes = 192 << 10

func findRecord(r *pb.SinkRecords, consumer string) *pb.SinkRecord {
	for _, s := range r.Sinks {
		if s.Name == familyOf(consumer) {
			return s
		}
	}
	return nil
}

// isEmpty reports whether a record says nothing.
func isEmpty(s *pb.SinkRecord) bool {
	return len(s.Parts)+len(s.Reloads) == 0 && s.Paused == 0 && s.Definition == nil
}

// edit changes a sink's record, and counts a revision if that makes a difference.
func edit(r *pb.SinkRecords, name string, change func(*pb.SinkRecord)) {
	s := findRecord(r, name)
	if s == nil {
		s = &pb.SinkRecord{Name: familyOf(name)}
		r.Sinks = append(r.Sinks, s)
	}
	was := proto.CloneOf(s)
	if change(s); !proto.Equal(s, was) {
		r.Revision++
	}
	r.Sinks = slices.DeleteFunc(r.Sinks, isEmpty)
}

// PausedAt returns when the sink of a consumer was paused, or 0.
func PausedAt(r *pb.SinkRecords, consumer string) uint64 { return findRecord(r, consumer).GetPaused() }

// Define keeps what a sink's latest owner runs with. Where there is no room, it drops those of deleted sinks, and then keeps only the settings.
func Define(r *pb.SinkRecords, reports *pb.SinksRecord, req *pb.AttendSinkRequest, now timestamp.TS) {
	if _, may := Judge(reports, req.Run); !may || !Has(reports, req.Run.Name) {
		return
	}
	given := req.Definition
	next := &pb.SinkDefinition{Settings: shorten(printable(given.Settings)), Tables: map[string]string{}, Columns: map[string]string{}}
	for name, text := range given.Tables {
		next.Tables[printable(name)] = printable(text)
	}
	for name, text := range given.Columns {
		next.Columns[printable(name)] = printable(text)
	}
	var size int
	for _, other := range slices.Clone(r.Sinks) {
		if !isReported(reports, other.Name) {
			edit(r, other.Name, func(s *pb.SinkRecord) { s.Definition = nil })
		} else if other.Name != familyOf(req.Run.Name) {
			size += proto.Size(other.Definition)
		}
	}
	if size+proto.Size(next) > maxDefinitionBytes {
		next.Tables, next.Columns = nil, nil
	}
	edit(r, req.Run.Name, func(s *pb.SinkRecord) {
		if s.OrdersFrom = min(req.OrdersFrom, uint64(now)); size+proto.Size(next) > maxDefinitionBytes {
			s.Definition = nil
		} else if !proto.Equal(s.Definition, next) {
			s.Definition, s.Revision, s.Defined = next, s.Revision+1, uint64(now)
		}
	})
}

// isReported reports whether a sink, or any partition of it, has a line in status.
func isReported(reports *pb.SinksRecord, sink string) bool {
	return Has(reports, sink) || familySize(reports, sink) > 0
}

// Manage carries out an admin's order.
func Manage(r *pb.SinkRecords, reports *pb.SinksRecord, req *pb.ManageSinksRequest, now timestamp.TS) error {
	switch req.Order {
	case pb.ManageSinksRequest_ORDER_PAUSE:
		if !isReported(reports, req.Name) && PausedAt(r, req.Name) == 0 {
			return fmt.Errorf("there is no sink named %q; `rangefeed sink list` shows those that there are", req.Name)
		}
		edit(r, req.Name, func(s *pb.SinkRecord) { s.Paused = cmp.Or(s.Paused, uint64(now)) })
	case pb.ManageSinksRequest_ORDER_RESUME:
		edit(r, req.Name, func(s *pb.SinkRecord) { s.Paused = 0 })
	case pb.ManageSinksRequest_ORDER_RELOAD:
		return orderReload(r, reports, req.Name, req.Reload, now)
	case pb.ManageSinksRequest_ORDER_FORGET:
		edit(r, req.Name, forgetReloads)
		edit(r, req.Name, func(s *pb.SinkRecord) {
			s.Paused, s.Definition, s.Revision, s.Defined, s.OrdersFrom = 0, nil, 0, 0, uint64(now)
		})
	}
	return nil
}

// DescribeRecords returns the sink of a name, or all if that is empty. One that has been deleted is left out, though its discards and receipts stay.
func DescribeRecords(r *pb.SinkRecords, reports *pb.SinksRecord, holds []*pb.Hold, name string, now timestamp.TS) adminapi.SinkRecords {
	all := map[string]*adminapi.SinkRecord{}
	add := func(sink string) *adminapi.SinkRecord {
		if all[sink] == nil {
			s := findRecord(r, sink)
			all[sink] = &adminapi.SinkRecord{
				Name: sink, Paused: timestamp.TS(s.GetPaused()), Revision: s.GetRevision(), Defined: timestamp.TS(s.GetDefined()),
				Settings: s.GetDefinition().GetSettings(), Tables: s.GetDefinition().GetTables(), Columns: s.GetDefinition().GetColumns(),
				LastReceipt: timestamp.TS(latestReceipt(lastLedger(r, sink))), Partitions: []adminapi.Sink{}, Consumers: []adminapi.Consumer{},
			}
			all[sink].Reloads = describeReloads(s)
			for _, part := range s.GetParts() {
				all[sink].Discards += len(part.Orders)
			}
		}
		return all[sink]
	}
	lines, consumers := Describe(reports, holds, now)
	for _, line := range lines {
		s := add(familyOf(line.Name))
		s.Partitions = append(s.Partitions, line)
	}
	for _, s := range all { // Partition 10 comes after 9.
		slices.SortStableFunc(s.Partitions, func(a, b adminapi.Sink) int { return cmp.Compare(len(a.Name), len(b.Name)) })
	}
	for _, s := range r.Sinks {
		if s.Paused != 0 {
			add(s.Name)
		}
	}
	for _, c := range consumers {
		// A reader may have a name that begins as the sink's does.
		if s := all[familyOf(c.Name)]; s != nil && (c.Sink != "" || formerPlace.MatchString(c.Name)) {
			s.Consumers = append(s.Consumers, c)
		}
	}
	described := adminapi.SinkRecords{Now: now, Sinks: []adminapi.SinkRecord{}}
	for _, sink := range slices.Sorted(maps.Keys(all)) {
		if name == "" || name == sink {
			described.Sinks = append(described.Sinks, *all[sink])
		}
	}
	return described
}

// formerPlace matches the hold that is kept for a place which a destination has left.
var formerPlace = regexp.MustCompile(`\.at-[0-9a-f]+$`)
