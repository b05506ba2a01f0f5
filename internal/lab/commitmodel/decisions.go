package commitmodel

// This file adds the log of decisions. It takes the log to be one durable record, which copies.go justifies.

// A decisionLog is what the oracles know of the transaction.
type decisionLog struct {
	stamp    record                  // Two control nodes have synced it.
	setAside record                  // The stamp is on disks that a restore has replaced.
	unsynced [secondEpoch + 1]record // A stamp that each epoch has taken, and not synced.
	barred   [secondEpoch + 1]bool   // Bars are kept only in memory.
	trimmed  bool
	earlier  bool // A timeline has begun since the transaction did.
	demoted  bool

	delivered timestamp // Capture has joined the stamp. Only the checks use this.
}

// A verdict is the oracle's answer to a sealed part: the stamp, or a rollback for none.
type verdict struct {
	record
	unsure bool // Disks may have been set back, so the anchors have a say.
}

// bits returns the values that a leader may give the logged bit. While the mode switches, it may have heard of either.
func (m *model) bits() []bool {
	return [...][]bool{LogOff: {false}, LogOn: {true}, LogSwitches: {false, true}}[m.Log]
}

// answerVotes adds the ways in which an epoch may answer a complete set of votes, of which so many are logged.
func (m *model) answerVotes(s *state, e epoch, what string, voters []place, logged int) {
	all, none := logged == len(voters), logged == 0
	if !all && !none && m.follows(MixedVotesAreDropped) {
		return // Any vote may be dropped at any time.
	}
	anyMode := m.Log == LogSwitches && !m.follows(ModeIsInTheLock) || !all && !none
	if none || anyMode || m.Log == LogSwitches && !m.follows(LoggedVoteNeedsLog) {
		n := m.will(s, nowhere, what)
		n.answer(voters, n.takeStamp(e, voters))
	}
	if all || anyMode || m.Log == LogSwitches && !m.follows(UnloggedVoteNeedsGap) {
		m.logStamp(s, e, what+" into its log", voters)
	}
}

func (m *model) logStamp(s *state, e epoch, what string, voters []place) {
	if l := &s.log; l.barred[e] || l.demoted || l.unsynced[e].ended() || e > s.sentIn && m.follows(EpochStampsOwnStarts) ||
		l.trimmed && m.follows(OldStartIsDropped) {
		return
	}
	n := m.will(s, nowhere, what)
	answer := n.takeStamp(e, voters)
	if answer.status == committed {
		n.log.unsynced[e] = answer
	}
	if answer.status != committed || !m.follows(StampAwaitsSync) {
		n.answer(voters, answer)
		return
	}
	for _, p := range voters {
		n.at(p).vote.held = true
	}
}

func (l *decisionLog) sync(e epoch) {
	l.stamp, l.delivered = l.unsynced[e], l.unsynced[e].at
}

func (m *model) logSteps(s *state) {
	if m.Log == LogOff {
		return
	}
	if stamp := s.log.unsynced[s.epoch]; stamp.ended() {
		n := m.will(s, nowhere, "two control nodes sync the stamp, and capture delivers it")
		n.log.sync(s.epoch)
		n.log.unsynced[s.epoch] = record{}
		for part := range m.Parts {
			for i := range n.ranges[part].stores {
				if st := n.at(place{part, i}); st.vote.held && st.vote.epoch == s.epoch {
					st.answerVote(stamp)
				}
			}
		}
	}
	if s.left.Failover && s.log.unsynced[firstEpoch].ended() {
		n := m.may(s, nowhere, "the oracle is replaced by one that finds the stamp on a disk")
		n.left.Failover, n.epoch = false, secondEpoch
		n.log.sync(firstEpoch)
	}
	if s.left.Demotion {
		n := m.may(s, nowhere, "the cluster is demoted")
		n.left.Demotion, n.log.demoted = false, true
	}
	if s.left.Trim && (s.log.stamp.ended() && (m.allEnded(s) || !m.follows(TrimAwaitsParts)) || s.log.barred[s.epoch]) {
		n := m.may(s, nowhere, "the oracle forgets the transaction")
		n.left.Trim, n.log.trimmed, n.log.stamp, n.log.barred[s.epoch] = false, true, record{}, false
	}
	m.restoreSteps(s)
}

func (m *model) allEnded(s *state) bool {
	for part := range m.Parts {
		if !s.ranges[part].log.part.ended() {
			return false
		}
	}
	return true
}

// withholdsFence reports whether an epoch has a stamp at or below fence that it has yet to sync.
func (m *model) withholdsFence(s *state, e epoch, fence timestamp) bool {
	return s.log.unsynced[e].ended() && fence >= s.log.unsynced[e].at && m.follows(FenceAwaitsSync)
}

// sealedSteps has a sealed part find its outcome.
func (m *model) sealedSteps(s *state, p place) {
	logged := s.at(p).applied.logged
	anyMode := m.Log == LogSwitches && !m.follows(ModeIsInTheLock)
	if !logged || anyMode || !m.follows(SealedPartAsksLog) {
		m.recoverySteps(s, p)
	}
	if logged || anyMode {
		m.verdictSteps(s, p)
	}
}

func (m *model) verdictSteps(s *state, p place) {
	switch was := s.at(p); {
	case was.willing:
		m.pollSteps(s, p)
	case !was.verdict.ended():
		m.askOracle(s, p)
	case !was.verdict.unsure:
		st := m.will(s, p, "takes the oracle's verdict").at(p)
		st.decided, st.verdict = was.verdict.record, verdict{}
	case s.leads(p) || !m.follows(UnsureVerdictNeedsLeader):
		st := m.will(s, p, "confirms that it leads, and takes an unsure verdict").at(p)
		if st.willing, st.verdict = true, (verdict{}); was.verdict.status == committed && m.follows(UnsureStampIsHonoured) {
			st.offered = was.verdict.at
		}
	}
}

func (m *model) askOracle(s *state, p place) {
	e, l := s.at(p).session, &s.log
	switch {
	case e == 0, e < s.epoch && l.earlier: // The oracles of an earlier timeline have stopped.
	case e < s.sentIn && m.follows(QuestionAwaitsStart):
	case l.unsynced[e].ended() && m.follows(QuestionAwaitsSync):
	case l.demoted && !m.follows(DemotedOracleAnswers):
	default:
		n := m.will(s, p, "asks the oracle")
		v := verdict{record: l.stamp, unsure: l.earlier && m.follows(EarlierVerdictIsUnsure)}
		if !v.ended() || e < s.sentIn {
			v.record, n.log.barred[e] = rollback, m.follows(QuestionBars)
		}
		n.at(p).verdict = v
	}
}
