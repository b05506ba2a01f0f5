package node

import (
	"crypto/tls"
	"net/http"
	"testing"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/certs/certstest"
)

func TestACallerWithoutACertificateGetsTheProbesAndNothingElse(t *testing.T) {
	ca := certstest.New(t)
	n := start(t, Config{Security: Security{Certs: ca.Path(certs.Node, "n")}})
	bare := &http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: ca.Dir(certs.Admin, "ada").ClientConfig().RootCAs}, ForceAttemptHTTP2: true,
	}}
	for ready, readyz := range map[bool]int{false: 503, true: 200} {
		n.SetReady(ready)
		for path, want := range map[string]int{"/livez": 200, "/readyz": readyz, "/healthz": 403, "/metrics": 403, "/livez/../debug/access": 403} {
			resp, err := bare.Get("https://" + n.Addr + path)
			if err != nil {
				t.Fatal(err)
			}
			if resp.Body.Close(); resp.StatusCode != want {
				t.Errorf("ready %t: %s answers %d, and not %d", ready, path, resp.StatusCode, want)
			}
		}
	}
}

func TestNoReplyMayBeCached(t *testing.T) {
	n, ca := startTLS(t, Limits{})
	n.SetReady(true)
	admin := ca.Dir(certs.Admin, "ada").ClientConfig()
	for caller, config := range map[string]*tls.Config{"an admin": admin, "a writer": ca.Dir(certs.Writer, "w").ClientConfig(), "a stranger": {RootCAs: admin.RootCAs}} {
		web := &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
		for _, path := range []string{"/livez", "/healthz", "/metrics", "/nowhere"} {
			resp, err := web.Get("https://" + n.Addr + path)
			if err != nil {
				t.Fatal(err)
			}
			if resp.Body.Close(); resp.Header.Get("Cache-Control") != "no-store" {
				t.Errorf("a cache may keep the %s that %s gets at %s", resp.Status, caller, path)
			}
		}
	}
}
