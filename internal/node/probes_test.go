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
