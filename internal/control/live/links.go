package live

import (
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/adminapi"
)

// blameLinkAfter is longer than downAfter, so that a node which has just died or started does not pass for a broken link.
const blameLinkAfter = downAfter + time.Second

// A silence is a node, and then a store that it does not hear although both are running.
type silence = [2]adminapi.End

// CaptureEnd names a capture node as the end of a link.
func CaptureEnd(address string) adminapi.End { return adminapi.End{Name: "capture node " + address} }

// noteSilencesLocked brings the silences, and when each began, up to date.
func (s *State) noteSilencesLocked(now time.Time) {
	silences := map[silence]time.Time{}
	note := func(listener adminapi.End, id uint64) {
		if st := s.stores[id]; st != nil && (st.up || st.cutOff(now)) {
			pair := silence{listener, {Store: id}}
			if silences[pair] = s.silences[pair]; silences[pair].IsZero() {
				silences[pair] = now
			}
		}
	}
	for id, st := range s.stores {
		for _, peer := range st.stats.GetPeers() {
			if st.up && peer.Suspected {
				note(adminapi.End{Store: id}, peer.StoreId)
			}
		}
	}
	for address, c := range s.captures {
		for id := range s.stores {
			if _, heard := slices.BinarySearch(c.HeardStores, id); c.Up && !heard {
				note(CaptureEnd(address), id)
			}
		}
	}
	s.silences = silences
}

// BrokenLinks returns the pairs of running nodes that have been out of touch for some seconds, in no order. It takes this control node's address.
func (s *State) BrokenLinks(address string) (pairs [][2]adminapi.End) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for pair, since := range s.silences {
		if now.Sub(since) >= blameLinkAfter {
			pairs = append(pairs, pair)
		}
	}
	for id, st := range s.stores {
		if st.cutOff(now) {
			pairs = append(pairs, silence{{Name: "control node " + address}, {Store: id}})
		}
	}
	return pairs
}
