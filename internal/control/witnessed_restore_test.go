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

// outliveRestore returns a capture node that has had an acknowledgement from control which no power cut could have taken back.
func outliveRestore(t *testing.T) (*controltest.Cluster, *uplink.Link) {
	c, ctx := controltest.Start(t, controltest.Options{}), bounded(t)
	n := c.Nodes[0]
	now := n.Status().Now
	restore := stopAndBackUp(t, n)
	n.Start()
	witness := runLink(t, c, uplink.Config{Dial: controltest.Dial, Cache: true})
	must(witness.Ack(ctx, "billing", now, nil))(t)
	must(witness.Horizon(ctx))(t)
	restore()
	n.Start()
	return c, witness
}

func TestACaptureNodeThatOutlivesARestoreOfSnapshotsLosesNoConsumerInSilence(t *testing.T) {
	t.Parallel()
	_, witness := outliveRestore(t)
	if _, err := witness.Consumer(bounded(t), "billing"); !errors.Is(err, uplink.ErrConsumerMayBeLost) {
		t.Errorf("the capture node says of the lost consumer: %v", err)
	}
}

func TestOtherNodesLearnOfARestoreFromACaptureNodeThatOutlivedIt(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A restore from disk snapshots declares no loss although a capture node or a writer that stayed up could tell", "takes the lost consumer for a new one") {
		return
	}
	c, witness := outliveRestore(t)
	must(witness.Horizon(bounded(t)))(t)
	other := runLink(t, c, uplink.Config{Dial: controltest.Dial, Cache: true})
	if _, err := other.Consumer(bounded(t), "billing"); errors.Is(err, uplink.ErrNoConsumer) && !errors.Is(err, uplink.ErrConsumerMayBeLost) {
		t.Error("another capture node takes the lost consumer for a new one")
	}
}
