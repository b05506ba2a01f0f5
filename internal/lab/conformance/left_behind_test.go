package conformance

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestCollectionGoesOnOnceAConsumerThatForceLeftBehindHasBeenRefused(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--gc-ttl=5s"}}})
	s.eventually("the consumer exists", func() bool {
		return s.call(s.capture, `POST /v1/consumers/old/ack {"ts":"%d"}`, s.now()).status == 200
	})
	forced := s.now()
	s.eventually("force passes its hold", func() bool {
		return s.call(s.control, `POST /v1/gc {"horizon":"%d","force":true}`, forced).status == 200
	})
	s.call(s.capture, "GET /v1/feed?consumer=old").is(410)
	s.eventually("the horizon follows the retention again", func() bool { return s.status().Horizon > forced })
	s.call(s.capture, "GET /v1/feed?consumer=old").is(410)
}
