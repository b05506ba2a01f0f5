package store

import (
	"github.com/rangefeed/rangefeed/internal/uplink"
)

// A restarted replica need not hear from a store that is lost, because its own disk is taken to be the latest. A directory
// that has been copied gets no such trust: it may lack a commit that only the lost store had. So its replicas go on
// waiting until an operator accepts the copy, which declares a loss. Once all have caught up, it counts as an original.

// excuses returns the test for the stores that this one's replicas need not hear from.
func (s *store) excuses(view *uplink.View) func(store uint64) bool {
	self := view.Stores[s.id]
	// A view from before this start could call a store lost that has long since returned.
	current := self.GetIncarnation() >= s.incarnation
	return func(store uint64) bool {
		return current && view.Stores[store].GetLost() && (!s.node.Copied.IsSet() || self.CopyAccepted())
	}
}

// trustCopy is for a store whose replicas have all caught up.
func (s *store) trustCopy() {
	if err := s.node.Copied.Clear(); err != nil {
		s.node.Log.Warn("this store's directory still counts as a copy", "error", err)
	}
}
