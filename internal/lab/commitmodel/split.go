package commitmodel

// A secondLock says where a part's other lock is. The model checks that it ends, but gives it no watermark.
type secondLock uint8

const (
	withAnchor secondLock = iota // The entry that ends the anchor ends it too, or it has ended.
	parted                       // It is a secondary in another range.
	rejoined                     // It is back, but the entry that ends the anchor was proposed without it.
	leftover                     // It is a secondary in its anchor's range.
)

// splitSteps splits a range between its part's locks, and merges it again. The anchor keeps its leader and its vote.
func (m *model) splitSteps(s *state, part int) {
	if !m.Split {
		return
	}
	p, second := s.leaderOf(part), s.ranges[part].second
	open, idle := s.at(p).applied.part.status == locked, s.at(p).idle()
	switch {
	case open && idle && s.left.Split:
		n := m.may(s, p, "splits its range")
		n.left.Split, n.ranges[part].second = false, parted
	case open && idle && second == parted:
		m.may(s, p, "merges its range").ranges[part].second = withAnchor
	case open && second == parted:
		m.may(s, p, "merges its range with an entry in flight").ranges[part].second = rejoined
	case !open && (second == parted || second == leftover):
		m.will(s, p, "tells the second lock its outcome").ranges[part].second = withAnchor
	}
}

// sealSecondLock hands a rejoined lock to recovery, once the entry that lacks it is applied or lost.
func (kr *keyRange) sealSecondLock() {
	switch {
	case kr.second != rejoined:
	case kr.log.part.status == locked:
		kr.second = withAnchor
	default:
		kr.second = leftover
	}
}
