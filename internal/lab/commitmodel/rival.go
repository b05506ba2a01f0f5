package commitmodel

// A rival is a two-phase transaction that writes the sequenced transaction's anchors. Its primary is in range A.
type rival struct {
	begun         bool
	start, commit timestamp
}

func (m *model) rivalSteps(s *state) {
	if m.RivalKeys == 0 {
		return
	}
	prewritten := true
	for part := range m.RivalKeys {
		p := s.leaderOf(part)
		status := s.at(p).applied.rival.status
		prewritten = prewritten && status == locked
		switch {
		case !s.at(p).idle():
		case status == absent:
			m.prewrite(s, p)
		case status == locked:
			m.resolve(s, p)
		}
	}
	if prewritten && s.rival.commit == 0 && !m.exhausted(s, s.epoch) {
		n := m.may(s, nowhere, "the rival takes its commit timestamp")
		n.rival.commit = n.takeTimestamp(s.epoch)
	}
}

func (m *model) prewrite(s *state, p place) {
	was := s.at(p)
	lock := func(start timestamp) {
		if m.mayLock(was.applied.part, start) {
			n := m.may(s, p, "proposes the rival's lock")
			n.rival.begun, n.rival.start = true, start
			n.at(p).proposeForRival(record{locked, was.heard + 1})
		}
	}
	switch {
	case p.part == 0 && !s.rival.begun:
		for start := range s.newest + 1 { // It may have begun at any time so far.
			lock(start)
		}
	case p.part > 0 && s.ranges[0].log.rival.status != absent:
		lock(s.rival.start)
	}
}

func (m *model) resolve(s *state, p place) {
	if p.part > 0 {
		if primary := s.ranges[0].log.rival; primary.ended() {
			m.will(s, p, "proposes the outcome of the rival's primary").at(p).proposeForRival(primary)
		}
		return
	}
	if s.rival.commit != 0 {
		m.may(s, p, "proposes the rival's commit").at(p).proposeForRival(record{committed, s.rival.commit})
	}
	m.will(s, p, "proposes the rival's rollback").at(p).proposeForRival(rollback)
}

func (st *store) proposeForRival(r record) { st.pending = entry{record: r, ofRival: true} }
