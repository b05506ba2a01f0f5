// Package workload makes up the traffic of a freight marketplace.
//
// Keys lie in three tables:
//
//	bid/ID          most writes fall in a hot spot, 1% of the table, which moves on by its width every 10 s
//	load/ID         Zipfian, with the popular loads spread over the table
//	track/ID/SEQ    append-only, one tail for each truck
//
// A transaction has two writes on average, nearly always in different ranges.
// The tables grow with the rate, so that the chance of a conflict does not.
// The package does no I/O, and a Source's output depends only on its arguments.
package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/lean"
)

// The tables, in key order.
const (
	Bids   = "bid/"
	Loads  = "load/"
	Tracks = "track/"
)

const (
	ids = 10_000_000_000 // Every table's ids have ten digits.

	abortShare = 0.01 // Of transactions, which come on top of the rate of commits.

	// A pure Zipf law would send 5% of all writes to one key, ten times what
	// any locking protocol can commit there. So the weight of rank k is
	// (k + head)^-exponent: the head is flat, and the rest is Zipf's.
	zipfExponent  = 0.99
	headPerRate   = 0.01
	loadsPerRate  = 500
	loadShare     = 0.8 // Of transactions, those that write a load.
	bidsPerRate   = 50
	trucksPerRate = 5

	hotSpotShare = 0.01
	hotSpotStay  = 10 * time.Second

	// WideWrites is the size of a transaction of wide traffic.
	WideWrites = 100
	// A transaction of scattered traffic has from minScattered to maxScattered writes, and so about as many ranges.
	minScattered, maxScattered = 5, 64
)

// Traffic describes the whole of a load, however many sources share it.
type Traffic struct {
	Rate int  `json:"rate"`           // Commits a second.
	Wide bool `json:"wide,omitempty"` // Appends of many small values instead of the usual mix.
	// Scattered replaces the usual mix by appends to many ranges at once.
	Scattered bool `json:"scattered,omitempty"`
	// Reads has each transaction read its keys before it writes them, so that it can meet conflicts.
	Reads bool `json:"reads,omitempty"`
	// Hottest, if set, makes the loads follow a plain Zipf law, with the exponent at
	// which the hottest is written so many times a second.
	Hottest int `json:"hottest,omitempty"`
	// Updates replaces the usual mix by writes to a fixed set of keys, which Source.Fill creates.
	Updates bool `json:"updates,omitempty"`
	// Old, if it has rows, replaces the usual mix by updates of those rows and inserts among them.
	Old OldRows `json:"old,omitzero"`
}

// WritesPerCommit returns the average size of a transaction.
func (t Traffic) WritesPerCommit() int {
	if t.Wide {
		return WideWrites
	}
	if t.Scattered {
		return (minScattered + maxScattered) / 2
	}
	return 2
}

func (t Traffic) String() string {
	if t.Reads {
		t.Reads = false
		return t.String() + "; each transaction reads its keys first"
	}
	if t.Scattered {
		return fmt.Sprintf("%d to %d appends per transaction, each to a random range", minScattered, maxScattered)
	}
	if t.Wide {
		return fmt.Sprintf("%d appends of small values per transaction", WideWrites)
	}
	if t.Old.Count() > 0 {
		return fmt.Sprintf("2 writes per transaction, evenly among %d old rows; half of the transactions insert", t.Old.Count())
	}
	if t.Updates {
		return fmt.Sprintf("2 writes per transaction, evenly over %d keys; one in ten is a delete", t.Rows())
	}
	z := t.zipf()
	if t.Hottest > 0 {
		return fmt.Sprintf("2 writes per transaction; plain Zipf %.2f over %d loads, the hottest written %.0f times a second and often with another of the first %d",
			1-z.power, t.Rate*loadsPerRate, t.hottestRate(z), HotLoads)
	}
	return fmt.Sprintf("2 writes per transaction; Zipf %.2f over %d loads with a flat head of %.0f, the hottest written %.0f times a second",
		zipfExponent, t.Rate*loadsPerRate, z.head, z.share(1)*loadShare*float64(t.Rate))
}

func (t Traffic) zipf() zipf {
	if t.Hottest > 0 {
		return t.plainZipf()
	}
	return newZipf(zipfExponent, float64(t.Rate)*loadsPerRate, max(1, float64(t.Rate)*headPerRate))
}

// A Source yields one generator's share of some traffic, as a Poisson process.
type Source struct {
	traffic Traffic
	rand    *rand.Rand
	zipf    zipf
	values  values
	meanGap float64 // Nanoseconds.
	at      time.Duration
	suffix  string // Keeps this source's appends apart from the others'.
}

// NewSource returns source number index of so many. Runs that share a cluster need different seeds.
func NewSource(t Traffic, seed uint64, index, of int) *Source {
	return NewPartialSource(t, seed, index, float64(t.Rate)/float64(of))
}

// NewPartialSource returns a source of so many of the traffic's commits a second.
func NewPartialSource(t Traffic, seed uint64, index int, rate float64) *Source {
	r := rand.New(rand.NewPCG(seed, uint64(index)))
	return &Source{
		traffic: t, rand: r, zipf: t.zipf(), values: newValues(r),
		meanGap: float64(time.Second) * (1 - abortShare) / rate,
		suffix:  "." + strconv.FormatUint(seed%1296, 36) + "." + strconv.Itoa(index),
	}
}

// SkipTo leaves out all that would be due before at.
func (s *Source) SkipTo(at time.Duration) { s.at = at }

// Next returns the next transaction and when it is due, counted from the start.
func (s *Source) Next() (time.Duration, *lean.Txn) {
	s.at += 1 + time.Duration(s.rand.ExpFloat64()*s.meanGap)
	t := &lean.Txn{Reads: s.traffic.Reads}
	if s.rand.Float64() < abortShare {
		t.Intent = lean.RollBack
	}
	switch kind := s.rand.IntN(5); {
	case s.traffic.Wide:
		t.Writes = s.telemetry()
	case s.traffic.Scattered:
		for i := range uint64(minScattered + s.rand.IntN(maxScattered-minScattered+1)) {
			t.Writes = append(t.Writes, s.put(appendPadded(append(s.track(), '/'), i, 2), "position"))
		}
	case s.traffic.Old.Count() > 0:
		t.Writes = s.amongOldRows()
	case s.traffic.Updates:
		t.Writes = s.update()
	case kind == 0:
		t.Writes = []lean.Write{s.put(s.track(), "position")}
	case kind == 1:
		t.Writes = []lean.Write{s.put(s.bid(0, 1), "offered"), s.put(s.load(), "open")}
	case kind == 2:
		t.Writes = []lean.Write{{Key: s.bid(-5, 5), Delete: true}, s.put(s.load(), "booked"), s.put(s.track(), "dispatched")}
	default:
		t.Writes = []lean.Write{s.put(s.load(), "moving"), s.put(s.track(), "checked-in")}
	}
	if s.traffic.Hottest > 0 {
		s.pairUp(t)
	}
	return s.at, t
}

func (s *Source) put(key []byte, status string) lean.Write {
	return lean.Write{Key: key, Value: s.values.next(status)}
}

func (s *Source) load() []byte { return LoadOfRank(s.zipf.rank(s.rand.Float64())) }

// LoadOfRank returns the key of a load by its popularity. The hottest has rank 0.
func LoadOfRank(rank uint64) []byte { return Key(Loads, scatter(rank)) }

// bid picks from a stretch of the table, measured in hot spots from the present one.
func (s *Source) bid(from, width float64) []byte {
	_, place := math.Modf(1 + hotSpotShare*(float64(s.at)/float64(hotSpotStay)+from+width*s.rand.Float64()))
	bids := uint64(s.traffic.Rate) * bidsPerRate
	return Key(Bids, uint64(place*float64(bids))*(ids/bids))
}

func (s *Source) track() []byte {
	key := append(Key(Tracks, scatter(s.rand.Uint64N(uint64(s.traffic.Rate)*trucksPerRate))), '/')
	return append(appendPadded(key, uint64(s.at), 14), s.suffix...)
}

func (s *Source) telemetry() []lean.Write {
	writes := make([]lean.Write, WideWrites)
	batch := append(s.track(), '/')
	for i := range writes {
		writes[i] = lean.Write{Key: appendPadded(batch[:len(batch):len(batch)], uint64(i), 2), Value: s.values.small()}
	}
	return writes
}

// Key returns the key of an id, which is taken modulo the size of the table.
func Key(table string, id uint64) []byte {
	const roomForSuffix = 24
	return appendPadded(append(make([]byte, 0, len(table)+10+roomForSuffix), table...), id%ids, 10)
}

// Spread returns n keys that cut a table into even parts. The first begins the table.
func Spread(table string, n int) [][]byte {
	keys := make([][]byte, n)
	for i := range keys {
		keys[i] = Key(table, uint64(i)*ids/uint64(n))
	}
	return keys
}

// Boundaries returns the keys that cut the tables into so many ranges in all.
func Boundaries(ranges int) [][]byte {
	bids, loads, tracks := divide(ranges)
	keys := append(append(Spread(Bids, bids), Spread(Loads, loads)...), Spread(Tracks, tracks)...)
	return keys[1:] // The first range starts with the keyspace.
}

func divide(ranges int) (bids, loads, tracks int) {
	bids = ranges / 5
	loads = (ranges - bids) / 2
	return bids, loads, ranges - bids - loads
}

// KeyInRange returns the key of a random id in range i of those that Boundaries makes.
func KeyInRange(i, ranges int, r *rand.Rand) []byte { return keyAt(i, ranges, r.Uint64N(ids)) }

// keyAt returns the key that lies so many parts in ids into range i.
func keyAt(i, ranges int, place uint64) []byte {
	bids, loads, tracks := divide(ranges)
	table, parts := Bids, bids
	switch {
	case i >= bids+loads:
		table, parts, i = Tracks, tracks, i-bids-loads
	case i >= bids:
		table, parts, i = Loads, loads, i-bids
	}
	return Key(table, (uint64(i)*ids+place)/uint64(parts))
}

func appendPadded(b []byte, n uint64, digits int) []byte {
	b = append(b, make([]byte, digits)...)
	for i := len(b) - 1; i >= len(b)-digits; i, n = i-1, n/10 {
		b[i] = '0' + byte(n%10)
	}
	return b
}

// scatter spreads small numbers evenly over the ids, by steps of the golden ratio.
func scatter(n uint64) uint64 { return (n + 1) * 6_180_339_887 % ids }
