package conformance

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/adminapi"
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

func TestALookUnderItsNameDoesNotEndTheGraceOfAConsumerThatIsReadingOn(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	s.eventually("the consumer exists", func() bool {
		return s.call(s.capture, `POST /v1/consumers/c/ack {"ts":"%d"}`, s.now()).status == 200
	})
	forced := s.now()
	s.feed("consumer=c&if_new=now")
	s.eventually("control knows that it has read on", func() bool {
		captures := decode[struct{ Captures []adminapi.Capture }](s.call(s.control, "GET /v1/status")).Captures
		return len(captures) == 1 && len(captures[0].Readers) == 1 && uint64(captures[0].Readers[0].Checkpoint) > uint64(forced)
	})
	s.eventually("force passes its hold", func() bool {
		return s.call(s.control, `POST /v1/gc {"horizon":"%d","force":true}`, forced).status == 200
	})
	s.call(s.capture, "GET /v1/feed?consumer=c").is(410)
	if hold := decode[map[string]any](s.call(s.capture, "GET /v1/consumers/c")); hold["hold_left_seconds"].(float64) < time.Hour.Seconds() {
		t.Errorf("the history that it has yet to acknowledge is no longer held: %v", hold)
	}
}

func TestTheFeedOfADeadCaptureNodeDoesNotKeepTheGraceOfAConsumer(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--gc-ttl=5s"}}})
	captures := func() []adminapi.Capture {
		return decode[struct{ Captures []adminapi.Capture }](s.call(s.control, "GET /v1/status")).Captures
	}
	s.eventually("the consumer exists", func() bool {
		return s.call(s.capture, `POST /v1/consumers/c/ack {"ts":"%d"}`, s.now()).status == 200
	})
	forced := s.now()
	s.request(s.capture, "GET /v1/feed?consumer=c", "")
	s.eventually("control knows that it has read on", func() bool {
		c := captures()
		return len(c) == 1 && len(c[0].Readers) == 1 && uint64(c[0].Readers[0].Checkpoint) > uint64(forced)
	})
	s.eventually("force passes its hold", func() bool {
		return s.call(s.control, `POST /v1/gc {"horizon":"%d","force":true}`, forced).status == 200
	})
	s.Captures[0].Kill()
	other := must(s.Add(cluster.Capture))
	s.must(other.Start())
	s.must(other.WaitHealthy(s.context()))
	s.eventually("it is refused, and the horizon follows the retention again", func() bool {
		return s.call(other.Addr(), "GET /v1/feed?consumer=c").status == 410 && s.status().Horizon > forced
	})
}
