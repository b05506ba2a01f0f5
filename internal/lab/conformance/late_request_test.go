package conformance

import (
	"context"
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

// The network holds one request back. The client repeats it by itself and succeeds, and the first arrives after the next call has returned.
func TestARequestThatWasRepeatedElsewhereHasNoLateEffect(t *testing.T) {
	if knownbug.Expected(t, "A request about a consumer that was repeated at another capture node can still take effect late") {
		return
	}
	s := startSite(t, cluster.Config{Captures: 2})
	ctx := s.context()
	var deletion, report func()
	held := map[string]*func(){"DeleteConsumer": &deletion, "ReportSink": &report}
	holdBack := func(call context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		deliver := held[path.Base(method)]
		if deliver == nil || *deliver != nil {
			return invoke(call, method, req, reply, conn, opts...)
		}
		*deliver = func() { _ = invoke(ctx, method, req, reply, conn) } // Nobody waits for its answer.
		return grpcstatus.Error(codes.Unavailable, "no answer")
	}
	feed := must(client.New(client.Config{Addresses: s.CaptureAddrs(), Dial: func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
		return grpc.NewClient(address, append(opts, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithChainUnaryInterceptor(holdBack))...)
	}}))
	defer feed.Close()

	early := must(feed.Now(ctx))
	s.must(feed.Ack(ctx, "billing", must(feed.Now(ctx))))
	s.must(feed.DeleteConsumer(ctx, "billing"))
	s.must(feed.Ack(ctx, "billing", early))
	deletion()
	if c, err := feed.Consumer(ctx, "billing"); err != nil || c.TS != early {
		t.Errorf("the consumer was acknowledged at %s, and gives %s and %v", early, c.TS, err)
	}

	s.must(feed.Ack(ctx, "old-archive", early))
	s.must(feed.ReportSink(ctx, client.SinkReport{Name: "old-archive", Kind: "kafka", Process: "only", Sequence: 1, State: client.SinkStopped}))
	s.must(feed.DeleteConsumer(ctx, "old-archive"))
	report()
	if shown := string(s.rangefeed(0, "status")); strings.Contains(shown, "old-archive") {
		t.Errorf("a deleted sink is shown:\n%s", shown)
	}
}
