package node

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/certs/certstest"
)

// hold returns a connection that has been admitted and is now idle.
func hold(t *testing.T, n *Node, dir *certs.Dir) net.Conn {
	t.Helper()
	c, err := net.Dial("tcp", n.Addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	if dir != nil {
		config := dir.ClientConfig()
		config.ServerName = "127.0.0.1"
		c = tls.Client(c, config)
	}
	fmt.Fprint(c, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
	if line, err := bufio.NewReader(c).ReadString('\n'); !strings.Contains(line, "200") {
		t.Fatalf("not admitted: %q, %v", line, err)
	}
	return c
}

func TestOneConsumerMayHoldAThousandConnectionsByDefault(t *testing.T) {
	n, ca := startTLS(t, Limits{})
	dir := ca.Dir(certs.Consumer, "search", "")
	for range 1000 {
		hold(t, n, dir)
	}
}

func TestFullNodeStillAdmitsNodesAndAdmins(t *testing.T) {
	n, ca := startTLS(t, Limits{MaxConns: 3, MaxConsumerConns: 2})
	greedy, other := ca.Dir(certs.Consumer, "greedy", ""), ca.Dir(certs.Consumer, "other", "")
	refused := func(dir *certs.Dir, flag string) {
		t.Helper()
		if code, body := get(n, dir, "/healthz"); code != http.StatusServiceUnavailable || !strings.Contains(body, flag) {
			t.Fatalf("got %d %s, want a refusal that names %s", code, body, flag)
		}
	}
	first := hold(t, n, greedy)
	hold(t, n, greedy)
	refused(greedy, "--max-consumer-connections")
	hold(t, n, other)
	refused(other, "--max-connections")
	hold(t, n, ca.Dir(certs.Node, "peer")).Close()
	hold(t, n, ca.Dir(certs.Admin, "ada")).Close()

	first.Close()
	eventually(t, "the place is free again", func() bool {
		code, _ := get(n, greedy, "/healthz")
		return code == http.StatusOK
	})
}

func TestNoRoleAndNoCertificateCanTakeEveryConnection(t *testing.T) {
	const files = 8000
	fill := func(d *connLimiter, role certs.Role, names int) (admitted int) {
		for i := range files {
			if d.admit(&conn{limiter: d, caller: certs.Identity{Role: role, Name: fmt.Sprint(i % names)}}) == nil {
				admitted++
			}
		}
		return admitted
	}
	fresh := func() *connLimiter {
		d := newConnLimiter(Limits{})
		d.files = func() int { return files }
		return d
	}
	for _, last := range clientRoles {
		d := fresh()
		for _, role := range clientRoles {
			if role != last {
				fill(d, role, files)
			}
		}
		if got := fill(d, last, files); got != files/2/8 || d.open() != files/2 {
			t.Errorf("beside the other roles, %s got %d of %d connections", last, got, d.open())
		}
	}
	for role, want := range map[certs.Role]int{certs.Writer: files / 4, certs.Consumer: files / 4, certs.Monitor: 256, "": files / 2} {
		if got := fill(fresh(), role, 1); got != want {
			t.Errorf("one caller with the role %q got %d connections, want %d", role, got, want)
		}
	}
}

func TestSilentStrangersCannotHoldTheDoor(t *testing.T) {
	n := start(t, Config{Limits: Limits{MaxGreetings: 2, MaxConns: 1}})
	var strangers []net.Conn
	for range 10 {
		c, err := net.Dial("tcp", n.Addr)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		strangers = append(strangers, c)
	}
	hold(t, n, nil)
	_ = strangers[0].SetReadDeadline(time.Now().Add(greetingTimeout / 2))
	if _, err := strangers[0].Read(make([]byte, 1)); err == nil || strings.Contains(err.Error(), "timeout") {
		t.Fatalf("the oldest stranger was not dropped: %v", err)
	}
}

func TestConsumerCallsAreCountedUntilTheyEnd(t *testing.T) {
	n, ca := startTLS(t, Limits{MaxConsumerConns: 1})
	cc := dial(t, n, ca.Dir(certs.Consumer, "search", ""))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	watch, err := grpc_health_v1.NewHealthClient(cc).Watch(ctx, &grpc_health_v1.HealthCheckRequest{})
	if err == nil {
		_, err = watch.Recv()
	}
	if err != nil {
		t.Fatal(err)
	}
	if err := checkHealth(t.Context(), cc); status.Code(err) != codes.ResourceExhausted {
		t.Fatalf("a second call got %v", err)
	}
	cancel()
	eventually(t, "a call is admitted again", func() bool { return checkHealth(t.Context(), cc) == nil })
}

func TestConsumerCannotSendAHugeRequestButMayListenForLong(t *testing.T) {
	ca := certstest.New(t)
	n := start(t, Config{
		Role: "capture", Security: Security{Certs: ca.Path(certs.Node, "n")},
		Limits: Limits{ConsumerBytesPerSecond: 64 << 10, RequestTimeout: time.Second},
	})
	client := func(role certs.Role, prefixes ...string) grpc_health_v1.HealthClient {
		return grpc_health_v1.NewHealthClient(dial(t, n, ca.Dir(role, "x", prefixes...)))
	}
	watch, err := client(certs.Consumer, "").Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	if err == nil {
		_, err = watch.Recv()
	}
	if err != nil {
		t.Fatal(err)
	}

	huge := &grpc_health_v1.HealthCheckRequest{Service: strings.Repeat("x", maxUploadBytes/2)}
	if _, err := client(certs.Writer).Check(t.Context(), huge); status.Code(err) != codes.NotFound {
		t.Errorf("a writer's request did not reach its handler: %v", err)
	}
	if _, err := client(certs.Consumer, "").Check(t.Context(), huge); status.Code(err) != codes.Canceled {
		t.Errorf("a consumer's request got %v", err)
	}

	n.SetReady(false)
	if _, err := watch.Recv(); err != nil {
		t.Errorf("a stream older than the timeout was cut: %v", err)
	}
}
