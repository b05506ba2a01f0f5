package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A SinkReceipt stands for what a ledger had when it closed the period that ends with Until. The cluster does not read the digests.
type SinkReceipt struct {
	Until  Timestamp
	Digest [pb.ReceiptDigestBytes]byte
	// Typed is a further digest, which holds only while the ledger's columns are those that Columns stands for.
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
}

// SinkReceipts adds receipts, and then returns those after a timestamp. To read, as needs only a Name. To add, it must be the latest owner's report.
func (c *Client) SinkReceipts(ctx context.Context, as SinkReport, after Timestamp, add []SinkReceipt) (SinkReceipts, error) {
	resp, err := call(ctx, c, pb.FeedClient.SinkReceipts, &pb.SinkReceiptsRequest{Run: as.run(), After: uint64(after), Add: encodeReceipts(add)})
	kept := SinkReceipts{Latest: Timestamp(resp.GetLatest()), blocks: resp.GetBlocks()}
	for _, r := range resp.GetRecent() {
		receipt := SinkReceipt{Until: Timestamp(r.Until), Columns: r.Columns, Typed: r.Typed, Kept: Timestamp(r.Kept)}
		copy(receipt.Digest[:], r.Digest)
		kept.Recent = append(kept.Recent, receipt)
	}
	return kept, orNoSinkOrders(err)
}

func encodeReceipts(receipts []SinkReceipt) (encoded []*pb.SinkReceipt) {
	for _, r := range receipts {
		encoded = append(encoded, &pb.SinkReceipt{Until: uint64(r.Until), Digest: r.Digest[:], Columns: r.Columns, Typed: r.Typed})
	}
	return encoded
}

// ErrNoSinkReceipt is the answer of [SinkReceipts.Find] for a period that the cluster knows nothing of.
var ErrNoSinkReceipt = errors.New("the cluster has no receipt for that period")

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
			return SinkReceipt{}, fmt.Errorf("the ledger's copies of its receipts from %s to %s have been altered or lost", (first + 1).Time().Format(TimeLayout), (last + 1).Time().Format(TimeLayout))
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
