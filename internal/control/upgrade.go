package control

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/quorum"
	"github.com/rangefeed/rangefeed/internal/control/roster"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// absenceWait is how long the roll is called again for a control node that may only have stalled.
const absenceWait = 10 * time.Second

// postFinalize ends a rolling upgrade. The roster has both the version and the stores' builds, so no store can go back unseen meanwhile.
func (s *server) postFinalize(w http.ResponseWriter, r *http.Request) error {
	p := httpapi.Body(w, r, maxBodyBytes)
	p.Require("version")
	n, _ := p.Uint("version")
	if n == 0 || n > math.MaxUint32 {
		p.Fail(`"version" must be a cluster version, such as %d`, version.Latest)
	}
	if err := p.Err(); err != nil {
		return err
	}
	if err := s.serving(); err != nil {
		return answer(w, nil, err)
	}
	to := version.Cluster(n)
	others := s.checkBuildsOutsideRoster(r.Context(), to)
	ctx, cancel := context.WithTimeout(r.Context(), 2*quorumWait)
	defer cancel()
	err := s.roster.Update(ctx, func(r *pb.RosterRecord) error {
		if version.Cluster(r.ClusterVersion) == to {
			return nil
		}
		if others != nil {
			return httpapi.Conflict("%v", others)
		}
		if err := roster.RaiseVersion(r, to); err != nil {
			return httpapi.Conflict("%v", err)
		}
		return nil
	})
	if err == nil { // Until then this node would refuse the caller's next call.
		err = s.node.Version.Raise(to)
	}
	return answer(w, struct{}{}, err)
}

// checkBuildsOutsideRoster returns an error unless all control nodes, and the capture nodes that are up, support a version.
// A capture node holds nothing that the cluster needs, so one that is down can be upgraded later.
func (s *server) checkBuildsOutsideRoster(ctx context.Context, v version.Cluster) error {
	roll, absent := s.quorum.CallRoll(ctx), func(p quorum.Presence) bool { return !p.Up }
	for began := time.Now(); slices.ContainsFunc(roll, absent) && time.Since(began) < absenceWait && sleep.For(ctx, absenceWait/20); {
		roll = s.quorum.CallRoll(ctx)
	}
	for _, p := range roll {
		if !p.Up {
			return fmt.Errorf("control node %s is down or out of touch, so its release is not known: start it with the new one", p.Address)
		}
		if err := s.quorum.Builds()[p.Address].CheckUpgrade("control node "+p.Address, v); err != nil {
			return err
		}
	}
	for _, c := range s.live.Captures() {
		if err := c.Build.CheckUpgrade("capture node "+c.Info.Address, v); c.Up && err != nil {
			return err
		}
	}
	return nil
}
