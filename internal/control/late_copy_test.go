package control_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
)

// A link asks every control node if one is slow, so a copy of a call can arrive long after the call has returned.
func TestLateCopiesOfCallsNeitherDeleteNorReviveNorAdvanceAConsumer(t *testing.T) {
	t.Parallel()
	c, ctx := controltest.Start(t, controltest.Options{}), bounded(t)
	var mu sync.Mutex
	var copies []func() error
	keepCopy := func(call context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		if strings.HasSuffix(method, "Hold") {
			req, reply := proto.Clone(req.(proto.Message)), proto.Clone(reply.(proto.Message))
			mu.Lock()
			copies = append(copies, func() error { return invoke(ctx, method, req, reply, conn) })
			mu.Unlock()
		}
		return invoke(call, method, req, reply, conn, opts...)
	}
	link := must(uplink.New(uplink.Config{Addresses: c.Addresses(), Dial: func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
		return controltest.Dial(address, append(opts, grpc.WithChainUnaryInterceptor(keepCopy))...)
	}}))(t)
	var background sync.WaitGroup
	background.Go(func() { _ = link.Run(t.Context()) })
	t.Cleanup(background.Wait)
	staysAt := func(want timestamp.TS) {
		t.Helper()
		mu.Lock()
		defer mu.Unlock()
		for i, deliver := range copies {
			check(t, deliver())
			hold, err := link.Consumer(ctx, "billing")
			if !errors.Is(err, uplink.ErrNoConsumer) {
				check(t, err)
			}
			if got := timestamp.TS(hold.GetTs()); got != want {
				t.Fatalf("a copy of call %d took the consumer from %s to %s", i, want, got)
			}
		}
	}

	early, late := must(link.Timestamp(ctx))(t), must(link.Timestamp(ctx))(t)
	for range 2 {
		must(link.StartConsumer(ctx, "billing", early, nil))(t)
		must(link.Ack(ctx, "billing", late, nil))(t)
		staysAt(late)
		check(t, link.DeleteConsumer(ctx, "billing", nil))
		staysAt(0)
	}
	must(link.Ack(ctx, "billing", early, nil))(t)
	staysAt(early)
}
