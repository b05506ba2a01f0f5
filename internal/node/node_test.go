package node

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/rpc"
	"github.com/rangefeed/rangefeed/internal/version"
)

// echo answers a Get with its key.
type echo struct{ tikvpb.TikvServer }

func (echo) KvGet(_ context.Context, req *kvrpcpb.GetRequest) (*kvrpcpb.GetResponse, error) {
	return &kvrpcpb.GetResponse{Value: req.Key}, nil
}

func start(t testing.TB, cfg Config, services ...*grpc.ServiceDesc) *Node {
	t.Helper()
	cfg.Role, cfg.Data, cfg.Listen = cmp.Or(cfg.Role, "store"), t.TempDir(), "127.0.0.1:0"
	n, err := Open(cfg)
	if err != nil {
		t.Fatal(err)
	}
	tikvpb.RegisterTikvServer(n.GRPC, echo{})
	for _, service := range services {
		n.GRPC.RegisterService(service, nil)
	}
	return serve(t, n)
}

func serve(t testing.TB, n *Node) *Node {
	n.SetReady(true)
	done := make(chan error)
	go func() { done <- n.Serve(t.Context()) }()
	t.Cleanup(func() {
		if err := <-done; err != nil {
			t.Error(err)
		}
		n.Close()
	})
	return n
}

func dial(t testing.TB, n *Node, dir *certs.Dir, opts ...grpc.DialOption) *grpc.ClientConn {
	t.Helper()
	cc, err := rpc.Dial(n.Addr, dir, opts...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cc.Close() })
	return cc
}

func checkHealth(ctx context.Context, cc *grpc.ClientConn) error {
	_, err := grpc_health_v1.NewHealthClient(cc).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	return err
}

// get uses a connection of its own, and returns status 0 if that fails.
// The headers are names and values in turn.
func get(n *Node, dir *certs.Dir, path string, headers ...string) (int, string) {
	req, _ := http.NewRequest(http.MethodGet, rpc.BaseURL(n.Addr, dir)+path, nil)
	req.Close = true
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	req.Host = req.Header.Get("Host")
	resp, err := rpc.HTTPClient(dir).Do(req)
	if err != nil {
		return 0, err.Error()
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(body)
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

func TestOnePortServesBothProtocols(t *testing.T) {
	n := start(t, Config{})
	for path, want := range map[string]string{"/healthz": "ok", "/metrics": "rangefeed_node_ready", "/debug/pprof/goroutine?debug=1": "goroutine profile"} {
		if code, body := get(n, nil, path); code != http.StatusOK || !strings.Contains(body, want) {
			t.Errorf("%s: %d %.100s", path, code, body)
		}
	}
	big := bytes.Repeat([]byte("0123456789"), 4<<20)
	resp, err := tikvpb.NewTikvClient(dial(t, n, nil)).KvGet(t.Context(), &kvrpcpb.GetRequest{Key: big})
	if err != nil || !bytes.Equal(resp.Value, big) {
		t.Fatalf("40 MiB did not come back: %v", err)
	}
}

func TestHealthTellsOneProcessFromAnother(t *testing.T) {
	t.Parallel()
	name := func(n *Node) string {
		resp, err := rpc.HTTPClient(nil).Get(rpc.BaseURL(n.Addr, nil) + "/healthz")
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		return resp.Header.Get("Rangefeed-Node")
	}
	a, b := start(t, Config{}), start(t, Config{})
	ready := name(a)
	if a.SetReady(false); ready == "" || name(a) != ready || name(b) == ready {
		t.Errorf("one node is %q and then %q, and another is %q", ready, name(a), name(b))
	}
}

func TestHealthFollowsReadiness(t *testing.T) {
	n := start(t, Config{})
	n.SetReady(false)
	resp, err := grpc_health_v1.NewHealthClient(dial(t, n, nil)).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	if code, _ := get(n, nil, "/healthz"); code != http.StatusServiceUnavailable || resp.GetStatus() != grpc_health_v1.HealthCheckResponse_NOT_SERVING {
		t.Fatalf("HTTP says %d, and gRPC %v, %v", code, resp, err)
	}
}

func TestOpenSaysWhatIsWrong(t *testing.T) {
	running := start(t, Config{})
	marked := func(role string, format int) string {
		dir := t.TempDir()
		if err := writeMarker(filepath.Join(dir, markerFile), newMarker(role, format)); err != nil {
			t.Fatal(err)
		}
		return dir
	}
	const free = "127.0.0.1:0"
	for want, cfg := range map[string]Config{
		"in use by another process": {Data: running.Dir, Listen: free},
		"already in use":            {Data: t.TempDir(), Listen: running.Addr},
		"belongs to a control node": {Data: marked("control", baseFormat), Listen: free},
		"has format version 3":      {Data: marked("store", 3), Listen: free}, // Its locks name no owner.
		"has cluster version 70":    {Data: marked("store", baseFormat+70), Listen: free},
		"0.0.0.0:0 is beyond":       {Data: t.TempDir(), Listen: "0.0.0.0:0"},
		"--insecure":                {Data: t.TempDir(), Listen: ":0"},
		"cannot advertise":          {Data: t.TempDir(), Listen: free, Advertise: "nowhere"},
		"leads each node to itself": {Data: t.TempDir(), Listen: free, Advertise: "0.0.0.0:7400"},
		"rangefeed cert":            {Data: t.TempDir(), Listen: free, Security: Security{Certs: t.TempDir()}},
	} {
		cfg.Role = "store"
		if _, err := Open(cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestOtherOriginsAreRefused(t *testing.T) {
	n := start(t, Config{})
	for _, c := range []struct {
		want    int
		headers []string
	}{
		{200, []string{"Origin", "http://" + n.Addr, "Sec-Fetch-Site", "same-origin"}},
		{200, []string{"Host", "localhost:1"}},
		{200, []string{"Host", "[::1]:1"}},
		{200, []string{"Host", "capture"}},
		{403, []string{"Host", "capture", "User-Agent", "Mozilla/5.0"}},
		{403, []string{"Origin", "http://evil.example"}},
		{403, []string{"Origin", "http://127.0.0.1:1"}},
		{403, []string{"Origin", "null"}},
		{403, []string{"Sec-Fetch-Site", "cross-site"}}, // An image or a script tag.
		{403, []string{"Sec-Fetch-Site", "same-site"}},
		{403, []string{"Host", "evil.example", "Origin", "http://evil.example"}}, // DNS rebinding.
		{403, []string{"Host", "evil.example"}},
	} {
		if code, body := get(n, nil, "/healthz", c.headers...); code != c.want {
			t.Errorf("%q: %d %s, want %d", c.headers, code, body, c.want)
		}
	}
}

func FuzzDamagedMarkerIsReplaced(f *testing.F) {
	f.Add(0, byte(0xff))
	f.Add(len(`{"role":"c`), byte(1))
	f.Add(len(`{"role":"capture","format":`), byte(2))
	f.Fuzz(func(t *testing.T, at int, flip byte) {
		dir, want := t.TempDir(), newMarker("capture", baseFormat)
		b, _ := json.Marshal(want)
		b[uint(at)%uint(len(b))] ^= flip
		claim := func(role string) error {
			_, err := claimDir(dir, role, version.Supported())
			return err
		}
		if err := errors.Join(os.WriteFile(filepath.Join(dir, markerFile), b, 0o600), claim("capture")); err != nil {
			t.Fatalf("%s: %v", b, err)
		}
		if claim("store") == nil {
			t.Fatal("the directory is no longer marked")
		}
	})
}
