package commitmodel

var questions = [maxParts][2]string{{"asks A0", "asks A1"}, {"asks B0", "asks B1"}, {"asks C0", "asks C1"}}

// recoverySteps has a sealed part ask the other anchors, one at a time and in any order.
// A question may reach a deposed leader.
func (m *model) recoverySteps(s *state, p place) {
	others := uint8(1<<m.Parts-1) &^ (1 << p.part)
	if others == 0 || m.Lie == DifferentLists && p.part == 0 {
		m.will(s, p, "has nobody to ask").at(p).decided = rollback
		return
	}
	unanswered := others &^ s.at(p).denied
	for part := range m.Parts {
		for i, what := range questions[part] {
			asked := place{part, i}
			if unanswered&(1<<part) == 0 || !s.at(asked).led {
				continue
			}
			n := m.will(s, p, what)
			switch st, answer := n.at(p), m.ask(n, asked); {
			case answer.status == committed && answer.at >= st.applied.part.at:
				st.attempt = attempt{decided: answer}
			case answer.ended() && unanswered == 1<<part:
				st.attempt = attempt{decided: rollback}
			case answer.ended():
				st.denied |= 1 << part
			}
		}
	}
}

// ask puts a question to the store at p, which may change it. The answer is
// a commit, a rollback for "not committed here", or the zero record for "ask again".
func (m *model) ask(s *state, p place) record {
	st := s.at(p)
	switch busy := !st.idle() || st.phase == stamped; {
	case st.applied.part.ended():
		return m.findCommit(st.applied, s.horizon)
	case st.applied.part.status == locked && (!busy || !m.follows(BusyAnchorDefers)):
		if m.follows(QuestionSeals) {
			st.seal()
		}
		return rollback
	case busy:
	case m.barred(s, p), !m.follows(AbsentAnchorIsBarred):
		return rollback
	case s.leads(p):
		st.pending.record = rollback
	}
	return record{}
}

// barred reports whether an absent anchor can never be locked, even with no rollback record.
func (m *model) barred(s *state, p place) bool {
	conflicts := s.at(p).applied.rival.status == committed && (!m.Blind || !m.follows(BlindNeedsRollback))
	return conflicts || s.horizon > 0 && s.leads(p)
}

// findCommit returns the asker's commit among an anchor's versions, or else a rollback.
func (m *model) findCommit(a anchor, horizon timestamp) record {
	switch {
	case a.part.status == unsigned && a.part.at <= horizon && !m.follows(UnsignedIsForeign):
		return record{committed, a.part.at}
	case a.part.status != committed,
		m.Lie == DifferentLists && m.follows(DigestsMustMatch),
		a.rival.status == committed && a.rival.at < a.part.at && !m.follows(FindBySignature):
		return rollback
	}
	return a.part
}
