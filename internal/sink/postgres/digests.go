package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// The stores' digest of a period covers its values, but a bill reads typed columns. So a close works those out from the values
// again, and stores the sum of all columns of the period's changes (see answers.go). Each answer is held to the sums of the
// periods that it reads, and so is an edit of the columns, before it takes new ones. See journal/what-a-closed-period-proves.md.

// checkSumsSQL is the part of checkWhole that compares the changes which an answer reads with the sums of their periods.
const checkSumsSQL = `SELECT min(c.from_ts) AS from_ts, max(c.until_ts) AS until_ts, sum(s.values_digest) AS sum, count(*) AS periods, count(s.ts) AS summed INTO sums
	FROM {closed} c LEFT JOIN {states} s ON s.name = $2 || {answers suffix} AND s.ts = c.until_ts AND s.columns = ({fingerprint})::bigint
	WHERE CASE WHEN $3 THEN c.period_end = $1 ELSE c.period_end > $1 END;
	IF sums.summed < sums.periods THEN
		RAISE EXCEPTION 'the table % or its history has been replaced, or the sums of its closed periods are gone', $2
			USING HINT = 'Restore all of the sink''s tables from one backup. If you have, run the sink, which checks them.';
	ELSIF sums.periods > 0 THEN
		EXECUTE {bill sum} INTO summed USING sums.from_ts, sums.until_ts;
		FOR gap IN SELECT * FROM (SELECT lag(until_ts) OVER (ORDER BY until_ts) AS from_ts, from_ts AS until_ts FROM {closed}
			WHERE from_ts >= sums.from_ts AND until_ts <= sums.until_ts) g WHERE from_ts < until_ts
		LOOP -- Periods that were never closed have no sums.
			EXECUTE {bill sum} INTO unclosed USING gap.from_ts, gap.until_ts;
			summed := summed - unclosed;
		END LOOP;
		IF summed <> sums.sum THEN
			RAISE EXCEPTION 'the history of % has been %, and does not have the changes with which % closed', $2, CASE WHEN passed THEN 'altered' ELSE 'replaced' END,
				CASE WHEN $3 THEN 'the period that ends at ' || $1 || ' was' ELSE 'the periods after ' || $1 || ' were' END
				USING HINT = 'Undo the edit, or restore all of the sink''s tables from one backup.';
		END IF;
	END IF;`

// verifyPeriod is the body of the function with which a user checks a closed period. Beside what each answer checks, it
// reads the whole state. It gives a digest of each column of the period's changes, which no later edit of the tables file alters.
const verifyPeriod = `DECLARE
	period record;
	summed numeric;
BEGIN
	SELECT * INTO period FROM {closed} WHERE period_end = $1;
	{each table}
END`

// verifyTable is the part of verifyPeriod for one table. One that was added later, or had been retired, is left out.
var verifyTable = `IF period IS NULL OR NOT EXISTS (SELECT FROM {progress} WHERE ((progress->'since'->>{name})::bigint <= period.from_ts) IS NOT TRUE)
		AND NOT ` + retiredSQL("{name}", "period.until_ts") + ` THEN
		PERFORM {is_closed}($1, {name}, true);
		PERFORM {is_whole}($1, {name}, true), {is_closed}($1, {name}, false), {is_whole}($1, {name}, false);
		EXECUTE {state sum} INTO summed USING period.from_ts, period.until_ts;
		IF NOT EXISTS (SELECT FROM {states} WHERE name = {answers} AND ts = period.until_ts AND columns = {fingerprint} AND (columns_digest = summed OR count = 1)) THEN
			RAISE EXCEPTION 'the table % has been altered, and does not have the state with which the period that ends at % was closed', {name}, $1
				USING HINT = 'Undo the edit, or restore all of the sink''s tables from one backup.';
		END IF;
		RETURN QUERY EXECUTE {digests} USING period.from_ts, period.until_ts;
	END IF;`

// planVerify keeps that function. It runs with its caller's rights, since the digest of a few rows may give them away.
func (w *writer) planVerify(ctx context.Context, qualified []table, own func(placeholder string) string) ([]string, error) {
	var parts []string
	for _, t := range qualified {
		parts = append(parts, strings.NewReplacer("{progress}", own("{progress}"), "{states}", own("{states}"), "{is_closed}", own("{is_closed}"), "{is_whole}", own("{is_whole}"),
			"{name}", literal(t.Name), "{answers}", literal(t.Name+answersSuffix), "{fingerprint}", fmt.Sprint(balanceOf(&t).fingerprint()),
			"{state sum}", literal(t.stateSumSQL()), "{digests}", literal(t.columnDigestsSQL())).Replace(verifyTable))
	}
	slices.Sort(parts) // The file's order must not matter.
	return w.planFunction(ctx, own("{verify}")+"(timestamptz)",
		`TABLE ("table" text, "column" text, digest text) LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off`,
		strings.NewReplacer("{closed}", own("{closed}"), "{each table}", strings.Join(parts, "\n\t")).Replace(verifyPeriod))
}

// columnDigestsSQL returns a query for the rows of verifyPeriod, from the changes after $1 and up to $2. Each is a sum modulo 2^64.
func (t *table) columnDigestsSQL() string {
	columns := sortedByName(t.changeColumns())
	return fmt.Sprintf(`SELECT %s, name, lpad(to_hex(((sum %% 18446744073709551616 + 27670116110564327424) %% 18446744073709551616 - 9223372036854775808)::bigint), 16, '0')
		FROM unnest(ARRAY[%s], (SELECT ARRAY[%s] FROM %s WHERE ts > $1 AND ts <= $2)) d (name, sum)`,
		literal(t.Name), list(columns, func(c column) string { return literal(c.name) }),
		list(columns, func(c column) string {
			return "coalesce(sum(" + hashOf([]column{t.key, tsColumn, c}, ownName) + "), 0)"
		}), t.changes)
}

// checkSumsBeforeEdit comes before a table's columns change, and so get new sums. Those must not vouch for what somebody has altered.
func (w *writer) checkSumsBeforeEdit(ctx context.Context, t *table) error {
	if !w.d.balances() || w.known().Tables[t.Name] == "" {
		return nil
	}
	described, err := t.WithColumns(w.known().Columns)
	if err != nil {
		return err
	}
	was, err := newTable(described)
	if err != nil || balanceOf(was).fingerprint() == balanceOf(t).fingerprint() {
		return err
	}
	was.rows = t.rows
	// A close that is under way would store its sum for the earlier columns alone.
	if _, err := w.conn.Exec(ctx, fmt.Sprintf(`LOCK TABLE %s, %s`, t.rows, t.changes)); err != nil {
		return err
	}
	if passed, err := w.anyHasPassed(ctx, t); !passed || err != nil { // Then sumAnswers works out each column from the values.
		return err
	}
	for _, r := range w.d.relationsOf([]*table{was}) {
		found, err := readColumns(ctx, w.conn, r.name)
		// A column that has been dropped by hand, or added again, is about to be filled in.
		if err != nil || slices.ContainsFunc(r.columns, func(c column) bool { return c.typed != nil && found[c.name].Comment == "" }) {
			return err
		}
	}
	if err := w.checkBills(ctx, was, "altered"); err != nil {
		return err
	}
	return w.checkLastState(ctx, was)
}

// checkLastState fails unless the state of the last closed period has its sum, or is known to be in doubt.
func (w *writer) checkLastState(ctx context.Context, t *table) error {
	if inDoubt, err := w.isInDoubt(ctx, t); inDoubt || err != nil {
		return err
	}
	var until int64
	var stored string
	err := w.conn.QueryRow(ctx, w.d.sql(`SELECT ts, columns_digest::text FROM {states} WHERE name = $1 AND columns = $2 AND count = 0 AND ts = (SELECT max(until_ts) FROM {closed})`),
		t.Name+answersSuffix, balanceOf(t).fingerprint()).Scan(&until, &stored)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	}
	var same bool
	if err == nil {
		err = w.conn.QueryRow(ctx, `SELECT $1::text::numeric = (`+t.stateSumSQL()+`)`, pgx.QueryExecModeDescribeExec, stored, until).Scan(&same)
	}
	if err != nil || same {
		return err
	}
	return sink.Fatal(fmt.Errorf("%s has been altered since the last close; nothing has been changed: undo that, or start each partition once with --resend %s", t.rows, t.Name))
}
