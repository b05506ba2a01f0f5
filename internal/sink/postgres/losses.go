package postgres

import (
	"context"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

const lossesTable = `
	CREATE TABLE IF NOT EXISTS {losses} ( -- The periods that may lack commits, because they were audited across an accepted loss.
		period_end timestamptz,
		loss       text,
		from_ts    bigint NOT NULL, -- Of the loss. Exclusive.
		until_ts   bigint NOT NULL, -- Inclusive.
		cause      text NOT NULL,
		PRIMARY KEY (period_end, loss)
	);`

// checkLossesSQL is the part of checkClosed that fails if the period may lack commits. The operator's --accept-loss only lets
// periods close. Whoever asks for one must accept each of its losses too, by an id that no later loss can have.
const checkLossesSQL = `IF to_regclass({losses name}) IS NOT NULL THEN
		SELECT string_agg(loss || ' (' || cause || ')', ', ' ORDER BY loss) AS causes, string_agg(loss, ',' ORDER BY loss) AS ids,
			bool_and(loss = ANY(regexp_split_to_array(coalesce(current_setting('rangefeed.accept_loss', true), ''), '[, ]+'))) AS accepted
		INTO lost FROM {losses} WHERE period_end = $1;
		IF NOT lost.accepted THEN
			RAISE EXCEPTION 'the period that ends at % may lack commits, because of the accepted loss %', $1, lost.causes
				USING HINT = format('To have its answers all the same, first run SET rangefeed.accept_loss = %L.', lost.ids);
		END IF;
	END IF;`

// recordLosses marks the period that begins at d.open with the accepted losses that a part of it overlaps.
// It comes before that part's audit is stored, so the marks are there by the time that the period closes.
func (d *Destination) recordLosses(ctx context.Context, conn *pgx.Conn, feed sink.Feed, cfg sink.Config, from, until client.Timestamp) error {
	losses, err := feed.AcceptedLosses(ctx, from, until, cfg.Keys)
	if err != nil || len(losses) == 0 {
		return err
	}
	return d.markLosses(ctx, conn, d.open.Add(d.cfg.Period), losses...)
}

// hasMark reports whether a period is marked with a loss that meets a condition.
func (d *Destination) hasMark(ctx context.Context, conn *pgx.Conn, end time.Time, condition string) (bool, error) {
	marked, err := exists(ctx, conn, d.own.plus(ownSuffixes["{losses}"]))
	if marked {
		err = conn.QueryRow(ctx, d.sql(`SELECT EXISTS (SELECT FROM {losses} WHERE period_end = $1 AND `+condition+`)`), end).Scan(&marked)
	}
	return marked, err
}

func (d *Destination) markLosses(ctx context.Context, conn *pgx.Conn, end time.Time, losses ...client.Loss) error {
	// Earlier releases did not make the table. Making it only now spares an upgrade the privilege.
	found, err := exists(ctx, conn, d.own.plus(ownSuffixes["{losses}"]))
	if err == nil && !found {
		_, err = conn.Exec(ctx, lockSchema+";"+d.sql(lossesTable))
	}
	if err != nil {
		return err
	}
	var batch pgx.Batch
	for _, l := range losses {
		batch.Queue(d.sql(`INSERT INTO {losses} VALUES ($1, $2, $3, $4, $5) ON CONFLICT DO NOTHING`), end, l.ID, int64(l.From), int64(l.Until), l.Cause)
	}
	return conn.SendBatch(ctx, &batch).Close()
}

// allowForLostRanges returns the sum with which a period is to close. That is the stores' audit, unless the period is marked with
// a loss that has no lower bound, as a recovery of ranges declares. The stores may then have lost changes that the sink had already
// applied, and no audit could ever agree. So the period closes on what the sink has, and its mark says why nothing vouches for that.
func (d *Destination) allowForLostRanges(ctx context.Context, conn *pgx.Conn, end time.Time, audit, applied client.Sum) (client.Sum, error) {
	if audit == applied {
		return audit, nil
	}
	if marked, err := d.hasMark(ctx, conn, end, "from_ts = 0"); err != nil || !marked {
		return audit, err
	}
	slog.Warn("a period closes on the changes that the sink has applied, since the stores have lost some", "period_end", end, "applied", applied.Count, "stores", audit.Count)
	return applied, nil
}
