package conformance

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
)

func TestStatusAndMetricsNameTheStoreThatTheCheckpointWaitedFor(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Captures: 1})
	from, store := s.now(), s.storeID(s.Stores[0])
	s.place(`transfer {"key":"a","to":%d}`, store)
	for range 2 {
		s.feed("from=%d", from).past(s.now())
	}
	rig.Apply(fault.Rule{From: []string{s.Stores[0].Name}, To: []string{s.Captures[0].Name}, Cut: true})
	s.feed("from=%d", from).past(s.now())
	series, admin := fmt.Sprintf(`checkpoint_long_wait_seconds_total{step="leader",store="%d"}`, store), s.admin(s.control)
	s.eventually("the metrics have "+series, func() bool { return strings.Contains(s.text(s.capture, "/metrics"), series) })
	s.eventually("the status has waits for fences and for a leader", func() bool {
		status, err := admin.Status(s.context())
		if err != nil || len(status.Captures) == 0 || status.Captures[0].Waits == nil {
			return false
		}
		waits := status.Captures[0].Waits
		return waits.Seconds["fence"] > 0 && waits.Seconds["leader"] > 0 && waits.LongestStore != 0
	})
}
