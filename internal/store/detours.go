package store

import (
	"context"
	"math/rand/v2"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// pushAnyWay sends pushes to a store. If the last call to that one failed, it also sends them by way of a third, and takes
// the first answer, which holds whoever carries it. Otherwise one broken link would hold the checkpoint until it was mended.
//
// s.detours has the stores that have not answered directly since a call failed, each with the third that last got through, or 0.
func (s *store) pushAnyWay(ctx context.Context, to uint64, req *pb.PushRequest) (*pb.PushResponse, error) {
	last, failed := s.detours.Load(to)
	if !failed {
		response, err := s.pushTo(ctx, to, req)
		if err != nil {
			s.detours.Store(to, uint64(0))
		}
		return response, err
	}
	ways := map[uint64]*pb.PushRequest{to: req}
	thirds := []uint64{last.(uint64)}
	if thirds[0] == 0 {
		view, _ := s.link.View()
		thirds = thirdStores(view.Stores, s.id, to)
	}
	for _, via := range thirds {
		ways[via] = &pb.PushRequest{Pushes: req.Pushes, PassTo: to}
	}
	type result struct {
		via      uint64
		response *pb.PushResponse
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, len(ways))
	for via, req := range ways {
		s.wg.Go(func() {
			response, err := s.pushTo(ctx, via, req)
			results <- result{via, response, err}
		})
	}
	var r result
	for range ways {
		if r = <-results; r.err == nil {
			break
		}
	}
	switch {
	case r.err != nil:
		s.detours.Store(to, uint64(0))
	case r.via == to:
		s.detours.Delete(to)
	default:
		s.detours.Store(to, r.via)
	}
	return r.response, r.err
}

// thirdStores guesses ways between two stores: one in the zone or rack of neither, since the link
// between theirs may be what is broken, and one of the rest, since that third one may be down.
func thirdStores(stores map[uint64]*pb.StoreInfo, from, to uint64) (ways []uint64) {
	var apart, beside []uint64
	place := (*pb.StoreInfo).GetRack
	if stores[from].GetZone() != stores[to].GetZone() {
		place = (*pb.StoreInfo).GetZone
	}
	for id, store := range stores {
		switch {
		case id == from || id == to || !store.Reachable():
		case place(store) == place(stores[from]) || place(store) == place(stores[to]):
			beside = append(beside, id)
		default:
			apart = append(apart, id)
		}
	}
	for _, ids := range [][]uint64{apart, beside} {
		if len(ids) > 0 {
			ways = append(ways, ids[rand.IntN(len(ids))])
		}
	}
	return ways
}

func (s *store) pushTo(ctx context.Context, store uint64, req *pb.PushRequest) (*pb.PushResponse, error) {
	peer, err := s.transport.Peer(store)
	if err != nil {
		return nil, err
	}
	return peer.Push(ctx, req)
}
