package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
)

// A large ledger does the work of its closes as the changes arrive. The keys of each table are dealt out to lanes, by a hash that
// PostgreSQL can compute, and each lane reads its changes back and keeps their sums and seals. A lane advances in short transactions,
// which any process may make. All that it keeps can be worked out again, and is, whenever the columns or the files that it
// rests on have changed. So no edit, restore or resend needs to know of lanes. See journal/closing-as-changes-arrive.md.

const lanesTable = `CREATE TABLE IF NOT EXISTS {lanes} (name text, lane integer, state jsonb NOT NULL, PRIMARY KEY (name, lane))`

const (
	// A step covers the time in which stepChanges are expected, within these bounds.
	stepChanges                 = 50_000
	firstSpan, minSpan, maxSpan = time.Second, 10 * time.Millisecond, 10 * time.Minute
	// spanGrowth is the most by which one step's time exceeds the last one's.
	spanGrowth = 4

	// laneTimeout is how long a lane's transaction may wait for its process, before another ends it.
	laneTimeout = 10 * time.Second
)

// A lane is one row of {lanes}.
type lane struct {
	index, of uint32
	stored    bool

	// Basis names the columns and the files that the rest was worked out from.
	Basis string `json:"basis"`
	// Periods has the readings of the changes after From and up to Through.
	From    client.Timestamp `json:"from"`
	Through client.Timestamp `json:"through"`
	Periods readings         `json:"periods"`
	Span    time.Duration    `json:"span"` // Of the next step.
	Seals   *sealing         `json:"seals,omitempty"`
}

func (l lane) hasBegun() bool { return l.Periods != nil }

// filter returns SQL that selects the lane's keys.
func (l lane) filter(t *table) string {
	hash := `hashtext(key COLLATE "C")`
	switch {
	case l.of == 1:
		return "true"
	case t.key.sqlType == byteaType:
		hash = `hash_record(ROW(key))`
	}
	return fmt.Sprintf(`(coalesce(%s, 0) & %d) %% %d = %d`, hash, math.MaxInt32, l.of, l.index)
}

func (d *Destination) hasLanes(ctx context.Context, conn *pgx.Conn) (bool, error) {
	return exists(ctx, conn, d.own.plus(ownSuffixes["{lanes}"]))
}

// readLanes returns all of a table's lanes, one for each partition. One whose work is of no use has not begun.
func (d *Destination) readLanes(ctx context.Context, conn *pgx.Conn, t *table, partitions []partitionRow) ([]lane, error) {
	var files string
	var sealsFile int64
	err := conn.QueryRow(ctx, `SELECT `+t.filesSQL()+`::text, coalesce(pg_relation_filenode(to_regclass($1))::bigint, 0)`, d.sealsOf(t).String()).Scan(&files, &sealsFile)
	if err != nil {
		return nil, err
	}
	lanes := make([]lane, partitions[0].Of)
	for i := range lanes {
		lanes[i] = lane{index: uint32(i), of: uint32(len(lanes)), Basis: fmt.Sprint(len(lanes), len(totals{}), balanceOf(t).fingerprint(), " ", files)}
	}
	if found, err := d.hasLanes(ctx, conn); !found || err != nil {
		return lanes, err
	}
	rows, _ := conn.Query(ctx, d.sql(`SELECT lane, state FROM {lanes} WHERE name = $1 AND lane >= 0 AND lane < $2`), t.Name, len(lanes))
	stored, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		Index int
		State lane
	}])
	for _, row := range stored {
		l, state := &lanes[row.Index], row.State
		if state.Seals != nil && state.Seals.File != sealsFile {
			state.Seals = nil
		}
		if state.Basis == l.Basis && state.Through <= settled(partitions) {
			state.index, state.of = l.index, l.of
			*l = state
		}
		l.stored = true
	}
	return lanes, err
}

// settled returns the timestamp up to which the history is final: every partition has passed it, and no dead letter is still to be put in.
func settled(partitions []partitionRow) client.Timestamp {
	if len(partitions) == 0 || len(partitions) < int(partitions[0].Of) {
		return 0
	}
	ts := client.Timestamp(math.MaxUint64)
	for _, p := range partitions {
		ts = min(ts, p.Progress.Checkpoint)
		for _, l := range p.Progress.Letters {
			ts = min(ts, max(l.TS, 1)-1)
		}
	}
	return ts
}

// resetLanes has all their work done again, and reports whether there was any.
func (d *Destination) resetLanes(ctx context.Context, conn *pgx.Conn) (bool, error) {
	if found, err := d.hasLanes(ctx, conn); !found || err != nil {
		return false, err
	}
	tag, err := conn.Exec(ctx, d.sql(`DELETE FROM {lanes}`))
	return tag.RowsAffected() > 0, err
}

var errLaneTaken = errors.New("another session is at work on the lane")

func (d *Destination) laneLock(t *table, index uint32) int64 {
	return d.lockOf(fmt.Sprint("lane ", index, " ", t.Name))
}

// holdersSQL selects the other sessions that have one of the advisory locks in $1.
const holdersSQL = `FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE locktype = 'advisory' AND granted AND objsubid = 1
	AND (classid::bigint << 32 | objid::bigint) = ANY($1) AND datname = current_database() AND pid <> pg_backend_pid() AND pg_has_role(usesysid, 'USAGE')`

// takeLane keeps two sessions from doing the same work. Safety does not need that, since only one of them could store it.
// It ends a session whose process has been paused, and then too fails with errLaneTaken.
func (d *Destination) takeLane(ctx context.Context, conn *pgx.Conn, t *table, index uint32) error {
	var taken bool
	if err := conn.QueryRow(ctx, `SELECT pg_try_advisory_xact_lock($1)`, d.laneLock(t, index)).Scan(&taken); taken || err != nil {
		return err
	}
	_, err := conn.Exec(ctx, `SELECT pg_terminate_backend(pid) `+holdersSQL+` AND wait_event IN ('ClientRead', 'ClientWrite') AND state_change < now() - $2::interval`,
		[]int64{d.laneLock(t, index)}, laneTimeout)
	return cmp.Or(err, errLaneTaken)
}

// interruptLanes comes before an edit, which would otherwise wait behind a census or a paused copy, and all readers behind it.
func (d *Destination) interruptLanes(ctx context.Context, conn *pgx.Conn, lanes uint32) error {
	locks := []int64{d.lockOf(checkingLock)} // The sessions of earlier releases have only their lanes' locks.
	for _, t := range d.tables {
		for index := range lanes {
			locks = append(locks, d.laneLock(t, index))
		}
	}
	_, err := conn.Exec(ctx, `SELECT pg_terminate_backend(pid) `+holdersSQL, locks)
	return err
}

// A goal says what a lane is to do.
type goal struct {
	// through is how far the changes are to be read, if they are settled.
	through client.Timestamp
	// passes includes the passes over the rows.
	passes bool
}

// A turn is what one transaction of a lane has left to do.
type turn struct {
	behind bool  // It has changes to read.
	pass   *pass // It has rows to read.
	making bool  // That pass makes the seals.
	broke  bool  // It has just found a version without its seal.
}

// advance makes one transaction of a lane. That reads a step of changes, and then, unless it is behind, a slice of rows.
func (d *Destination) advance(ctx context.Context, conn *pgx.Conn, t *table, index uint32, g goal) (left turn, err error) {
	var passEnded bool
	err = pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(pgx.Tx) error {
		// The planner may have no statistics for the latest changes, and cannot tell how few keys a slice has.
		if _, err := conn.Exec(ctx, `SET LOCAL enable_seqscan = off; SET LOCAL max_parallel_workers_per_gather = 0`); err != nil {
			return err
		}
		partitions, err := d.beginLooking(ctx, conn, []*table{t})
		now := settled(partitions)
		if err != nil || now == 0 || isLoading(partitions, nil) {
			return err
		}
		lanes, err := d.readLanes(ctx, conn, t, partitions)
		if err != nil {
			return err
		}
		l, limit := &lanes[index], min(now, cmp.Or(g.through, now))
		if !g.passes && l.hasBegun() && l.Through >= limit {
			return nil
		}
		if err := d.takeLane(ctx, conn, t, index); err != nil {
			return err
		}
		unread, err := d.forgetClosed(ctx, conn, t, l, partitions)
		if err != nil {
			return err
		}
		var seals *sealer
		if l.Through >= since(partitions, t) { // Before that, the table has no state.
			if seals, err = d.openSeals(ctx, conn, t, l, now); err != nil {
				return err
			}
		}
		if err := l.step(ctx, &readBack{d: d, conn: conn, t: t, filter: l.filter(t), seals: seals}, limit); err != nil {
			return err
		}
		if left.behind = l.Through < limit; seals != nil {
			if seals.Pass == nil && seals.Read < unread {
				seals.Pass = &pass{Began: now}
			}
			if g.passes && !left.behind && seals.Pass != nil && !seals.broken {
				err = seals.readSlice(ctx, l.Through, int(min(sliceRows, d.cfg.large()))*len(lanes))
				passEnded = seals.Pass == nil
			}
			if left.broke = seals.broken; err == nil && seals.broken {
				l.Seals = newSealing(seals.File, now)
				_, err = conn.Exec(ctx, d.sql(`INSERT INTO {states} AS s VALUES ($1, 0, $2, 0, 1, 0, 0) ON CONFLICT (name, ts, partition, columns) DO UPDATE SET count = s.count + 1`),
					t.Name+unreadSuffix, index)
			}
			left.pass, left.making = l.Seals.Pass, !l.Seals.isWhole()
		}
		return cmp.Or(err, d.storeLane(ctx, conn, t, l))
	})
	if err == nil && left.broke {
		slog.Warn("a row or a previous value is not what the sink wrote, or was sent again, so the next close reads every row", "table", t.Name)
	}
	if err == nil && passEnded {
		err = d.vouchForStates(ctx, conn, t)
	}
	return left, err
}

// forgetClosed drops a lane's readings of the periods that are closed, and begins a lane that has yet to.
// It returns the end of the last period whose rows are unread.
func (d *Destination) forgetClosed(ctx context.Context, conn *pgx.Conn, t *table, l *lane, partitions []partitionRow) (unread client.Timestamp, _ error) {
	var closed client.Timestamp
	err := conn.QueryRow(ctx, d.sql(`SELECT (SELECT coalesce(max(until_ts), 0) FROM {closed}), coalesce(max(ts), 0) FROM {states} WHERE name = $1`), t.Name+unreadSuffix).Scan(&closed, &unread)
	if err != nil {
		return 0, err
	}
	// A close that has read the changes itself has left this lane's seals behind.
	if !l.hasBegun() || l.Through < closed {
		var first *time.Time
		if err := conn.QueryRow(ctx, d.sql(`SELECT min(period_start) FROM {sums}`)).Scan(&first); err != nil {
			return 0, err
		}
		begins := settled(partitions) // No change has come yet.
		if first != nil {
			begins = min(begins, client.LastBefore(*first))
		}
		l.From = max(closed, client.LastBefore(periodStart(begins+1, d.cfg.Period)))
		l.Through, l.Periods, l.Span, l.Seals = l.From, readings{}, firstSpan, nil
	}
	l.From = max(l.From, closed)
	maps.DeleteFunc(l.Periods, func(until client.Timestamp, _ reading) bool { return until <= closed })
	return unread, nil
}

// step reads the lane's next changes, up to a limit.
func (l *lane) step(ctx context.Context, r *readBack, limit client.Timestamp) error {
	until := min(limit, l.Through.Add(l.Span))
	if until <= l.Through {
		return nil
	}
	read, err := r.read(ctx, l.Through, until)
	if err != nil {
		return err
	}
	span, changes := until.Sub(l.Through), max(read.between(0, math.MaxUint64).Found.Count, 1)
	fitting := time.Duration(float64(span) * min(spanGrowth, stepChanges/float64(changes)))
	if until < limit || changes > stepChanges { // A step that the limit has cut short says little of a longer one.
		l.Span = min(max(fitting, minSpan), maxSpan)
	} else {
		l.Span = min(l.Span, max(fitting, firstSpan))
	}
	l.Periods.add(read)
	l.Through = until
	return nil
}

// storeLane fails if the row has been changed or deleted since the transaction began.
func (d *Destination) storeLane(ctx context.Context, conn *pgx.Conn, t *table, l *lane) error {
	statement := `INSERT INTO {lanes} VALUES ($1, $2, $3) ON CONFLICT DO NOTHING`
	if l.stored {
		statement = `UPDATE {lanes} SET state = $3 WHERE name = $1 AND lane = $2`
	}
	_, err := conn.Exec(ctx, d.sql(statement), t.Name, l.index, l)
	return err
}

// vouchForStates finds the last period that was closed by the present seals, and whose rows every lane has compared with them since.
// Its state, and the earlier ones, need then no longer be summed for each answer.
func (d *Destination) vouchForStates(ctx context.Context, conn *pgx.Conn, t *table) error {
	_, err := conn.Exec(ctx, d.sql(`DELETE FROM {states} WHERE name = $2 AND ts > 0 AND ts <= (
		SELECT max(ts) FROM {states}, (SELECT max((state->'seals'->>'made')::bigint) AS made, min((state->'seals'->>'read')::bigint) AS read FROM {lanes} WHERE name = $1
			HAVING count(state->'seals'->>'read') = (SELECT max(partitions) FROM {progress})) l
		WHERE name = $2 AND ts > made AND ts <= read)`), t.Name, t.Name+unreadSuffix)
	return err
}
