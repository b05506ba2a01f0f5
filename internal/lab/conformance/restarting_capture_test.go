package conformance

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
)

func TestRestartsOfACaptureNodeThatReachesNoStoreUseUpNoHold(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--gc-ttl", "1s", "--max-hold", "5s"}}})
	held, capture := s.now(), s.Captures[0]
	s.call(s.capture, `POST /v1/consumers/billing/ack {"ts":"%d"}`, held).is(200)
	rig.Apply(fault.Rule{From: namesOf(s.Stores), To: []string{capture.Name}, Cut: true})
	for began := time.Now(); time.Since(began) < 15*time.Second; time.Sleep(time.Second) {
		s.restartAfresh(capture)
		if horizon := s.status().Horizon; horizon > held {
			t.Fatalf("no checkpoint could be read for %s, and the horizon %d has passed the hold at %d", time.Since(began), horizon, held)
		}
	}
}
