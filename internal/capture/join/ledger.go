package join

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// A page covers 2^pageBits timestamps, which is 32 ms. It then fits a processor's cache.
	pageBits = timestamp.LogicalBits + 5
	// entryBytes and pageBytes are about what a page takes for each change, and by itself.
	entryBytes, pageBytes = 32, 200
)

// A ledger has the hash of each change above the frontier, whether the join or a store had it first. The pending
// set drops whatever arrives below a seal, so without this a change that the join had missed would never be noticed.
type ledger struct {
	pages   []*page // In order.
	entries int
	spare   *page
}

type page struct {
	last timestamp.TS
	// owed maps a change's hash to its timestamp if only the join has had it, and otherwise to zero.
	owed        map[uint64]timestamp.TS
	unconfirmed int
}

func (l *ledger) bytes() int { return l.entries*entryBytes + len(l.pages)*pageBytes }

func (l *ledger) pageOf(ts timestamp.TS) *page {
	last := ts | (1<<pageBits - 1)
	if n := len(l.pages); n > 0 && l.pages[n-1].last == last {
		return l.pages[n-1]
	}
	i, found := slices.BinarySearchFunc(l.pages, last, func(p *page, last timestamp.TS) int { return cmp.Compare(p.last, last) })
	if !found {
		p := l.spare
		if l.spare = nil; p == nil {
			p = &page{owed: map[uint64]timestamp.TS{}}
		}
		p.last, l.pages = last, slices.Insert(l.pages, i, p)
	}
	return l.pages[i]
}

// join notes a change that has been joined, and reports whether it had arrived from a store.
func (l *ledger) join(r change.Record) (arrived bool) {
	p, hash := l.pageOf(r.TS()), xxhash.Sum64(r)
	if _, arrived = p.owed[hash]; !arrived {
		p.owed[hash] = r.TS()
		p.unconfirmed++
		l.entries++
	}
	return arrived
}

// arrive notes a change from a store that the join has yet to reach.
func (l *ledger) arrive(r change.Record) {
	p := l.pageOf(r.TS())
	known := len(p.owed)
	p.owed[xxhash.Sum64(r)] = 0
	l.entries += len(p.owed) - known
}

// confirm takes a change from a store that the join has passed, and reports whether it was known by then.
func (l *ledger) confirm(r change.Record) (known bool) {
	p, hash := l.pageOf(r.TS()), xxhash.Sum64(r)
	owed, known := p.owed[hash]
	if owed != 0 {
		p.owed[hash] = 0
		p.unconfirmed--
	}
	return known
}

// close forgets the pages that the frontier has passed, unless one has a joined change that no store has sent.
func (l *ledger) close(frontier timestamp.TS) (first timestamp.TS, unconfirmed bool) {
	for len(l.pages) > 0 && l.pages[0].last <= frontier {
		p := l.pages[0]
		if p.unconfirmed > 0 {
			return p.firstOwed(), true
		}
		l.entries -= len(p.owed)
		clear(p.owed)
		l.spare, l.pages[0] = p, nil
		l.pages = l.pages[1:]
	}
	return 0, false
}

func (p *page) firstOwed() timestamp.TS {
	first := p.last
	for _, ts := range p.owed {
		if ts != 0 {
			first = min(first, ts)
		}
	}
	return first
}

// A Difference is a change at TS on which the join and the stores disagree.
type Difference struct {
	TS timestamp.TS
	// Key is that of a store's change which the join lacked, or had with another value.
	// It is nil if the join had a change that no store sent.
	Key []byte
	// Frontier and Position are where the stores and the join stood.
	Frontier, Position timestamp.TS
}

func (d *Difference) Error() string {
	what := fmt.Sprintf("a store sent key %q at %s, which the join had passed without that change", d.Key, d.TS)
	if d.Key == nil {
		what = fmt.Sprintf("the join had a change at %s that no store has sent", d.TS)
	}
	return fmt.Sprintf("broken promise: %s (the join was at %s, and the stores at %s); this is a bug in Rangefeed, so please report it", what, d.Position, d.Frontier)
}
