package quorum

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// maxListedStores keeps a hello within maxHelloBytes.
const maxListedStores = 4096

// Hearsay is what a node's hello says of the stores and capture nodes. Its lists are empty while the oracle hears every store.
type Hearsay struct {
	// Missed has the stores that the node has not heard for a while, if it is the oracle.
	Missed []uint64 `json:"missed,omitempty"`
	// Vouches has those of the oracle's Missed that the node hears, if it is another.
	Vouches []uint64 `json:"vouches,omitempty"`
	// Captures counts the capture nodes that report to the node.
	Captures int `json:"captures,omitempty"`
}

// Show tells the peers how many stores report to this node, and its hearsay. It keeps the lists.
func (q *Quorum) Show(stores int, h Hearsay) {
	last := func(ids []uint64) []uint64 { return ids[max(len(ids)-maxListedStores, 0):] }
	h.Missed, h.Vouches = last(h.Missed), last(h.Vouches)
	q.hears.Store(int64(stores))
	q.mu.Lock()
	defer q.mu.Unlock()
	q.hearsay = h
}

// A Footing is a placement.Footing.
type Footing struct {
	Nearest time.Duration `json:"nearest,omitempty"`
	Cores   float64       `json:"cores,omitempty"`
}

// ShowFooting tells the peers this node's.
func (q *Quorum) ShowFooting(f Footing) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.footing = f
}

// Nearest returns how long the quicker of the peers' latest hellos took, or 0 if none has just been heard.
func (q *Quorum) Nearest() (trip time.Duration) {
	for _, peer := range q.others() {
		if h := q.hearing(peer); h.fresh() {
			trip = min(cmp.Or(trip, h.took), h.took)
		}
	}
	return trip
}

// A Shown is what a peer last gave to Show.
type Shown struct {
	Peer, Address string
	Stores        int
	Hearsay
	Footing
	// SlowDisk says that its disk is much slower than this node's.
	SlowDisk bool
}

// Shown returns the word of each peer that serves, and has just been heard.
func (q *Quorum) Shown() (all []Shown) {
	q.mu.Lock()
	slow := max(slowSave, slowFactor*q.pace.slowest(time.Now()))
	q.mu.Unlock()
	for _, h := range q.freshHellos() {
		if h.Serving {
			all = append(all, Shown{h.Peer, h.Address, h.Hears, h.Hearsay, h.Footing, h.SlowestSave >= slow})
		}
	}
	return all
}

// CouldSucceed reports whether a peer could be the oracle: it keeps up, could have its rounds confirmed, and can call
// at least half of the stores that it hears. It calls the roll, so each peer calls every store.
func (q *Quorum) CouldSucceed(ctx context.Context, peer string) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*rollTimeout)
	defer cancel()
	a := q.callPeers(ctx)[slices.Index(q.others(), peer)]
	return a.confirmable() && !a.Behind && 2*len(a.Called) >= len(a.Stores)
}

// confirmable reports whether a node serves, and finds a peer that would confirm its rounds.
func (a attendance) confirmable() bool {
	return a.Member != 0 && slices.ContainsFunc(a.Finds, func(member uint64) bool { return member != 0 })
}
