package store

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/store/support"
	"github.com/rangefeed/rangefeed/internal/store/transport"
	"github.com/rangefeed/rangefeed/internal/store/transport/transporttest"
	"github.com/rangefeed/rangefeed/internal/store/wire"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A gatedStream sends a request for timestamps only when the test lets it.
type gatedStream struct {
	grpc.ClientStream
	asking func()
	allow  <-chan struct{}
}

func (s gatedStream) SendMsg(m any) error {
	if _, ok := m.(*pb.TimestampsRequest); ok {
		s.asking()
		select {
		case <-s.allow:
		case <-s.Context().Done():
			return io.EOF
		}
	}
	return s.ClientStream.SendMsg(m)
}

// Before it stopped, a store may have confirmed a timestamp to a leader, which then promised
// that some transaction would commit above it. A new leader keeps that promise only if the
// votes that elect it carry a timestamp at least as high, and a store remembers none.
func TestAStoreTakesATimestampBeforeItServesAndShowsItOnItsFirstFrame(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	control := controltest.Start(t, controltest.Options{})
	stamps := make(chan timestamp.TS, 2)
	for range cap(stamps) { // With two peers the store gets the first range, and probes them.
		var first sync.Once
		var self atomic.Pointer[transport.Addressee]
		peer := transporttest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			receiver := transport.Receiver{Do: func(deliver func()) { deliver() }, Decode: func(frame []byte) (func(), error) {
				fence := support.ReadHeader(new(wire.NewReader(frame))).HighestFence
				return func() { first.Do(func() { stamps <- fence }) }, nil
			}}
			_ = receiver.Serve(w, r, *self.Load(), new(version.State).Handshake())
		}))
		t.Cleanup(peer.Close)
		link := control.Link()
		joined, err := link.Join(t.Context(), &pb.JoinRequest{Address: peer.Listener.Addr().String()})
		check(err)
		_, err = link.Horizon(t.Context())
		check(err)
		self.Store(&transport.Addressee{Cluster: joined.ClusterId, Timeline: link.Timeline(), Store: joined.StoreId})
	}
	beforeStart := control.Nodes[0].Status().Now

	n, err := node.Open(node.Config{Role: "store", Data: t.TempDir(), Listen: "127.0.0.1:0"})
	check(err)
	defer n.Close()
	p, err := newProcess(n, Config{Control: control.Addresses(), Fatal: func(err error) { panic(err) }})
	check(err)
	asked, allow := make(chan struct{}), make(chan struct{}, 1)
	asking := sync.OnceFunc(func() { close(asked) })
	gate := func(ctx context.Context, desc *grpc.StreamDesc, cc *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, desc, cc, method, opts...)
		return gatedStream{stream, asking, allow}, err
	}
	p.link, err = uplink.New(uplink.Config{Addresses: control.Addresses(), Dial: func(address string, _ ...grpc.DialOption) (*grpc.ClientConn, error) {
		return n.Dial(address, grpc.WithStreamInterceptor(gate))
	}})
	check(err)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() {
		if err := p.run(ctx); err != nil {
			t.Error(err)
		}
	})

	<-asked
	if _, err := p.running(); err == nil {
		t.Fatal("the store serves before it has had a timestamp")
	}
	allow <- struct{}{}
	if stamp := <-stamps; stamp <= beforeStart {
		t.Fatalf("its first frame carries %s, and the oracle was at %s before it started", stamp, beforeStart)
	}
}
