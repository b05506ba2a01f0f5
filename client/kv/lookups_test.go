package kv

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/util/codec"
	"github.com/tikv/pd/client/clients/router"
	"github.com/tikv/pd/client/opt"
	"google.golang.org/grpc/metadata"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A slowControl has two ranges, which meet at "m", and takes half a second over each look-up.
type slowControl struct {
	listing
	lookUps atomic.Int64
}

func (c *slowControl) GetRegion(_ context.Context, key []byte, _ ...opt.GetRegionOption) (*router.Region, error) {
	c.lookUps.Add(1)
	time.Sleep(500 * time.Millisecond)
	middle, peer := codec.EncodeBytes(nil, []byte("m")), &metapb.Peer{Id: 1, StoreId: 1}
	meta := &metapb.Region{Id: 1, EndKey: middle, RegionEpoch: &metapb.RegionEpoch{}, Peers: []*metapb.Peer{peer}}
	if string(key) >= string(middle) {
		meta.Id, meta.StartKey, meta.EndKey = 2, middle, nil
	}
	return &router.Region{Meta: meta, Leader: peer}, nil
}

func TestCallersThatMissTheSameRangeShareALookUp(t *testing.T) {
	tuneClient()
	synctest.Test(t, func(t *testing.T) {
		const callers = 2000
		control := new(slowControl)
		shared := tikv.NewCodecPDClient(tikv.ModeTxn, newLookUps(control))
		var surge sync.WaitGroup
		for i := range callers {
			surge.Go(func() {
				key, want := fmt.Append(nil, "load/", i), ",m"
				if i%2 == 1 {
					key, want = fmt.Append(nil, "trip/", i), "m,"
				}
				time.Sleep(time.Duration(i)) // So that they come in order.
				if found, err := shared.GetRegion(t.Context(), key); err != nil || fmt.Sprintf("%s,%s", found.Meta.StartKey, found.Meta.EndKey) != want {
					t.Errorf("%s is in %v: %v", key, found, err)
				}
			})
		}
		surge.Wait()
		made := control.lookUps.Load()
		if made > callers/10 {
			t.Errorf("%d callers looked two ranges up %d times", callers, made)
		}
		if _, err := shared.GetRegion(t.Context(), []byte("load/1")); err != nil || control.lookUps.Load() != made+1 {
			t.Errorf("a later caller was given an old answer: %v", err)
		}
	})
}

// A holedControl holds each look-up of a key below "m" for a second, unless it is asked not to, and then names no range.
type holedControl struct{ listing }

func (*holedControl) GetRegion(ctx context.Context, key []byte, _ ...opt.GetRegionOption) (*router.Region, error) {
	time.Sleep(time.Millisecond)
	if string(key) >= "m" {
		return &router.Region{Meta: &metapb.Region{StartKey: []byte("m")}}, nil
	}
	if sent, _ := metadata.FromOutgoingContext(ctx); sent.Get(pb.AtOnceHeader) == nil {
		time.Sleep(time.Second)
	}
	return nil, nil
}

func TestCallersOfAnUnreportedRangeDelayNoOtherLookUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := newLookUps(new(holedControl))
		var pile sync.WaitGroup
		defer pile.Wait()
		for i := range 3000 {
			pile.Go(func() {
				began := time.Now()
				if found, err := shared.GetRegion(t.Context(), fmt.Append(nil, "a/", i)); found != nil || err != nil || time.Since(began) < time.Second {
					t.Errorf("after %s an unreported range gave %v, %v", time.Since(began), found, err)
				}
			})
		}
		time.Sleep(time.Second)
		began := time.Now()
		if found, err := shared.GetRegion(t.Context(), []byte("z")); found == nil || time.Since(began) > 10*time.Millisecond {
			t.Errorf("after %s a sound range gave %v, %v", time.Since(began), found, err)
		}
	})
}
