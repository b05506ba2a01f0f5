package control

import (
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// decisionLogFor returns the setting of the log of decisions, for a notice that has the given cluster version.
func (s *server) decisionLogFor(v version.Cluster) *pb.DecisionLog {
	if v < version.Fourth {
		return nil
	}
	return s.oracle.DecisionLog()
}
