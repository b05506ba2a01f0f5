package sinks

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// maxReloads are kept for each sink, and maxReloadBytes for all. With the record's other limits, that fits one write of etcd.
	maxReloads     = 128
	maxReloadBytes = 128 << 10
	// maxFinishers bounds the partitions that one order lists.
	maxFinishers = 1024
)

// Reloads returns the orders of a consumer's sink, oldest first.
func Reloads(r *pb.SinkRecords, consumer string) []*pb.SinkReload {
	return findRecord(r, consumer).GetReloads()
}

// presentReloads leaves out those of an earlier destination under the sink's name.
func presentReloads(s *pb.SinkRecord) []*pb.SinkReload {
	return slices.DeleteFunc(slices.Clone(s.GetReloads()), func(o *pb.SinkReload) bool { return !o.IsFor(s.OrdersFrom) })
}

// orderReload takes an admin's order.
func orderReload(r *pb.SinkRecords, reports *pb.SinksRecord, name string, o *pb.SinkReload, now timestamp.TS) error {
	earlier := Reloads(r, name)
	switch tables := findRecord(r, name).GetDefinition().GetTables(); {
	case !isReported(reports, name):
		return fmt.Errorf("there is no sink named %q; `rangefeed sink list` shows those that there are", name)
	case len(tables) > 0 && tables[o.Table] == "":
		return fmt.Errorf("the sink has no table %q; `rangefeed sink show %s` lists its tables", o.Table, name)
	case slices.ContainsFunc(presentReloads(findRecord(r, name)), func(e *pb.SinkReload) bool { return e.Table == o.Table && e.Retire }):
		if o.Retire {
			return nil
		}
		return fmt.Errorf("the table %s has been retired", o.Table)
	}
	order := &pb.SinkReload{Ordered: uint64(now), Table: o.Table, Prefix: o.Prefix, Rules: o.Rules, Retire: o.Retire}
	if len(earlier) > 0 {
		order.Ordered = max(order.Ordered, earlier[len(earlier)-1].Ordered+1)
	}
	return addReload(r, reports, name, order)
}

// addReload replaces any order of the same time. It makes room by forgetting the orders of deleted sinks, and then some of this sink's.
func addReload(r *pb.SinkRecords, reports *pb.SinksRecord, name string, o *pb.SinkReload) error {
	own := append(slices.DeleteFunc(slices.Clone(Reloads(r, name)), func(same *pb.SinkReload) bool { return same.Ordered == o.Ordered }), o)
	slices.SortFunc(own, func(a, b *pb.SinkReload) int { return cmp.Compare(a.Ordered, b.Ordered) })
	size := func(orders []*pb.SinkReload) int { return proto.Size(&pb.SinkRecord{Reloads: orders}) }
	var living, deleted int
	for _, other := range r.Sinks {
		if !isReported(reports, other.Name) {
			deleted += size(other.Reloads)
		} else if other.Name != familyOf(name) {
			living += size(other.Reloads)
		}
	}
	for len(own) > maxReloads || living+size(own) > maxReloadBytes {
		var forgot bool
		if own, forgot = forgetOneReload(own, o, max(familySize(reports, name), 1)); !forgot {
			return fmt.Errorf("%w: it keeps %d orders to reload for each sink, and %d KiB for all; let the sink finish those that it has, or reload the whole table, "+
				"or free the orders of another sink with `rangefeed sink delete`", pb.ErrRecordFull, maxReloads, maxReloadBytes>>10)
		}
	}
	for _, other := range slices.Clone(r.Sinks) {
		if living+deleted+size(own) > maxReloadBytes && !isReported(reports, other.Name) {
			edit(r, other.Name, func(s *pb.SinkRecord) { s.Reloads = nil })
		}
	}
	edit(r, name, func(s *pb.SinkRecord) { s.Reloads = own })
	return nil
}

// forgetOneReload never forgets an order that is still to be carried out. Mends go first, since a restored ledger must repeat
// the others. One that has been billed leaves its mark on the next, so that a ledger from before it is refused.
func forgetOneReload(all []*pb.SinkReload, added *pb.SinkReload, partitions int) (_ []*pb.SinkReload, forgot bool) {
	next := func(i int, counts func(*pb.SinkReload) bool) int {
		return slices.IndexFunc(all, func(later *pb.SinkReload) bool {
			return later.Table == all[i].Table && later.Ordered > all[i].Ordered && counts(later)
		})
	}
	var mendsWait bool
	for _, wantsMend := range []bool{true, false} {
		for i, o := range all {
			if isMend := o.At == 0 && o.Rules == nil && !o.Retire; o == added || isMend != wantsMend || !isMend && mendsWait {
				continue
			}
			if o.At != 0 {
				if heir := next(i, func(later *pb.SinkReload) bool { return later.At != 0 }); heir >= 0 {
					all[heir] = proto.CloneOf(all[heir]) // The caller may yet fail.
					all[heir].Follows = max(all[heir].Follows, o.Ordered)
					return slices.Delete(all, i, i+1), true
				}
				continue
			}
			done := len(o.FinishedBy) >= partitions
			if next(i, func(later *pb.SinkReload) bool { return done || later.Covers(o) }) >= 0 {
				return slices.Delete(all, i, i+1), true
			}
			mendsWait = mendsWait || wantsMend && !done
		}
	}
	return all, false
}

// NoteReloads takes what a sink's latest owner says of its orders. An order's time is never replaced. One that
// has a time is added if it is not there, since the cluster may have been restored.
func NoteReloads(r *pb.SinkRecords, reports *pb.SinksRecord, req *pb.AttendSinkRequest) {
	if _, may := Judge(reports, req.Run); !may || !Has(reports, req.Run.Name) {
		return
	}
	for _, said := range req.Reloads {
		isSame := func(o *pb.SinkReload) bool { return o.Ordered == said.Ordered }
		if all := Reloads(r, req.Run.Name); said.At != 0 && !slices.ContainsFunc(all, func(o *pb.SinkReload) bool { return isSame(o) && (o.At != 0 || said.Replaces == nil) }) {
			order := &pb.SinkReload{Ordered: said.Ordered, Table: said.Table, Prefix: said.Prefix, Rules: said.Rules, Retire: said.Retire}
			if i := slices.IndexFunc(all, isSame); i >= 0 {
				order = proto.CloneOf(all[i])
			}
			order.Replaces = said.Replaces
			_ = addReload(r, reports, req.Run.Name, order) // The sink sees that it is missing. One that is there then lacks only what it replaces.
		}
		edit(r, req.Run.Name, func(s *pb.SinkRecord) {
			if i := slices.IndexFunc(s.Reloads, isSame); i >= 0 {
				o := s.Reloads[i]
				all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(o.FinishedBy, said.FinishedBy))))
				if o.FinishedBy = all[:min(len(all), maxFinishers)]; o.At == 0 {
					o.At, o.Fingerprint = said.At, fmt.Sprintf("%.16s", said.Fingerprint)
					o.FirstCreated, o.LastCreated = said.FirstCreated, said.LastCreated
				}
			}
		})
	}
}

// forgetReloads keeps those that a backup of a ledger would have to repeat.
func forgetReloads(s *pb.SinkRecord) {
	s.Reloads = slices.DeleteFunc(s.Reloads, func(o *pb.SinkReload) bool { return o.At == 0 })
}

func describeReloads(s *pb.SinkRecord) (all []adminapi.SinkReload) {
	for _, o := range presentReloads(s) {
		all = append(all, adminapi.SinkReloadOf(o))
	}
	return all
}
