package store

import (
	"bytes"
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/tikv"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// These bound what asking costs in a cluster of any size. The most pressing
	// questions choose whom to call, and others for the same stores ride along.
	callsPerSecond = 500
	callsPerBurst  = 32
	callTimeout    = time.Second
	// doubtLeaderAfter is how long a call may take before we look for a successor.
	doubtLeaderAfter = 100 * time.Millisecond
	// answerPatience keeps one range in trouble from holding up the others' answers.
	answerPatience = 15 * time.Millisecond
)

// An asker carries questions about old locks to the leaders of their primaries.
// All but its channels belong to askForever.
type asker struct {
	batches chan []txn.Ask
	ended   chan func() // What follows from a call.

	routes   routes
	budget   *rate.Limiter
	calling  map[uint64]time.Time // At most one call to each store is under way.
	locating bool
}

func newAsker() *asker {
	return &asker{
		batches: make(chan []txn.Ask, 1), ended: make(chan func()),
		routes: newRoutes(), budget: rate.NewLimiter(callsPerSecond, callsPerBurst), calling: map[uint64]time.Time{},
	}
}

// Ask implements replica.Env.
func (s *store) Ask(asks []txn.Ask) {
	select {
	case s.asker.batches <- asks:
	default: // The next batch repeats them.
	}
}

func (s *store) askForever() {
	for {
		select {
		case asks := <-s.asker.batches:
			s.askAll(asks)
		case follow := <-s.asker.ended:
			follow()
		case <-s.ctx.Done():
			return
		}
	}
}

// call runs f elsewhere, and what it returns in askForever.
func (s *store) call(f func(context.Context) func()) {
	s.wg.Go(func() {
		ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
		defer cancel()
		select {
		case s.asker.ended <- f(ctx):
		case <-s.ctx.Done():
		}
	})
}

func (s *store) askAll(asks []txn.Ask) {
	a, now := s.asker, time.Now()
	byLeader := map[uint64][]txn.Ask{}
	var unrouted [][]byte
	for _, ask := range asks {
		leader := a.routes.leader(ask.Primary)
		since, busy := a.calling[leader]
		if leader == 0 || busy && now.Sub(since) > doubtLeaderAfter {
			unrouted = append(unrouted, ask.Primary)
		} else if !busy && (byLeader[leader] != nil || a.budget.AllowN(now, 1)) {
			byLeader[leader] = append(byLeader[leader], ask)
		}
	}
	for leader, asks := range byLeader {
		a.calling[leader] = now
		s.call(func(ctx context.Context) func() {
			misdirected := s.askStore(ctx, leader, asks)
			return func() {
				delete(a.calling, leader)
				for _, key := range misdirected {
					a.routes.forget(key, leader)
				}
			}
		})
	}
	if len(unrouted) > 0 && !a.locating {
		a.locating = true
		slices.SortFunc(unrouted, bytes.Compare)
		s.call(func(ctx context.Context) func() {
			found, _ := s.link.Locate(ctx, unrouted...) // The next batch tries again.
			return func() {
				a.locating = false
				for _, r := range found {
					a.routes.learn(r)
				}
			}
		})
	}
}

// askStore returns the primaries that are to be looked for elsewhere.
func (s *store) askStore(ctx context.Context, leader uint64, asks []txn.Ask) (misdirected [][]byte) {
	req := &pb.PushRequest{}
	for _, ask := range asks {
		req.Asks = append(req.Asks, &pb.PushRequest_Ask{Start: uint64(ask.Start), Primary: ask.Primary, Fence: uint64(ask.Fence), Abandoned: ask.Abandoned})
	}
	var response *pb.PushResponse // Nil after any failure.
	if leader == s.id {
		response, _ = s.push(ctx, req)
	} else if peer, err := s.transport.Peer(leader); err == nil {
		response, _ = peer.Push(ctx, req)
	}
	answers := response.GetAnswers()
	if len(answers) == len(asks) {
		s.do(func() {
			for i, a := range answers {
				s.host.Answer(asks[i], txn.Status{MinCommit: timestamp.TS(a.MinCommit), Final: a.Final})
			}
		})
	}
	for i, ask := range asks {
		if len(answers) != len(asks) || answers[i].Misdirected {
			misdirected = append(misdirected, ask.Primary)
		}
	}
	return misdirected
}

// push answers asks. They queue with new transactions, and each asker has one call
// under way, so an overloaded store is asked little.
func (s *store) push(ctx context.Context, req *pb.PushRequest) (*pb.PushResponse, error) {
	type numbered struct {
		i int
		*pb.PushResponse_Answer
	}
	answered := make(chan numbered, len(req.Asks))
	requests := make([]tikv.Request, len(req.Asks))
	for i, a := range req.Asks {
		ask := txn.Ask{Start: timestamp.TS(a.Start), Primary: a.Primary, Fence: timestamp.TS(a.Fence), Abandoned: a.Abandoned}
		requests[i] = tikv.Request{Begins: true, Request: replica.Push(ask, func(status txn.Status, err error) {
			answered <- numbered{i, &pb.PushResponse_Answer{Misdirected: err != nil, MinCommit: uint64(status.MinCommit), Final: status.Final}}
		})}
		if i == len(requests)-1 { // So that one turn takes them all.
			requests[i].Weight = len(requests)
		}
	}
	s.asked.Store(true)
	s.intake.add(requests)
	// One that keeps the others waiting may be for a range that we have lost.
	response := &pb.PushResponse{Answers: slices.Repeat([]*pb.PushResponse_Answer{{Misdirected: true}}, len(req.Asks))}
	var patience <-chan time.Time
	for range req.Asks {
		select {
		case a := <-answered:
			if response.Answers[a.i] = a.PushResponse_Answer; patience == nil {
				patience = time.After(answerPatience)
			}
		case <-patience:
			return response, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return response, nil
}
