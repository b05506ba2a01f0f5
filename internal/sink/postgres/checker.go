package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

const (
	// A lane is advanced once its partition has committed one part in checksPerLarge of its share of Config.Large,
	// and otherwise after checkInterval. Each partition advances the lane of its own number.
	checksPerLarge = 10
	checkInterval  = 5 * time.Second
	// lanePoll is the time between two looks at a lane that another session has.
	lanePoll = 20 * time.Millisecond
)

// lastCheck says when Check last looked at the lanes.
type lastCheck struct {
	at        time.Time
	committed int64
	// hasLanes says that it found some. Denied says that it may not create them.
	hasLanes, denied bool
}

// Check implements sink.Checker.
func (d *Destination) Check(ctx context.Context, cfg sink.Config, checkpoint client.Timestamp, show func(string)) error {
	defer show("")
	partition, due := cfg.Keys.Partition, &d.uncounted
	check := func(named *Destination, conn *pgx.Conn) error {
		return named.checkTalliesBehind(ctx, conn, partition, show)
	}
	if d.balances() {
		due = &d.checkSoon
		committed, last := d.committed.Load(), cfg.Until != nil && checkpoint >= *cfg.Until
		// A close begins a pass, and may be another partition's.
		if committed-d.checked.committed > d.cfg.large()/checksPerLarge/int64(partition.Of) || d.checked.hasLanes && (last || time.Since(d.checked.at) >= checkInterval) {
			due.Store(true)
		}
		check = func(named *Destination, conn *pgx.Conn) (err error) {
			d.checked.at, d.checked.committed = time.Now(), committed
			if d.checked.hasLanes, err = named.growLanes(ctx, conn, &d.checked.denied); !d.checked.hasLanes || err != nil {
				return err
			}
			return named.drive(ctx, conn, partition.Index, goal{passes: true}, cfg.Until == nil, show)
		}
	}
	if !due.Swap(false) {
		return nil
	}
	err := d.onOwnConnection(ctx, check)
	if err != nil {
		due.Store(true)
	}
	if errors.Is(err, errChanging) || cfg.Until == nil && errors.Is(err, errLaneTaken) {
		return nil
	}
	return err
}

// checkingLock marks each session of onOwnConnection before it locks any table, so that an edit can end it.
const checkingLock = "checking"

// onOwnConnection gives a job the destination as its tables are named now.
func (d *Destination) onOwnConnection(ctx context.Context, job func(named *Destination, conn *pgx.Conn) error) error {
	conn, err := d.connectToCheck(ctx)
	if err != nil {
		return classify(err)
	}
	defer conn.Close(ctx)
	if _, err := conn.Exec(ctx, `SELECT pg_advisory_lock_shared($1)`, d.lockOf(checkingLock)); err != nil {
		return classify(err)
	}
	named, err := d.asNamedNow(ctx, conn)
	if err != nil {
		return classify(err)
	}
	if err = job(named, conn); inClass(err, undefinedTable) && len(named.hiddenTables()) > 0 {
		return errors.New("a load has just ended, so a table has another name")
	}
	return classify(withCause(conn, err))
}

// isLarge reads no more of a table than it must.
func (d *Destination) isLarge(ctx context.Context, conn *pgx.Conn, t *table) (large bool, err error) {
	err = conn.QueryRow(ctx, fmt.Sprintf(`SELECT EXISTS (SELECT FROM %s OFFSET %d)`, t.rows, d.cfg.large()-1)).Scan(&large)
	return large, err
}

// growLanes creates the tables that a ledger needs once it is large, and reports whether it has lanes. A small one needs no right to create any.
func (d *Destination) growLanes(ctx context.Context, conn *pgx.Conn, denied *bool) (bool, error) {
	hasLanes, err := d.hasLanes(ctx, conn)
	if err != nil || *denied {
		return hasLanes, err
	}
	var busy bool
	var unsealed []*table
	if !hasLanes {
		err = conn.QueryRow(ctx, d.sql(`SELECT coalesce(sum(count), 0) >= $1 FROM {sums} WHERE period_start >= (SELECT coalesce(max(period_end), '-infinity') FROM {closed})`), d.cfg.large()).Scan(&busy)
	}
	for _, t := range d.tables {
		var sealed, large bool
		if err == nil {
			sealed, err = exists(ctx, conn, d.sealsOf(t))
		}
		if err == nil && !sealed {
			large, err = d.isLarge(ctx, conn, t)
		}
		if busy = busy || sealed && !hasLanes; large {
			unsealed = append(unsealed, t)
		}
	}
	if err != nil || !busy && len(unsealed) == 0 {
		return hasLanes, err
	}
	statements := d.sql(lanesTable)
	for _, t := range unsealed {
		statements += ";" + d.createSeals(t)
	}
	const notAllowed, duplicateTable = "42501", "42P07"
	// An edit takes the lock before those of the tables, as this does. The message is one transaction, which waits for no process.
	switch _, err := conn.Exec(ctx, lockSchema+";"+statements); {
	case inClass(err, notAllowed):
		slog.Warn("each close reads all changes and rows, since the sink may not create tables beside its progress; allow that, and start it again", "error", err)
		*denied = true
		return hasLanes, nil
	case inClass(err, duplicateTable): // Another partition was first.
		return d.growLanes(ctx, conn, denied)
	default:
		return err == nil, err
	}
}

// finishLanes brings all lanes to a goal at once, each on a connection of its own, since their partitions may not be running.
func (d *Destination) finishLanes(ctx context.Context, conn *pgx.Conn, lanes uint32, g goal) error {
	if found, err := d.hasLanes(ctx, conn); !found || err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxLaneConnections)
	for index := range lanes {
		group.Go(func() error {
			return d.onOwnConnection(ctx, func(named *Destination, conn *pgx.Conn) error {
				return named.drive(ctx, conn, index, g, false, func(string) {})
			})
		})
	}
	return group.Wait()
}

// maxLaneConnections is the most that a close opens.
const maxLaneConnections = 16

// drive advances one lane of every table until it has reached a goal. If it is paced, it gives a pass that only checks half of the time.
func (d *Destination) drive(ctx context.Context, conn *pgx.Conn, index uint32, g goal, paced bool, show func(string)) error {
	for busy := true; busy; {
		busy = false
		pause := time.Duration(0)
		for _, t := range d.tables {
			began := time.Now()
			left, err := d.advance(ctx, conn, t, index, g)
			if err == nil && g.passes && index == 0 && !left.behind {
				var progress string
				if progress, err = d.resumSlice(ctx, conn, t); progress != "" {
					busy = true
					show(progress)
				}
			}
			switch {
			case errors.Is(err, errLaneTaken), inClass(err, "40001"):
				busy, pause = true, pause+lanePoll
			case err != nil:
				return err
			case left.broke && g.passes:
				if err := d.judgeLastState(ctx, conn, t, index); err != nil {
					return err
				}
				busy = true
			case left.behind:
				busy = true
			case left.pass != nil && g.passes:
				if busy = true; paced && !left.making {
					pause += time.Since(began)
				}
				var rows int64
				if err := conn.QueryRow(ctx, `SELECT coalesce(sum(greatest(reltuples, 0)), 0)::bigint FROM pg_class WHERE oid = $1::text::regclass`, t.rows.String()).Scan(&rows); err != nil {
					return err
				}
				show(checking(t, left.pass.Keys, rows))
			}
		}
		if err := sleep(ctx, pause); err != nil {
			return err
		}
	}
	return nil
}

// checking says how far a table has been read. The total is an estimate, or zero.
func checking(t *table, done, total int64) string {
	if total == 0 {
		return fmt.Sprintf("checking the rows of %s, %d so far", t.Name, done)
	}
	return fmt.Sprintf("checking the rows of %s, %d%% done", t.Name, min(100*done/total, 99))
}

// judgeLastState stops the sink at once if a row without its seal has altered the state of the last close. Anything else is for the next close to judge.
func (d *Destination) judgeLastState(ctx context.Context, conn *pgx.Conn, t *table, partition uint32) error {
	var closed client.Timestamp
	err := pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(tx pgx.Tx) error {
		partitions, err := d.beginLooking(ctx, conn, []*table{t})
		if err == nil {
			err = conn.QueryRow(ctx, d.sql(`SELECT coalesce(max(until_ts), 0) FROM {closed}`)).Scan(&closed)
		}
		if err != nil {
			return err
		}
		if inDoubt, err := (&writer{d: d, conn: conn, partitions: partitions}).isInDoubt(ctx, t); inDoubt || err != nil {
			return err
		}
		b := &books{d: d, tx: tx, t: t, from: closed, until: closed}
		if err = b.open(ctx, partitions); err == nil && b.opened == closed {
			_, err = b.sumRows(ctx, b.opening)
		}
		return err
	})
	if errors.Is(err, errAltered) {
		return errors.Join(err, d.doubt(ctx, conn, partition, closed))
	}
	return err
}
