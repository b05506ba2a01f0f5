package pdconn

import (
	"context"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
)

// listLife is how long one list of the stores answers all questions about them.
const listLife = time.Second

// A storeList spares control a call for each try at each dead store. With a
// rack dead, eighty clients would make over ten thousand of those a second.
type storeList struct {
	mu     sync.Mutex // Held while the list is asked for, so that one call serves all.
	came   time.Time
	stores []*metapb.Store
	err    error
}

// Store returns what control knew of a store about a second ago. The result is shared, and must not be modified.
func (c *Conn) Store(ctx context.Context, id uint64) (*metapb.Store, error) {
	stores, err := c.allStores(ctx)
	if err != nil {
		return nil, err
	}
	for _, store := range stores {
		if store.GetId() == id {
			return store, nil
		}
	}
	var found pdpb.GetStoreResponse // It has just joined.
	err = c.Invoke(ctx, "/pdpb.PD/GetStore", &pdpb.GetStoreRequest{Header: c.header, StoreId: id}, &found)
	return found.GetStore(), err
}

func (c *Conn) allStores(ctx context.Context) ([]*metapb.Store, error) {
	l, asked := &c.list, time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.came.Before(asked) && (l.err != nil || time.Since(l.came) > listLife) {
		var all pdpb.GetAllStoresResponse
		l.err = c.Invoke(context.WithoutCancel(ctx), "/pdpb.PD/GetAllStores", &pdpb.GetAllStoresRequest{Header: c.header}, &all)
		l.stores, l.came = all.GetStores(), time.Now()
	}
	return l.stores, l.err
}
