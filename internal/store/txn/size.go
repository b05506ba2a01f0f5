package txn

// A Size measures some locks. Bytes are those of their keys and values, and of the
// primary's key once for each lock.
type Size struct{ Keys, Bytes int }

// Plus returns the sum of two sizes.
func (s Size) Plus(o Size) Size { return Size{s.Keys + o.Keys, s.Bytes + o.Bytes} }

// Minus returns their difference.
func (s Size) Minus(o Size) Size { return Size{s.Keys - o.Keys, s.Bytes - o.Bytes} }

// Scaled multiplies s by a fraction.
func (s Size) Scaled(by, over int) Size { return Size{s.Keys * by / over, s.Bytes * by / over} }

// AtLeast returns the larger of each measure.
func (s Size) AtLeast(o Size) Size { return Size{max(s.Keys, o.Keys), max(s.Bytes, o.Bytes)} }

// AtMost returns the smaller of each measure.
func (s Size) AtMost(o Size) Size { return Size{min(s.Keys, o.Keys), min(s.Bytes, o.Bytes)} }

// Within reports whether neither measure is over limit.
func (s Size) Within(limit Size) bool { return s.Keys <= limit.Keys && s.Bytes <= limit.Bytes }

// DefaultLimit is the most that one transaction may lock in one range, by default. A store then takes
// eight transactions of 10,000 rows of 1 KB at once, and ends them all within the time that the feed may be held.
func DefaultLimit() Size { return Size{Keys: 32 << 10, Bytes: 32 << 20} }

// LeastLimit is the lowest that an operator may choose. It has room for the largest value.
func LeastLimit() Size { return Size{Keys: 8 << 10, Bytes: 8 << 20} }

// Size returns the size of the locks that the effects take, if they take any.
func (e *Effects) Size() Size {
	if e.op != opLock {
		return Size{}
	}
	return Size{len(e.Writes), e.Bytes}
}

// Size returns the size of the holder's locks.
func (h *Holder) Size() Size { return h.size }
