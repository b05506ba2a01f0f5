package pending

import (
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A Picker finds the first changes after a position, among any number offered
// in any order, in about three times the memory of its result. When it has too
// many it keeps the earliest, and lowers its ceiling to say so.
type Picker struct {
	after, ceiling change.Position
	maxBytes       int
	keep           func(change.Record) bool
	held           change.Block
}

// NewPicker returns a picker of the changes that pass keep, after the position
// and at or below upTo. Its result has maxBytes at most, or one larger change.
func NewPicker(after change.Position, upTo timestamp.TS, maxBytes int, keep func(change.Record) bool) *Picker {
	return &Picker{after: after, ceiling: change.Position{TS: upTo}, maxBytes: maxBytes, keep: keep}
}

// Offer copies those changes of b that may belong to the result.
func (p *Picker) Offer(b change.Block) {
	for len(b) > 0 {
		var r change.Record
		if r, b = b.Cut(); !p.after.Before(r) || p.ceiling.Before(r) || !p.keep(r) {
			continue
		}
		if len(p.held)+r.Size() > cap(p.held) {
			p.grow(r.Size())
		}
		p.held = p.held.AppendRecord(r)
	}
}

// grow makes room for n more bytes, by doubling up to twice the result's size.
func (p *Picker) grow(n int) {
	if len(p.held)+n > 2*p.maxBytes {
		p.compact()
	}
	size := max(min(2*len(p.held), 2*p.maxBytes), len(p.held)+n)
	p.held = append(make(change.Block, 0, size), p.held...)
}

// Ceiling returns the position past which offers are of no more use.
func (p *Picker) Ceiling() change.Position { return p.ceiling }

// Lower ends the result at or before ceiling. If that is inside a transaction,
// no earlier transaction may lie above the picker's start.
func (p *Picker) Lower(ceiling change.Position) {
	if ceiling.Compare(p.ceiling) < 0 {
		p.ceiling = ceiling
	}
}

// Result returns, in the feed's order, every change offered up to the position.
// They are whole transactions, or else all part of the one that it is inside.
func (p *Picker) Result() (change.Block, change.Position) {
	p.compact()
	return p.held, p.ceiling
}

func (p *Picker) compact() {
	sorted := order{[]change.Block{p.held}, appendEntries(nil, p.held, 0)}
	sorted.sort()
	kept := make(change.Block, 0, min(len(p.held), p.maxBytes))
	var last change.Record
	whole := 0 // The bytes of kept before the transaction in hand.
	for _, e := range sorted.entries {
		r := sorted.record(e)
		if p.ceiling.Before(r) {
			break
		}
		if last != nil && last.TS() != e.ts {
			whole = len(kept)
		}
		if last != nil && len(kept)+r.Size() > p.maxBytes {
			if whole > 0 {
				kept, p.ceiling = kept[:whole], change.Position{TS: e.ts - 1}
			} else {
				p.ceiling = last.Position()
			}
			break
		}
		kept, last = kept.AppendRecord(r), r
	}
	p.held = kept
}
