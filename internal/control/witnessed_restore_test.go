package control_test

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/timestamp"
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

// addDeadStores gives the cluster its version, and keeps its cold starts from ending.
func addDeadStores(t *testing.T, c *controltest.Cluster) {
	stores := c.Stores().Add(3, 3)
	controltest.Eventually(t, func() error {
		if view, _ := stores[0].Link.View(); view.FirstRange == nil {
			return errors.New("the cluster has no range yet")
		}
		return nil
	})
	for _, store := range stores {
		store.Kill()
	}
}

// markAbove returns the first mark above floor that a node hears.
func markAbove(t *testing.T, link *uplink.Link, floor timestamp.TS) (mark timestamp.TS) {
	controltest.Eventually(t, func() error {
		view, _ := link.View()
		if len(view.Timelines) == 0 || view.Timelines.Mark() <= floor {
			return errors.New("the node has yet to hear control go on")
		}
		mark = view.Timelines.Mark()
		return nil
	})
	return mark
}

// outliveRestore returns a capture node that has had an acknowledgement from control which no power cut could have taken back.
func outliveRestore(t *testing.T, opens bool) (*controltest.Cluster, *uplink.Link) {
	c, ctx := controltest.Start(t, controltest.Options{}), bounded(t)
	n := c.Nodes[0]
	if !opens {
		addDeadStores(t, c)
	}
	now := n.Status().Now
	restore := stopAndBackUp(t, n)
	n.Start()
	witness := runLink(t, c, uplink.Config{Dial: controltest.Dial, Cache: true})
	must(witness.Ack(ctx, "billing", now, nil))(t)
	must(witness.Horizon(ctx))(t)
	if opens {
		openToWriters(t, c, witness)
	}
	restore()
	n.Start()
	return c, witness
}

// openToWriters returns once the witness has a notice from after a writer's first timestamp. No commit can be lost before that timestamp.
func openToWriters(t *testing.T, c *controltest.Cluster, witness *uplink.Link) {
	(&fixture{Cluster: c, t: t}).writersGoOnAbove(0)
	var opened timestamp.TS
	t.Run("a node that does not outlive the restore", func(t *testing.T) {
		opened = markAbove(t, runLink(t, c, uplink.Config{Dial: controltest.Dial, Cache: true}), 0)
	})
	markAbove(t, witness, opened)
}

func TestACaptureNodeThatOutlivesARestoreOfSnapshotsLosesNoConsumerInSilence(t *testing.T) {
	t.Parallel()
	_, witness := outliveRestore(t, false)
	if _, err := witness.Consumer(bounded(t), "billing"); !errors.Is(err, uplink.ErrConsumerMayBeLost) {
		t.Errorf("the capture node says of the lost consumer: %v", err)
	}
}

// awaitOtherNode returns once a capture node that knows nothing of the restore has learnt of it.
func awaitOtherNode(t *testing.T, c *controltest.Cluster) {
	other := runLink(t, c, uplink.Config{Dial: controltest.Dial, Cache: true})
	controltest.Eventually(t, func() error {
		if _, err := other.Consumer(bounded(t), "billing"); !errors.Is(err, uplink.ErrConsumerMayBeLost) {
			return fmt.Errorf("another capture node says of the lost consumer: %w", err)
		}
		return nil
	})
}

func TestOtherNodesLearnOfARestoreFromACaptureNodeThatOutlivedIt(t *testing.T) {
	t.Parallel()
	c, _ := outliveRestore(t, false)
	awaitOtherNode(t, c)
}

func TestARestoreThatACaptureNodeHasOutlivedDeclaresALoss(t *testing.T) {
	t.Parallel()
	c, witness := outliveRestore(t, true)
	n := c.Nodes[0]
	if awaitOtherNode(t, c); len(n.Status().Losses) != 1 {
		t.Fatalf("the losses are %v", n.Status().Losses)
	}
	check(t, n.Stop())
	n.Start()
	if must(witness.Horizon(bounded(t)))(t); len(n.Status().Losses) != 1 {
		t.Errorf("once the capture node has connected again, the losses are %v", n.Status().Losses)
	}
}
