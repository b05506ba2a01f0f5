package conformance

import (
	"context"
	"errors"
	"path"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// holdingBack returns a client whose first call of a method gets no answer, and a function that delivers that request at last.
func (s *site) holdingBack(name string) (feed *client.Client, deliver func()) {
	var held func()
	holdBack := func(call context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		if path.Base(method) != name || held != nil {
			return invoke(call, method, req, reply, conn, opts...)
		}
		held = func() { _ = invoke(s.context(), method, req, reply, conn) } // Nobody waits for its answer.
		return grpcstatus.Error(codes.Unavailable, "no answer")
	}
	return must(client.New(client.Config{Addresses: s.CaptureAddrs(), Dial: func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
		return grpc.NewClient(address, append(opts, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithChainUnaryInterceptor(holdBack))...)
	}})), func() { held() }
}

func TestADeletionThatMayStillArriveIsNotCalledASuccess(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 2})
	ctx := s.context()
	feed, deliver := s.holdingBack("DeleteConsumer")
	defer feed.Close()

	s.must(feed.Ack(ctx, "billing", must(feed.Now(ctx))))
	if err := feed.DeleteConsumer(ctx, "billing"); !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "may still happen") {
		t.Fatalf("a deletion that is still on its way gave %v", err)
	}
	must(feed.Consumer(ctx, "billing"))
	deliver()

	// A node that is down is still passed over.
	s.must(feed.Ack(ctx, "archive", must(feed.Now(ctx))))
	s.Captures[0].Kill()
	s.must(feed.DeleteConsumer(ctx, "archive"))
}

// The network holds one request back. The client repeats it by itself and succeeds, and the first arrives after the next call has returned.
func TestARequestThatWasRepeatedElsewhereHasNoLateEffect(t *testing.T) {
	if knownbug.Expected(t, "An acknowledgement or a sink's report that was repeated at another capture node can still take effect late") {
		return
	}
	s := startSite(t, cluster.Config{Captures: 2})
	ctx := s.context()
	feed, acknowledgement := s.holdingBack("Ack")
	defer feed.Close()
	sink, report := s.holdingBack("ReportSink")
	defer sink.Close()

	early := must(feed.Now(ctx))
	s.must(feed.Ack(ctx, "billing", must(feed.Now(ctx))))
	s.must(feed.DeleteConsumer(ctx, "billing"))
	s.must(feed.Ack(ctx, "billing", early))
	acknowledgement()
	if c, err := feed.Consumer(ctx, "billing"); err != nil || c.TS != early {
		t.Errorf("the consumer was acknowledged at %s, and gives %s and %v", early, c.TS, err)
	}

	s.must(feed.Ack(ctx, "old-archive", early))
	s.must(sink.ReportSink(ctx, client.SinkReport{Name: "old-archive", Kind: "kafka", Process: "only", Sequence: 1, State: client.SinkStopped}))
	s.must(feed.DeleteConsumer(ctx, "old-archive"))
	report()
	if shown := string(s.rangefeed(0, "status")); strings.Contains(shown, "old-archive") {
		t.Errorf("a deleted sink is shown:\n%s", shown)
	}
}
