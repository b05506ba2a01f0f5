package workload

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/lab/lean"
)

const (
	// HotLoads is how many of the most written loads count as hot.
	HotLoads = 10
	// Of the transactions that write a hot load, this share write a second one. Two
	// such transactions can each hold a lock that the other wants.
	pairShare = 0.5
	// With this head, the weight of the kth load is very nearly k^-exponent.
	plainHead = 0.5
)

var hotLoads = func() map[string]bool {
	keys := map[string]bool{}
	for rank := range uint64(HotLoads) {
		keys[string(LoadOfRank(rank))] = true
	}
	return keys
}()

// WritesHotLoad reports whether one of the writes is to one of the HotLoads hottest loads.
func WritesHotLoad(writes []lean.Write) bool {
	return slices.ContainsFunc(writes, func(w lean.Write) bool { return hotLoads[string(w.Key)] })
}

// plainZipf finds by bisection the exponent at which the hottest load gets its rate.
func (t Traffic) plainZipf() (z zipf) {
	low, high := 0.01, 3.0
	for range 30 {
		exponent := (low + high) / 2
		z = newZipf(exponent, float64(t.Rate)*loadsPerRate, plainHead)
		if t.hottestRate(z) < float64(t.Hottest) {
			low = exponent
		} else {
			high = exponent
		}
	}
	return z
}

// hottestRate counts the writes to the hottest load as a first choice, and as another hot load's pair.
func (t Traffic) hottestRate(z zipf) float64 {
	share := z.share(1)
	for rank := 1; rank < HotLoads; rank++ {
		other := z.share(rank+1) - z.share(rank)
		share += other * pairShare * z.share(1) / (z.share(HotLoads) - other)
	}
	return share * loadShare * float64(t.Rate)
}

// pairUp now and then adds a second hot load to a transaction that has one.
func (s *Source) pairUp(t *lean.Txn) {
	if !WritesHotLoad(t.Writes) || s.rand.Float64() >= pairShare {
		return
	}
	for {
		key := LoadOfRank(s.zipf.rank(s.rand.Float64() * s.zipf.share(HotLoads)))
		if !slices.ContainsFunc(t.Writes, func(w lean.Write) bool { return slices.Equal(w.Key, key) }) {
			t.Writes = append(t.Writes, s.put(key, "relayed"))
			return
		}
	}
}
