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
	})
}

// evacuateMissed does nothing if the oracle misses over a third of the stores, since the others could not carry their leaders.
func (s *server) evacuateMissed(stores []placement.Store, missed []uint64) {
	stores = slices.DeleteFunc(stores, func(store placement.Store) bool { return !store.Up })
	up := len(stores)
	if stores = slices.DeleteFunc(stores, func(store placement.Store) bool { return !slices.Contains(missed, store.Id) }); 3*len(stores) > up {
		return
	}
	for _, store := range stores {
		var leads bool
		s.live.Directory(func(d *directory.Directory) { leads = d.Store(store.Id).Leaders > 0 })
		if leads && time.Since(store.Since) >= standInAfter {
			s.node.Log.Debug("the oracle does not hear a store, which is told to hand over its leaders", "store", store.Id)
			s.live.Evacuate(store.Id)
		}
	}
}
