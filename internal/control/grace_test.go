package control_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/lab/stall"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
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

// Each refusal asks the peers whether they hear that capture node, and a store that answers no call makes that take half a second.
func TestRefusalsAfterTheDeathOfACaptureNodeDoNotWaitForEachOther(t *testing.T) {
	f := start(t, 3, 3, control.Config{})
	link := f.Link()
	now := must(link.Timestamp(bounded(t)))(t)
	f.await(func(s *client.ClusterStatus) error {
		if s.Resolved <= now {
			return fmt.Errorf("the ranges are resolved to %s", s.Resolved)
		}
		return nil
	})
	must(f.admin.ForceGC(bounded(t), now))(t)

	capture := must(uplink.New(uplink.Config{Addresses: f.Addresses(), Dial: controltest.Dial, Log: slog.New(slog.DiscardHandler)}))(t)
	capture.Reporter().SetCapture(&pb.CaptureState{
		Info: &pb.CaptureInfo{Address: "127.0.0.1:1"}, Readers: []*pb.CaptureReader{{Consumer: "billing", Checkpoint: uint64(now)}},
	})
	var wg sync.WaitGroup
	defer wg.Wait()
	alive, kill := context.WithCancel(t.Context())
	defer kill()
	wg.Go(func() { _ = capture.Run(alive) })
	awaitCapture := func(up bool) {
		for _, n := range f.Nodes {
			controltest.Eventually(t, func() error {
				if c := n.Status().Captures; len(c) != 1 || c[0].Up != up {
					return fmt.Errorf("the capture nodes are %+v", c)
				}
				return nil
			})
		}
	}
	awaitCapture(true)
	kill()
	awaitCapture(false)

	f.stores[0].ShutPort()
	ctx, cancel := stall.Context(t, 50*time.Second)
	defer cancel()
	refusals := make([]error, 128) // One after another, they would take longer than that.
	for i := range refusals {
		wg.Go(func() { _, refusals[i] = link.StartConsumer(ctx, "billing", 1, &pb.Claim{Refused: true}, nil) })
	}
	wg.Wait()
	for _, err := range refusals {
		if _, tooOld := errors.AsType[*timestamp.TooOldError](err); !tooOld {
			t.Fatalf("a refusal ended with %v", err)
		}
	}
}
