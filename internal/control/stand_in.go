package control

import (
	"context"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/internal/control/quorum"
)

const (
	// hearsayInterval is how often the control nodes compare what they hear. That rides on their hellos, and costs no message.
	hearsayInterval = 500 * time.Millisecond
	// missedAfter is how long a store must be down for the oracle, and up for another node, before a link is blamed.
	missedAfter = 2 * time.Second
)

// standIn runs on every node. The oracle shows which stores it misses. The others vouch for those
// that they hear, so that they are not taken for lost, and give the orders that the oracle cannot.
func (s *server) standIn(ctx context.Context) {
	var core placement.StandIn
	every(ctx, hearsayInterval, func() {
		stores, own := s.live.Stores(s.roster.Local()), s.hearing()
		word, moreCaptures := quorum.Hearsay{Captures: own.Captures}, false
		holder, _ := s.oracle.Holder()
		serving, active := s.serving() == nil, s.oracle.Active()
		if serving && active {
			word.Missed = lastingly(stores, func(store placement.Store) bool { return store.Reachable() && !store.Up })
		}
		for _, peer := range s.quorum.Shown() {
			s.live.Vouch(peer.Vouches)
			if serving && !active && peer.Address == holder {
				word.Vouches = lastingly(stores, func(store placement.Store) bool { return store.Up && slices.Contains(peer.Missed, store.Id) })
				moreCaptures = own.Captures > peer.Captures
			}
		}
		s.quorum.Show(own.Stores, word)
		for _, id := range core.Evacuations(time.Now(), stores, word.Vouches, moreCaptures) {
			var leads bool
			if s.live.Directory(func(d *directory.Directory) { leads = d.Store(id).Leaders > 0 }); leads {
				s.node.Log.Debug("the oracle does not hear every node, so this one tells a store to hand over its leaders", "store", id)
				s.live.Evacuate(id)
			}
		}
	})
}

// lastingly returns the stores that pass a test, and have not come up or gone down for missedAfter.
func lastingly(stores []placement.Store, test func(placement.Store) bool) (ids []uint64) {
	for _, store := range stores {
		if test(store) && time.Since(store.Since) >= missedAfter {
			ids = append(ids, store.Id)
		}
	}
	return ids
}
