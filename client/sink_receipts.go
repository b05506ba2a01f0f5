package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A SinkReceipt stands for what a ledger had when it closed the period that ends with Until. The cluster does not read the digests.
type SinkReceipt struct {
	Until  Timestamp
	Digest [pb.ReceiptDigestBytes]byte
	// Typed is a further digest, which holds only while the ledger's columns are those that Columns stands for.
	// Both are zero in a receipt that goes by a SinkCoverage.
	Columns, Typed uint64
	// Kept is when the cluster took it. A request leaves it out.
	Kept Timestamp
}

// MaxSinkReceipts is the most that one request may add.
const MaxSinkReceipts = pb.ReceiptsPerBlock

// SinkReceipts are what the cluster keeps for a ledger. It has the recent ones whole, and a digest of the others, which the ledger must keep.
type SinkReceipts struct {
	// Latest is the Until of the last one. The cluster takes only later ones.
	Latest Timestamp
	Recent []SinkReceipt
	blocks []*pb.SinkReceiptBlock
	// Coverage is nil unless the cluster has heeded the ledger's id, which takes cluster version 5.
	Coverage *SinkCoverage
	// A period that ends at or before UnknownUntil may have been closed though it has no receipt.
	UnknownUntil Timestamp
}

// A SinkLedgerID is what a ledger shares with its backups, its copies and its splits, and with no other of its name.
type SinkLedgerID = adminapi.SinkLedgerID

// A SinkCoverage says what a ledger's receipts stand for.
type SinkCoverage struct {
	// Since is the Until of the first receipt that goes by it, and Tables has the timestamp after which receipts
	// cover each table. The cluster keeps the first that it is given of each.
	Since  Timestamp
	Tables map[string]Timestamp
	// Columns has the definitions of those tables' columns, by TABLE.COLUMN.
	Columns map[string]string
}

// A SinkLedgerRequest reads a ledger's receipts, and may first add to them.
type SinkLedgerRequest struct {
	// As needs only a Name to read. To add, it must be the latest owner's report.
	As     SinkReport
	Ledger *SinkLedgerID
	// After leaves the receipts up to there out of the answer.
	After    Timestamp
	Add      []SinkReceipt
	Coverage *SinkCoverage
}

// SinkReceipts is [Client.SinkLedger] for the receipts that are kept by the sink's name alone.
func (c *Client) SinkReceipts(ctx context.Context, as SinkReport, after Timestamp, add []SinkReceipt) (SinkReceipts, error) {
	return c.SinkLedger(ctx, SinkLedgerRequest{As: as, After: after, Add: add})
}

// SinkLedger adds what a request has, and then returns what the cluster keeps.
func (c *Client) SinkLedger(ctx context.Context, r SinkLedgerRequest) (SinkReceipts, error) {
	req := &pb.SinkReceiptsRequest{Run: r.As.run(), Ledger: r.Ledger.Encode(), After: uint64(r.After), Add: encodeReceipts(r.Add)}
	if given := r.Coverage; given != nil {
		req.Coverage = &pb.SinkCoverage{Since: uint64(given.Since), Tables: convertTimes[uint64](given.Tables), Columns: given.Columns}
	}
	resp, err := call(ctx, c, pb.FeedClient.SinkReceipts, req)
	kept := SinkReceipts{Latest: Timestamp(resp.GetLatest()), blocks: resp.GetBlocks(), UnknownUntil: Timestamp(resp.GetUnknownUntil())}
	if has := resp.GetCoverage(); has != nil {
		kept.Coverage = &SinkCoverage{Timestamp(has.Since), convertTimes[Timestamp](has.Tables), has.Columns}
	}
	for _, r := range resp.GetRecent() {
		receipt := SinkReceipt{Until: Timestamp(r.Until), Columns: r.Columns, Typed: r.Typed, Kept: Timestamp(r.Kept)}
		copy(receipt.Digest[:], r.Digest)
		kept.Recent = append(kept.Recent, receipt)
	}
	return kept, orNoSinkOrders(err)
}

func convertTimes[To, From ~uint64](times map[string]From) map[string]To {
	converted := map[string]To{}
	for name, ts := range times {
		converted[name] = To(ts)
	}
	return converted
}

func encodeReceipts(receipts []SinkReceipt) (encoded []*pb.SinkReceipt) {
	for _, r := range receipts {
		encoded = append(encoded, &pb.SinkReceipt{Until: uint64(r.Until), Digest: r.Digest[:], Columns: r.Columns, Typed: r.Typed})
	}
	return encoded
}

// ErrNoSinkReceipt is the answer of [SinkReceipts.Find] for a period that the cluster knows nothing of.
var ErrNoSinkReceipt = errors.New("the cluster has no receipt for that period")

// Block returns the Until of the first and the last of the receipts that the cluster has folded with this one, if it has.
func (s SinkReceipts) Block(until Timestamp) (first, last Timestamp, folded bool) {
	for _, block := range s.blocks {
		if first, last = Timestamp(block.First), Timestamp(block.Last); first <= until && until <= last {
			return first, last, true
		}
	}
	return 0, 0, false
}

// ErrOtherSinkReceipts is in the answer of [SinkReceipts.Find] if the ledger's copies are not those that the cluster has folded.
var ErrOtherSinkReceipts = errors.New("have been altered or lost")

// Find returns the receipt of the period that ends with until. For an old one it calls copies, which
// returns the ledger's own from first to last, in order. Kept is then the time by which the cluster had them all.
func (s SinkReceipts) Find(until Timestamp, copies func(first, last Timestamp) ([]SinkReceipt, error)) (SinkReceipt, error) {
	among := s.Recent
	for _, block := range s.blocks {
		first, last := Timestamp(block.First), Timestamp(block.Last)
		if until < first || until > last {
			continue
		}
		var err error
		if among, err = copies(first, last); err != nil {
			return SinkReceipt{}, err
		}
		if len(among) == 0 || !bytes.Equal(pb.FoldReceipts(encodeReceipts(among)).Digest, block.Digest) {
			return SinkReceipt{}, fmt.Errorf("the ledger's copies of its receipts from %s to %s %w", (first + 1).Time().Format(TimeLayout), (last + 1).Time().Format(TimeLayout), ErrOtherSinkReceipts)
		}
		for i := range among {
			among[i].Kept = Timestamp(block.Kept)
		}
	}
	for _, r := range among {
		if r.Until == until {
			return r, nil
		}
	}
	return SinkReceipt{}, ErrNoSinkReceipt
}
