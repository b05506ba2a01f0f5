package client

import (
	"sort"

	"github.com/cespare/xxhash/v2"
)

// A mark identifies a change in 16 bytes.
type mark struct {
	ts   Timestamp
	hash uint64
}

func markOf(r Record) mark { return mark{r.TS(), xxhash.Sum64(r)} }

// A tally sums the changes that pass, to compare with checkpoints.
type tally struct {
	keyOrder   bool
	checkpoint Timestamp
	// In commit order, all that passed since the checkpoint belongs to the next.
	sum Sum
	// In key order it may belong to a later one, so each waits in this heap,
	// lowest timestamp first.
	early []mark
	// Whenever those come to maxEarly, unless that is 0, they become one more lump. A checkpoint
	// that falls within a lump cannot be compared, so it is owed, and added to the next.
	maxEarly int
	lumps    []lump
	owed     Sum
}

// A lump sums the changes above the lump before it, and at or below through.
type lump struct {
	through Timestamp
	sum     Sum
}

// lumpsBelow counts those that end below ts.
func (t *tally) lumpsBelow(ts Timestamp) int {
	return sort.Search(len(t.lumps), func(i int) bool { return t.lumps[i].through >= ts })
}

// exactAt returns the highest timestamp, up to ts, at which take gives an exact sum.
func (t *tally) exactAt(ts Timestamp) Timestamp {
	switch i := t.lumpsBelow(ts); {
	case i == len(t.lumps) || t.lumps[i].through == ts:
		return ts
	case i == 0:
		return t.checkpoint
	default:
		return t.lumps[i-1].through
	}
}

func (t *tally) add(m mark) error {
	if m.ts <= t.checkpoint {
		return broken("a change at %s followed checkpoint %s", m.ts, t.checkpoint)
	}
	if !t.keyOrder {
		t.sum = t.sum.Plus(Sum{Count: 1, Digest: m.hash})
		return nil
	}
	if i := t.lumpsBelow(m.ts); i < len(t.lumps) {
		t.lumps[i].sum = t.lumps[i].sum.Plus(Sum{Count: 1, Digest: m.hash})
		return nil
	}
	if t.early = append(t.early, m); len(t.early) == t.maxEarly {
		var l lump
		for _, m := range t.early {
			l = lump{max(l.through, m.ts), l.sum.Plus(Sum{Count: 1, Digest: m.hash})}
		}
		t.lumps, t.early = append(t.lumps, l), t.early[:0]
	}
	for i := len(t.early) - 1; i > 0 && t.early[(i-1)/2].ts > m.ts; i = (i - 1) / 2 {
		t.early[i], t.early[(i-1)/2] = t.early[(i-1)/2], m
	}
	return nil
}

func (t *tally) addAll(changes Block) error {
	for r := range changes.Records() {
		if err := t.add(markOf(r)); err != nil {
			return err
		}
	}
	return nil
}

// take returns the checkpoint at ts, and forgets the changes that it covers.
func (t *tally) take(ts Timestamp) Checkpoint {
	c := Checkpoint{TS: ts, Sum: t.sum}
	t.checkpoint, t.sum = ts, Sum{}
	for ; len(t.lumps) > 0 && t.lumps[0].through <= ts; t.lumps = t.lumps[1:] {
		c.Sum = c.Plus(t.lumps[0].sum)
	}
	for len(t.early) > 0 && t.early[0].ts <= ts {
		c.Sum = c.Plus(Sum{Count: 1, Digest: t.pop().hash})
	}
	return c
}

// pop is written out because container/heap would allocate for each change.
func (t *tally) pop() mark {
	lowest, last := t.early[0], len(t.early)-1
	t.early[0] = t.early[last]
	t.early = t.early[:last]
	for i, h := 0, t.early; ; {
		child := 2*i + 1
		if child+1 < last && h[child+1].ts < h[child].ts {
			child++
		}
		if child >= last || h[i].ts <= h[child].ts {
			return lowest
		}
		h[i], h[child], i = h[child], h[i], child
	}
}

// check takes the checkpoint at c.TS, and requires that it is c.
func (t *tally) check(c Checkpoint) error {
	if c.TS <= t.checkpoint {
		return broken("checkpoint %s followed checkpoint %s", c.TS, t.checkpoint)
	}
	c.Sum, t.owed = c.Plus(t.owed), Sum{}
	exact := t.exactAt(c.TS) == c.TS
	if got := t.take(c.TS); !exact {
		t.sum, t.owed = got.Sum, c.Sum
	} else if got.Sum != c.Sum {
		return broken("checkpoint %s covers %d changes with digest %016x, but %d arrived with digest %016x",
			c.TS, c.Count, c.Digest, got.Count, got.Digest)
	}
	return nil
}
