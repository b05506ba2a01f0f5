package control_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A lateStream loses each notice from after control has opened to writers, as if control had been killed while that was on its way.
type lateStream struct{ grpc.ClientStream }

func (s lateStream) RecvMsg(m any) error {
	for {
		err := s.ClientStream.RecvMsg(m)
		if notice, _ := m.(*pb.Notice); err != nil || !notice.GetOpen() {
			return err
		}
	}
}

func dialLate(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
	return controltest.Dial(address, append(opts, grpc.WithChainStreamInterceptor(
		func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, conn, method, opts...)
			return lateStream{stream}, err
		}))...)
}

// witnessColdStart backs control up, and starts it again. It returns a capture node that has had an acknowledgement since.
func witnessColdStart(t *testing.T, c *controltest.Cluster) (_ *uplink.Link, restore func()) {
	addDeadStores(t, c)
	n := c.Nodes[0]
	now := n.Status().Now
	putBack := stopAndBackUp(t, n)
	n.Start()
	witness := runLink(t, c, uplink.Config{Dial: dialLate, Cache: true})
	must(witness.Ack(bounded(t), "billing", now, nil))(t)
	must(witness.Horizon(bounded(t)))(t)
	return witness, func() { putBack(); n.Start() }
}

func TestARestoreJustAfterControlHasOpenedDeclaresALoss(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A restore from disk snapshots declares no loss if control had only just opened to writers", "writers have had timestamps, and the losses are") {
		return
	}
	c := controltest.Start(t, controltest.Options{})
	_, restore := witnessColdStart(t, c)
	f := &fixture{Cluster: c, t: t}
	for store := range uint64(3) {
		f.attendWithOldDisk(store+1, time.Now)
	}
	f.writersGoOnAbove(0)
	restore()
	if awaitOtherNode(t, c); len(c.Nodes[0].Status().Losses) != 1 {
		t.Errorf("writers have had timestamps, and the losses are %v", c.Nodes[0].Status().Losses)
	}
}

func TestOtherNodesLearnOfARestoreBeforeTheUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.Nodes[0].Versions = version.Range{Oldest: version.Recorded, Newest: version.Recorded}
	c.Nodes[0].Start()
	witness, restore := witnessColdStart(t, c)
	restore()
	if _, err := witness.Consumer(bounded(t), "billing"); !errors.Is(err, uplink.ErrConsumerMayBeLost) {
		t.Fatalf("the capture node that has stayed up says of the lost consumer: %v", err)
	}
	markAbove(t, witness, markAbove(t, witness, markAbove(t, witness, 0))) // It has connected again by then.
	other := runLink(t, c, uplink.Config{Dial: controltest.Dial, Cache: true})
	if _, err := other.Consumer(bounded(t), "billing"); !errors.Is(err, uplink.ErrConsumerMayBeLost) {
		t.Errorf("another capture node says of the lost consumer: %v", err)
	}
}
