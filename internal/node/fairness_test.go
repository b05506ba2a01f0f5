package node

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

func TestAClientCannotHaveOthersDroppedBySpreadingItsCallsOverConnections(t *testing.T) {
	const honestCalls, connections, callsEach = 20, 40, 4
	n, ca := startTLS(t, Limits{ClientBytes: 1 << 20})
	watch := func(dir *certs.Dir, calls int) {
		health := grpc_health_v1.NewHealthClient(dial(t, n, dir))
		for range calls {
			if stream, err := health.Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{}); err == nil {
				_, _ = stream.Recv() // It fails if the connection has been dropped.
			}
		}
	}
	watch(ca.Dir(certs.Writer, "honest"), honestCalls)
	honest, hog := n.door.clients()[0], ca.Dir(certs.Monitor, "hog")
	for range connections {
		watch(hog, callsEach)
	}
	if honest.dropped.Load() {
		t.Error("the honest client was dropped")
	}
}

// A list of ranges costs far more time and memory than its request and its reply.
func TestAMonitorsRequestsRunOnlyAFewAtATime(t *testing.T) {
	const requests = 20
	n, ca := startTLS(t, Limits{})
	var running atomic.Int32
	finish := make(chan struct{})
	n.HTTP.HandleFunc("GET /v1/ranges", func(http.ResponseWriter, *http.Request) {
		running.Add(1)
		<-finish
	})
	var wg sync.WaitGroup
	hog := ca.Dir(certs.Monitor, "hog")
	for range requests {
		wg.Go(func() {
			if code, body := get(n, hog, "/v1/ranges"); code != http.StatusOK {
				t.Errorf("a request that had to wait got %d %s", code, body)
			}
		})
	}
	eventually(t, "all have come", func() bool { return n.door.open() == requests && running.Load() > 0 })
	if code, body := get(n, ca.Dir(certs.Monitor, "other"), "/metrics"); code != http.StatusOK {
		t.Errorf("another monitor got %d %s", code, body)
	}
	if got := running.Load(); got > maxMonitorRequests {
		t.Errorf("%d run at once", got)
	}
	close(finish)
	wg.Wait()
}

func TestAReplyMayNotWaitForEverBehindAShutWindow(t *testing.T) {
	if knownbug.Expected(t, "A client can leave a gRPC reply unread for ever") {
		return
	}
	const stall = 100 * time.Millisecond
	n := start(t, Config{Role: "control", Limits: Limits{Stall: stall}})
	p := dialRaw(t, n, http2.Setting{ID: http2.SettingInitialWindowSize})
	p.send(p.open("/tikvpb.Tikv/KvScan"), scanOf(1<<20), true)
	_ = p.flush() // The read fails too.
	if _, err := p.awaitHeaders(); err != nil {
		t.Fatal(err)
	}
	since := n.door.checks.Load()
	eventually(t, "the limit has passed twice", func() bool { return n.door.checks.Load() > since+2*stallChecks })
	if charged := n.door.clientBytes.Load(); charged > 0 {
		t.Errorf("the node still holds %d bytes", charged)
	}
}
