package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// A statement may rightly take minutes, so no deadline can tell it from a primary that has fallen silent. But the
// URL can: if it leads to a primary which does not have this session, then the answer is not worth waiting for.
// Nor is it if the session goes on waiting for this end, as it does once a firewall has forgotten the connection.

// probeInterval is how long a connection waits in silence before that is asked, and between two questions.
const probeInterval = 3 * time.Second

// deadlockProbes in a row must find each end waiting for the other.
const deadlockProbes = 3

const (
	// A write is made in steps of stepBytes, so that a slow link shows its progress.
	stepBytes = 32 << 10
	// A request of up to shortBytes needs about as long as a probe, so no slow link explains its delay.
	shortBytes = 8 << 10
)

var (
	errSessionGone    = errors.New("the server has fallen silent, and the primary that the URL now leads to does not have this session")
	errCarriesNothing = errors.New("the connection carries nothing, though the server waits for it and answers others")
)

// A watchedConn notes whether somebody is waiting for it.
type watchedConn struct {
	net.Conn
	waiting, done atomic.Int64 // Calls of Read and Write.
	asked         atomic.Int64 // Bytes to write since the last Read ended. The driver may read when idle too.
	givenUp       atomic.Pointer[error]
	lost          atomic.Pointer[error] // The first failure that was no deadline of the driver's.
}

func (c *watchedConn) Read(b []byte) (int, error) {
	defer c.asked.Store(0)
	return c.note(c.Conn.Read, b)
}

func (c *watchedConn) Write(b []byte) (written int, err error) {
	for step := range slices.Chunk(b, stepBytes) {
		c.asked.Add(int64(len(step)))
		n, err := c.note(c.Conn.Write, step)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (c *watchedConn) giveUp(why error) {
	c.givenUp.Store(&why)
	_ = c.Close()
}

func (c *watchedConn) note(call func([]byte) (int, error), b []byte) (int, error) {
	c.waiting.Add(1)
	n, err := call(b)
	c.waiting.Add(-1)
	c.done.Add(1)
	if why := c.givenUp.Load(); err != nil && why != nil {
		err = *why
	}
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.lost.CompareAndSwap(nil, new(err))
	}
	return n, err
}

// socketKey finds a connection's watchedConn among its custom data.
const socketKey = "socket"

// withCause adds why a connection was closed, which the driver forgets if it finds that out while it looks ahead.
func withCause(conn *pgx.Conn, err error) error {
	if !errors.Is(err, pgconn.ErrConnClosed) {
		return err
	}
	if socket, ok := conn.PgConn().CustomData()[socketKey].(*watchedConn); ok && socket.lost.Load() != nil {
		return fmt.Errorf("%w: %w", err, *socket.lost.Load())
	}
	return err
}

func (w *writer) classify(err error) error { return classify(withCause(w.conn, w.explainMissing(err))) }

// parseURL reads the files that a URL names, such as sslrootcert. Each connection calls it, and so takes up renewed ones.
func parseURL(url string) (*pgx.ConnConfig, error) {
	cfg, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	cfg.ConnectTimeout = cmp.Or(cfg.ConnectTimeout, connectTimeout)
	cfg.RuntimeParams["application_name"], cfg.RuntimeParams["client_encoding"] = "rangefeed sink", "UTF8"
	return cfg, nil
}

// connect opens a connection that fails once it is silent and a new one would do better.
func (d *Destination) connect(ctx context.Context) (*pgx.Conn, error) {
	var last atomic.Pointer[watchedConn]
	cfg, err := parseURL(d.cfg.URL)
	if err != nil {
		return nil, err
	}
	dial := cfg.DialFunc
	cfg.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		c, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		watched := &watchedConn{Conn: c}
		last.Store(watched)
		return watched, nil
	}
	var socket *watchedConn
	var s session
	cfg.AfterConnect = func(ctx context.Context, c *pgconn.PgConn) error {
		ctx, cancel := context.WithTimeout(ctx, cfg.ConnectTimeout)
		defer cancel()
		// A pooler would refuse these among the parameters. The names of types are compared with those that format_type gives.
		// A standby that is about to be promoted refuses every query at the level serializable.
		if err := c.Exec(ctx, `SET `+writingSetting+` = on; SET `+witnessSetting+` = on; SET quote_all_identifiers = off; SET default_transaction_isolation = 'read committed'`).Close(); err != nil {
			return err
		}
		results, err := c.Exec(ctx, `SELECT pg_backend_pid(), extract(epoch FROM pg_postmaster_start_time())`).ReadAll()
		if err == nil {
			socket, s = last.Load(), session{string(results[0].Rows[0][0]), string(results[0].Rows[0][1])}
		}
		return err
	}
	conn, err := pgx.ConnectConfig(ctx, cfg)
	if err == nil {
		conn.PgConn().CustomData()[socketKey] = socket
		go d.watch(ctx, conn.PgConn().CleanupDone(), socket, s)
	}
	return conn, err
}

// Place implements sink.Writer.
func (w *writer) Place() string { return w.place }

// findPlace takes the URL's hosts, since a copy of the files has the server's identifier, and that too, since a staging
// machine may have the same URL. A standby that the URL leads to is then the same place as its primary.
func (w *writer) findPlace(ctx context.Context) error {
	cfg := w.conn.Config()
	hosts := []string{fmt.Sprint(cfg.Host, ":", cfg.Port)}
	for _, other := range cfg.Fallbacks {
		hosts = append(hosts, fmt.Sprint(other.Host, ":", other.Port))
	}
	var server int64
	err := w.conn.QueryRow(ctx, `SELECT system_identifier FROM pg_control_system()`).Scan(&server)
	if inClass(err, "42", "0A") { // A provider may keep that function to itself.
		err = nil
	}
	w.place = fmt.Sprint(slices.Compact(slices.Sorted(slices.Values(hosts))), server, " ", cmp.Or(cfg.Database, cfg.User))
	return err
}

// A session is a process of a server that was started at some time.
type session struct{ pid, serverStarted string }

// watch ends with its connection, or with the probe that is then under way.
func (d *Destination) watch(ctx context.Context, closed <-chan struct{}, socket *watchedConn, s session) {
	opened := time.Now()
	for deadlocked := 0; ; { // Probes in a row in which each end waited for the other.
		done := socket.done.Load()
		select {
		case <-time.After(probeInterval):
		case <-closed:
			return
		}
		silent := func() bool { return socket.waiting.Load() > 0 && socket.done.Load() == done }
		var gone, waits bool
		if silent() {
			gone, waits = d.probe(ctx, s, socket.asked.Load() > 0)
		}
		if deadlocked++; !waits || !silent() {
			deadlocked = 0
		}
		switch {
		case gone:
			socket.giveUp(errSessionGone)
			return
		case d.losesPatience(deadlocked, socket.asked.Load(), time.Since(opened)):
			socket.giveUp(errCarriesNothing)
			// It may hold locks, unless a pooler has lent it to another program.
			d.aboutSession(ctx, s, `SELECT pg_terminate_backend(pid) `+ofSession+` AND application_name LIKE 'rangefeed sink%'`, new(bool))
			return
		}
	}
}

// losesPatience reports whether to give up a connection of some age, whose request has waited through so many probes.
func (d *Destination) losesPatience(probes int, requestBytes int64, age time.Duration) bool {
	if requestBytes <= shortBytes {
		return probes >= deadlockProbes
	}
	if probes < deadlockProbes<<d.deadlocks.Load() {
		return false
	}
	// A long request may be in the buffers of a slow link, so the next one gets longer.
	if age < time.Hour {
		d.deadlocks.Add(1)
	} else {
		d.deadlocks.Store(0)
	}
	return true
}

// A pooler that has dropped the connection may lend its session to the very probe that looks for it.
const ofSession = `FROM pg_stat_activity
	WHERE pid::text = $1 AND pid <> pg_backend_pid() AND extract(epoch FROM pg_postmaster_start_time())::text = $2`

// probe tells whether the primary lacks a session, or else whether that waits to send, or to
// receive what it has been asked. Both are false if it cannot tell.
func (d *Destination) probe(ctx context.Context, s session, asked bool) (gone, waits bool) {
	var event string
	d.aboutSession(ctx, s, `SELECT NOT pg_is_in_recovery() AND count(*) = 0, coalesce(min(wait_event), '') `+ofSession, &gone, &event)
	return gone, event == "ClientWrite" || event == "ClientRead" && asked
}

// aboutSession runs a query on a connection of its own. If that fails, it leaves results alone.
func (d *Destination) aboutSession(ctx context.Context, s session, query string, results ...any) {
	cfg, err := parseURL(d.cfg.URL)
	if err != nil {
		return
	}
	cfg.AfterConnect, cfg.RuntimeParams["application_name"] = nil, "rangefeed probe"
	conn, err := pgx.ConnectConfig(ctx, cfg)
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, cfg.ConnectTimeout)
	defer cancel()
	defer conn.Close(ctx)
	_ = conn.QueryRow(ctx, query, s.pid, s.serverStarted).Scan(results...)
}
