package kv

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	pd "github.com/tikv/pd/client"
)

const (
	// The stock client sends nothing to a store that it cannot reach, and by default needs up to 15 s to find that
	// the store has moved. It asks for each store's address four times in so many seconds.
	storesRefreshSeconds = 4
	// listLife is how long one list of the stores answers those questions.
	listLife = 500 * time.Millisecond
)

// addresses is a PD client that makes one call for all the stores, where the stock client would make one for each.
type addresses struct {
	pd.Client
	latest atomic.Pointer[storeList]
}

type storeList struct {
	asked  time.Time
	stores []*metapb.Store
}

// GetStore implements pd.Client.
func (a *addresses) GetStore(ctx context.Context, id uint64) (*metapb.Store, error) {
	list := a.latest.Load()
	if list == nil || time.Since(list.asked) > listLife {
		list = &storeList{asked: time.Now()}
		var err error
		if list.stores, err = a.GetAllStores(ctx); err != nil {
			return nil, err
		}
		a.latest.Store(list)
	}
	for _, store := range list.stores {
		if store.GetId() == id && store.GetState() != metapb.StoreState_Tombstone {
			return store, nil
		}
	}
	return a.Client.GetStore(ctx, id)
}
