package control

import (
	"context"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/internal/control/quorum"
)

// makeWayIfOutheard runs on every node, and passes the oracle's place to a peer that hears more of the cluster, or is better placed.
// If the control nodes stand in three racks, one broken link always leaves one that hears everything.
func (s *server) makeWayIfOutheard(ctx context.Context) {
	var core placement.Succession
	var meter footingMeter
	every(ctx, hearsayInterval, func() {
		footing, busy := meter.add(s.readFooting())
		s.quorum.ShowFooting(quorum.Footing(footing))
		peer, outheard := s.betterHearing()
		if outheard {
			s.mover.PauseBalance() // It would give leaders back to the stores that a stand-in takes them from.
		}
		why := "another control node hears more stores or capture nodes"
		if !outheard {
			peer, why = s.peerInBetterZone(), "this node's zone is slow or has been evacuated"
		}
		if !outheard && peer == "" {
			peer, why = s.peerOnBetterFooting(footing, busy), "this node's machine or link is much slower than another control node's"
		}
		// As etcd's leader this node would only claim the next epoch too.
		// No roll call ends in time from a slow zone, so there the peer's own word must do.
		if core.Due(time.Now(), peer != "") && (!outheard || s.quorum.CouldSucceed(ctx, peer)) && s.quorum.MakeWay(ctx, peer) {
			core.MadeWay(time.Now())
			s.node.Log.Warn(why+", so this one gives up the oracle's place; see `rangefeed status`", "peer", peer)
			s.oracle.Resign(peer)
		}
	})
}

// betterHearing reports whether this node is the oracle, and a peer hears more. It returns the best of those whose disks are not slow, or "".
func (s *server) betterHearing() (peer string, outheard bool) {
	if !s.oracle.Active() {
		return "", false
	}
	own := s.hearing()
	best := own
	for _, shown := range s.quorum.Shown() {
		theirs := placement.Hearing{Stores: shown.Stores, Captures: shown.Captures}
		outheard = outheard || theirs.Compare(own) > 0
		if theirs.Compare(best) > 0 && !shown.SlowDisk {
			peer, best = shown.Peer, theirs
		}
	}
	return peer, outheard
}

// resignIfUnreached makes way for the peer that hears most stores once, at several looks in a row, this oracle hears
// under half as many. It confirms its rounds over connections of its own, so it would go on though nobody could dial it.
// Nothing may commit meanwhile, so unlike makeWayIfOutheard this is never put off.
func (s *server) resignIfUnreached(ctx context.Context) {
	const maxLooks = 4
	looks := 0
	every(ctx, recordInterval, func() {
		heard, known := 0, 0
		for _, store := range s.live.Stores(s.roster.Local()) {
			if store.Up {
				heard++
			}
			if store.Reachable() {
				known++
			}
		}
		if 2*heard >= known {
			looks = 0
			return
		}
		peer, theirs := s.quorum.BestHearing(ctx)
		if looks = countLook(looks, heard, theirs); looks >= maxLooks && peer != "" && ctx.Err() == nil {
			s.oracle.Resign(peer)
		}
	})
}

// countLook returns how many looks in a row have shown a peer that hears over twice as many stores. One that
// finds no successor at all says nothing, since a peer with a slow disk misses every other roll call.
func countLook(looks, heard, theirs int) int {
	switch {
	case theirs == 0:
		return looks
	case 2*heard >= theirs:
		return 0
	}
	return looks + 1
}
