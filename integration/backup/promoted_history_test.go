package backup

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestHistoryAndHoldsAgeFromAForcedPromotion(t *testing.T) {
	t.Parallel()
	const retention, maxHold = 8 * time.Second, 72 * time.Hour
	p, ctx := startPair(t, cluster.Config{}, t.TempDir()), t.Context()
	s := p.standby
	must(t, p.primary.feed.Ack(ctx, "reader", p.primary.now()))
	p.documented("backup").succeeds()
	log, follower := p.documented("sink backup"), p.documented("standby")
	s.awaitReached(p.primary.now())
	log.kill()
	follower.kill()
	p.primary.Stop()
	s.Controls[0].Kill()
	s.Controls[0].Args = append(s.Controls[0].Args, "--gc-ttl", retention.String())
	must(t, s.Start(), s.WaitReady(ctx))
	later := func(ts client.Timestamp) *client.ClusterStatus {
		return s.awaitStatus("time to pass", func(status *client.ClusterStatus) bool { return status.Now > ts })
	}
	before := later(later(0).Now.Add(retention))

	s.begin("promote", "--force", "--offline").succeeds()
	inherited := later(0).Consumers
	if len(inherited) == 0 {
		t.Error("the reader has no hold")
	}
	for _, c := range inherited {
		if c.Expires < before.Now.Add(maxHold) {
			t.Errorf("the promotion began at %s, and the hold of %q ends at %s", before.Now.Time(), c.Name, c.Expires.Time())
		}
		s.begin("consumer", "delete", c.Name).succeeds() // One that began after the backup has only the retention.
	}
	if after := later(s.now().Add(3 * time.Second)); after.Horizon > before.Standby.Reached && after.Now.Sub(before.Now) < retention {
		t.Errorf("%s after the promotion began, the horizon has passed the primary's last commit", after.Now.Sub(before.Now))
	}
}
