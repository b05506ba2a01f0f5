package node

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/version"
)

const healthCheck = "/grpc.health.v1.Health/Check"

// A rawPeer speaks HTTP/2 by hand. It keeps its frames until flush, and reads only when it is told to.
type rawPeer struct {
	*http2.Framer
	conn    net.Conn
	out     bytes.Buffer
	headers bytes.Buffer
	encoder *hpack.Encoder
	next    uint32
}

func connect(t *testing.T, n *Node) net.Conn {
	t.Helper()
	c, err := net.Dial("tcp", n.Addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	_ = c.SetDeadline(time.Now().Add(time.Minute)) // It only ends a test that fails.
	return c
}

func dialRaw(t *testing.T, n *Node, settings ...http2.Setting) *rawPeer {
	p := &rawPeer{conn: connect(t, n), next: 1}
	p.Framer, p.encoder = http2.NewFramer(&p.out, p.conn), hpack.NewEncoder(&p.headers)
	p.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	p.out.WriteString(http2.ClientPreface)
	_ = p.WriteSettings(settings...)
	return p
}

// open begins a call. The extra headers are names and values in turn, and replace the usual ones.
func (p *rawPeer) open(method string, extra ...string) (stream uint32) {
	fields := []string{":method", "POST", ":scheme", "http", ":path", method, ":authority", "node"}
	if !slices.Contains(extra, "content-type") {
		fields = append(fields, "content-type", "application/grpc")
	}
	p.headers.Reset()
	for field := range slices.Chunk(append(fields, extra...), 2) {
		_ = p.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	p.next += 2
	_ = p.WriteHeaders(http2.HeadersFrameParam{StreamID: p.next - 2, BlockFragment: p.headers.Bytes(), EndHeaders: true})
	return p.next - 2
}

// send writes a request of less than a frame.
func (p *rawPeer) send(stream uint32, request []byte, last bool) {
	_ = p.WriteData(stream, last, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request))), request...))
}

func (p *rawPeer) flush() error {
	_, err := p.out.WriteTo(p.conn)
	return err
}

func (p *rawPeer) awaitHeaders() (*http2.MetaHeadersFrame, error) {
	for {
		frame, err := p.ReadFrame()
		if headers, ok := frame.(*http2.MetaHeadersFrame); ok || err != nil {
			return headers, err
		}
	}
}

// awaitEnd reads until a call has ended, and returns its code.
func (p *rawPeer) awaitEnd() (string, error) {
	for {
		h, err := p.awaitHeaders()
		if err != nil {
			return "", err
		}
		if i := slices.IndexFunc(h.Fields, func(f hpack.HeaderField) bool { return f.Name == "grpc-status" }); i >= 0 {
			return h.Fields[i].Value, nil
		}
	}
}

func scanOf(bytes uint32) []byte {
	encoded, _ := (&kvrpcpb.ScanRequest{Limit: bytes}).Marshal()
	return encoded
}

// dialClogged returns a peer that has asked for more than the sockets between them can hold.
func dialClogged(t *testing.T, n *Node) *rawPeer {
	p := dialRaw(t, n, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30})
	_ = p.conn.(*net.TCPConn).SetReadBuffer(64 << 10)
	_ = p.WriteWindowUpdate(0, 1<<30)
	p.send(p.open("/tikvpb.Tikv/KvScan"), scanOf(testClientBytes*3/4), true)
	if err := p.flush(); err != nil {
		t.Fatal(err)
	}
	return p
}

func TestWhateverIsQueuedForAClientThatDoesNotReadIsCharged(t *testing.T) {
	for name, provoke := range map[string]func(*rawPeer){
		"unknown methods":   func(p *rawPeer) { p.send(p.open("/x/y"), nil, true) },
		"refused calls":     func(p *rawPeer) { p.open("/x/y", version.Header, "9/8-9") },
		"malformed calls":   func(p *rawPeer) { p.open("/x/y", "content-type", strings.Repeat("a", 3<<10)) },
		"errors":            func(p *rawPeer) { p.send(p.open(healthCheck), []byte{0xff}, true) },
		"calls, then reset": func(p *rawPeer) { _ = p.WriteRSTStream(p.open("/x/y"), http2.ErrCodeCancel) },
	} {
		for _, role := range []string{"control", "store"} {
			t.Run(name+" at a "+role, func(t *testing.T) {
				n := start(t, Config{Role: role, Limits: Limits{ClientBytes: testClientBytes, Stall: time.Hour}})
				p := dialClogged(t, n)
				eventually(t, "the node's write waits", func() bool {
					return slices.ContainsFunc(n.limiter.clients(), func(c *conn) bool { return c.outbox.stall.Load() > 0 })
				})
				c := n.limiter.clients()[0]
				for i := 0; i < 1000 && p.flush() == nil; i++ {
					for range 100 {
						provoke(p)
					}
				}
				eventually(t, "the client is dropped", c.dropped.Load)
			})
		}
	}
}

func TestAClientThatReadsItsErrorsMayHaveAnyNumber(t *testing.T) {
	n := start(t, Config{Role: "control", Limits: Limits{ClientBytes: testClientBytes, Stall: time.Hour}})
	cc := dial(t, n, nil)
	for range 2 * testClientBytes / trailerBytes {
		if err := cc.Invoke(t.Context(), "/x/y", &kvrpcpb.GetRequest{}, &kvrpcpb.GetResponse{}); status.Code(err) != codes.Unimplemented {
			t.Fatal(err)
		}
	}
}

func TestOnlyTheReaderOfAFeedMayLeaveItsSocketUnread(t *testing.T) {
	const stall = 300 * time.Millisecond
	n := start(t, Config{Role: "capture", Limits: Limits{Stall: stall}})
	ended := make(chan string, 2)
	for _, route := range []string{feedRoute, "GET /other"} {
		n.HTTP.HandleFunc(route, func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.Copy(w, rand.Reader)
			ended <- route
		})
		fmt.Fprint(connect(t, n), route+" HTTP/1.1\r\nHost: localhost\r\n\r\n")
	}
	if route := <-ended; route == feedRoute {
		t.Fatal("the feed was ended")
	}
	dialClogged(t, n)
	eventually(t, "the caller over gRPC is dropped too", func() bool {
		_, metrics := get(n, nil, "/metrics")
		return strings.Contains(metrics, `rangefeed_node_refused_total{reason="limit"} 2`)
	})
	if time.Sleep(2 * stall); len(ended) > 0 {
		t.Fatal("the feed was ended")
	}
}

func TestARequestIsChargedBeforeItIsFinishedAndMustBeFinishedSoon(t *testing.T) {
	const size = 16_000
	request, _ := (&kvrpcpb.GetRequest{Key: make([]byte, size)}).Marshal()
	for name, begin := range map[string]func(*rawPeer, uint32){
		"whole, but not said to be the last": func(p *rawPeer, stream uint32) { p.send(stream, request, false) },
		"part of the way in": func(p *rawPeer, stream uint32) {
			_ = p.WriteData(stream, false, append([]byte{0, 0, 1, 0, 0}, request...))
		},
	} {
		t.Run(name, func(t *testing.T) {
			patient, hasty := start(t, Config{Role: "control", Limits: Limits{RequestTimeout: time.Hour}}), start(t, Config{Role: "control", Limits: Limits{RequestTimeout: 100 * time.Millisecond}})
			var p *rawPeer
			for _, n := range []*Node{patient, hasty} {
				p = dialRaw(t, n)
				begin(p, p.open("/tikvpb.Tikv/KvGet"))
				if err := p.flush(); err != nil {
					t.Fatal(err)
				}
			}
			if code, err := p.awaitEnd(); code != fmt.Sprint(int(codes.Canceled)) {
				t.Errorf("the call ended with the code %q, %v", code, err)
			}
			eventually(t, "it is charged as if it were decoded", func() bool { return patient.limiter.clientBytes() > decodedFactor*size })
		})
	}
}

func TestAStreamOfRequestsMayBeIdleButNotStopInTheMiddleOfOne(t *testing.T) {
	n := start(t, Config{Role: "control", Limits: Limits{Stall: 100 * time.Millisecond, RequestTimeout: time.Hour}})
	idle, stopped := dialRaw(t, n), dialRaw(t, n)
	idle.open("/tikvpb.Tikv/BatchCommands")
	_ = stopped.WriteData(stopped.open("/tikvpb.Tikv/BatchCommands"), false, []byte{0, 0, 0, 1, 0, 'x'})
	alive := func(p *rawPeer) bool { return p.WritePing(true, [8]byte{}) == nil && p.flush() == nil }
	eventually(t, "the one that stopped is dropped", func() bool { return alive(idle) && !alive(stopped) })
}

// BatchCommands reads, and answers nothing.
func (echo) BatchCommands(stream tikvpb.Tikv_BatchCommandsServer) error {
	for {
		if _, err := stream.Recv(); err != nil {
			return err
		}
	}
}

func TestAReplyIsChargedThoughItsClientAsksForCompression(t *testing.T) {
	n := start(t, Config{Role: "control"})
	p := dialRaw(t, n, http2.Setting{ID: http2.SettingInitialWindowSize})
	p.send(p.open("/tikvpb.Tikv/KvScan", "grpc-encoding", gzip.Name), scanOf(8<<20), true)
	if err := p.flush(); err != nil {
		t.Fatal(err)
	}
	if _, err := p.awaitHeaders(); err != nil {
		t.Fatal(err)
	}
	if charged := n.limiter.clientBytes(); charged < 8<<20 {
		t.Errorf("%d bytes are charged", charged)
	}
}

func liveHeap() int64 {
	runtime.GC()
	runtime.GC() // Pools are emptied by the second.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestCallsLeaveNothingBehindOnceTheirConnectionHasClosed(t *testing.T) {
	for name, c := range map[string]struct {
		calls int
		call  func(*rawPeer)
	}{
		"refusals with distant deadlines": {40_000, func(p *rawPeer) { p.open("/x/y", version.Header, "9/8-9", "grpc-timeout", "1000H") }},
		"watches of unknown services": {1000, func(p *rawPeer) {
			stream := p.open("/grpc.health.v1.Health/Watch")
			p.send(stream, append([]byte{0x0a, 0x80, 0x7d}, strings.Repeat(rand.Text(), 1000)[:16_000]...), true)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t, Config{Role: "control"})
			before, p := liveHeap(), dialRaw(t, n)
			const batch = 50
			for range c.calls / batch {
				for range batch {
					c.call(p)
				}
				err := p.flush()
				for i := 0; i < batch && err == nil; i++ {
					_, err = p.awaitHeaders()
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			p.conn.Close()
			eventually(t, "the memory is free", func() bool { return liveHeap() < before+4<<20 })
		})
	}
}

func TestAStoreTakesOnlySmallPlainHealthRequests(t *testing.T) {
	health := grpc_health_v1.NewHealthClient(dial(t, start(t, Config{}), nil))
	large := &grpc_health_v1.HealthCheckRequest{Service: strings.Repeat("x", 8<<20)}
	_, largeErr := health.Check(t.Context(), large)
	_, packedErr := health.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: "x"}, grpc.UseCompressor(gzip.Name))
	watch, watchErr := health.Watch(t.Context(), large)
	if watchErr == nil {
		_, watchErr = watch.Recv()
	}
	for i, err := range []error{largeErr, packedErr, watchErr} {
		if status.Code(err) != codes.InvalidArgument {
			t.Errorf("call %d got %.200v", i, err)
		}
	}
	if list, err := health.List(t.Context(), &grpc_health_v1.HealthListRequest{}); len(list.GetStatuses()) != 1 {
		t.Errorf("the list is %v, %v", list, err)
	}
}

// offeredWindow returns how far a store lets each call send ahead.
func offeredWindow(t *testing.T) int64 {
	p := dialRaw(t, start(t, Config{}))
	if err := p.flush(); err != nil {
		t.Fatal(err)
	}
	frame, err := p.ReadFrame()
	if err != nil {
		t.Fatal(err)
	}
	window, _ := frame.(*http2.SettingsFrame).Value(http2.SettingInitialWindowSize)
	return int64(window)
}

// With much less, an overload of one range does not end. With more, a store may hold more than the guide says.
func TestACallToAStoreMaySendAheadWhatTheGuideSays(t *testing.T) {
	if window := offeredWindow(t); window != 2<<20 {
		t.Errorf("each call may send %d bytes ahead", window)
	}
}

// KvCommit fails, and quotes its keys.
func (echo) KvCommit(_ context.Context, req *kvrpcpb.CommitRequest) (*kvrpcpb.CommitResponse, error) {
	return nil, status.Errorf(codes.OutOfRange, "not %q, but fewer", req.Keys)
}

func TestAnErrorQuotesLittleOfItsRequest(t *testing.T) {
	n := start(t, Config{Role: "control"})
	long := strings.Repeat("a", 3<<10)
	cc := dial(t, n, nil)
	_, err := tikvpb.NewTikvClient(cc).KvCommit(t.Context(), &kvrpcpb.CommitRequest{Keys: [][]byte{[]byte(long)}})
	if s := status.Convert(err); s.Code() != codes.OutOfRange || len(s.Message()) > httpapi.MaxMessageBytes || !strings.HasSuffix(s.Message(), "but fewer") {
		t.Errorf("a handler's error is %v", err)
	}
	err = cc.Invoke(t.Context(), "/x/"+long, &kvrpcpb.GetRequest{}, &kvrpcpb.GetResponse{})
	if status.Code(err) != codes.Unimplemented || len(err.Error()) > httpapi.MaxMessageBytes {
		t.Errorf("an unknown method's error is %v", err)
	}
	if code, body := get(n, nil, "/"+long); code != http.StatusNotFound || len(body) > len(long) {
		t.Errorf("an unknown path gets %d %s", code, body)
	}
}

func TestHTTPHeadersAndBodiesAreBounded(t *testing.T) {
	n := start(t, Config{Limits: Limits{Stall: 100 * time.Millisecond, ClientBytes: testClientBytes}})
	for request, want := range map[string]int{
		"GET /healthz HTTP/1.1\r\n" + strings.Repeat("A: b\r\n", maxHeaders+1): http.StatusRequestHeaderFieldsTooLarge,
		"GET /healthz HTTP/1.1\r\nContent-Length: 1\r\n":                       http.StatusOK,
		"GET /healthz HTTP/1.1\r\nTransfer-Encoding: chunked\r\n":              http.StatusOK,
		"POST /healthz HTTP/1.1\r\nContent-Length: 1\r\n":                      http.StatusMethodNotAllowed,
		"OPTIONS * HTTP/1.1\r\nContent-Length: 1\r\n":                          http.StatusNotFound,
	} {
		c := connect(t, n)
		fmt.Fprint(c, request+"Host: localhost\r\n\r\n")
		if resp, err := http.ReadResponse(bufio.NewReader(c), nil); err != nil || resp.StatusCode != want {
			t.Fatalf("%.50q got %v, %v", request, resp, err)
		}
		eventually(t, "its connection is closed", func() bool { return n.limiter.open() == 0 })
	}

	hold(t, n, nil)
	eventually(t, "an idle connection is charged nothing", func() bool { return n.limiter.clientBytes() == 0 })
	unfinished := "GET /healthz HTTP/1.1\r\n" + strings.Repeat("A: b\r\n", 10_000)
	fmt.Fprint(connect(t, n), unfinished)
	eventually(t, "headers are charged before they end", func() bool { return n.limiter.clientBytes() > int64(10*len(unfinished)) })
}

// A reader takes a reply that is cut short for a failure of the node, and would ask again for ever.
func TestTheRefusalOfAnOverlongRequestArrivesWhole(t *testing.T) {
	n := start(t, Config{})
	c := connect(t, n)
	defer c.Close()
	fmt.Fprintf(c, "GET /healthz?prefix=%s HTTP/1.1\r\nHost: localhost\r\n\r\n", strings.Repeat("a", 2*maxHeaderBytes))
	resp, err := http.ReadResponse(bufio.NewReader(c), nil)
	if err != nil {
		t.Fatal(err)
	}
	if _, err = io.ReadAll(resp.Body); err != nil || resp.StatusCode != http.StatusRequestHeaderFieldsTooLarge {
		t.Fatalf("the request got %s, %v", resp.Status, err)
	}
}

// However many calls a flood has sent, few are runnable at once, and so the oracle's goroutines get their turns.
func TestAFloodOfCallsWaitsInItsSockets(t *testing.T) {
	const connections, calls, mostRunnable = 32, 500, 2000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	n := start(t, Config{Role: "control"})
	var peers []*rawPeer
	for range connections {
		p := dialRaw(t, n)
		for range calls {
			p.send(p.open(healthCheck), nil, true)
		}
		peers = append(peers, p)
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	var finished atomic.Int32
	idle := runtime.NumGoroutine()
	for _, p := range peers {
		wg.Go(func() {
			defer finished.Add(1)
			err := p.flush()
			for i := 0; i < calls && err == nil; i++ {
				_, err = p.awaitEnd()
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	most := 0
	for ; finished.Load() < connections; runtime.Gosched() {
		most = max(most, runtime.NumGoroutine()-idle)
	}
	if t.Logf("at most %d goroutines", most); most > mostRunnable {
		t.Errorf("%d of %d calls were let in at once", most, connections*calls)
	}
}
