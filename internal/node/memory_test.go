package node

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/certs/certstest"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// KvScan answers with as many bytes as the limit says, so a small request draws a large reply.
func (echo) KvScan(_ context.Context, req *kvrpcpb.ScanRequest) (*kvrpcpb.ScanResponse, error) {
	return &kvrpcpb.ScanResponse{Pairs: []*kvrpcpb.KvPair{{Value: make([]byte, req.Limit)}}}, nil
}

const testClientBytes = 16 << 20

// inBothModes runs a test against a control node in plaintext, and against one with TLS.
func inBothModes(t *testing.T, clientBytes int64, test func(t *testing.T, n *Node, as func(certs.Role) *certs.Dir)) {
	cfg := Config{Role: "control", Limits: Limits{ClientBytes: clientBytes}}
	t.Run("plaintext", func(t *testing.T) { test(t, start(t, cfg), func(certs.Role) *certs.Dir { return nil }) })
	t.Run("TLS", func(t *testing.T) {
		ca, cfg := certstest.New(t), cfg
		cfg.Certs = ca.Path(certs.Node, "n")
		test(t, start(t, cfg), func(role certs.Role) *certs.Dir { return ca.Dir(role, "x") })
	})
}

func TestAClientThatLeavesItsRepliesUnreadIsDroppedAndOthersAreNot(t *testing.T) {
	inBothModes(t, testClientBytes, func(t *testing.T, n *Node, as func(certs.Role) *certs.Dir) {
		honest, greedy := dial(t, n, as(certs.Writer)), dial(t, n, as(certs.Writer), grpc.WithInitialWindowSize(64<<10))
		watch, err := grpc_health_v1.NewHealthClient(honest).Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		if err == nil {
			_, err = watch.Recv()
		}
		if err = errors.Join(err, checkHealth(t.Context(), greedy)); err != nil {
			t.Fatal(err)
		}
		dropped := make(chan bool, 1)
		go func() { dropped <- greedy.WaitForStateChange(t.Context(), connectivity.Ready) }()
		for range 2 * testClientBytes >> 20 {
			// It fails once the connection is closed.
			if call, err := greedy.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, "/tikvpb.Tikv/KvScan"); err == nil {
				_ = call.SendMsg(&kvrpcpb.ScanRequest{Limit: 1 << 20})
			}
		}
		eventually(t, "the greedy client is dropped", func() bool { return len(dropped) > 0 })
		greedy.Close()

		// Far more than the limit passes through the other connection, a little at a time.
		for range 4 * testClientBytes >> 20 {
			if _, err := tikvpb.NewTikvClient(honest).KvScan(t.Context(), &kvrpcpb.ScanRequest{Limit: 1 << 20}); err != nil {
				t.Fatal(err)
			}
		}
		n.SetReady(false)
		if _, err := watch.Recv(); err != nil {
			t.Errorf("the honest client's stream ended: %v", err)
		}
	})
}

func TestNothingStaysChargedOnceCallsHaveEnded(t *testing.T) {
	inBothModes(t, testClientBytes, func(t *testing.T, n *Node, as func(certs.Role) *certs.Dir) {
		cc := dial(t, n, as(certs.Writer), grpc.WithInitialWindowSize(64<<10))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_, getErr := tikvpb.NewTikvClient(cc).KvGet(ctx, &kvrpcpb.GetRequest{Key: make([]byte, 100<<10)})
		_, watchErr := grpc_health_v1.NewHealthClient(cc).Watch(ctx, &grpc_health_v1.HealthCheckRequest{})
		unread, err := cc.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/tikvpb.Tikv/KvScan")
		if err = errors.Join(getErr, watchErr, err); err == nil {
			err = unread.SendMsg(&kvrpcpb.ScanRequest{Limit: 8 << 20})
		}
		if err != nil {
			t.Fatal(err)
		}
		eventually(t, "the unread reply is charged", func() bool { return n.limiter.clientBytes() > 8<<20 })
		cancel()
		eventually(t, "nothing is charged", func() bool { return n.limiter.clientBytes() == 0 && n.limiter.open() == 1 })
	})
}

func TestOnlyANodeMaySendControlALargeOrCompressedRequest(t *testing.T) {
	inBothModes(t, defaultClientBytes, func(t *testing.T, n *Node, as func(certs.Role) *certs.Dir) {
		large := &grpc_health_v1.HealthCheckRequest{Service: strings.Repeat("x", 2*maxUploadBytes)}
		for _, opts := range [][]grpc.CallOption{nil, {grpc.UseCompressor(gzip.Name)}} {
			_, err := grpc_health_v1.NewHealthClient(dial(t, n, as(certs.Writer))).Check(t.Context(), large, opts...)
			if status.Code(err) != codes.Unavailable {
				t.Errorf("a client got %.100v", err)
			}
		}
		cc := dial(t, n, as(certs.Node))
		_, _ = pb.NewControlClient(cc).GetHorizon(t.Context(), &pb.GetHorizonRequest{}) // This node does not serve it.
		if _, err := grpc_health_v1.NewHealthClient(cc).Check(t.Context(), large); status.Code(err) != codes.NotFound {
			t.Errorf("a node's request did not reach its handler: %.100v", err)
		}
	})
}

func TestAnHTTPClientThatLeavesALargeReplyUnreadIsDropped(t *testing.T) {
	n := start(t, Config{Role: "control", Limits: Limits{ClientBytes: testClientBytes}})
	const readers = 3
	ended := make(chan error, readers)
	n.HTTP.HandleFunc("GET /large", func(w http.ResponseWriter, _ *http.Request) {
		_, err := w.Write(make([]byte, testClientBytes*3/4))
		ended <- err
	})
	for range readers {
		c, err := net.Dial("tcp", n.Addr)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		fmt.Fprint(c, "GET /large HTTP/1.1\r\nHost: localhost\r\n\r\n")
	}
	eventually(t, "all but one are dropped", func() bool { return len(ended) == readers-1 })
}

// meter reads a connection in pieces of at most so many bytes, until its first error.
func meter(conn io.Reader, pieceBytes int) (*uploadMeter, error) {
	m, r, piece := newUploadMeter(), newFrameReader(conn), make([]byte, pieceBytes)
	for {
		if r.left == 0 {
			if err := r.next(); err != nil {
				return m, err
			}
		}
		_, data, err := r.read(piece)
		if err = errors.Join(err, m.add(&r, data)); err != nil {
			return m, err
		}
	}
}

// The script's bytes choose the frames, and the meter reads them in pieces of any size.
func FuzzTheUploadMeterCountsExactlyTheUnfinishedRequests(f *testing.F) {
	f.Add([]byte("\x00\x03\x01\x90\x20\x02\x00\x11\x41\xff\x61\x00\x82\x07"), uint8(1))
	f.Add([]byte("\x00\x69\x01\x04\x21\x01\x01\x64\x02\x00\x42\x05"), uint8(200))
	f.Fuzz(func(t *testing.T, script []byte, piece uint8) {
		_, _ = meter(strings.NewReader(http2.ClientPreface+string(script)), 1+int(piece)) // No bytes may make it panic.
		const messageBytes = prefixBytes + 100
		message := append(binary.BigEndian.AppendUint32([]byte{0}, messageBytes-prefixBytes), bytes.Repeat([]byte{1}, messageBytes-prefixBytes)...)
		wire := bytes.NewBufferString(http2.ClientPreface)
		framer, sent := http2.NewFramer(wire, nil), map[uint32]int{}
		for script = script[:min(len(script), 200)]; len(script) >= 2; script = script[2:] {
			stream, size := 1+2*uint32(script[0]&3), int(script[1])
			data := bytes.Repeat(message, 4)[sent[stream]:][:size]
			var err error
			switch script[0] >> 5 {
			case 1:
				err = framer.WriteDataPadded(stream, false, data, make([]byte, size%3))
			case 2:
				err, size, sent[stream] = framer.WriteDataPadded(stream, true, data, make([]byte, size%2)), 0, 0
			case 3:
				err, size, sent[stream] = framer.WriteRSTStream(stream, http2.ErrCodeCancel), 0, 0
			case 4:
				err, size = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: data}), 0
			default:
				err = framer.WriteData(stream, false, data)
			}
			if err != nil {
				t.Fatal(err)
			}
			sent[stream] = (sent[stream] + size) % messageBytes
		}
		m, err := meter(wire, 1+int(piece))
		if err != io.EOF {
			t.Fatal(err)
		}
		var total int64
		for stream, want := range sent {
			r := m.streams[stream]
			if r == nil && want != 0 || r != nil && (r.bytes < int64(want) || want >= prefixBytes && r.left != int64(messageBytes-want) || want == 0) {
				t.Fatalf("stream %d is %d bytes into a request, and the meter has %+v", stream, want, r)
			}
			if r != nil {
				total += r.bytes
			}
		}
		if m.bytes != total {
			t.Fatalf("the meter shows %d bytes, and its streams have %d", m.bytes, total)
		}
	})
}
