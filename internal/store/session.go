package store

import (
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// sequenceForever keeps a session with the oracle open.
func (s *store) sequenceForever() {
	s.wg.Go(s.followDecisionLog)
	for s.ctx.Err() == nil {
		for session := s.link.OpenSession(s.ctx, true, nil); session != nil; {
			session = s.runSession(session)
		}
	}
}

// runSession returns when the session has ended. It gives up a relayed one as soon as the oracle itself answers, and returns the new session.
func (s *store) runSession(session *uplink.Session) *uplink.Session {
	direct := make(chan *uplink.Session, 1)
	if session.Relayed {
		s.wg.Go(func() {
			direct <- s.link.OpenSession(s.ctx, false, session.Done())
			session.Close()
		})
	} else {
		direct <- nil
	}
	session.Precede = s.publisher.Precede
	s.do(func() { s.host.OpenSession(session) })
	session.Run(func(m *sequence.Down) { s.do(func() { s.host.Sequenced(session, m) }) })
	s.do(func() { s.host.CloseSession(session) })
	return <-direct
}

// followDecisionLog tells the host which parts are logged.
func (s *store) followDecisionLog() {
	var told *pb.DecisionLog
	s.link.Watch(s.ctx, func(view *uplink.View) {
		if view.DecisionLog != told {
			told = view.DecisionLog
			s.do(func() { s.host.SetDecisionLog(view.DecisionLog) })
		}
	})
}
