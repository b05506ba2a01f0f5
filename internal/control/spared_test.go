package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func holdRates(t *testing.T, link *uplink.Link) (from timestamp.TS) {
	ctx := bounded(t)
	from = must(link.Timestamp(ctx))(t)
	must(link.StartConsumer(ctx, "rates", from, &pb.Claim{Owner: 7, Keys: pb.HoldKeys(span.Prefixes([]byte("rate/")))}, nil))(t)
	return from
}

func (f *fixture) awaitUnheldAbove(ts timestamp.TS) {
	f.await(func(s *client.ClusterStatus) error {
		if s.UnheldHorizon <= ts {
			return fmt.Errorf("the horizon is %s, and for other keys %s", s.Horizon, s.UnheldHorizon)
		}
		return nil
	})
}

func TestALossIsRememberedWhileAConsumerOfAnyKeyIsBelowIt(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{Config: control.Config{GCTTL: time.Millisecond}})
	n := c.Nodes[0]
	t.Run("the consumer begins", func(t *testing.T) {
		holdRates(t, runLink(t, c, uplink.Config{Dial: controltest.Dial, Cache: true}))
	})
	restore := stopAndBackUp(t, n)
	n.Start()
	witness := runLink(t, c, uplink.Config{Dial: controltest.Dial, Cache: true})
	must(witness.Horizon(bounded(t)))(t)
	openToWriters(t, c, witness)
	restore()
	n.Start()
	f := &fixture{Cluster: c, t: t, admin: n.Admin()}
	f.await(func(s *client.ClusterStatus) error {
		if len(s.Losses) != 1 {
			return fmt.Errorf("the losses are %v", s.Losses)
		}
		return nil
	})
	c.Stores().Add(3, 3)
	if f.awaitUnheldAbove(n.Status().Now); len(n.Status().Losses) != 1 {
		t.Error("the loss is forgotten")
	}
}

func TestATimelineIsRememberedWhileAConsumerOfAnyKeyIsInIt(t *testing.T) {
	const restarts = 66 // The latest 64 timelines are kept in any case.
	f := start(t, 1, 3, control.Config{GCTTL: time.Millisecond})
	link, n := f.stores[0].Link, f.Nodes[0]
	from := holdRates(t, link)
	must(link.Horizon(bounded(t)))(t)
	first := link.Timeline()
	for i := range restarts {
		check(t, n.Stop())
		if n.Start(); i == 0 { // A position may name a timeline for some seconds after its end.
			f.awaitUnheldAbove(must(link.Timestamp(bounded(t)))(t).Add(3 * time.Second))
		}
		must(link.Horizon(bounded(t)))(t)
	}
	controltest.Eventually(t, func() error {
		if view, _ := link.View(); len(view.Timelines) <= restarts || !view.Timelines.Has(first) || view.Horizons.At([]byte("rate/1")) != from || view.Horizons.At(nil) <= from {
			return fmt.Errorf("a store knows of %d timelines, and of the horizons %v", len(view.Timelines), view.Horizons)
		}
		return nil
	})
}
