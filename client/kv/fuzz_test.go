package kv

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/pd/client/clients/router"
	"github.com/tikv/pd/client/opt"

	"github.com/rangefeed/rangefeed/internal/region"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A fixedControl gives the same answers whatever it is asked.
type fixedControl struct {
	listing
	found, stores []byte
}

func (c *fixedControl) GetRegion(context.Context, []byte, ...opt.GetRegionOption) (*router.Region, error) {
	var reply pdpb.GetRegionResponse
	if err := reply.Unmarshal(c.found); err != nil || reply.Region == nil {
		return nil, err
	}
	return &router.Region{Meta: reply.Region, Leader: reply.Leader}, nil
}

func (c *fixedControl) GetAllStores(context.Context, ...opt.GetStoreOption) ([]*metapb.Store, error) {
	var reply pdpb.GetAllStoresResponse
	err := reply.Unmarshal(c.stores)
	return reply.Stores, err
}

func FuzzNoAnswerOfControlCrashesOrHangsALookUp(f *testing.F) {
	tuneClient()
	found, _ := (&pdpb.GetRegionResponse{Region: region.Of(&pb.Range{Id: 1, Start: []byte("a"), End: []byte("z"), Voters: []uint64{1}}, 1), Leader: region.Peer(1, 1)}).Marshal()
	stores, _ := (&pdpb.GetAllStoresResponse{Stores: []*metapb.Store{{Id: 1, Address: "127.0.0.1:1"}}}).Marshal()
	f.Add(found, stores)
	f.Fuzz(func(t *testing.T, found, stores []byte) {
		synctest.Test(t, func(t *testing.T) {
			cache := tikv.NewRegionCache(tikv.NewCodecPDClient(tikv.ModeTxn, newLookUps(&addresses{Client: &fixedControl{found: found, stores: stores}})))
			defer cache.Close()
			for _, key := range []string{"k", "l"} {
				bo := tikv.NewBackoffer(t.Context(), 200)
				if at, err := cache.LocateKey(bo, []byte(key)); err == nil {
					_, _ = cache.GetTiKVRPCContext(bo, at.Region, 0, 0)
				}
			}
		})
	})
}
