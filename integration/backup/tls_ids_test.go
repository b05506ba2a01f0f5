package backup

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// bookAsAdmin sends a request with an id until it has committed, with a certificate if the cluster has any. It returns the answer.
func (s *site) bookAsAdmin(id string) (answer string) {
	if s.AdminCerts == "" {
		return s.book(id, "load/1", "booked", http.StatusOK)
	}
	dir, err := certs.Open(s.AdminCerts)
	must(s.t, err)
	caller := &http.Client{Transport: &http.Transport{TLSClientConfig: dir.ClientConfig(), DisableKeepAlives: true}}
	await(s.t, "the commit", func() bool {
		resp, err := caller.Post("https://"+s.CaptureAddrs()[0]+"/v1/txn", "application/json", strings.NewReader(booking(id, "load/1", "booked"))) //nolint:noctx // The node bounds it.
		must(s.t, err)
		body, err := io.ReadAll(resp.Body)
		must(s.t, err, resp.Body.Close())
		answer = string(body)
		return resp.StatusCode == http.StatusOK
	})
	return answer
}

func repeatAcrossASwitchover(t *testing.T, intoTLS bool) {
	primary, standby, dir := start(t, cluster.Config{TLS: !intoTLS}), start(t, cluster.Config{TLS: intoTLS}), t.TempDir()
	first := primary.bookAsAdmin("request")
	primary.begin("backup", "--to", dir).succeeds()
	primary.begin("sink", "backup", "--name", "log", "--to", dir, "--interval", "1s")
	standby.begin("standby", "--from", dir).awaitLine("following the log")
	primary.begin("demote", "--to", dir).succeeds()
	standby.begin("promote").succeeds()
	if again := standby.bookAsAdmin("request"); again != first {
		t.Errorf("the request was applied twice: %s and %s", first, again)
	}
	if other := standby.bookAsAdmin("another"); other == first || other != standby.bookAsAdmin("another") {
		t.Errorf("a new request was answered with %s", other)
	}
}

func TestARequestIsAppliedOnceAcrossASwitchoverThatTurnsTLSOn(t *testing.T) {
	t.Parallel()
	repeatAcrossASwitchover(t, true)
}

func TestARequestIsAppliedOnceAcrossASwitchoverThatTurnsTLSOff(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "An HTTP request can be applied twice across a switchover or a restore that turns TLS off", "was applied twice") {
		return
	}
	repeatAcrossASwitchover(t, false)
}
