package store

import (
	"slices"
	"testing"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestTheFirstGuessAtADetourGoesRoundALinkBetweenTwoRacks(t *testing.T) {
	stores := map[uint64]*pb.StoreInfo{}
	for id := uint64(1); id <= 30; id++ {
		stores[id] = &pb.StoreInfo{Id: id, Rack: string(rune('a' + id%3)), State: pb.StoreInfo_STATE_ACTIVE}
	}
	apart := func(id uint64) bool { return id%3 == 0 }
	for range 100 {
		ways := thirdStores(stores, 1, 2)
		if slices.Contains(ways, 1) || slices.Contains(ways, 2) || len(ways) != 2 || apart(ways[0]) == apart(ways[1]) {
			t.Fatalf("the ways from store 1 to store 2 are %v, want one in the third rack and one outside it", ways)
		}
	}
}
