package commitmodel

import "fmt"

// A model lists the steps that a world allows.
type model struct {
	World
	without Rule
	next    []step // A stack, with the steps from every state on the search's path.
}

func (m *model) follows(r Rule) bool { return m.without != r }

// A step is an event and the state that it leads to.
type step struct {
	state
	event
	optional bool
}

type event struct {
	place
	what string
}

func (e event) String() string {
	if e.place == nowhere {
		return e.what
	}
	return fmt.Sprintf("store %c%d %s", 'A'+e.part, e.store, e.what)
}

// will adds a step that happens sooner or later. It returns a copy of s,
// which the caller must finish changing before it adds another step.
func (m *model) will(s *state, p place, what string) *state {
	m.next = append(m.next, step{state: *s, event: event{p, what}})
	return &m.next[len(m.next)-1].state
}

// may is like will, for a fault or a client's choice. No lock may depend on such a step to end.
func (m *model) may(s *state, p place, what string) *state {
	n := m.will(s, p, what)
	m.next[len(m.next)-1].optional = true
	return n
}

func (m *model) initial() state {
	s := state{epoch: firstEpoch, left: m.Faults}
	s.issued[secondEpoch] = m.base(secondEpoch)
	if !m.Failover { // With one oracle, the moment of the send makes no difference.
		s.sentIn = firstEpoch
	}
	for part := range m.Parts {
		s.ranges[part].stores[0] = store{led: true, session: firstEpoch}
		if m.Log != LogOff { // A new leader may ask an old oracle.
			s.ranges[part].stores[1].session = firstEpoch
		}
	}
	return s
}

// steps adds every step that can follow s.
func (m *model) steps(s *state) {
	if s.sentIn == 0 {
		n := m.may(s, nowhere, "the client sends")
		n.sentIn, n.before = s.epoch, s.newest
	}
	m.collect(s)
	m.oracleSteps(s)
	m.logSteps(s)
	m.rivalSteps(s)
	for part := range m.Parts {
		m.elect(s, part)
		m.splitSteps(s, part)
		for i := range s.ranges[part].stores {
			if p := (place{part, i}); s.at(p).led && !m.finished(s, p) {
				m.clientSteps(s, p)
				m.raftSteps(s, p)
				m.voteSteps(s, p)
				m.fenceSteps(s, p)
				m.sessionSteps(s, p)
				m.endSteps(s, p)
			}
		}
	}
}

// collect raises the horizon to the checkpoint. Rollback records and signatures go, and versions stay.
func (m *model) collect(s *state) {
	if s.left.Collections == 0 {
		return
	}
	checkpoint := never
	for part := range m.Parts {
		checkpoint = min(checkpoint, s.ranges[part].watermark)
	}
	if checkpoint == 0 {
		return
	}
	n := m.may(s, nowhere, "garbage is collected")
	n.left.Collections--
	n.horizon = checkpoint
	for part := range m.Parts {
		kr := &n.ranges[part]
		for _, r := range []*record{&kr.log.part, &kr.stores[0].applied.part, &kr.stores[1].applied.part} {
			if r.status == rolledBack {
				r.status = absent
			} else if r.status == committed && r.at <= checkpoint {
				r.status = unsigned
			}
		}
	}
}

// finished reports whether a store has nothing more to do, other than to answer questions.
func (m *model) finished(s *state, p place) bool {
	st := s.at(p)
	return st.led && st.idle() &&
		(st.applied.part.ended() || st.applied.part.status == absent && s.horizon > 0) &&
		(p.part >= m.RivalKeys || st.applied.rival.ended())
}

// forget clears what can no longer matter, so that fewer states differ.
func (m *model) forget(s *state) {
	for part := range m.Parts {
		kr := &s.ranges[part]
		for i := range kr.stores {
			p, st := place{part, i}, &kr.stores[i]
			if m.finished(s, p) {
				*st = store{led: true, applied: st.applied, vote: st.vote, confirmed: st.confirmed}
				st.closeSession()
				if s.leads(p) {
					st.confirmed, kr.watermark = 0, s.newest
				}
			} else if !s.mayLead(p) {
				st.fence = 0
			}
			if st.phase != voted {
				st.answer = record{}
			}
		}
		if s.left.Collections == 0 {
			kr.watermark = 0
		}
		if s.left.Elections == 0 {
			kr.inherited = 0
		}
		if kr.outcome.ended() {
			kr.passedPart = 0
		}
		if part >= m.RivalKeys || kr.log.rival.ended() {
			kr.passedRival = 0
		}
	}
}

// mayLead reports whether a store leads, or can still be elected.
func (s *state) mayLead(p place) bool { return s.leads(p) || s.left.Elections > 0 }
