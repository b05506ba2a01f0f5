package sequence

import "hash/maphash"

// minBuckets is a power of two.
const minBuckets = 64

// ballots is a hash table of the open ballots. At size it is far larger than a core's cache. Unlike a map, it can
// fetch the memory for all votes of a message at once, so their misses overlap. See journal/the-oracles-tally.md.
type ballots struct {
	seed    maphash.Seed
	buckets []*ballot
	count   int
	hashes  []uint64
	touched uint64 // Keeps the compiler from leaving out prepare's loads.
}

func newBallots() ballots {
	return ballots{seed: maphash.MakeSeed(), buckets: make([]*ballot, minBuckets)}
}

func (t *ballots) bucket(hash uint64) **ballot { return &t.buckets[hash&uint64(len(t.buckets)-1)] }

func (t *ballots) hash(name Name) uint64 { return maphash.Comparable(t.seed, name) }

// prepare brings the votes' ballots into the cache. It returns the hashes of their names, which are valid until its next call.
func (t *ballots) prepare(votes []Vote) []uint64 {
	t.hashes = t.hashes[:0]
	for i := range votes {
		t.hashes = append(t.hashes, t.hash(votes[i].Name))
	}
	var touched uint64
	for _, hash := range t.hashes {
		if *t.bucket(hash) != nil {
			touched++
		}
	}
	for _, hash := range t.hashes {
		if b := *t.bucket(hash); b != nil {
			touched += b.hash + b.round + b.room[1].ticket // One word of each cache line.
		}
	}
	t.touched = touched
	return t.hashes
}

func (t *ballots) find(name Name, hash uint64) *ballot {
	b := *t.bucket(hash)
	for b != nil && b.name != name {
		b = b.next
	}
	return b
}

func (t *ballots) insert(b *ballot) {
	if t.count++; 2*t.count > len(t.buckets) {
		old := t.buckets
		t.buckets = make([]*ballot, 2*len(old))
		for _, moved := range old {
			for moved != nil {
				next := moved.next
				t.link(moved)
				moved = next
			}
		}
	}
	t.link(b)
}

func (t *ballots) link(b *ballot) {
	first := t.bucket(b.hash)
	b.next, *first = *first, b
}

// remove takes out a ballot, which must be in the table.
func (t *ballots) remove(b *ballot) {
	at := t.bucket(b.hash)
	for *at != b {
		at = &(*at).next
	}
	*at, b.next = b.next, nil
	t.count--
}
