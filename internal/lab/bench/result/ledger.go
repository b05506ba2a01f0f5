package result

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A Ledger is a small account of a set of changes: a count and a digest for
// each table and second of commit time, and every version of some keys.
// Writers and consumers each keep their own.
type Ledger struct {
	Intervals map[int64][]Total    // By Unix second.
	Histories map[string][]Version // In the order of entry.

	keyStride uint64
	scratch   []byte
}

// A Total is the changes to one table in one interval.
type Total struct {
	Table         byte // The first byte of its keys.
	Count, Digest uint64
	Last          timestamp.TS
}

// A Version is one change to a key.
type Version struct {
	TS   timestamp.TS
	Hash uint32
}

// NewLedger returns an empty ledger that samples the keys that the plan's others do.
func NewLedger(p Plan) *Ledger {
	return &Ledger{Intervals: map[int64][]Total{}, Histories: map[string][]Version{}, keyStride: p.keyStride()}
}

// hash follows the documented rule, with none of the code that the stores and capture use.
func (l *Ledger) hash(ts timestamp.TS, key, value []byte, deleted bool) uint64 {
	op := byte('P')
	if deleted {
		op = 'D'
	}
	b := append(binary.BigEndian.AppendUint64(l.scratch[:0], uint64(ts)), op)
	l.scratch = append(append(binary.BigEndian.AppendUint32(b, uint32(len(key))), key...), value...)
	return xxhash.Sum64(l.scratch)
}

// Enter records a change.
func (l *Ledger) Enter(ts timestamp.TS, key, value []byte, deleted bool) {
	hash := l.hash(ts, key, value, deleted)
	l.add(int64(ts>>timestamp.LogicalBits)/1000, Total{key[0], 1, hash, ts})
	// The low bits of this hash choose the shard, and every shard should be sampled.
	if xxhash.Sum64(key)>>32&(l.keyStride-1) == 0 {
		l.Histories[string(key)] = append(l.Histories[string(key)], Version{ts, uint32(hash)})
	}
}

func (l *Ledger) add(second int64, t Total) {
	totals := l.Intervals[second]
	for i := range totals {
		if sum := &totals[i]; sum.Table == t.Table {
			sum.Count, sum.Digest, sum.Last = sum.Count+t.Count, sum.Digest+t.Digest, max(sum.Last, t.Last)
			return
		}
	}
	l.Intervals[second] = append(totals, t)
}

func (l *Ledger) total(second int64, table byte) Total {
	for _, t := range l.Intervals[second] {
		if t.Table == table {
			return t
		}
	}
	return Total{Table: table}
}

// Absorb adds another ledger's entries.
func (l *Ledger) Absorb(o *Ledger) {
	for second, totals := range o.Intervals {
		for _, t := range totals {
			l.add(second, t)
		}
	}
	for key, versions := range o.Histories {
		l.Histories[key] = append(l.Histories[key], versions...)
	}
}

// Count returns how many changes were entered.
func (l *Ledger) Count() (n uint64) {
	for _, totals := range l.Intervals {
		for _, t := range totals {
			n += t.Count
		}
	}
	return n
}

// Last returns the highest timestamp entered.
func (l *Ledger) Last() (last timestamp.TS) {
	for _, totals := range l.Intervals {
		for _, t := range totals {
			last = max(last, t.Last)
		}
	}
	return last
}
