package control_test

import (
	"errors"
	"log/slog"
	"sync"
	"testing"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/uplink"
)

// runLink runs a link to control until the test ends.
func runLink(t *testing.T, c *controltest.Cluster, cfg uplink.Config) *uplink.Link {
	cfg.Addresses, cfg.Log = c.Addresses(), slog.New(slog.DiscardHandler)
	link := must(uplink.New(cfg))(t)
	var running sync.WaitGroup
	running.Go(func() { _ = link.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return link
}

// The capture node has had an acknowledgement from control that no power cut could have taken back.
func TestACaptureNodeThatOutlivesARestoreOfSnapshotsLosesNoConsumerInSilence(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A restore from disk snapshots goes unnoticed although a capture node or a writer that stayed up could tell", "takes the lost consumer for a new one") {
		return
	}
	c, ctx := controltest.Start(t, controltest.Options{}), bounded(t)
	n := c.Nodes[0]
	now := n.Status().Now
	restore := stopAndBackUp(t, n)
	n.Start()
	capture := runLink(t, c, uplink.Config{Dial: controltest.Dial, Cache: true})
	must(capture.Ack(ctx, "billing", now, nil))(t)
	restore()
	n.Start()
	if _, err := capture.Consumer(ctx, "billing"); errors.Is(err, uplink.ErrNoConsumer) && !errors.Is(err, uplink.ErrConsumerMayBeLost) {
		t.Error("the capture node takes the lost consumer for a new one")
	}
}
