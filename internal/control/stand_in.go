package control

import (
	"context"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/placement"
)

// standInAfter is how long a store must be down for the oracle, and up for another node, before that one acts.
const standInAfter = 2 * time.Second

// standIn runs on every node, and takes the leaders from a store that the oracle does not hear, and so can give no order.
// Its ranges would not be repaired or split, TiKV's clients would not find them, and nothing would help if capture lost it too.
func (s *server) standIn(ctx context.Context) {
	every(ctx, standInAfter/4, func() {
		stores := s.live.Stores(s.roster.Local())
		var missed []uint64
		if s.serving() == nil && s.oracle.Active() {
			for _, store := range stores {
				if store.Reachable() && !store.Up && time.Since(store.Since) >= standInAfter {
					missed = append(missed, store.Id)
				}
			}
		} else if s.serving() == nil {
			s.evacuateMissed(stores, s.quorum.Missed())
		}
		s.quorum.ShowMissed(missed)
		s.quorum.ShowHeard(len(listener{s}.HearsStores()))
	})
}

// evacuateMissed does nothing if the oracle misses over a third of the stores, since the others could not carry their leaders.
func (s *server) evacuateMissed(stores []placement.Store, missed []uint64) {
	stores = slices.DeleteFunc(stores, func(store placement.Store) bool { return !store.Up })
	missed = slices.DeleteFunc(missed, func(id uint64) bool {
		return !slices.ContainsFunc(stores, func(store placement.Store) bool { return store.Id == id })
	})
	if len(missed) == 0 || 3*len(missed) > len(stores) {
		return
	}
	for _, store := range stores {
		var leads bool
		s.live.Directory(func(d *directory.Directory) { leads = d.Store(store.Id).Leaders > 0 })
		// Those leaders may go to a store that capture does not hear, and the oracle may hear too few stores to find that one slow.
		if due := slices.Contains(missed, store.Id) || store.Slow && store.Unheard; due && leads && time.Since(store.Since) >= standInAfter {
			s.node.Log.Debug("the oracle does not hear every store, so this node tells one to hand over its leaders", "store", store.Id)
			s.live.Evacuate(store.Id)
		}
	}
}
