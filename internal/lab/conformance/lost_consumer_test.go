package conformance

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestARestoredClusterStartsNoUnknownConsumerAtThePresent(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	kept := s.feed("consumer=kept&if_new=now").from
	s.Stop()
	putBack := s.copyFiles(s.Nodes()...)
	s.restart(nil, intact)
	s.feed("consumer=lost&if_new=now")
	s.startCopies(putBack, s.Nodes())
	s.decide("restore", "--copied")

	s.call(s.capture, "GET /v1/feed?consumer=lost").names(409, "was restored")
	s.call(s.capture, "GET /v1/feed?consumer=lost&if_new=now").names(409, "was restored")
	s.call(s.capture, "GET /v1/feed?consumer=lost&if_new=snapshot").names(409, "was restored")
	s.call(s.capture, "GET /v1/feed?consumer=kept&%s", s.acceptingLosses()).names(409, fmt.Sprint("consumer ack kept ", kept))
	s.rangefeed(0, "consumer", "ack", "kept", fmt.Sprint(kept))
	s.rangefeed(1, "tail", "--consumer", "lost")
	s.rangefeed(1, "tail", "--consumer", "lost", "--if-new", "now")
	s.call(s.capture, "GET /v1/consumers/lost").is(404)
	s.feed("consumer=reloaded&snapshot=true")
	s.call(s.capture, `POST /v1/consumers/new/ack {"ts":"%d"}`, kept).is(200)
	for _, query := range []string{"consumer=kept", "consumer=new", fmt.Sprint("consumer=lost&from=", kept), "consumer=lost"} {
		if from := s.feed("%s&%s", query, s.acceptingLosses()).from; from != kept {
			t.Errorf("%s starts at %d, want %d", query, from, kept)
		}
	}
}
