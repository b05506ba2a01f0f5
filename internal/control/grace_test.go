package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestAHoldInItsGraceDoesNotAgeThroughOutages(t *testing.T) {
	const maxHold = time.Hour // Less than the grace.
	f := start(t, 1, 3, control.Config{MaxHold: maxHold})
	ctx, link := bounded(t), f.stores[0].Link
	wait := func(d time.Duration) (now, expires timestamp.TS) {
		until := must(link.Timestamp(ctx))(t).Add(d)
		f.await(func(s *client.ClusterStatus) error {
			if now, expires = s.Resolved, s.Consumers[0].Expires; now <= until {
				return fmt.Errorf("the ranges are resolved to %s", now)
			}
			return nil
		})
		return now, expires
	}
	must(link.Ack(ctx, "billing", must(link.Timestamp(ctx))(t), nil))(t)
	now, first := wait(0)
	must(f.admin.ForceGC(ctx, now))(t)
	f.await(func(s *client.ClusterStatus) error {
		if gained := s.Consumers[0].Expires.Sub(first); gained < 2*time.Second {
			return fmt.Errorf("capture has been down since the force, and the hold has gained only %s", gained)
		}
		return nil
	})

	f.startCapture(f.Link())
	now, before := wait(1500 * time.Millisecond)
	must(f.admin.ForceGC(ctx, now))(t)
	if _, after := wait(2 * time.Second); after < before { // The oracle forgets leaps once a second.
		t.Errorf("the hold has aged by %s once the horizon had passed the outage", before.Sub(after))
	}
}
