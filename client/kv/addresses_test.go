package kv

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/opt"
)

const listedStores = 64

// A listing is a control node whose stores all use one port.
type listing struct {
	pd.Client
	port, calls atomic.Int64
}

func (l *listing) address(id uint64) string { return fmt.Sprintf("127.0.0.%d:%d", id, l.port.Load()) }

func (l *listing) GetClusterID(context.Context) uint64 { return 1 }

func (l *listing) GetStore(_ context.Context, id uint64) (*metapb.Store, error) {
	l.calls.Add(1)
	return &metapb.Store{Id: id, Address: l.address(id)}, nil
}

func (l *listing) GetAllStores(context.Context, ...opt.GetStoreOption) (stores []*metapb.Store, _ error) {
	l.calls.Add(1)
	for i := range uint64(listedStores) {
		stores = append(stores, &metapb.Store{Id: i + 1, Address: l.address(i + 1)})
	}
	return stores, nil
}

func TestAStoresNewAddressIsFoundSoonAndWithFewCalls(t *testing.T) {
	tuneClient()
	synctest.Test(t, func(t *testing.T) {
		const resolved, moves = 1, 10
		control := new(listing)
		cache := tikv.NewRegionCache(&addresses{Client: control})
		defer cache.Close()
		for i := range uint64(listedStores) {
			cache.SetRegionCacheStore(i+1, control.address(i+1), "", tikvrpc.TiKV, resolved, nil)
		}
		for range moves {
			control.port.Add(1)
			time.Sleep(2 * time.Second)
			synctest.Wait()
			for _, store := range cache.GetStoresByType(tikvrpc.TiKV) {
				if want := control.address(store.StoreID()); store.GetAddr() != want {
					t.Fatalf("two seconds after a store has moved to %s, the client has it at %s", want, store.GetAddr())
				}
			}
		}
		if calls := control.calls.Load(); calls > 3*moves {
			t.Errorf("the client made %d calls in %d s", calls, 2*moves)
		}
	})
}
