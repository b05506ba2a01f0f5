package sinks

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The rules by which no restore lets a discarded version count. journal/the-cluster-keeps-the-discards.md has the reasons.
//
//  1. A sink stores an order here before its destination commits the discard, and follows every order that it finds here.
//  2. Only a destination's latest owner can add an order, so none appears for a version that a later owner has billed.
//  3. No period closes on a discard before every backup log has saved its order.
//  4. A new cluster vouches for the orders only if it has them from the end of such a log, and its parent could vouch for them.
//  5. Orders are never dropped without a trace. A destination that may need such orders is refused by the time of its last discard.

const (
	// maxOrderBytes, maxParts and maxLogs keep the record within one write of etcd.
	maxOrderBytes = 2 * pb.MaxSinkOrderBytes
	maxParts      = maxSinks
	maxLogs       = 64
)

// Own carries out the request of a destination's owner. Reports must have been read after r.
func Own(r *pb.SinkRecords, reports *pb.SinksRecord, req *pb.SinkOrdersRequest, now timestamp.TS) error {
	if _, may := Judge(reports, req.Run); !may {
		return pb.ErrSuperseded
	}
	next := proto.CloneOf(r)
	next.Revision++ // Even with no new order, so that an earlier owner's write which is under way fails, and is judged again.
	record, part := findPart(next, req)
	if record == nil {
		record = &pb.SinkRecord{Name: familyOf(req.Run.Name)}
		next.Sinks = append(next.Sinks, record)
	}
	if part == nil {
		part = &pb.SinkPart{Consumer: req.Run.Name, Origin: req.Origin}
	}
	record.Parts = append(slices.DeleteFunc(record.Parts, func(p *pb.SinkPart) bool { return p == part }), part)
	if req.ForgetUntil > part.ForgottenUntil {
		part.Orders, part.ForgottenUntil, part.Changed = nil, req.ForgetUntil, next.Revision
	}
	part.KnownUntil = max(part.KnownUntil, uint64(now))
	if add(record, part, req.Add, now) {
		part.Changed = next.Revision
	}
	if err := makeRoom(next, reports, record, part); err != nil {
		return err
	}
	r.Sinks, r.Revision = next.Sinks, next.Revision
	return nil
}

func familyOf(consumer string) string {
	family, _, _ := strings.Cut(consumer, ".")
	return family
}

func findPart(r *pb.SinkRecords, req *pb.SinkOrdersRequest) (*pb.SinkRecord, *pb.SinkPart) {
	record := findRecord(r, req.Run.Name)
	for _, part := range record.GetParts() {
		if part.Consumer == req.Run.Name && part.Origin == req.Origin {
			return record, part
		}
	}
	return record, nil
}

// add numbers the orders that are new, and reports whether there were any. It copies only the fields that this version has checked.
func add(record *pb.SinkRecord, part *pb.SinkPart, orders []*pb.SinkOrder, now timestamp.TS) bool {
	type discard struct {
		key string
		ts  uint64
		row bool
	}
	had, known := len(part.Orders), map[discard]bool{}
	for i, o := range slices.Concat(part.Orders, orders) {
		d := o.GetDiscard()
		id := discard{string(d.GetKey()), d.GetTs(), d.GetRow()}
		if i >= had && !known[id] {
			record.Numbered++
			kind := &pb.SinkOrder_Discard{Discard: &pb.SinkDiscard{Key: bytes.Clone(d.Key), Ts: d.Ts, Row: d.Row}}
			part.Orders = append(part.Orders, &pb.SinkOrder{Number: record.Numbered, Ordered: uint64(now), Kind: kind})
		}
		known[id] = true
	}
	return len(part.Orders) > had
}

// HasAll reports whether a request would leave the orders as they are.
func HasAll(r *pb.SinkRecords, req *pb.SinkOrdersRequest) bool {
	_, part := findPart(r, req)
	return req.ForgetUntil <= part.GetForgottenUntil() && !add(&pb.SinkRecord{}, &pb.SinkPart{Orders: slices.Clone(part.GetOrders())}, req.Add, 0)
}

// sizeOf counts the parts of some sinks, and the bytes of their orders.
func sizeOf(sinks ...*pb.SinkRecord) (parts, orderBytes int) {
	for _, s := range sinks {
		parts += len(s.Parts)
		for _, part := range s.Parts {
			for _, o := range part.Orders {
				orderBytes += o.Bytes()
			}
		}
	}
	return parts, orderBytes
}

// makeRoom brings r within its limits, by dropping the oldest parts whose names have been deleted or have passed to other destinations.
func makeRoom(r *pb.SinkRecords, reports *pb.SinksRecord, own *pb.SinkRecord, kept *pb.SinkPart) error {
	for {
		parts, all := sizeOf(r.Sinks...)
		_, ofOwn := sizeOf(own)
		among := r.Sinks
		if ofOwn > pb.MaxSinkOrderBytes {
			among = []*pb.SinkRecord{own}
		} else if all <= maxOrderBytes && parts <= maxParts {
			r.Sinks = slices.DeleteFunc(r.Sinks, isEmpty)
			return nil
		}
		var from *pb.SinkRecord
		var oldest *pb.SinkPart
		for _, s := range among {
			for i, part := range s.Parts {
				retired := !Has(reports, part.Consumer) || slices.ContainsFunc(s.Parts[i+1:], func(later *pb.SinkPart) bool { return later.Consumer == part.Consumer })
				if retired && part != kept && (oldest == nil || part.KnownUntil < oldest.KnownUntil) {
					from, oldest = s, part
				}
			}
		}
		if oldest == nil {
			return fmt.Errorf("%w: it keeps %d KiB for one sink, and %d KiB for all", pb.ErrRecordFull, pb.MaxSinkOrderBytes>>10, maxOrderBytes>>10)
		}
		from.Parts = slices.DeleteFunc(from.Parts, func(p *pb.SinkPart) bool { return p == oldest })
	}
}

// Orders answers a request, once any change has been made.
func Orders(r *pb.SinkRecords, req *pb.SinkOrdersRequest) *pb.SinkOrdersResponse {
	_, part := findPart(r, req)
	resp := &pb.SinkOrdersResponse{Part: proto.CloneOf(part)}
	if req.Brief && part != nil {
		resp.Part.Orders = nil
	}
	for _, log := range r.Logs {
		if log.Saved < part.GetChanged() {
			resp.UnsavedIn = append(resp.UnsavedIn, log.Name)
		}
	}
	return resp
}

// NoteLog records how far a log has saved r. Nothing waits for a new log on account of earlier orders, since its location
// vouches for nothing until it has those.
func NoteLog(r *pb.SinkRecords, req *pb.SaveSinkRecordsRequest) error {
	switch i := slices.IndexFunc(r.Logs, func(l *pb.SinkRecordLog) bool { return l.Name == req.Log }); {
	case i >= 0:
		r.Logs[i].Saved = max(r.Logs[i].Saved, min(req.GetSaved(), r.Revision))
	case len(r.Logs) >= maxLogs:
		return fmt.Errorf("control keeps track of at most %d backup logs; forget one with `rangefeed consumer delete`", maxLogs)
	default:
		r.Logs = append(r.Logs, &pb.SinkRecordLog{Name: req.Log, Saved: r.Revision})
	}
	return nil
}

// HasLog reports whether ledgers may wait for a log. One that was deleted just before it stopped may have no consumer and no report.
func HasLog(r *pb.SinkRecords, name string) bool {
	return slices.ContainsFunc(r.Logs, func(l *pb.SinkRecordLog) bool { return l.Name == name })
}

// ForgetLog ends the wait for a log whose name is being deleted.
func ForgetLog(r *pb.SinkRecords, name string) {
	r.Logs = slices.DeleteFunc(r.Logs, func(l *pb.SinkRecordLog) bool { return l.Name == name })
}

// CarryRecords returns r as a backup location keeps it. The cluster may lack what sinks have done up to unknownUntil.
func CarryRecords(r *pb.SinkRecords, reports *pb.SinksRecord, unknownUntil, now timestamp.TS) *pb.CarriedSinkRecords {
	carried := proto.CloneOf(r)
	carried.Logs = nil
	for _, s := range carried.Sinks {
		for _, part := range s.Parts {
			part.Whole = part.KnownUntil >= max(uint64(unknownUntil), lastDiscard(reports, part.Consumer))
		}
	}
	return &pb.CarriedSinkRecords{Records: carried, Revision: r.Revision, AsOf: uint64(now)}
}

func lastDiscard(reports *pb.SinksRecord, name string) (ts uint64) {
	if i, found := search(reports, name); found {
		ts = reports.Sinks[i].Report.GetDiscarded()
	}
	for _, deleted := range reports.Deleted {
		if deleted.Name == name {
			ts = max(ts, deleted.GetDiscarded())
		}
	}
	return ts
}

// InheritRecords puts what a parent has carried in the place of the new cluster's own.
func InheritRecords(r *pb.SinkRecords, parent *pb.CarriedSinkRecords, now timestamp.TS) {
	inherited := proto.CloneOf(cmp.Or(parent.GetRecords(), &pb.SinkRecords{}))
	r.Sinks, r.Ledgers, r.Revision = inherited.Sinks, inherited.Ledgers, r.Revision+1
	for _, s := range r.Sinks {
		for _, part := range s.Parts {
			// Among forgotten discards, a destination could not find one whose order the log had yet to save.
			if part.Whole && parent.IsLast() && part.ForgottenUntil == 0 {
				part.KnownUntil = max(part.KnownUntil, uint64(now))
			}
			part.Whole, part.Changed = false, 0
		}
	}
}
