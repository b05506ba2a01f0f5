package control

import (
	"context"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/placement"
)

// standInAfter is how long the oracle has to take the leaders from a store that capture does not hear.
const standInAfter = time.Second

// standIn runs on every node. The oracle cannot give an order to a store that it does not
// hear, and if capture does not hear that store either, every feed of its ranges waits for one.
func (s *server) standIn(ctx context.Context) {
	every(ctx, standInAfter, func() {
		if s.serving() != nil || s.oracle.Active() {
			return
		}
		stores := s.live.Stores(s.roster.Local())
		s.live.Directory(func(d *directory.Directory) {
			stores = slices.DeleteFunc(stores, func(store placement.Store) bool {
				return !store.Up || !store.Unheard || store.SlowSince.IsZero() || time.Since(store.SlowSince) < standInAfter || d.Store(store.Id).Leaders == 0
			})
		})
		if len(stores) == 0 {
			return
		}
		peers := s.quorum.StoresOfPeers(ctx)
		for _, store := range stores {
			if slices.ContainsFunc(peers, func(heard []uint64) bool { return !slices.Contains(heard, store.Id) }) {
				s.node.Log.Warn("neither capture nor another control node hears a store, which is told to hand over its leaders", "store", store.Id)
				s.live.Evacuate(store.Id)
			}
		}
	})
}
