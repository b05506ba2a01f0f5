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
	if via := s.thirdStore(to, last.(uint64)); via != 0 {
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

// thirdStore returns last, or if that is 0, any store but this one and to. It returns 0 if there is none.
func (s *store) thirdStore(to, last uint64) uint64 {
	if last != 0 {
		return last
	}
	var others []uint64
	view, _ := s.link.View()
	for id, store := range view.Stores {
		if id != s.id && id != to && store.Reachable() {
			others = append(others, id)
		}
	}
	if len(others) == 0 {
		return 0
	}
	return others[rand.IntN(len(others))]
}

func (s *store) pushTo(ctx context.Context, store uint64, req *pb.PushRequest) (*pb.PushResponse, error) {
	peer, err := s.transport.Peer(store)
	if err != nil {
		return nil, err
	}
	return peer.Push(ctx, req)
}
