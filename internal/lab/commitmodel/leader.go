package commitmodel

// clientSteps adds the client's requests. Each may arrive at any time, many times or never.
// A blind part that queues behind a lock is one that arrives when the lock has gone.
func (m *model) clientSteps(s *state, p place) {
	was := s.at(p)
	if s.sentIn == 0 || s.horizon > 0 || s.snapshot.restored || !s.leads(p) || !was.idle() || was.applied.part.status != absent {
		return
	}
	readAt := timestamp(0)
	if m.Blind {
		readAt = never
	}
	if m.mayLock(was.applied.rival, readAt) {
		for _, logged := range m.bits() {
			m.may(s, p, "proposes the part's lock").at(p).pending = entry{record: record{locked, was.heard + 1}, logged: logged}
		}
	}
	m.may(s, p, "proposes the client's cancel").at(p).pending.record = rollback
	if m.Lie == ForgedCommit && p.part == m.Parts-1 && !m.exhausted(s, s.epoch) {
		n := m.may(s, p, "proposes a two-phase commit with the same start")
		n.at(p).pending.record = record{unsigned, n.takeTimestamp(s.epoch)}
	}
}

// mayLock is the conflict check of both protocols, given the other transaction's record at the key.
func (m *model) mayLock(other record, readAt timestamp) bool {
	switch other.status {
	case locked:
		return !m.follows(LocksExclude)
	case committed, unsigned:
		return other.at <= readAt || !m.follows(NewerVersionBars)
	}
	return true
}

func (m *model) raftSteps(s *state, p place) {
	switch was := s.at(p); {
	case was.durable:
		n := m.will(s, p, "applies its entry")
		st := n.at(p)
		st.applied.apply(was.pending)
		st.pending, st.durable = entry{}, false
		if was.pending.ofRival {
			return
		}
		st.seal()
		st.attempt = attempt{}
		if st.applied.part.status == locked {
			st.phase = mayVote
		} else if m.follows(LeftoverLockIsSealed) {
			n.ranges[p.part].sealSecondLock()
		}
	case !was.idle() && s.leads(p):
		n := m.will(s, p, "has its entry replicated")
		n.ranges[p.part].log.apply(was.pending)
		n.at(p).durable = true
	}
}

func (m *model) elect(s *state, part int) {
	old := s.leaderOf(part)
	if s.left.Elections == 0 || m.finished(s, old) {
		return
	}
	p := place{part, 1 - old.store}
	n := m.may(s, p, "is elected")
	n.left.Elections--
	kr, st := &n.ranges[part], n.at(p)
	kr.leader = uint8(p.store)
	kr.sealSecondLock()
	st.led, st.applied, st.pending, st.durable = true, kr.log, entry{}, false
	st.heard = max(st.heard, kr.inherited)
	st.verdict, st.willing, st.offered = verdict{}, false, 0
	if st.applied.logged { // A verdict, and what came of it, lasts only as long as a leadership.
		st.attempt = attempt{}
	}
	switch {
	case st.applied.part.status != locked:
		st.seal()
		st.attempt = attempt{}
	case !m.follows(OnlyProposerVotes) && st.vote.epoch == 0:
		st.phase, st.stamp = mayVote, 0
	case m.follows(NewTermSeals):
		st.seal()
	}
}

// endSteps adds the steps by which a leader brings its locked part to an outcome.
func (m *model) endSteps(s *state, p place) {
	was := s.at(p)
	if was.phase != sealed && s.left.Freezes > 0 {
		n := m.may(s, p, "freezes its range")
		n.left.Freezes--
		n.at(p).seal()
	}
	switch {
	case !was.idle() || was.applied.part.status != locked:
	case was.phase == stamped:
		m.will(s, p, "proposes its stamp").at(p).pending.record = record{committed, was.stamp}
	case was.decided.ended():
		m.will(s, p, "proposes the outcome").at(p).pending.record = was.decided
	case was.phase == sealed:
		m.sealedSteps(s, p)
	}
}

// hold returns the timestamp that a store's watermark and reads must stay below.
func (m *model) hold(s *state, p place) timestamp {
	st, hold := s.at(p), never
	switch {
	case st.applied.part.status != locked, st.dropped:
	case st.phase == mayVote, st.phase == voted: // This is the protocol's gain.
	case st.phase == stamped:
		hold = st.stamp
	case !m.follows(SealedPartHolds):
	case st.decided == rollback && !m.follows(RollbackHoldsToTheEnd):
	case st.decided.status == committed:
		hold = st.decided.at
	default:
		hold = st.applied.part.at
	}
	if st.pending.status == committed || st.pending.status == unsigned {
		hold = min(hold, st.pending.at)
	}
	if st.applied.rival.status == locked && m.follows(TwoPhaseLockHolds) {
		hold = min(hold, st.applied.rival.at)
	}
	return hold
}

// readLimit returns the highest timestamp at which a leader serves reads, if nothing holds them.
func (m *model) readLimit(st *store) timestamp {
	if st.phase == voted && m.follows(ReadAwaitsSession) {
		return min(st.heard, max(st.fence, st.applied.part.at-1))
	}
	return st.heard
}
