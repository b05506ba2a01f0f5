package commitmodel

// base returns the timestamp just below an epoch's first.
func (m *model) base(e epoch) timestamp { return timestamp(e-firstEpoch) * timestamp(m.Timestamps) }

func (m *model) exhausted(s *state, e epoch) bool { return s.issued[e] == m.base(e+1) }

func (s *state) takeTimestamp(e epoch) timestamp {
	s.issued[e]++
	s.newest = max(s.newest, s.issued[e])
	return s.issued[e]
}

func (m *model) oracleSteps(s *state) {
	if s.left.Failover {
		n := m.may(s, nowhere, "the oracle is replaced")
		n.left.Failover, n.epoch = false, secondEpoch
	}
	for e := firstEpoch; e <= s.epoch; e++ {
		if m.exhausted(s, e) {
			continue
		}
		fences, stamps := "the oracle takes a fence", "the oracle answers the votes"
		if e < s.epoch {
			fences, stamps = "the old oracle takes a fence", "the old oracle answers the votes"
		}
		m.will(s, nowhere, fences).takeTimestamp(e)
		// An oracle that was in office at the send may have had a round confirmed since.
		if e >= s.sentIn || !m.follows(StampNeedsRound) {
			m.stamp(s, e, stamps)
		}
	}
}

// stamp adds a step for each way in which an epoch has a vote from every listed part.
func (m *model) stamp(s *state, e epoch, what string) {
	listed := m.Parts
	if m.Lie == DifferentLists {
		listed = 1 // The longer list never gets A's vote.
	}
	for choice := range 1 << listed {
		var room [maxParts]place
		voters, complete, logged := room[:listed], true, 0
		for part := range voters {
			voters[part] = place{part, choice >> part & 1}
			v := s.at(voters[part]).vote
			if complete = complete && v.epoch == e && !v.held; v.logged {
				logged++
			}
		}
		if complete {
			m.answerVotes(s, e, what, voters, logged)
		}
	}
}

// takeStamp returns a stamp for some votes, or a drop if that is not above their floors.
func (s *state) takeStamp(e epoch, voters []place) record {
	stamp := record{committed, s.takeTimestamp(e)}
	for _, p := range voters {
		if stamp.at <= s.at(p).vote.floor {
			return rollback
		}
	}
	return stamp
}

func (s *state) answer(voters []place, answer record) {
	for _, p := range voters {
		s.at(p).answerVote(answer)
	}
}

// answerVote uses up a store's vote.
func (st *store) answerVote(answer record) {
	if !st.vote.orphaned {
		st.answer = answer
	}
	st.vote = vote{}
}
