package live

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// vouchAfter is longer than a store waits before it suspects a peer. One that has just been given
// a range does not yet suspect that range's other stores, even if they have long been dead.
const vouchAfter = 4 * time.Second

// An opinion is what a store has said of one peer in every report since some time.
type opinion struct {
	suspected bool
	since     time.Time
}

// hearOfPeersLocked takes a store's word on its peers. That tells a peer which is dead from one that
// only this node does not hear, and costs no message.
func (s *State) hearOfPeersLocked(st *store, peers []*pb.PeerStats, now time.Time) {
	opinions := make(map[uint64]opinion, len(peers))
	for _, peer := range peers {
		o, known := st.opinions[peer.StoreId]
		if !known || o.suspected != peer.Suspected {
			o = opinion{peer.Suspected, now}
		}
		opinions[peer.StoreId] = o
		if !o.suspected && now.Sub(o.since) >= vouchAfter {
			s.storeLocked(peer.StoreId).vouched = now
		}
	}
	st.opinions = opinions
}

// cutOff reports whether others hear a store that this node does not. They take a moment to miss one that has just died.
func (st *store) cutOff(now time.Time) bool {
	return !st.up && now.Sub(st.vouched) < downAfter && st.vouched.Sub(st.heard) >= downAfter
}

// Runs reports whether a store has just been heard, by this node or by others.
func (s *State) Runs(id uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	st := s.stores[id]
	return st != nil && (st.up || st.cutOff(time.Now()))
}

// Vouch takes another control node's word that it hears some stores.
func (s *State) Vouch(ids []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range ids {
		s.storeLocked(id).vouched = time.Now()
	}
}

// Hearing counts the stores and the capture nodes that are up.
func (s *State) Hearing(r *pb.RosterRecord) placement.Hearing {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := placement.Hearing{Captures: len(s.list.Captures)}
	for _, e := range r.Stores {
		if st := s.stores[e.Info.Id]; st != nil && st.up && e.Info.Reachable() {
			h.Stores++
		}
	}
	return h
}
