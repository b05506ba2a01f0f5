package control

import (
	"cmp"

	"github.com/rangefeed/rangefeed/internal/sequence"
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
	return unavailable(s.oracle.Session(&storeSession{Sequencer_SessionServer: stream, server: s.server}))
}

// A storeSession ends once its store has been written off.
type storeSession struct {
	pb.Sequencer_SessionServer
	server *server
	store  uint64 // From the first message.
}

func (s *storeSession) Recv() (*pb.SessionUp, error) {
	up, err := s.Sequencer_SessionServer.Recv()
	s.store = cmp.Or(s.store, up.GetStoreId())
	return up, cmp.Or(err, s.server.refuseWrittenOff(s.store))
}

// mayStamp reports whether this node would give a writer a commit timestamp.
func (s *server) mayStamp() bool { return s.cold.isOver() && s.serving() == nil }

// commitProtocol returns the protocol that writers are to use.
func (s *server) commitProtocol() sequence.Protocol {
	return cmp.Or(s.cfg.Commit, sequence.DefaultProtocol)
}
