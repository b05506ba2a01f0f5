package sinks

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A ledger's receipts only grow at their end, so nobody can replace that of a closed period. The older ones are folded into
// blocks, and the ledger keeps copies of them, which a block's digest proves. See journal/receipts-for-closed-periods.md.

const (
	// maxBlocks are fifteen years of hourly periods.
	maxBlocks = 1024
	// maxReceiptBytes, for all ledgers, keeps the record within one write of etcd.
	maxReceiptBytes = 384 << 10
	// maxCoverageBytes, for one ledger, are about 1,500 columns.
	maxCoverageBytes = 64 << 10
)

// lastLedger returns the one of a consumer's sink that was last added to, or nil.
func lastLedger(r *pb.SinkRecords, consumer string) *pb.SinkLedger {
	for _, l := range slices.Backward(r.Ledgers) {
		if l.Name == familyOf(consumer) {
			return l
		}
	}
	return nil
}

// HasLedgerIDs reports whether a consumer's sink has receipts that only cluster version 5 can find.
func HasLedgerIDs(r *pb.SinkRecords, consumer string) bool {
	return slices.ContainsFunc(r.Ledgers, func(l *pb.SinkLedger) bool { return l.Name == familyOf(consumer) && l.Id != nil })
}

// takeLedger returns a copy of a request's ledger, and the others. One that has an id for the first time takes
// over what has been kept under its name since it was created.
func takeLedger(r *pb.SinkRecords, req *pb.SinkReceiptsRequest) (own *pb.SinkLedger, others []*pb.SinkLedger) {
	name, others := familyOf(req.Run.Name), slices.Clone(r.Ledgers)
	find := func(id *pb.SinkLedgerID) int {
		return slices.IndexFunc(others, func(l *pb.SinkLedger) bool { return l.Name == name && proto.Equal(l.Id, id) })
	}
	if i := find(req.Ledger); i >= 0 {
		own = proto.CloneOf(others[i])
		return own, slices.Delete(others, i, i+1)
	}
	own = &pb.SinkLedger{Name: name}
	if req.Ledger != nil {
		own.Id = &pb.SinkLedgerID{Start: req.Ledger.Start, Created: req.Ledger.Created}
	}
	i := find(nil)
	if i < 0 {
		return own, others
	}
	shared, rest := others[i], &pb.SinkLedger{Name: name}
	ownerOf := func(until, kept uint64) *pb.SinkLedger {
		if until > own.Id.Start && kept > own.Id.Created {
			return own
		}
		return rest
	}
	for _, b := range shared.Blocks {
		l := ownerOf(b.Last, b.Kept)
		l.Blocks = append(l.Blocks, b)
	}
	for _, receipt := range shared.Recent {
		l := ownerOf(receipt.Until, receipt.Kept)
		l.Recent = append(l.Recent, receipt)
	}
	if others[i], own.ForgottenUntil = rest, shared.ForgottenUntil; len(rest.Blocks)+len(rest.Recent) == 0 {
		others = slices.Delete(others, i, i+1)
	}
	return own, others
}

func latestReceipt(l *pb.SinkLedger) uint64 {
	if recent := l.GetRecent(); len(recent) > 0 {
		return recent[len(recent)-1].Until
	}
	if blocks := l.GetBlocks(); len(blocks) > 0 { // A later ledger has taken the rest over.
		return blocks[len(blocks)-1].Last
	}
	return 0
}

// AddReceipts takes those of a request that are later than all that the ledger has. Reports must have been read after r.
func AddReceipts(r *pb.SinkRecords, reports *pb.SinksRecord, req *pb.SinkReceiptsRequest, now timestamp.TS) error {
	if _, may := Judge(reports, req.Run); !may || !Has(reports, req.Run.Name) {
		return pb.ErrSuperseded
	}
	l, others := takeLedger(r, req)
	was := proto.CloneOf(l)
	for _, add := range req.Add {
		if latestReceipt(l) < add.Until && add.Until < uint64(now) { // One from the future would keep all others out.
			l.Recent = append(l.Recent, &pb.SinkReceipt{Until: add.Until, Digest: bytes.Clone(add.Digest), Columns: add.Columns, Typed: add.Typed, Kept: uint64(now)})
		}
	}
	if l.Id != nil && req.Coverage != nil {
		l.Coverage = cover(l.Coverage, req.Coverage)
	}
	if proto.Equal(l, was) {
		return nil
	}
	// What is folded was there before this request, so the ledger has had its turn to copy it.
	if len(l.Recent) >= 2*pb.ReceiptsPerBlock {
		l.Blocks, l.Recent = append(l.Blocks, pb.FoldReceipts(l.Recent[:pb.ReceiptsPerBlock])), l.Recent[pb.ReceiptsPerBlock:]
	}
	if len(l.Blocks) > maxBlocks {
		forgetOldest(l)
	}
	all, err := fitLedgers(append(others, l), reports)
	if err == nil {
		r.Ledgers, r.Revision = all, r.Revision+1
	}
	return err
}

// cover returns what a ledger has with what it is given. It keeps the earlier columns if the new ones are too many.
func cover(has, given *pb.SinkCoverage) *pb.SinkCoverage {
	next := &pb.SinkCoverage{Since: cmp.Or(has.GetSince(), given.Since), Tables: map[string]uint64{}, Columns: map[string]string{}}
	maps.Copy(next.Tables, given.Tables)
	maps.Copy(next.Tables, has.GetTables())
	maps.Copy(next.Columns, has.GetColumns())
	if maps.Copy(next.Columns, given.Columns); proto.Size(next) > maxCoverageBytes {
		next.Columns = has.GetColumns()
	}
	return next
}

// fitLedgers makes room, since no period closes without its receipt. It drops the ledgers whose names have been deleted or
// have passed to others, and then the oldest receipts of the largest. It changes no ledger in place.
func fitLedgers(all []*pb.SinkLedger, reports *pb.SinksRecord) ([]*pb.SinkLedger, error) {
	for proto.Size(&pb.SinkRecords{Ledgers: all}) > maxReceiptBytes {
		retired := slices.IndexFunc(all, func(l *pb.SinkLedger) bool {
			return !isReported(reports, l.Name) || l != lastLedger(&pb.SinkRecords{Ledgers: all}, l.Name)
		})
		if retired >= 0 {
			all = slices.Delete(all, retired, retired+1)
			continue
		}
		i := slices.Index(all, slices.MaxFunc(all, func(a, b *pb.SinkLedger) int { return cmp.Compare(proto.Size(a), proto.Size(b)) }))
		if all[i] = proto.CloneOf(all[i]); !forgetOldest(all[i]) {
			return nil, fmt.Errorf("%w: it keeps %d KiB of receipts for all ledgers; free those of another sink with `rangefeed sink delete`", pb.ErrRecordFull, maxReceiptBytes>>10)
		}
	}
	return all, nil
}

// forgetOldest reports whether a ledger had anything to give up.
func forgetOldest(l *pb.SinkLedger) bool {
	switch half := len(l.Recent) / 2; {
	case len(l.Blocks) > 0:
		l.ForgottenUntil, l.Blocks = l.Blocks[0].Last, l.Blocks[1:]
	case half > 0:
		l.ForgottenUntil, l.Recent = l.Recent[half-1].Until, l.Recent[half:]
	case len(l.Coverage.GetColumns()) > 0:
		l.Coverage.Columns = nil
	default:
		return false
	}
	return true
}

// Receipts answers a request, once any change has been made. The cluster may lack what sinks have done up to unknownUntil.
func Receipts(r *pb.SinkRecords, req *pb.SinkReceiptsRequest, unknownUntil timestamp.TS) *pb.SinkReceiptsResponse {
	l, _ := takeLedger(r, req)
	resp := &pb.SinkReceiptsResponse{Latest: latestReceipt(l)}
	resp.Recent = slices.DeleteFunc(l.Recent, func(r *pb.SinkReceipt) bool { return r.Until <= req.After })
	resp.Blocks = slices.DeleteFunc(l.Blocks, func(b *pb.SinkReceiptBlock) bool { return b.Last <= req.After })
	if l.Id != nil {
		if resp.Coverage, resp.UnknownUntil = cmp.Or(l.Coverage, &pb.SinkCoverage{}), l.ForgottenUntil; l.Id.Created <= uint64(unknownUntil) {
			resp.UnknownUntil = max(resp.UnknownUntil, uint64(unknownUntil))
		}
	}
	return resp
}
