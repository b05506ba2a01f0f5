package span

import "hash/fnv"

// Share returns a number for the span such that, modulo 2^64, those of spans which tile
// the keyspace add up to 1. With a gap or an overlap the sum is as good as random.
func (s Span) Share() uint64 { return edge(s.End, 1) - edge(s.Start, 0) }

func edge(key []byte, unbounded uint64) uint64 {
	if len(key) == 0 {
		return unbounded
	}
	h := fnv.New64a()
	h.Write(key)
	return h.Sum64()
}
