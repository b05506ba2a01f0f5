package pb

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	// ReceiptDigestBytes is the length of the digest of a receipt, and of a block of them.
	ReceiptDigestBytes = 16
	// ReceiptsPerBlock is also the most that one request may add.
	ReceiptsPerBlock = 128
)

// Check refuses a request that control could not keep.
func (r *SinkReceiptsRequest) Check() error {
	if len(r.Add) > ReceiptsPerBlock || slices.ContainsFunc(r.Add, func(r *SinkReceipt) bool { return len(r.GetDigest()) != ReceiptDigestBytes }) {
		return fmt.Errorf("a request adds at most %d receipts, each with a digest of %d bytes", ReceiptsPerBlock, ReceiptDigestBytes)
	}
	return CheckConsumerName(r.Run.GetName())
}

// Adds reports whether the request does more than read.
func (r *SinkReceiptsRequest) Adds() bool { return len(r.Add) > 0 || r.Coverage != nil }

// FoldReceipts returns the block of some receipts, which are in order.
func FoldReceipts(receipts []*SinkReceipt) *SinkReceiptBlock {
	block, hash := &SinkReceiptBlock{First: receipts[0].Until}, sha256.New()
	for _, r := range receipts {
		block.Last, block.Kept = r.Until, max(block.Kept, r.Kept)
		_ = binary.Write(hash, binary.BigEndian, []uint64{r.Until, r.Columns, r.Typed}) // A hash takes every write.
		hash.Write(r.Digest)
	}
	block.Digest = hash.Sum(nil)[:ReceiptDigestBytes]
	return block
}
