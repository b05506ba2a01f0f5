package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/rpc"
)

// atMost bounds each role, apart from the table that it checks. Widening a rule
// takes a second, deliberate edit here.
var atMost = map[certs.Role]*regexp.Regexp{
	certs.Node:     regexp.MustCompile(``),
	certs.Admin:    regexp.MustCompile(`^[A-Z]+ /(v1/|commits$|debug/|assets/|healthz|livez|readyz|metrics|overview|\{\$\})|^/(grpc\.health|pdpb|etcdserverpb\.(KV|Cluster/MemberList)|tikvpb|rangefeed\.v1\.(Feed|Backups|Bulk))\b`),
	certs.Writer:   regexp.MustCompile(`^GET /(healthz|livez|readyz|v1/kv)$|^POST /(v1/txn|commits)$|^/(grpc\.health|pdpb|etcdserverpb\.(KV|Cluster/MemberList)|tikvpb)\b`),
	certs.Consumer: regexp.MustCompile(`^GET /(healthz|livez|readyz|v1/feed|v1/now|v1/clock|v1/audit)$|^[A-Z]+ /v1/consumers|^POST /v1/groups/|^/(grpc\.health|rangefeed\.v1\.Feed)\b`),
	certs.Monitor:  regexp.MustCompile(`^GET /(healthz|livez|readyz|metrics|v1/status|v1/ranges|overview|assets/.*|\{\$\})$|^/grpc\.health\b`),
}

// A secureCluster is real processes with TLS on.
type secureCluster struct {
	*cluster.Cluster
	ctx context.Context
}

// A holder has a certificate of a secureCluster.
type holder struct {
	secureCluster
	t    *testing.T
	path string
	dir  *certs.Dir
	web  *http.Client
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// as issues a certificate. A consumer's is for load/ and truck/.
func (c secureCluster) as(t *testing.T, role certs.Role, name string) holder {
	id := certs.Identity{Role: role, Name: name}
	if role == certs.Consumer {
		id.Prefixes = []string{"load/", "truck/"}
	}
	h := holder{secureCluster: c, t: t, path: must(c.Issue(id))}
	h.dir = must(certs.Open(h.path))
	h.web = rpc.HTTPClient(h.dir)
	t.Cleanup(h.web.CloseIdleConnections)
	return h
}

func (h holder) try(addr, request, body string) (int, string, error) {
	method, path, _ := strings.Cut(request, " ")
	resp, err := h.web.Do(must(http.NewRequestWithContext(h.ctx, method, "https://"+addr+path, strings.NewReader(body))))
	if err != nil {
		return 0, "", err
	}
	defer resp.Body.Close()
	b, err := io.ReadAll(resp.Body)
	return resp.StatusCode, string(b), err
}

func (h holder) do(n *cluster.Node, request, body string) (int, string) {
	h.t.Helper()
	code, reply, err := h.try(n.Listen, request, body)
	if err != nil {
		h.t.Fatalf("%s: %v", request, err)
	}
	return code, reply
}

// garbage is no message at all, so a call that is let in does nothing.
type garbage struct{}

func (garbage) Marshal() ([]byte, error) { return []byte{0xff}, nil }
func (garbage) Unmarshal([]byte) error   { return nil }

// letIn calls an endpoint with bad input, and reports whether it got as far as being told so.
func (h holder) letIn(n *cluster.Node, conn *grpc.ClientConn, endpoint string) bool {
	if !strings.HasPrefix(endpoint, "/") {
		request := strings.NewReplacer("{$}", "", "{", "", "}", "").Replace(endpoint)
		code, reply := h.do(n, request+"?seconds=1", "")
		if code == http.StatusMethodNotAllowed || strings.Contains(reply, "serves nothing") {
			h.t.Errorf("%s missed its route: %s", request, reply)
		}
		return code != http.StatusForbidden
	}
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	stream := must(conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, endpoint))
	_, _ = stream.SendMsg(garbage{}), stream.CloseSend() // Receiving tells what went wrong.
	err := stream.RecvMsg(garbage{})
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		h.t.Fatalf("%s: %v", endpoint, err)
	}
	return status.Code(err) != codes.PermissionDenied
}

func TestClusterWithTLS(t *testing.T) {
	c := secureCluster{Cluster: clustertest.Start(t, cluster.Config{Controls: 3, Captures: 2, Shards: 2, TLS: true})}
	for name, test := range map[string]func(secureCluster, *testing.T){
		"EveryEndpointAnswersExactlyItsRoles": secureCluster.everyEndpointAnswersExactlyItsRoles,
		"OnlyNodesReachEtcd":                  secureCluster.onlyNodesReachEtcd,
		"ConsumerStaysWithinItsCertificate":   secureCluster.consumerStaysWithinItsCertificate,
		"RenewedCertificateIsServedAtOnce":    secureCluster.renewedCertificateIsServedAtOnce,
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			test(secureCluster{c.Cluster, ctx}, t)
		})
	}
}

func (c secureCluster) everyEndpointAnswersExactlyItsRoles(t *testing.T) {
	for _, n := range []*cluster.Node{c.Controls[0], c.Stores[0], c.Captures[0]} {
		var access map[string][]certs.Role
		_, listing := c.as(t, certs.Admin, "ada").do(n, "GET /debug/access", "")
		if err := json.Unmarshal([]byte(listing), &access); err != nil || len(access) == 0 {
			t.Fatal(listing, err)
		}
		for endpoint, roles := range access {
			if len(roles) == 0 {
				t.Errorf("%s serves %q without a rule: add one to internal/node/access.go", n.Role, endpoint)
			}
		}
		t.Logf("%s has %d endpoints", n.Role, len(access))
		access["/etcdserverpb.Watch/Watch"] = nil // What has no rule answers nobody.
		for _, role := range certs.Roles() {
			h := c.as(t, role, "probe")
			conn := must(rpc.Dial(n.Listen, h.dir))
			for endpoint, roles := range access {
				if got := h.letIn(n, conn, endpoint); got != slices.Contains(roles, role) || got && !atMost[role].MatchString(endpoint) {
					t.Errorf("%s, %s as %s: let in is %v, and the rule is %v", n.Role, endpoint, role, got, roles)
				}
			}
			conn.Close()
		}
	}
}

func (c secureCluster) onlyNodesReachEtcd(t *testing.T) {
	for _, role := range certs.Roles() {
		if _, _, err := c.as(t, role, "probe").try(c.Controls[0].PeerListen, "GET /members", ""); (err == nil) != (role == certs.Node) {
			t.Errorf("as %s: %v", role, err)
		}
	}
}

func (c secureCluster) renewedCertificateIsServedAtOnce(t *testing.T) {
	peer := c.as(t, certs.Node, "probe")
	renewed := c.as(t, certs.Node, "local") // The directory of every node.
	for _, addr := range []string{c.Controls[0].Listen, c.Controls[0].PeerListen, c.Stores[0].Listen, c.Captures[0].Listen} {
		resp := must(peer.web.Get("https://" + addr + "/healthz"))
		if resp.Body.Close(); !resp.TLS.PeerCertificates[0].Equal(renewed.dir.Leaf()) {
			t.Errorf("%s still shows its old certificate", addr)
		}
	}
}
