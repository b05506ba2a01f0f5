package control

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/placement"
)

// A firewall may let a store reach a control node, and not the other way round. That node then hears
// the store, and can give it no order. It does not count such a store when it compares itself with its peers.

// recallInterval is how often the stores are called while one of them does not answer.
const recallInterval = 2 * time.Second

// countUncalledStores counts those that answer a peer and not this node. It runs on every node, and calls nobody while all orders are answered.
func (s *server) countUncalledStores(ctx context.Context) {
	every(ctx, recallInterval, func() {
		if !s.mover.TakeUnanswered() && s.uncalled.Load() == 0 {
			return
		}
		answers := s.callRoll(ctx, &s.dials)
		ids := lastingly(s.live.Stores(s.roster.Local()), func(store placement.Store) bool {
			return store.Up && store.Reachable() && answers[store.Id] == nil
		})
		if len(ids) > 0 {
			called := s.quorum.CalledByPeers(ctx)
			ids = slices.DeleteFunc(ids, func(id uint64) bool { return !slices.Contains(called, id) })
		}
		s.uncalled.Store(int64(len(ids)))
	})
}

// hearing returns what this node compares with its peers.
func (s *server) hearing() placement.Hearing {
	own := s.live.Hearing(s.roster.Local())
	own.Stores -= min(int(s.uncalled.Load()), own.Stores)
	return own
}

var errMadeWay = errors.New("the oracle could not call some store, and has made way for another")

// untilMadeWay returns the context for an operator's request. Any other node that has lost the oracle's place can still finish one.
func (s *server) untilMadeWay(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go every(ctx, hearsayInterval, func() {
		if s.uncalled.Load() > 0 && !s.oracle.Active() {
			cancel(errMadeWay)
		}
	})
	return ctx, cancel
}
