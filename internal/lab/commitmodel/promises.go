package commitmodel

// A Promise is a property that every run must have.
type Promise string

const (
	OneOutcome     Promise = "a part has one outcome"
	Atomic         Promise = "all parts have the same outcome"
	WatermarkFinal Promise = "no change lies at or below a watermark or a read that lacks it"
	RealTime       Promise = "a commit timestamp is above all timestamps from before the send"
	NoLostUpdate   Promise = "a transaction that has read a key overwrites only the version that it read"
	KeyOrder       Promise = "a key's commits are applied in the order of their timestamps"
	LocksEnd       Promise = "every lock ends without its client"

	DeliveredCommits   Promise = "a transaction that capture has joined commits at its stamp"
	OneDecision        Promise = "all oracles agree with whatever anybody has heard of the log"
	DecisionsLast      Promise = "what anybody has heard of the log is on some disk"
	CheckpointComplete Promise = "capture has every commit at or below its checkpoint"
	LossIsNoticed      Promise = "a position's evidence covers every commit that a disaster can lose"
)

// observe lets watermarks and reads go as far as they may, and returns the promise that s breaks, if any.
func (m *model) observe(s *state) Promise {
	var agreed record
	rival := s.ranges[0].log.rival
	for part := range m.Parts {
		kr := &s.ranges[part]
		if !m.recordOutcome(kr) {
			return OneOutcome
		}
		for i := range kr.stores {
			if p := (place{part, i}); part < m.Fenced && s.at(p).led {
				m.advance(s, p)
			}
		}
		contested := part < m.RivalKeys && rival.status == committed
		switch {
		case contested && rival.at <= kr.passedRival:
			return WatermarkFinal
		case kr.outcome.ended() && s.log.delivered != 0 && kr.outcome != record{committed, s.log.delivered}:
			return DeliveredCommits
		case kr.outcome.status != committed:
		case kr.outcome.at <= kr.passedPart:
			return WatermarkFinal
		case kr.outcome.at <= s.before:
			return RealTime
		case contested && kr.outcome.at > s.rival.start && (kr.outcome.at < rival.at || !m.Blind):
			return NoLostUpdate
		}
		if kr.outcome.ended() && m.Lie != DifferentLists { // Different lists make different transactions.
			if agreed.ended() && agreed != kr.outcome {
				return Atomic
			}
			agreed = kr.outcome
		}
	}
	return ""
}

// recordOutcome notes the first outcome that a range has logged or told anybody,
// and reports whether all later ones have been the same.
func (m *model) recordOutcome(kr *keyRange) bool {
	same := true
	note := func(outcome record) {
		if !kr.outcome.ended() {
			kr.outcome = outcome
		}
		same = same && kr.outcome == outcome
	}
	switch logged := kr.log.part; {
	case logged.status == committed, logged.status == rolledBack:
		note(logged)
	case logged.status == unsigned && !kr.outcome.ended(): // A forged commit bars the part.
		note(rollback)
	}
	for i := range kr.stores {
		if st := &kr.stores[i]; st.dropped {
			note(rollback)
		} else if st.phase == stamped && !m.follows(PublishAfterRaft) {
			note(record{committed, st.stamp})
		}
	}
	return same
}

// advance has a store announce its highest watermark and serve its highest read.
func (m *model) advance(s *state, p place) {
	kr, st := &s.ranges[p.part], s.at(p)
	limit, read := m.hold(s, p)-1, timestamp(0)
	if s.leads(p) { // A deposed leader cannot have its leadership confirmed.
		st.confirmed, read = st.fence, min(m.readLimit(st), limit)
		kr.inherited = max(kr.inherited, st.confirmed, read)
	}
	watermark := min(st.confirmed, limit)
	kr.watermark = max(kr.watermark, watermark)
	if status := st.applied.part.status; status != committed && status != unsigned {
		kr.passedPart = max(kr.passedPart, watermark, read)
	}
	if st.applied.rival.status != committed {
		kr.passedRival = max(kr.passedRival, watermark, read)
	}
}

// atRest returns the promise that is broken, if any, by a run that stops at s.
func (m *model) atRest(s *state) Promise {
	commits := 0
	for part := range m.Parts {
		kr := &s.ranges[part]
		if kr.log.part.status == locked || kr.log.rival.status == locked || kr.second != withAnchor {
			return LocksEnd
		}
		if kr.outcome.status == committed {
			commits++
		}
	}
	if 0 < commits && commits < m.Parts && m.Lie != DifferentLists {
		return Atomic
	}
	return ""
}
