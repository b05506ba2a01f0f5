package streamtest

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestRowsThatStopSayHowFarTheyHaveComeWithoutARow(t *testing.T) {
	n := newNetwork(t, 1, publisher.Limits{})
	var at timestamp.TS
	n.do(func() {
		n.split("c", "e", "g", "i")
		n.put("a")
		at = n.lock("h")
		n.watermarks()
		n.list()
	})
	waits := errors.New("it would wait for a range")
	ctx := backfill.WithIdle(n.ctx, func(func() error) error { return waits })
	err := n.backfill(0).Rows(ctx, backfill.Keys{}, at, func(change.Block) error { return nil })
	if stopped, ok := errors.AsType[*backfill.StoppedError](err); !ok || !errors.Is(err, waits) || string(stopped.Next) != "g" {
		t.Fatalf("it ends with %#v", err)
	}
}

func TestRowsReadNoLargeValueAhead(t *testing.T) {
	const valueBytes = 1000
	n := newNetwork(t, 1, publisher.Limits{})
	written := []string{"a", "c", "e", "g", "i", "k"}
	var at timestamp.TS
	n.do(func() {
		n.split(written[1:]...)
		for _, key := range written {
			n.lock(key)
			at = n.write(key, bytes.Repeat([]byte("x"), valueBytes))
		}
		n.watermarks()
		n.list()
	})
	var received atomic.Int64
	count := grpc.WithUnaryInterceptor(func(ctx context.Context, method string, req, reply any, cc *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		err := invoke(ctx, method, req, reply, cc, opts...)
		received.Add(int64(len(reply.(*pb.HistoryResponse).GetChanges()) / valueBytes))
		return err
	})
	c := backfill.New(backfill.Config{Directory: n, CallBytes: valueBytes / 10, Dial: func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
		return dial(address, append(opts, count)...)
	}})
	defer c.Close()
	var got []string
	err := c.Rows(n.ctx, backfill.Keys{}, at, func(b change.Block) error {
		for r := range b.Records() {
			got = append(got, string(r.Key()))
		}
		if ahead := int(received.Load()) - len(got); ahead > 0 {
			t.Errorf("at %q it holds %d more values", got, ahead)
		}
		return nil
	})
	if err != nil || !slices.Equal(got, written) {
		t.Fatalf("it gives %q, %v", got, err)
	}
}
