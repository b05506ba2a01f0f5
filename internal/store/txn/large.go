package txn

import (
	"hash/maphash"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// generationLocks is about what a store may hold. Two generations take under 5 MiB.
const generationLocks = 100_000

// largeCommits remembers the locks that large transactions have lately committed.
//
// The feed ends a large transaction's locks without waiting for its client, whose own commits
// then come by the thousand and find them gone. If each had to read the engine, they would
// take most of the loop's time from the locks that still hold the checkpoint.
type largeCommits struct {
	// The seed is secret, so that nobody can look for two commits with one fingerprint.
	seed         maphash.Seed
	newer, older map[uint64]struct{} // Of fingerprints. They are nil until needed.
}

func (c *largeCommits) fingerprint(key []byte, start, commit timestamp.TS) uint64 {
	return maphash.Comparable(c.seed, [...]uint64{maphash.Bytes(c.seed, key), uint64(start), uint64(commit)})
}

func (c *largeCommits) add(key []byte, start, commit timestamp.TS) {
	if c.newer == nil {
		c.seed = maphash.MakeSeed()
	}
	if len(c.newer)%generationLocks == 0 {
		c.older, c.newer = c.newer, map[uint64]struct{}{}
	}
	c.newer[c.fingerprint(key, start, commit)] = struct{}{}
}

// has reports whether key is known to have been committed by that transaction, at that timestamp.
func (c *largeCommits) has(key []byte, start, commit timestamp.TS) bool {
	if c.newer == nil {
		return false
	}
	f := c.fingerprint(key, start, commit)
	_, newer := c.newer[f]
	_, older := c.older[f]
	return newer || older
}
