package conformance

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// The reader has come back beyond its hold, which its last connection had kept alive. It must not begin its quiet stretch anew.
func TestAQuietFeedRenewsItsHoldUpToThePresentAfterAReconnect(t *testing.T) {
	const maxHold = 32 * time.Second
	s := startSite(t, cluster.Config{Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--max-hold", maxHold.String()}}})
	held := s.now()
	s.call(s.capture, `POST /v1/consumers/loop/ack {"ts":"%d"}`, held).is(200)
	time.Sleep(maxHold / 4)
	quiet := s.feed("consumer=loop&prefix=quiet/&from=%d", s.now())
	s.eventually("the hold is as good as new", func() bool {
		quiet.await("checkpoint")
		c := decode[struct {
			HoldLeft float64 `json:"hold_left_seconds"`
		}](s.call(s.capture, "GET /v1/consumers/loop"))
		return c.HoldLeft > maxHold.Seconds()*13/16
	})
}
