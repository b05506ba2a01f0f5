package sinks

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func receiptOf(until int, digest byte) *pb.SinkReceipt {
	return &pb.SinkReceipt{Until: uint64(until), Digest: bytes.Repeat([]byte{digest}, pb.ReceiptDigestBytes)}
}

func TestNoReceiptIsReplacedAndOldOnesAreFolded(t *testing.T) {
	t.Parallel()
	const now = 1 << 60
	r, reports := &pb.SinkRecords{}, &pb.SinksRecord{}
	run := &pb.SinkRun{Name: "billing.1", Destination: "here", Started: 5}
	add := func(run *pb.SinkRun, receipts ...*pb.SinkReceipt) error {
		return AddReceipts(r, reports, &pb.SinkReceiptsRequest{Run: run, Add: receipts}, now)
	}
	if err := add(run, receiptOf(1, 1)); !errors.Is(err, pb.ErrSuperseded) {
		t.Fatalf("a sink that has never reported got %v", err)
	}
	if err := Record(reports, &pb.SinkReport{Name: run.Name, Destination: run.Destination, Started: run.Started, Process: "p"}, now); err != nil {
		t.Fatal(err)
	}
	if err := add(&pb.SinkRun{Name: run.Name, Destination: "a copy", Started: 6}, receiptOf(1, 2)); !errors.Is(err, pb.ErrSuperseded) {
		t.Fatalf("the sink of another destination got %v", err)
	}
	var all []*pb.SinkReceipt
	for until := 1; until <= 3*pb.ReceiptsPerBlock; until++ {
		all = append(all, receiptOf(until, 1))
		if err := add(run, receiptOf(until, 1), receiptOf(until, 2), receiptOf(until-1, 2), receiptOf(now+1, 2)); err != nil {
			t.Fatal(err)
		}
	}
	restored := &pb.SinkRecords{}
	InheritRecords(restored, CarryRecords(r, reports, 0, now), now)
	got := Receipts(restored, &pb.SinkReceiptsRequest{Run: &pb.SinkRun{Name: "billing"}}, 0)
	if len(got.Blocks) != 2 || len(got.Recent) != pb.ReceiptsPerBlock || got.Latest != uint64(len(all)) || r.Revision != uint64(len(all)) {
		t.Fatalf("after %d revisions a restored cluster has %d blocks, and %d receipts up to %d", r.Revision, len(got.Blocks), len(got.Recent), got.Latest)
	}
	if !bytes.Equal(got.Blocks[0].Digest, pb.FoldReceipts(all[:pb.ReceiptsPerBlock]).Digest) || got.Recent[0].Digest[0] != 1 {
		t.Error("a receipt has been replaced")
	}

	for i := 0; proto.Size(&pb.SinkRecords{Ledgers: r.Ledgers}) <= maxReceiptBytes; i++ {
		r.Ledgers = append(r.Ledgers, &pb.SinkLedger{Name: fmt.Sprint("retired", i), Recent: all})
	}
	if err := add(run, receiptOf(1000, 1)); err != nil || lastLedger(r, "retired0") != nil || lastLedger(r, "retired1") == nil || len(lastLedger(r, "billing").Blocks) != 2 {
		t.Errorf("a full record has not made room by the first deleted sink alone: %v", err)
	}
}

func TestEachLedgerOfANameHasItsOwnReceiptsAndKnowsWhichMayBeLost(t *testing.T) {
	t.Parallel()
	r, reports, run := &pb.SinkRecords{}, &pb.SinksRecord{}, &pb.SinkRun{Name: "billing", Destination: "here", Started: 5}
	if err := Record(reports, &pb.SinkReport{Name: run.Name, Destination: run.Destination, Started: run.Started, Process: "p"}, 6); err != nil {
		t.Fatal(err)
	}
	add := func(id *pb.SinkLedgerID, until int, coverage *pb.SinkCoverage) {
		if err := AddReceipts(r, reports, &pb.SinkReceiptsRequest{Run: run, Ledger: id, Add: []*pb.SinkReceipt{receiptOf(until, 1)}, Coverage: coverage}, timestamp.TS(until+1)); err != nil {
			t.Fatal(err)
		}
	}
	read := func(id *pb.SinkLedgerID) *pb.SinkReceiptsResponse {
		return Receipts(r, &pb.SinkReceiptsRequest{Run: run, Ledger: id}, 12)
	}
	first, second := &pb.SinkLedgerID{Start: 1, Created: 1}, &pb.SinkLedgerID{Start: 5, Created: 15}
	add(nil, 10, nil)
	add(nil, 20, nil)
	add(second, 30, &pb.SinkCoverage{Since: 30, Tables: map[string]uint64{"a": 20}, Columns: map[string]string{"a.x": "narrow"}})
	add(second, 40, &pb.SinkCoverage{Since: 40, Tables: map[string]uint64{"a": 5, "b": 30}, Columns: map[string]string{"a.x": "wide"}})
	add(first, 20, nil)
	if got := read(first); len(got.Recent) != 2 || got.Latest != 20 || got.UnknownUntil != 12 {
		t.Errorf("the first ledger has %v", got)
	}
	want := &pb.SinkCoverage{Since: 30, Tables: map[string]uint64{"a": 20, "b": 30}, Columns: map[string]string{"a.x": "wide"}}
	if got := read(second); len(got.Recent) != 3 || got.UnknownUntil != 0 || !proto.Equal(got.Coverage, want) {
		t.Errorf("the second ledger has %v", got)
	}

	for until := range 2 * maxReceiptBytes / pb.ReceiptDigestBytes { // No sink could send so many.
		lastLedger(r, run.Name).Recent = append(lastLedger(r, run.Name).Recent, receiptOf(100+until, 1))
	}
	add(first, 1<<20, nil)
	if got := read(first); proto.Size(r) > maxReceiptBytes+100 || got.Latest != 1<<20 || got.UnknownUntil+1 != got.Recent[0].Until {
		t.Errorf("a full record has %d bytes, and receipts from %d to %d. Those up to %d are unknown", proto.Size(r), got.Recent[0].Until, got.Latest, got.UnknownUntil)
	}
}
