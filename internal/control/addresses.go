package control

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/internal/control/roster"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// returnAddresses gives a displaced store its address back if the store that took it is overdue, and
// the displaced one answers there. It has run all along, so it need not join again and wait for witnesses.
func (s *server) returnAddresses(ctx context.Context) error {
	stores := s.live.Stores(s.roster.Local())
	for _, owner := range stores {
		if owner.State != pb.StoreInfo_STATE_DISPLACED || owner.Lost || !s.live.Up(owner.Id) {
			continue
		}
		i := slices.IndexFunc(stores, func(other placement.Store) bool { return other.Reachable() && other.Address == owner.Address })
		if i < 0 || !s.cfg.Placement.Lost(stores[i], 0, time.Now()) || s.storeAt(ctx, owner.Address) != owner.Id {
			continue
		}
		s.node.Log.Info("giving a store its address back, since the one that advertised it is down", "store", owner.Id, "other", stores[i].Id)
		return s.roster.Update(ctx, func(r *pb.RosterRecord) error {
			roster.ReturnAddress(r, owner.StoreInfo, stores[i].StoreInfo)
			return nil
		})
	}
	return nil
}

// storeAt returns the id of the store that answers at an address, or 0.
func (s *server) storeAt(ctx context.Context, address string) uint64 {
	conn, err := s.conns.Get(address)
	if err != nil {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, rollTimeout)
	defer cancel()
	answer, _ := pb.NewPlacementClient(conn).Roll(ctx, &pb.RollRequest{OnlyId: true}, grpc.WaitForReady(true)) // A failure names no store.
	return answer.GetStoreId()
}
