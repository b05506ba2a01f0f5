package control_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAClientThatTakesTimestampsForNothingLeavesAnotherItsShare(t *testing.T) {
	t.Parallel()
	address := controltest.Start(t, controltest.Options{Nodes: 1}).Addresses()[0]
	ctx, cancel := context.WithCancel(bounded(t))
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	greedy, modest := must(controltest.Dial(address))(t), must(controltest.Dial(address))(t)
	defer greedy.Close()
	defer modest.Close()

	ask := func(stream pdpb.PD_TsoClient, count uint32) (timestamp.TS, error) {
		_ = stream.Send(&pdpb.TsoRequest{Count: count}) // Recv has the error.
		reply, err := stream.Recv()
		return timestamp.TS(reply.GetTimestamp().GetPhysical()<<timestamp.LogicalBits + reply.GetTimestamp().GetLogical()), err
	}
	// More streams must not earn it more shares.
	for _, count := range []uint32{1, 64, 1000, 1000} {
		stream := must(pdpb.NewPDClient(greedy).Tso(ctx))(t)
		running.Go(func() {
			for sleep.For(ctx, 100*time.Microsecond) {
				_, _ = ask(stream, count)
			}
		})
	}
	store, stream := must(pb.NewControlClient(greedy).Timestamps(ctx))(t), must(pdpb.NewPDClient(modest).Tso(ctx))(t)
	probe, asked, shed := must(pdpb.NewPDClient(greedy).Tso(ctx))(t), 0, 0
	for asked < 100 {
		check(t, store.Send(&pb.TimestampsRequest{Count: 1, StoreId: 1, DelayMicros: 60e6}))
		must(store.Recv())(t)
		time.Sleep(20 * time.Millisecond)
		if must(ask(probe, 1000))(t).Shed() {
			if asked++; must(ask(stream, 1))(t).Shed() {
				shed++
			}
		}
	}
	if shed > asked/10 {
		t.Errorf("%d of a modest client's %d transactions were shed", shed, asked)
	}
}
