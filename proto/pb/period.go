package pb

// Empty reports whether the period has no timestamp. A nil one has none.
func (p *Period) Empty() bool { return p.GetUntil() <= p.GetFrom() }

// With returns the least period that holds both.
func (p *Period) With(other *Period) *Period {
	switch {
	case other.Empty():
		return p
	case p.Empty():
		return other
	}
	return &Period{From: min(p.From, other.From), Until: max(p.Until, other.Until)}
}
