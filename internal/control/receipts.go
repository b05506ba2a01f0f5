package control

import (
	"cmp"
	"maps"
	"sync"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// storeReceipts keeps the latest receipt from each store's present start, to show it to that store again.
// A store that does not know it has been restored with its memory. Only the store can judge
// that: here, a count that falls may as well be a report that another has overtaken.
type storeReceipts struct {
	mu     sync.Mutex
	latest map[uint64]startReceipt // By store.
}

type startReceipt = *pb.RecordedReceipt

// laterReceipt takes nil for none.
func laterReceipt(a, b startReceipt) startReceipt {
	if cmp.Or(cmp.Compare(b.GetIncarnation(), a.GetIncarnation()), cmp.Compare(b.GetCount(), a.GetCount())) > 0 {
		return b
	}
	return a
}

func (r *storeReceipts) hear(from *pb.Greeting, receipt *pb.SyncReceipt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.latest[from.StoreId] = laterReceipt(r.latest[from.StoreId], &pb.RecordedReceipt{Incarnation: from.Incarnation, Count: receipt.Count, Tag: receipt.Tag})
}

// addTo puts the receipts beside their stores' counts, so that they outlive this node and reach the others.
func (r *storeReceipts) addTo(record *pb.CountersRecord) {
	r.mu.Lock()
	defer r.mu.Unlock()
	receipts := map[uint64]startReceipt{}
	for store := range record.Counters {
		receipts[store] = laterReceipt(record.Receipts[store], r.latest[store])
	}
	maps.DeleteFunc(receipts, func(_ uint64, receipt startReceipt) bool { return receipt == nil })
	record.Receipts = receipts
}

// of returns nil if no receipt of that start has been heard or recorded.
func (r *storeReceipts) of(from *pb.Greeting, record *pb.CountersRecord) *pb.SyncReceipt {
	r.mu.Lock()
	defer r.mu.Unlock()
	if known := laterReceipt(record.GetReceipts()[from.StoreId], r.latest[from.StoreId]); known != nil && known.Incarnation == from.Incarnation {
		return &pb.SyncReceipt{Count: known.Count, Tag: known.Tag}
	}
	return nil
}
