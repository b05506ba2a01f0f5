package commitmodel

func (m *model) voteSteps(s *state, p place) {
	was := s.at(p)
	if was.phase == mayVote && was.session != 0 {
		st := m.will(s, p, "votes").at(p)
		st.phase, st.vote = voted, vote{epoch: st.session, floor: m.floor(st), logged: st.applied.logged}
	}
	if was.phase == mayVote && was.session == 0 && m.follows(UnvotedPartExpires) {
		m.will(s, p, "gives up a part that has not voted").at(p).drop()
	}
	if was.vote.epoch != 0 && !was.vote.held && m.follows(LateVotesAreDropped) {
		m.will(s, p, "has its vote dropped").at(p).answerVote(rollback)
	}
	if was.phase == voted && was.answer.status == committed {
		st := m.will(s, p, "receives its stamp").at(p)
		st.phase, st.stamp = stamped, st.answer.at
	}
	if was.phase == voted && was.answer == rollback {
		m.will(s, p, "hears of the drop").at(p).drop()
	}
}

func (st *store) drop() {
	st.seal()
	st.attempt = attempt{decided: rollback, dropped: true}
}

// floor returns the timestamp that a store's stamp must be above.
func (m *model) floor(st *store) timestamp {
	switch {
	case !m.follows(VoteCarriesFloor):
		return 0
	case st.applied.rival.status == committed && m.follows(FloorCoversVersion):
		return max(st.heard, st.applied.rival.at)
	}
	return st.heard
}

func (m *model) fenceSteps(s *state, p place) {
	// For a store that will never lead again, a fence could only raise a floor.
	if p.part >= m.Fenced || !s.mayLead(p) {
		return
	}
	was := s.at(p)
	if was.session != 0 {
		fence := max(was.fence, m.base(was.session)) + 1
		overtakes := was.answer.status == committed && fence >= was.answer.at
		if fence <= s.issued[was.session] && !m.withholdsFence(s, was.session, fence) && (!overtakes || !m.follows(StampPrecedesFence)) {
			st := m.will(s, p, "receives a fence in its session").at(p)
			st.heard, st.fence = max(st.heard, fence), fence
		}
	}
	if was.heard < s.newest || was.session == 0 && was.fence < s.newest {
		st := m.will(s, p, "receives a fence outside its session").at(p)
		st.heard = s.newest
		if st.session == 0 || !m.follows(OnlySessionFences) {
			st.fence = s.newest
		}
	}
}

func (m *model) sessionSteps(s *state, p place) {
	switch session := s.at(p).session; {
	case session == 0 && m.CutOff:
		m.may(s, p, "opens a session").at(p).session = s.epoch
	case session == 0:
		m.will(s, p, "opens a session").at(p).session = s.epoch
	case session < s.epoch:
		m.loseSession(m.will(s, p, "leaves the old oracle").at(p))
	case s.left.Breaks > 0:
		n := m.may(s, p, "loses its session")
		n.left.Breaks--
		m.loseSession(n.at(p))
	}
}

func (m *model) loseSession(st *store) {
	st.closeSession()
	if st.phase == voted && m.follows(BrokenSessionSeals) {
		st.seal()
	}
}

func (st *store) closeSession() {
	st.session, st.answer, st.verdict, st.vote.orphaned = 0, record{}, verdict{}, st.vote.epoch != 0
}
