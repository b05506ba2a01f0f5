package sinks

import (
	"bytes"
	"fmt"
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
)

func findLedger(r *pb.SinkRecords, consumer string) *pb.SinkLedger {
	for _, l := range r.Ledgers {
		if l.Name == familyOf(consumer) {
			return l
		}
	}
	return nil
}

func latestReceipt(l *pb.SinkLedger) uint64 {
	if recent := l.GetRecent(); len(recent) > 0 {
		return recent[len(recent)-1].Until
	}
	return 0
}

// AddReceipts takes those of a request that are later than all that the ledger has. Reports must have been read after r.
func AddReceipts(r *pb.SinkRecords, reports *pb.SinksRecord, req *pb.SinkReceiptsRequest, now timestamp.TS) error {
	if _, may := Judge(reports, req.Run); !may || !Has(reports, req.Run.Name) {
		return pb.ErrSuperseded
	}
	next := &pb.SinkRecords{Ledgers: proto.CloneOf(r).Ledgers}
	l := findLedger(next, req.Run.Name)
	if l == nil {
		l = &pb.SinkLedger{Name: familyOf(req.Run.Name)}
		next.Ledgers = append(next.Ledgers, l)
	}
	had := latestReceipt(l)
	for _, add := range req.Add {
		if latestReceipt(l) < add.Until && add.Until < uint64(now) { // One from the future would keep all others out.
			l.Recent = append(l.Recent, &pb.SinkReceipt{Until: add.Until, Digest: bytes.Clone(add.Digest), Columns: add.Columns, Typed: add.Typed, Kept: uint64(now)})
		}
	}
	if latestReceipt(l) == had {
		return nil
	}
	// What is folded was there before this request, so the ledger has had its turn to copy it.
	if len(l.Recent) >= 2*pb.ReceiptsPerBlock {
		l.Blocks, l.Recent = append(l.Blocks, pb.FoldReceipts(l.Recent[:pb.ReceiptsPerBlock])), l.Recent[pb.ReceiptsPerBlock:]
		l.Blocks = l.Blocks[max(0, len(l.Blocks)-maxBlocks):]
	}
	for proto.Size(next) > maxReceiptBytes {
		retired := slices.IndexFunc(next.Ledgers, func(l *pb.SinkLedger) bool { return !isReported(reports, l.Name) })
		if retired < 0 {
			return fmt.Errorf("%w: it keeps %d KiB of receipts for all ledgers, and drops those of a sink only once that has been deleted", pb.ErrRecordFull, maxReceiptBytes>>10)
		}
		next.Ledgers = slices.Delete(next.Ledgers, retired, retired+1)
	}
	r.Ledgers, r.Revision = next.Ledgers, r.Revision+1
	return nil
}

// Receipts answers a request, once any change has been made.
func Receipts(r *pb.SinkRecords, req *pb.SinkReceiptsRequest) *pb.SinkReceiptsResponse {
	l := findLedger(r, req.Run.Name)
	return &pb.SinkReceiptsResponse{
		Latest: latestReceipt(l),
		Recent: slices.DeleteFunc(slices.Clone(l.GetRecent()), func(r *pb.SinkReceipt) bool { return r.Until <= req.After }),
		Blocks: slices.DeleteFunc(slices.Clone(l.GetBlocks()), func(b *pb.SinkReceiptBlock) bool { return b.Last <= req.After }),
	}
}
