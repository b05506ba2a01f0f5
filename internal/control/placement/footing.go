package placement

import "time"

// Every commit waits for the oracle. So an oracle whose own machine or link is the slow one passes its place on too.
// See journal/the-logs-queue.md.

const (
	// A node is remote if its nearest peer is minRemoteTrip away, and remoteFactor times as far as the two others are apart.
	minRemoteTrip, remoteFactor = 50 * time.Millisecond, 4
	// An oracle is strained while counting votes takes that share of its time. On a good machine, 250,000 commits a second take a quarter.
	strainedShare = 0.6
	// A peer is roomier if it could have roomFactor times as many cores, and at least one more.
	roomFactor = 1.5
)

// A Footing is how well a control node is placed to be the oracle. A field is zero if it is not known.
type Footing struct {
	// Nearest is the round trip to the nearer of its peers.
	Nearest time.Duration
	// Cores is what it uses of its machine, plus what is idle there. Other programs and other tenants have the rest.
	Cores float64
}

// Betters reports whether a peer would serve much better than the oracle, which is busy with votes for some share of its time.
// A change of oracle stops commits for a moment, so a peer that is only as good is never chosen.
func (peer Footing) Betters(oracle Footing, busy float64) bool {
	nearer := func(a, b Footing) bool {
		return a.Nearest > 0 && b.Nearest >= max(minRemoteTrip, remoteFactor*a.Nearest)
	}
	if busy < strainedShare { // A strained oracle seems remote, and so would its successor on a machine that is no better.
		return nearer(peer, oracle)
	}
	return oracle.Cores > 0 && peer.Cores >= max(roomFactor*oracle.Cores, oracle.Cores+1) && !nearer(oracle, peer)
}
