//go:build integration

package integration

import (
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"sync/atomic"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

func TestAPythonAuditLeavesAPausedNodeBehindAProxyThatBalancesRequests(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "A Python audit can wait for a paused node behind a proxy that balances each request", "exited with -1, want 0") {
		return
	}
	python, l := installPackage(t), startLab(t)
	var audited atomic.Bool
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "http", l.Captures[1].Addr()
		if r.In.URL.Path == "/v1/audit" && !audited.Swap(true) {
			r.Out.URL.Host = l.Captures[0].Addr()
		}
	}})
	t.Cleanup(proxy.Close)
	until := l.now(t)
	l.Captures[0].Pause()
	defer l.Captures[0].Resume()
	const script = "import rangefeed, signal; signal.alarm(6); print(rangefeed.Client(%q, silence=0.2).audit(0, %d))"
	python("-c", fmt.Sprintf(script, proxy.Listener.Addr(), uint64(until))).expectExit(t, 0, "Sum(")
}
