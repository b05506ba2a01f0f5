package change

import (
	"bytes"
	"cmp"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A Position is a point in the feed's order, just after the change to Key at
// TS. With an empty Key it is after every change at TS.
type Position struct {
	TS  timestamp.TS
	Key []byte
}

// Position returns the point just after r. It does not share r's memory.
func (r Record) Position() Position { return Position{r.TS(), bytes.Clone(r.Key())} }

// Before reports whether r comes after the position.
func (p Position) Before(r Record) bool {
	if ts := r.TS(); ts != p.TS {
		return p.TS < ts
	}
	return p.Inside() && bytes.Compare(p.Key, r.Key()) < 0
}

// Compare orders two positions.
func (p Position) Compare(o Position) int {
	if p.TS != o.TS {
		return cmp.Compare(p.TS, o.TS)
	}
	return span.CompareEnds(p.Key, o.Key)
}

// Inside reports whether more changes of the same transaction may follow.
func (p Position) Inside() bool { return len(p.Key) > 0 }

// Complete returns the highest timestamp that lies wholly behind the position.
func (p Position) Complete() timestamp.TS {
	if p.Inside() {
		return p.TS - 1
	}
	return p.TS
}

// Size returns the bytes that r takes in a Block.
func (r Record) Size() int { return lengthBytes + len(r) }

// First returns the first record of a block that is not empty.
func (b Block) First() Record {
	r, _ := b.Cut()
	return r
}

// Last returns the last record of a block that is not empty.
func (b Block) Last() (r Record) {
	for len(b) > 0 {
		r, b = b.Cut()
	}
	return r
}
