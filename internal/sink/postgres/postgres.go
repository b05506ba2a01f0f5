// Package postgres keeps a PostgreSQL table equal to the store, exactly once.
//
// Whole transactions, their count and digest by period, and the sink's
// progress are written in one database transaction, which commits only if the
// progress row is still the one that this copy last saw. A period gets a row
// among the closed periods once every partition has passed its boundary and
// their sums add up to what the stores compute by themselves.
package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

const (
	connectTimeout = 10 * time.Second
	// evictTimeout is how long a copy waits for another's session to end.
	evictTimeout = 3 * time.Second
	// maxTableBytes leaves room for a suffix in PostgreSQL's 63 bytes.
	maxTableBytes = 48
)

// Config says where and how to write.
type Config struct {
	URL       string        // A libpq connection string.
	Table     string        // In the first schema of the search path.
	ValueType string        // bytea, text or jsonb.
	History   bool          // Also append every change to the table TABLE_changes.
	Period    time.Duration // The length of closed periods. Zero closes none.
}

// A Destination is a table, and the tables beside it that describe it.
type Destination struct {
	cfg  Config
	conn *pgx.ConnConfig
	open time.Time // The start of the first period not known to be closed.
}

// New checks cfg. It does not connect.
func New(cfg Config) (*Destination, error) {
	conn, err := pgx.ParseConfig(cfg.URL)
	switch {
	case err != nil:
		return nil, err
	case cfg.Table == "" || len(cfg.Table) > maxTableBytes:
		return nil, fmt.Errorf("the table's name must have 1 to %d bytes", maxTableBytes)
	case fromBytes[cfg.ValueType] == "":
		return nil, fmt.Errorf("the value type is %q; it must be bytea, text or jsonb", cfg.ValueType)
	case cfg.Period < 0 || cfg.Period%time.Second != 0:
		return nil, fmt.Errorf("the period is %s; it must be whole seconds", cfg.Period)
	}
	if conn.ConnectTimeout == 0 {
		conn.ConnectTimeout = connectTimeout
	}
	conn.RuntimeParams["application_name"] = "rangefeed sink"
	return &Destination{cfg: cfg, conn: conn}, nil
}

// Needs implements sink.Destination.
func (d *Destination) Needs() sink.Needs {
	return sink.Needs{
		Settings: fmt.Sprintf("value-type=%s history=%t period=%s", d.cfg.ValueType, d.cfg.History, d.cfg.Period),
		// A new sink's hold waits out the rest of one period, and then the first whole one.
		FollowerSuffix: ".periods", FollowerLag: 2*d.cfg.Period + standInAfter,
	}
}

// Open implements sink.Destination.
func (d *Destination) Open(ctx context.Context, s sink.Session) (sink.Writer, sink.Progress, error) {
	conn, err := pgx.ConnectConfig(ctx, d.conn)
	if err != nil {
		return nil, sink.Progress{}, classify(err)
	}
	w := &writer{d: d, session: s, conn: conn, sums: map[time.Time]client.Sum{}, refused: map[time.Time]int{}, cancel: func() {}}
	if err := w.open(ctx); err != nil {
		w.Close()
		return nil, sink.Progress{}, classify(err)
	}
	return w, w.stored, nil
}

func (w *writer) open(ctx context.Context) error {
	if err := w.d.createTables(ctx, w.conn); err != nil {
		return err
	}
	if err := w.readProgress(ctx); err != nil {
		return err
	}
	if err := w.evict(ctx); err != nil {
		return err
	}
	return w.readProgress(ctx)
}

func (w *writer) readProgress(ctx context.Context) error {
	var stored []byte
	var others int
	err := w.conn.QueryRow(ctx, w.d.sql(`
		SELECT (SELECT progress FROM {progress} WHERE sink = $1 AND partition = $2 AND partitions = $3),
		       (SELECT coalesce(max(partitions), 0) FROM {progress} WHERE sink = $1 AND partitions <> $3)`),
		w.slot()...).Scan(&stored, &others)
	if err != nil {
		return err
	}
	if others != 0 {
		return sink.Fatal(fmt.Errorf("sink %q writes table %q in %d partitions, not %d; to change that, load a new table",
			w.session.Name, w.d.cfg.Table, others, w.session.Partition.Of))
	}
	if w.stored = (sink.Progress{}); stored != nil {
		if err := json.Unmarshal(stored, &w.stored); err != nil {
			return sink.Fatal(fmt.Errorf("read the sink's progress: %w", err))
		}
	}
	return w.session.Admit(w.stored)
}

// evict ends the session of any other copy. Safety does not need this, since
// the progress row fences. But a copy that is paused inside a transaction
// holds row locks, and this one would wait behind them for ever.
func (w *writer) evict(ctx context.Context) error {
	lock := int64(xxhash.Sum64String(w.d.cfg.Table+"\x00"+w.session.Slot()) >> 1)
	if w.session.Returning {
		// We may just have been evicted ourselves. Give the newcomer time to take
		// over, or the two of us would end each other's sessions for ever.
		if locked, err := w.awaitLock(ctx, "", lock); locked || err != nil {
			return err
		}
		if err := w.readProgress(ctx); err != nil {
			return err
		}
	}
	locked, err := w.awaitLock(ctx, fmt.Sprintf(`
		SELECT pg_terminate_backend(pid) FROM pg_locks
		WHERE locktype = 'advisory' AND granted AND objsubid = 1 AND (classid::bigint << 32 | objid::bigint) = %d
		  AND database = (SELECT oid FROM pg_database WHERE datname = current_database());`, lock), lock)
	if locked || err != nil {
		return err
	}
	return errors.New("another session of this sink is still open")
}

// awaitLock queues for the lock in the same message as the statements before, so
// that a copy which those evict cannot be back sooner.
func (w *writer) awaitLock(ctx context.Context, before string, lock int64) (locked bool, err error) {
	const lockNotAvailable = "55P03"
	_, err = w.conn.Exec(ctx, fmt.Sprintf(`SET LOCAL lock_timeout = %d; %s SELECT pg_advisory_lock(%d)`, evictTimeout.Milliseconds(), before, lock))
	if inClass(err, lockNotAvailable) {
		return false, nil
	}
	return err == nil, err
}

// classify makes fatal the errors that need a person: a wrong password,
// database, privilege or table.
func classify(err error) error {
	if inClass(err, "28", "3D", "3F", "42", "0A") {
		return sink.Fatal(err)
	}
	return err
}

// inClass reports whether err is PostgreSQL's, with one of these beginnings of an SQLSTATE.
func inClass(err error, classes ...string) bool {
	var pg *pgconn.PgError
	if !errors.As(err, &pg) {
		return false
	}
	for _, class := range classes {
		if strings.HasPrefix(pg.Code, class) {
			return true
		}
	}
	return false
}
