package store

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/google/btree"

	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// askTimeout is short, since the primary's leader may have gone silent and
	// the checkpoint waits meanwhile. The resolver asks again.
	askTimeout = 500 * time.Millisecond
	// maxRoutes bounds the asker's memory of leaders. It then starts afresh.
	maxRoutes = 16384
)

// An asker remembers which stores lead the ranges of recent primaries.
type asker struct {
	mu     sync.Mutex
	routes *btree.BTreeG[*pb.RangeState] // By start key. Stale ones may overlap.
}

func newAsker() *asker {
	return &asker{routes: btree.NewG(16, func(a, b *pb.RangeState) bool { return bytes.Compare(a.Range.Start, b.Range.Start) < 0 })}
}

func (a *asker) findLocked(key []byte) (found *pb.RangeState) {
	a.routes.DescendLessOrEqual(&pb.RangeState{Range: &pb.Range{Start: key}}, func(r *pb.RangeState) bool {
		found = r
		return false
	})
	return found
}

func (a *asker) leader(key []byte) uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	if r := a.findLocked(key); r != nil && r.Range.Span().Contains(key) {
		return r.Leader
	}
	return 0
}

// replace forgets the route that key would take, and remembers known unless it is nil.
func (a *asker) replace(key []byte, known *pb.RangeState) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if r := a.findLocked(key); r != nil && (r.Range.Span().Contains(key) || known != nil && known.Range.Span().Contains(r.Range.Start)) {
		a.routes.Delete(r)
	}
	if a.routes.Len() >= maxRoutes {
		a.routes.Clear(false)
	}
	if known != nil {
		a.routes.ReplaceOrInsert(known)
	}
}

// Ask implements replica.Env, with one call to each store that leads a primary.
func (s *store) Ask(asks []txn.Ask) {
	s.wg.Go(func() {
		ctx, cancel := context.WithTimeout(s.ctx, askTimeout)
		defer cancel()
		byLeader := map[uint64][]txn.Ask{}
		for _, ask := range asks {
			leader := s.asker.leader(ask.Primary)
			if leader == 0 {
				known, _ := s.link.Locate(ctx, ask.Primary) // Without a leader the ask fails, below.
				s.asker.replace(ask.Primary, known)
				leader = known.GetLeader()
			}
			byLeader[leader] = append(byLeader[leader], ask)
		}
		var wg sync.WaitGroup
		for leader, asks := range byLeader {
			wg.Go(func() { s.askStore(ctx, leader, asks) })
		}
		wg.Wait()
	})
}

func (s *store) askStore(ctx context.Context, leader uint64, asks []txn.Ask) {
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
	statuses := make([]txn.Status, len(asks))
	for i, ask := range asks {
		if answers := response.GetAnswers(); len(answers) == len(asks) && !answers[i].Misdirected {
			statuses[i] = txn.Status{MinCommit: timestamp.TS(answers[i].MinCommit), Final: answers[i].Final}
		} else {
			s.asker.replace(ask.Primary, nil)
		}
	}
	s.do(func() {
		for i, ask := range asks {
			s.host.Answer(ask, statuses[i])
		}
	})
}

// push answers asks. One whose range is in trouble must not keep the others from
// their answers, so it is reported as misdirected after a while.
func (s *store) push(ctx context.Context, req *pb.PushRequest) (*pb.PushResponse, error) {
	type numbered struct {
		i int
		*pb.PushResponse_Answer
	}
	answered := make(chan numbered, len(req.Asks))
	s.do(func() {
		for i, a := range req.Asks {
			ask := txn.Ask{Start: timestamp.TS(a.Start), Primary: a.Primary, Fence: timestamp.TS(a.Fence), Abandoned: a.Abandoned}
			s.host.Push(ask, func(status txn.Status, err error) {
				answered <- numbered{i, &pb.PushResponse_Answer{Misdirected: err != nil, MinCommit: uint64(status.MinCommit), Final: status.Final}}
			})
		}
	})
	response := &pb.PushResponse{Answers: slices.Repeat([]*pb.PushResponse_Answer{{Misdirected: true}}, len(req.Asks))}
	patience := time.After(askTimeout / 2)
	for range req.Asks {
		select {
		case a := <-answered:
			response.Answers[a.i] = a.PushResponse_Answer
		case <-patience:
			return response, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return response, nil
}
