package store

import (
	"context"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/push"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// pushTimeout bounds a call of the pusher's. It looks for another store long before that.
	pushTimeout = time.Second
	// pushReadTime is how long a store reads for one call, after which it answers with what it has.
	pushReadTime = 100 * time.Millisecond
	// locateTimeout is long, since a slow control would have to do the work again. A silent node is passed over far sooner.
	locateTimeout = 10 * time.Second
)

// Push implements replica.Env.
func (s *store) Push(call *push.Call) {
	s.wg.Go(func() {
		ctx, cancel := context.WithTimeout(s.ctx, pushTimeout)
		defer cancel()
		answers, _ := s.sendPushes(ctx, call) // The pusher tries again.
		s.do(func() { s.host.Pushed(call, answers) })
	})
}

// TimePushReads implements replica.Env.
func (*store) TimePushReads() func() bool {
	began := time.Now()
	return func() bool { return time.Since(began) > pushReadTime }
}

// Locate implements replica.Env.
func (s *store) Locate(keys [][]byte) {
	s.wg.Go(func() {
		ctx, cancel := context.WithTimeout(s.ctx, locateTimeout)
		defer cancel()
		found, _ := s.link.Locate(ctx, keys...) // The pusher tries again.
		s.do(func() { s.host.Located(found) })
	})
}

func (s *store) sendPushes(ctx context.Context, call *push.Call) ([]txn.Status, error) {
	if call.Store == s.id {
		return s.push(ctx, call.Pushes)
	}
	req := &pb.PushRequest{Pushes: make([]*pb.PushRequest_Push, len(call.Pushes))}
	for i, p := range call.Pushes {
		req.Pushes[i] = &pb.PushRequest_Push{
			Start: uint64(p.Start), Primary: []byte(p.Primary), Since: uint64(p.Since), MinCommit: uint64(p.MinCommit),
			Abandoned: p.Abandoned, Evict: p.Evict, Owner: uint64(p.Owner), AliveMillis: uint32(p.Alive.Milliseconds()),
			Digest: []byte(p.Digest), Question: p.Question,
		}
	}
	response, err := s.pushAnyWay(ctx, call.Store, req)
	answers := make([]txn.Status, len(response.GetStatuses()))
	for i, a := range response.GetStatuses() {
		answers[i] = txn.Status{MinCommit: timestamp.TS(a.MinCommit), Decided: a.Decided, Commit: timestamp.TS(a.Commit), Held: a.Held, Willing: a.Willing}
	}
	return answers, err
}

func (s *store) answerPushes(ctx context.Context, req *pb.PushRequest) (*pb.PushResponse, error) {
	if req.PassTo != 0 {
		return s.pushTo(ctx, req.PassTo, &pb.PushRequest{Pushes: req.Pushes})
	}
	pushes := make([]txn.Push, len(req.Pushes))
	for i, p := range req.Pushes {
		pushes[i] = txn.Push{
			ID:    txn.ID{Start: timestamp.TS(p.Start), Primary: string(p.Primary), Owner: txn.Owner(p.Owner), Digest: string(p.Digest)},
			Since: timestamp.TS(p.Since), MinCommit: timestamp.TS(p.MinCommit), Abandoned: p.Abandoned, Evict: p.Evict,
			Alive: time.Duration(p.AliveMillis) * time.Millisecond, Question: p.Question,
		}
	}
	answers, err := s.push(ctx, pushes)
	response := &pb.PushResponse{Statuses: make([]*pb.PushResponse_Status, len(answers))}
	for i, a := range answers {
		response.Statuses[i] = &pb.PushResponse_Status{MinCommit: uint64(a.MinCommit), Decided: a.Decided, Commit: uint64(a.Commit), Held: a.Held, Willing: a.Willing}
	}
	return response, err
}

func (s *store) push(ctx context.Context, pushes []txn.Push) ([]txn.Status, error) {
	return await(ctx, s, func(reply func([]txn.Status)) { s.host.Push(pushes, reply) })
}
