package sim

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// This file runs the oracle's real sequencer, and models the sessions that connect it to the stores.

// An office is one epoch of the oracle. One that has been deposed does not know it. It confirms
// no more rounds, but goes on handing out the timestamps that it had reserved.
type office struct {
	w         *world
	sequencer *sequence.Sequencer[*session]
	wanted    uint64
	confirmed uint64
	stepAt    time.Duration // Zero unless a step is planned.
	// Once it is deposed, last is its latest timestamp, and it may go up to reserved.
	last, reserved timestamp.TS
	segment
}

func (w *world) newOffice(floor timestamp.TS) *office {
	o := &office{w: w}
	o.sequencer = sequence.NewSequencer[*session](o)
	for range w.idleStores {
		o.sequencer.Open(&session{})
	}
	o.beginSegment(floor)
	return o
}

func (o *office) deposed() bool { return o != o.w.office }

func (o *office) WantRound() uint64 {
	o.wanted++
	if round := o.wanted; !o.deposed() {
		o.w.after(o.w.latency(), func() {
			o.confirmed = max(o.confirmed, round)
			o.step()
		})
	}
	return o.wanted
}

func (o *office) Confirmed() uint64 { return o.confirmed }

func (o *office) Take(count uint32) (last timestamp.TS, ok bool) {
	c := &o.w.control
	switch {
	case o.deposed():
		o.last += timestamp.TS(count)
		return o.last, o.last <= o.reserved
	case c.down:
		return 0, false
	}
	c.last = c.timestamp() + timestamp.TS(count-1)
	return c.last, true
}

func (o *office) step() {
	w := o.w
	if o.stopped {
		return
	}
	again := o.sequencer.Step(w.now, (*session).sendDown)
	if stamps := o.sequencer.Unfenced(); stamps > 0 && !o.deposed() {
		w.count("stamps that wait for a beat", stamps)
		w.beats.change(func() { w.beats.schedule.Stamped(stamps) })
	}
	if at := w.now + again; again > 0 && (o.stepAt == 0 || at < o.stepAt) {
		o.stepAt = at
		w.after(again, func() {
			if o.stepAt == at {
				o.stepAt = 0
				o.step()
			}
		})
	}
}

// A session is one store's connection to one office. It keeps order both ways.
type session struct {
	p            *process // Nil for an idle store.
	office       *office
	upAt, downAt time.Duration
	closed       bool
	votes        []sequence.Vote // By ticket.
	questions    []sequence.Name // Those that are unanswered.
}

// keepSession opens a session if the store has none. It may take a while to leave a deposed oracle.
func (p *process) keepSession() {
	w := p.w
	switch s := p.session; {
	case s != nil && !s.closed:
		if p.blind > 0 && w.oneIn(4) || s.office.deposed() && w.oneIn(8) {
			s.hangUp()
		}
	case !w.control.down && p.blind == 0:
		p.session = &session{p: p, office: w.office}
		w.office.sequencer.Open(p.session)
		p.host.OpenSession(p.session)
	}
}

// carry runs deliver after the delay of one direction.
func (s *session) carry(freeAt *time.Duration, deliver func()) {
	w := s.p.w
	*freeAt = max(*freeAt, w.now+w.latency()+s.p.slowSession)
	w.after(*freeAt-w.now, deliver)
}

// Send implements sequence.Link. What was sent may arrive even after the store has closed the session.
func (s *session) Send(m *sequence.Up) {
	for _, v := range m.Votes {
		s.votes = append(s.votes, v)
		s.p.w.auditVote(v)
	}
	s.questions = append(s.questions, m.Questions...)
	s.carry(&s.upAt, func() {
		must(s.office.sequencer.Hear(s, m, s.p.w.now))
		s.office.step()
	})
}

func (s *session) sendDown(m *sequence.Down) {
	if s.p == nil {
		return
	}
	s.auditAnswers(m)
	for _, a := range m.Answers {
		if a.Commit != 0 {
			s.p.w.stamps[s.votes[a.Ticket].Start] = a.Commit
			if s.office.deposed() {
				s.p.w.count("stamps of a deposed oracle", 1)
			}
		}
	}
	s.carry(&s.downAt, func() { s.p.do(func() { s.p.host.Sequenced(s, m) }) })
}

// Close implements sequence.Link.
func (s *session) Close() {
	s.closed = true
	s.carry(&s.upAt, func() { s.office.sequencer.Close(s) })
}

func (s *session) hangUp() {
	s.Close()
	s.p.do(func() { s.p.host.CloseSession(s) })
}

// harmSessions adds the faults that only sequenced commits can suffer.
func (w *world) harmSessions(a *actor) { a.harmWith(w.breakSession, w.slowSession, w.replaceOracle) }

func (w *world) breakSession(m *machine) func() {
	if m.process != nil && m.process.session != nil {
		w.note("broken sessions", m.id)
		m.process.session.hangUp()
	}
	return nil
}

func (w *world) slowSession(m *machine) func() {
	m.slowSession = w.upTo(pick(w, 60*ms, 300*ms))
	w.note("slow sessions", m.id, m.slowSession)
	return func() { m.slowSession = 0 }
}

// replaceOracle begins a new epoch, above all that the old one may hand out.
func (w *world) replaceOracle(*machine) func() {
	const reserve = 50 * ms
	w.note("oracles replaced")
	old := w.office
	old.last = w.control.timestamp()
	old.reserved = old.last.Add(reserve)
	w.office, w.control.last, w.control.skew = w.newOffice(old.reserved), old.reserved, w.control.skew+reserve
	return nil
}
