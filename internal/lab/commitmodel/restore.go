package commitmodel

import "cmp"

// This file sets disks back. A logged part of an earlier timeline then cannot go by the log alone, and polls the other anchors.
// Verdicts may change with each restore, so only the first anchor's counts, and only once its outcome is replicated.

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
		n.log.stamp, n.log.setAside, n.log.delivered = record{}, cmp.Or(s.log.stamp, s.log.setAside), 0
		if s.log.setAside.ended() {
			n = m.may(s, nowhere, "control's newer disks are put back")
			n.coldStart()
			n.log.stamp = s.log.setAside
		}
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
		if st.attempt = (attempt{decided: rollback, refusing: p.part == 0}); s.at(p).offered != 0 {
			st.attempt = attempt{decided: record{committed, s.at(p).offered}}
		}
		return
	}
	for part := range m.Parts {
		for i, what := range questions[part] {
			if asked := (place{part, i}); unanswered&(1<<part) != 0 && s.at(asked).led {
				n := m.will(s, p, what)
				outcome, willing := m.poll(n, asked)
				m.hearPoll(n.at(p), part, outcome, willing)
			}
		}
	}
}

// poll puts a logged part's question to the store at p. The answer is an outcome, that it is willing, or neither for "ask again".
func (m *model) poll(s *state, p place) (outcome record, willing bool) {
	switch st := s.at(p); {
	case st.applied.part.status != locked:
		return m.ask(s, p), false
	case st.decided.status == committed:
		if !m.follows(LoggedCommitIsToldAfterRaft) {
			return st.decided, false
		}
	case st.refusing && m.follows(RefusalIsToldAfterRaft):
	case st.decided == rollback, !st.willing && !m.follows(AnchorWithoutVerdictDefers):
		return rollback, false
	default:
		return record{}, st.willing && (p.part != 0 || !m.follows(FirstAnchorDecides))
	}
	return record{}, false
}

func (m *model) hearPoll(st *store, from int, outcome record, willing bool) {
	switch {
	case outcome.status == committed:
		st.attempt = attempt{decided: outcome}
	case outcome.ended() && m.follows(UnsureStampNeedsAll):
		st.denied, st.offered = st.denied|1<<from, 0
	case outcome.ended(), willing:
		st.denied |= 1 << from
	}
}
