//go:build integration

package integration

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func TestSinkNeedsNoMoreThanItsOwnConsumerCertificate(t *testing.T) {
	t.Parallel()
	p, l := startPostgres(t), startLabOf(t, cluster.Config{Captures: 1, TLS: true})
	own, err := l.Issue(certs.Identity{Role: certs.Consumer, Name: "billing", Prefixes: []string{"billing/"}})
	must(t, err)
	metrics, release, err := cluster.ReserveAddress()
	must(t, err)
	defer release()
	want := map[string]string{"billing/a": "1", "billing/b": "2"}
	l.rangefeed(t, "kv", "put", "billing/a", "1", "billing/b", "2", "secret", "3", "--control", l.ControlAddrs()[0], "--certs", l.AdminCerts).expectExit(t, 0, "")

	l.startSink(t, p, "billing", "--certs", own, "--prefix", "").expectExit(t, 1, "may read only")
	l.startSink(t, p, "search", "--certs", own).expectExit(t, 1, "may not")
	s := l.startSink(t, p, "billing", "--certs", own, "--metrics-listen", metrics)
	l.waitForAck(t, "billing.periods", l.now(t).Add(5*time.Second), s) // The hold moves only as periods are closed.
	sameRows(t, p.read(t, "billing").rows, want)

	resp, err := http.Get("http://" + metrics + "/metrics")
	must(t, err)
	page, err := io.ReadAll(resp.Body)
	if err = errors.Join(err, resp.Body.Close()); err != nil || !strings.Contains(string(page), "rangefeed_sink_changes_total 2\n") {
		t.Errorf("the metrics do not count two rows: %v\n%s", err, page)
	}
}
