package conformance

import (
	"context"
	"errors"
	"path"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/proto/pb"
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
	s.must(sink.ReportSink(ctx, client.SinkReport{Name: "old-archive", Kind: "kafka", Destination: "d", Process: "only", Sequence: 1, State: client.SinkStopped}))
	s.must(feed.DeleteConsumer(ctx, "old-archive"))
	report()
	if shown := string(s.rangefeed(0, "status")); strings.Contains(shown, "old-archive") {
		t.Errorf("a deleted sink is shown:\n%s", shown)
	}
}

func TestADeletionOfUnknownOutcomeHasNoEffectOnceItHasBeenRepeated(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 2})
	ctx := s.context()
	for name, want := range map[string]error{"existing": nil, "missing": client.ErrNoConsumer} {
		feed, deliver := s.holdingBack("DeleteConsumer")
		defer feed.Close()
		if want == nil {
			s.must(feed.Ack(ctx, name, must(feed.Now(ctx))))
		}
		first, second := feed.DeleteConsumer(ctx, name), feed.DeleteConsumer(ctx, name)
		if !errors.Is(first, client.ErrUnavailable) || !errors.Is(second, want) {
			t.Fatalf("the deletions of %s gave %v and %v", name, first, second)
		}
		s.must(feed.Ack(ctx, name, must(feed.Now(ctx))))
		deliver()
		if _, err := feed.Consumer(ctx, name); err != nil {
			t.Errorf("the consumer was made again, and gives %v", err)
		}
	}
}

// A tappedStream shows its requests to a function.
type tappedStream struct {
	grpc.ClientStream
	tap func(req any)
}

func (s tappedStream) SendMsg(req any) error {
	s.tap(req)
	return s.ClientStream.SendMsg(req)
}

// Every request of the client's arrives again after each step, also once the name's count has left zero.
func TestNoCopyOfAClientsRequestUndoesADeletionOrWhatFollowed(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	ctx := s.context()
	conn := must(grpc.NewClient(s.capture, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	raw := pb.NewFeedClient(conn)
	var mu sync.Mutex
	var copies []proto.Message
	keep := func(req any) {
		mu.Lock()
		defer mu.Unlock()
		copies = append(copies, proto.Clone(req.(proto.Message)))
	}
	calls := func(call context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		if path.Base(method) != "GetConsumer" {
			keep(req)
		}
		return invoke(call, method, req, reply, conn, opts...)
	}
	streams := func(call context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(call, desc, conn, method, opts...)
		return tappedStream{stream, keep}, err
	}
	feed := must(client.New(client.Config{Addresses: s.CaptureAddrs(), Dial: func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
		return grpc.NewClient(address, append(opts, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithChainUnaryInterceptor(calls), grpc.WithChainStreamInterceptor(streams))...)
	}}))
	defer feed.Close()
	staysAt := func(want client.Timestamp) {
		t.Helper()
		mu.Lock()
		late := copies
		mu.Unlock()
		for _, req := range late {
			switch req := req.(type) { // Nobody waits for the answers.
			case *pb.FeedAckRequest:
				_, _ = raw.Ack(ctx, req)
			case *pb.FeedConsumerName:
				_, _ = raw.DeleteConsumer(ctx, req)
			case *pb.SinkReport:
				_, _ = raw.ReportSink(ctx, req)
			case *pb.FeedRequest:
				reading, stop := context.WithCancel(ctx)
				_, _ = must(raw.Read(reading, req)).Recv()
				stop()
			default:
				continue
			}
			c, err := feed.Consumer(ctx, "billing")
			if !errors.Is(err, client.ErrNoConsumer) {
				s.must(err)
			}
			if c.TS != want {
				t.Fatalf("a copy of %T{%v} took the consumer from %s to %s", req, req, want, c.TS)
			}
		}
	}

	early, late := must(feed.Now(ctx)), must(feed.Now(ctx))
	for range 2 {
		must(feed.Read(ctx, client.Options{Consumer: "billing", Sink: true, From: &early})).Close()
		s.must(feed.Ack(ctx, "billing", late))
		s.must(feed.ReportSink(ctx, client.SinkReport{Name: "billing", Kind: "kafka", Process: "only", Sequence: 1, State: client.SinkStopped}))
		if shown := string(s.rangefeed(0, "status")); !strings.Contains(shown, "kafka") {
			t.Fatalf("the sink is not shown:\n%s", shown)
		}
		staysAt(late)
		s.must(feed.DeleteConsumer(ctx, "billing"))
		staysAt(0)
		if shown := string(s.rangefeed(0, "status")); strings.Contains(shown, "billing") {
			t.Fatalf("a deleted sink is shown:\n%s", shown)
		}
	}
	s.must(feed.Ack(ctx, "billing", early))
	staysAt(early)
}

func TestARequestOverHTTPMayNameTheCountOfDeletions(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	const ack = `POST /v1/consumers/billing/ack {"ts":"1"%s}`
	s.call(s.capture, ack, `,"deletions":0`).is(200)
	s.call(s.capture, "DELETE /v1/consumers/billing?deletions=0").is(200)
	s.call(s.capture, ack, `,"deletions":0`).names(409, "deletions is 1")
	s.call(s.capture, "GET /v1/feed?from=1&until=1&consumer=billing&deletions=0").names(409, "deletions is 1")
	s.call(s.capture, "GET /v1/feed?deletions=0").names(400, "consumer")
	s.call(s.capture, "GET /v1/consumers/billing").is(404)

	s.call(s.capture, ack, "").names(409, "deletions is 1")
	s.call(s.capture, ack, `,"deletions":1`).is(200)
	refused := s.call(s.capture, "DELETE /v1/consumers/billing?deletions=0").is(409)
	if !strings.Contains(string(refused.body), `"deletions":1`) || refused.Error.Code != "deletions_differ" {
		t.Errorf("the refusal is %s", refused.body)
	}
	s.call(s.capture, "DELETE /v1/consumers/billing?deletions=1").is(200)
}

// A node that merges shards asks them for the feed again, by itself and at any time, and may not have noticed that its reader has left.
func TestAMergedFeedDoesNotBringItsConsumerBack(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 2, Shards: 2})
	f := s.feed("consumer=billing&if_new=now&deletions=0")
	f.past(s.now())
	s.call(s.capture, "DELETE /v1/consumers/billing?deletions=0").is(200)
	s.Captures[1].Kill()
	s.must(s.Captures[1].Start())
	f.past(s.now())
	s.call(s.capture, "GET /v1/consumers/billing").is(404)
}
