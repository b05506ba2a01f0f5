package commitmodel

// This file sets disks back. A logged part of an earlier timeline then cannot go by the log alone, and polls the other anchors.

// A will is what a part that has an unsure verdict tells the others.
type will uint8

const (
	noWill    will = iota
	willing        // It has the stamp, and commits if all others are willing.
	unwilling      // It commits only if another anchor has.
)

// A snapshot is the stores' disks at one moment.
type snapshot struct {
	taken, restored bool
	logs            [maxParts]anchor
}

func (m *model) restoreSteps(s *state) {
	if s.left.ColdStarts > 0 {
		m.may(s, nowhere, "all control nodes restart").coldStart()
		n := m.may(s, nowhere, "control's disks are set back")
		n.coldStart()
		n.log.stamp, n.log.delivered = record{}, 0
	}
	switch {
	case !s.left.StoresSetBack:
	case !s.snapshot.taken:
		n := m.may(s, nowhere, "the stores' disks are copied")
		n.snapshot.taken = true
		for part := range m.Parts {
			n.snapshot.logs[part] = s.ranges[part].log
		}
	default:
		n := m.may(s, nowhere, "the stores are set back to the copy, and control is not")
		n.left.StoresSetBack, n.snapshot = false, snapshot{restored: true}
		n.epoch, n.log.earlier, n.log.delivered = secondEpoch, true, 0
		for part := range m.Parts {
			log := s.snapshot.logs[part]
			n.ranges[part] = keyRange{log: log, stores: [2]store{{led: true, applied: log}}}
		}
	}
}

func (s *state) coldStart() {
	s.left.ColdStarts--
	s.epoch, s.log.earlier = secondEpoch, true
}

// pollSteps has a part with an unsure verdict ask the other anchors, in any order. A question may reach a deposed leader.
func (m *model) pollSteps(s *state, p place) {
	unanswered := uint8(1<<m.Parts-1) &^ (1 << p.part) &^ s.at(p).denied
	if unanswered == 0 {
		st := m.will(s, p, "has heard all anchors").at(p)
		if st.attempt = (attempt{decided: rollback}); s.at(p).will == willing {
			st.decided = record{committed, s.at(p).offered}
		}
		return
	}
	for part := range m.Parts {
		for i, what := range questions[part] {
			if asked := (place{part, i}); unanswered&(1<<part) != 0 && s.at(asked).led {
				n := m.will(s, p, what)
				commit, theirs := m.poll(n, asked)
				m.hearPoll(n.at(p), part, commit, theirs)
			}
		}
	}
}

// poll puts a logged part's question to the store at p. The answer is a commit, a will, or neither for "ask again".
func (m *model) poll(s *state, p place) (commit record, theirs will) {
	switch st := s.at(p); {
	case st.applied.part.status != locked:
		switch answer := m.ask(s, p); answer.status {
		case committed:
			return answer, noWill
		case rolledBack:
			return record{}, unwilling
		}
	case st.decided.status == committed && !m.follows(LoggedCommitIsToldAfterRaft):
		return st.decided, noWill
	case st.decided == rollback, st.will == noWill && st.decided.status != committed && !m.follows(AnchorWithoutVerdictDefers):
		return record{}, unwilling
	default:
		return record{}, st.will
	}
	return record{}, noWill
}

func (m *model) hearPoll(st *store, from int, commit record, theirs will) {
	switch {
	case commit.ended():
		st.attempt = attempt{decided: commit}
	case theirs == noWill:
	case theirs == st.will, st.will == unwilling && !m.follows(UnwillingAwaitsWilling), st.will == willing && !m.follows(WillingNeedsAll):
		st.denied |= 1 << from
	case st.will == willing:
		st.attempt = attempt{will: unwilling}
	}
}
