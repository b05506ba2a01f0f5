package uplink

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A machine that is restored with its memory does not join again, so control never checks its disk. Instead a store
// tags each count of synced writes that it reports, and control shows it the latest. A restored store has never made that tag.

// maxReceipts is how many a store remembers, which is enough for over an hour of reports.
const maxReceipts = 1 << 14

type receipt struct{ count, tag uint64 }

// issue returns the receipt to send with a count, or nil if the greeting is that of an earlier start.
func (r *Reporter) issue(from *pb.Greeting, count uint64) *pb.SyncReceipt {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.isLocked(from) {
		return nil
	}
	if n := len(r.receipts); n == 0 || count > r.receipts[n-1].count {
		// The generator's state is restored with the memory, so the clock is mixed in.
		r.receipts = append(r.receipts[max(n+1-maxReceipts, 0):], receipt{count, rand.Uint64() ^ uint64(time.Now().UnixNano())})
	}
	last := r.receipts[len(r.receipts)-1]
	return &pb.SyncReceipt{Count: last.count, Tag: last.tag}
}

// neverIssued reports whether a receipt that control has from this very start is surely none of this process's.
func (r *Reporter) neverIssued(from *pb.Greeting, shown *pb.SyncReceipt) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if shown == nil || !r.isLocked(from) {
		return false
	}
	i, found := slices.BinarySearchFunc(r.receipts, shown.Count, func(own receipt, count uint64) int { return cmp.Compare(own.count, count) })
	if found {
		return r.receipts[i].tag != shown.Tag
	}
	forgotten := i == 0 && len(r.receipts) == maxReceipts
	return !forgotten
}

func (r *Reporter) isLocked(start *pb.Greeting) bool {
	return start.StoreId == r.storeID && start.Incarnation == r.incarnation
}
