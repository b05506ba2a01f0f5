package control

import (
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

type startReceipt struct {
	incarnation uint64
	receipt     *pb.SyncReceipt
}

func (r *storeReceipts) hear(from *pb.Greeting, receipt *pb.SyncReceipt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	known := r.latest[from.StoreId]
	if from.Incarnation > known.incarnation || from.Incarnation == known.incarnation && receipt.Count > known.receipt.GetCount() {
		r.latest[from.StoreId] = startReceipt{from.Incarnation, receipt}
	}
}

// of returns nil if that start has sent no receipt.
func (r *storeReceipts) of(from *pb.Greeting) *pb.SyncReceipt {
	r.mu.Lock()
	defer r.mu.Unlock()
	if known := r.latest[from.StoreId]; known.incarnation == from.Incarnation {
		return known.receipt
	}
	return nil
}
