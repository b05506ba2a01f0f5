package quorum

import (
	"maps"
	"slices"
	"time"
)

// A peer is away if its last hello is awayAfter older than another's.
const awayAfter = 2 * time.Second

// Needs reports whether so many nodes are away that no majority is left without the one at an address.
// If that node is the oracle, none could take its place until it answers again.
func (q *Quorum) Needs(address string) bool {
	size := q.Size()
	q.mu.Lock()
	defer q.mu.Unlock()
	return needs(address, q.cfg.Address, slices.Collect(maps.Values(q.heard)), size)
}

// needs compares the peers with each other, and not with the clock. If all fall silent
// together, this node has stalled or is cut off, and they may well have a majority.
func needs(address, own string, heard []hearing, size int) bool {
	if len(heard) == 0 {
		return false
	}
	latest := slices.MaxFunc(heard, func(a, b hearing) int { return a.at.Compare(b.at) }).at
	others := 0
	if address != own {
		others++
	}
	for _, h := range heard {
		if h.Address != address && latest.Sub(h.at) < awayAfter {
			others++
		}
	}
	return 2*others <= size
}
