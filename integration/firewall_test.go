//go:build integration

package integration

import (
	"net/url"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/firewall"
)

func TestPostgresSinkLeavesAConnectionThatAFirewallHasForgotten(t *testing.T) {
	t.Parallel()
	const limit = 20 * time.Second
	p, l := startPostgres(t), startLab(t)
	server, err := url.Parse(p.URL)
	must(t, err)
	var f firewall.Firewall
	server.Host = f.Before(t, server.Host)
	s := l.startSink(t, p, "loads", "--url", server.String())
	must(t, l.commit(t.Context(), map[string]string{"loads/1": "{}"}))
	l.waitForAck(t, "loads", l.now(t), s)
	f.Forget()
	must(t, l.commit(t.Context(), map[string]string{"loads/2": "{}"}))
	after := l.now(t)
	for began := time.Now(); time.Since(began) < limit; time.Sleep(100 * time.Millisecond) {
		if c, err := l.feed.Consumer(t.Context(), "loads"); err == nil && c.TS >= after {
			return
		}
	}
	t.Errorf("the sink has written nothing for %s, though every new connection is passed", limit)
}
