package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// A statement may rightly take minutes, so no deadline can tell it from a primary that has fallen silent. But the
// URL can: if it leads to a primary which does not have this session, then the answer is not worth waiting for.

// probeInterval is how long a connection waits in silence before that is asked, and between two questions.
const probeInterval = 3 * time.Second

var errSessionGone = errors.New("the server has fallen silent, and the primary that the URL now leads to does not have this session")

// A watchedConn notes whether somebody is waiting for it.
type watchedConn struct {
	net.Conn
	waiting, done atomic.Int64 // Calls of Read and Write.
	gone          atomic.Bool
}

func (c *watchedConn) Read(b []byte) (int, error)  { return c.note(c.Conn.Read, b) }
func (c *watchedConn) Write(b []byte) (int, error) { return c.note(c.Conn.Write, b) }

func (c *watchedConn) note(call func([]byte) (int, error), b []byte) (int, error) {
	c.waiting.Add(1)
	n, err := call(b)
	c.waiting.Add(-1)
	c.done.Add(1)
	if err != nil && c.gone.Load() {
		err = errSessionGone
	}
	return n, err
}

// connect opens a connection that fails once another server has taken the place of a silent one.
func (d *Destination) connect(ctx context.Context) (*pgx.Conn, error) {
	var last atomic.Pointer[watchedConn]
	cfg := d.conn.Copy()
	cfg.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		c, err := d.conn.DialFunc(ctx, network, address)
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
		if err := d.conn.AfterConnect(ctx, c); err != nil {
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
		go d.watch(ctx, conn.PgConn().CleanupDone(), socket, s)
	}
	return conn, err
}

// Place implements sink.Placed.
func (w *writer) Place() string { return w.place }

// findPlace takes the URL's hosts, since a copy of the files has the server's identifier, and that too, since a staging
// machine may have the same URL. A standby that the URL leads to is then the same place as its primary.
func (w *writer) findPlace(ctx context.Context) error {
	cfg := w.d.conn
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
	for {
		done := socket.done.Load()
		select {
		case <-time.After(probeInterval):
		case <-closed:
			return
		}
		if socket.waiting.Load() > 0 && socket.done.Load() == done && d.isGone(ctx, s) {
			socket.gone.Store(true)
			_ = socket.Close()
			return
		}
	}
}

// isGone reports false if it cannot tell.
func (d *Destination) isGone(ctx context.Context, s session) (gone bool) {
	cfg := d.conn.Copy()
	cfg.AfterConnect, cfg.RuntimeParams["application_name"] = nil, "rangefeed probe"
	conn, err := pgx.ConnectConfig(ctx, cfg)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, cfg.ConnectTimeout)
	defer cancel()
	defer conn.Close(ctx)
	err = conn.QueryRow(ctx, `SELECT NOT pg_is_in_recovery() AND NOT EXISTS (
		SELECT FROM pg_stat_activity WHERE pid::text = $1 AND extract(epoch FROM pg_postmaster_start_time())::text = $2)`, s.pid, s.serverStarted).Scan(&gone)
	return gone && err == nil
}
