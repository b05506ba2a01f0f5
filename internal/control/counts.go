package control

import (
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// startCounts notices a store whose machine was restored with its memory. Such a store does not join
// again, so its disk is never checked. But its count of synced writes falls, which it never does otherwise.
type startCounts struct {
	mu     sync.Mutex
	latest map[uint64]startCount // By store.
}

type startCount struct{ incarnation, count uint64 }

// hear returns an error that tells the store to give up its disk, if count is lower than before in the same start.
//
// It does not remember that. A lower count can also arrive late, on a stream that the store has left, and then nobody reads the error.
func (c *startCounts) hear(store, incarnation, count uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch known := c.latest[store]; {
	case incarnation == known.incarnation && count < known.count:
		return status.Errorf(codes.DataLoss, "store %d was set back without a restart: it has %d synced writes, and once had %d", store, count, known.count)
	case incarnation >= known.incarnation:
		c.latest[store] = startCount{incarnation, count}
	}
	return nil
}
