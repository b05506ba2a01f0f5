package pending

import (
	"sort"

	"github.com/rangefeed/rangefeed/internal/change"
)

// maxPickBlocks bounds the blocks that Pick reads of one run. Without it, a
// picker that wants few keys would go through the whole spill in one call.
const maxPickBlocks = 64

// Pick offers p what it may want, leaving out at most what arrived before
// since. A reader needs no state between picks but its position, so one that
// stalls pins nothing.
func (v View) Pick(p *Picker, since Offset) error {
	for _, run := range v.runs {
		if run.end <= since {
			continue
		}
		first := run.seek(p.after)
		for i := first; i < len(run.blocks) && run.blocks[i].first.Compare(p.ceiling) <= 0; i++ {
			block, err := run.read(i, nil)
			if err != nil {
				return err
			}
			p.Offer(block)
			if i-first >= maxPickBlocks {
				p.stopNear(block.Last())
				break
			}
		}
	}
	for _, c := range v.chunks() {
		if c.end() > since && c.newest > p.after.Complete() && c.oldest <= p.ceiling.TS {
			p.Offer(c.changes)
		}
	}
	return nil
}

// stopNear lowers the ceiling to r, which must be after the picker's start, or
// better to just before r's transaction.
func (p *Picker) stopNear(r change.Record) {
	if before := (change.Position{TS: r.TS() - 1}); before.Compare(p.after) > 0 {
		p.Lower(before)
	} else {
		p.Lower(r.Position())
	}
}

// A Bookmark is a reader's place among the arrivals. The zero Bookmark is at
// their beginning.
type Bookmark struct {
	// Offset is where the arrivals end that have all been read.
	Offset Offset
	// The run being read, by its end, and the next of its blocks.
	run   Offset
	block int
}

// Arrivals returns a block of the changes that arrived after a bookmark, or
// nothing if there are no more, and the bookmark that follows it. Changes may
// be repeated, and sealed ones left out. If each key's changes first arrived
// oldest first, that is also how they first appear here.
func (v View) Arrivals(at Bookmark) (change.Block, Bookmark, error) {
	for _, run := range v.runs {
		if run.end <= at.Offset {
			continue
		}
		if at.run != run.end {
			at.run, at.block = run.end, 0
		}
		if at.block < len(run.blocks) {
			block, err := run.read(at.block, nil)
			return block, Bookmark{at.Offset, at.run, at.block + 1}, err
		}
		at.Offset = run.end
	}
	c := v.open
	if i := sort.Search(len(v.full), func(i int) bool { return v.full[i].end() > at.Offset }); i < len(v.full) {
		c = v.full[i]
	}
	return c.changes[max(at.Offset, c.start)-c.start:], Bookmark{Offset: c.end()}, nil
}
