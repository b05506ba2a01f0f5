//go:build integration

package integration

import (
	"fmt"
	"net/url"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/firewall"
)

// waitForACommit waits twice, since a sink's first acknowledgement comes before it has stored anything.
func (l *lab) waitForACommit(t *testing.T, sink *process) {
	t.Helper()
	for range 2 {
		l.waitForAck(t, "loads", l.now(t), sink)
	}
}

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
	l.waitForACommit(t, s)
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

// A pooler lends the session of a client that it has dropped to the next. Here a function of the same name as
// PostgreSQL's own stands in for that: it tells the sink, and perhaps its probe, that another program's session is theirs.
func TestPostgresSinkLeavesASessionThatAPoolerHasLentAndDoesNotEndIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ told, statement string }{
		"to another program": {"rangefeed sink", "BEGIN"},
		"to the probe":       {"rangefeed %", "SELECT pg_advisory_lock(1)"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, l := startPostgres(t), startLab(t)
			holder, other := p.connect(t), p.connect(t)
			_, err := holder.Exec(t.Context(), fmt.Sprintf(`CREATE FUNCTION public.pg_backend_pid() RETURNS int LANGUAGE sql AS $$
				SELECT CASE WHEN current_setting('application_name') LIKE '%s' THEN %d ELSE pg_catalog.pg_backend_pid() END $$;
				SELECT pg_advisory_lock(1)`, c.told, other.PgConn().PID()))
			must(t, err)
			running := other.PgConn().Exec(t.Context(), c.statement)
			server, err := url.Parse(p.URL + "?search_path=public,pg_catalog")
			must(t, err)
			var f firewall.Firewall
			server.Host = f.Before(t, server.Host)
			s := l.startSink(t, p, "loads", "--url", server.String())
			l.waitForACommit(t, s)
			f.Forget()
			must(t, l.commit(t.Context(), map[string]string{"loads/1": "{}"}))
			l.waitForAck(t, "loads", l.now(t), s)
			must(t, holder.Close(t.Context()))
			must(t, running.Close())
			if err := other.Ping(t.Context()); err != nil {
				t.Errorf("the sink has ended another program's session: %v", err)
			}
		})
	}
}

func TestAPostgresSinkThatFallsSilentInItsFirstCommitDoesNotHoldUpTheNextCopy(t *testing.T) {
	t.Parallel()
	const lock = `SELECT pg_advisory_lock(hashtext('rangefeed'), 0)`
	p, l := startPostgres(t), startLab(t)
	beforeSetUp, beforeCommit, observer := p.connect(t), p.connect(t), p.connect(t)
	awaitQueue := func(want int, query string) {
		eventually(t, "the lock on the schema is waited for", func() error {
			var waiting int
			err := observer.QueryRow(t.Context(), `SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'advisory' AND query LIKE $1`, query).Scan(&waiting)
			if err == nil && waiting < want {
				err = fmt.Errorf("%d sessions wait for it", waiting)
			}
			return err
		})
	}
	must(t, beforeSetUp.PgConn().Exec(t.Context(), lock).Close())
	first := l.startSink(t, p, "loads")
	awaitQueue(1, "%hashtext%")
	queued := beforeCommit.PgConn().Exec(t.Context(), lock)
	awaitQueue(2, "%hashtext%")
	must(t, beforeSetUp.Close(t.Context()), queued.Close())
	awaitQueue(1, "%pg_advisory_xact_lock(hashtext%")
	first.signal(syscall.SIGSTOP)
	must(t, beforeCommit.Close(t.Context()))
	l.waitForACommit(t, l.startSink(t, p, "loads"))
}
