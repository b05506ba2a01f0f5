package control

import (
	"cmp"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// sequencerService is where the stores open their sessions with the oracle.
type sequencerService struct {
	pb.UnimplementedSequencerServer
	*server
}

func (s sequencerService) Session(stream pb.Sequencer_SessionServer) error {
	if err := s.serving(); err != nil {
		return unavailable(err)
	}
	return unavailable(s.oracle.Session(stream))
}

// mayStamp reports whether this node would give a writer a commit timestamp.
func (s *server) mayStamp() bool { return s.cold.isOver() && s.serving() == nil }

// commitProtocol returns the protocol that writers are to use.
func (s *server) commitProtocol() sequence.Protocol {
	if s.node.Version.Active() < version.Sequenced {
		return sequence.TwoPhase
	}
	return cmp.Or(s.cfg.Commit, sequence.DefaultProtocol)
}
