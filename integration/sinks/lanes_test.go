//go:build integration

package sinks

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/integration/outside"
)

const (
	billSQL  = `SELECT concat(count(*), ' ', sum(amount), ' ', sum(before_amount), ' ', md5(string_agg(c::text, '' ORDER BY ts))) FROM @_in_period($1) c`
	stateSQL = `SELECT concat(count(*), ' ', sum(amount), ' ', md5(string_agg(concat(key, value, amount, rate), '' ORDER BY key))) FROM @_as_of($1)`
)

func (l *ledger) end() time.Time { return l.progress.Checkpoint.Time().Round(time.Hour) }

// ask returns "" if the query fails.
func (l *ledger) ask(conn *pgx.Conn, query string, args ...any) (answer string) {
	_ = conn.QueryRow(l.t.Context(), strings.ReplaceAll(query, "@", l.name), args...).Scan(&answer)
	return answer
}

func (l *ledger) tamper(conn *pgx.Conn, statements string) {
	_, err := conn.Exec(l.t.Context(), `SET rangefeed.writing = on;`+strings.ReplaceAll(statements, "@", l.name))
	must(l.t, err)
}

// sealedLedger has its seals, and has closed a period by them.
func sealedLedger(t *testing.T, url, name string) *ledger {
	l := loadLedgerOf(t, url, name, 200, 50)
	must(t, l.check())
	l.amend(1, 2, 1, -3, 2000, -2000, -3000)
	must(t, l.close(), l.check())
	return l
}

// Each kind of damage befalls a ledger whose close reads everything, and one whose close goes by its lanes and seals. Neither may give a wrong
// bill or state, both must stop the sink, and once the damage is undone both must give the answers of a ledger that had none.
func TestLanesGiveTheVerdictsOfAWholeClose(t *testing.T) {
	t.Parallel()
	url := outside.StartPostgres(t).URL
	sound := loadLedger(t, url, "sound", 200)
	sound.amend(1, 2, 1, -3, 2000, -2000, -3000)
	must(t, sound.close())
	changes := []int{7, 3, 7, -8, 9}
	sound.amend(changes...)
	must(t, sound.close())
	conn := connect(t, url)
	wantBill, wantState := sound.ask(conn, billSQL, sound.end()), sound.ask(conn, stateSQL, sound.end())

	// The moments of the damage.
	const beforeTheChanges, beforeTheLanes, afterTheLanes = "early", "unread", "read"
	rows := map[string]string{
		"amount":  `UPDATE @ SET amount = amount + 1 WHERE id = ID`,
		"sign":    `UPDATE @ SET amount = -amount, value = jsonb_build_object('amount', -amount::int) WHERE id = ID`,
		"value":   `UPDATE @ SET value = '{}' WHERE id = ID`,
		"ts":      `UPDATE @ SET ts = ts - 1 WHERE id = ID`,
		"lost":    `DELETE FROM @ WHERE id = ID`,
		"key":     `UPDATE @ SET key = key || 'x' WHERE id = ID`,
		"swapped": `UPDATE @ r SET amount = o.amount FROM @ o WHERE r.id + o.id = 2 * ID + 20 AND r.id IN (ID, ID + 20)`,
	}
	history := map[string]string{
		"gone":     `DELETE FROM @_changes WHERE id = 100000008`,
		"twice":    `INSERT INTO @_changes SELECT * FROM @_changes WHERE id = 100000009`,
		"value":    `UPDATE @_changes SET value = '{}' WHERE id = 100000009`,
		"time":     `UPDATE @_changes SET committed_at = now() WHERE id = 100000009`,
		"amount":   `UPDATE @_changes SET amount = 1 WHERE id = 100000009`,
		"double":   `UPDATE @_changes SET rate = 0.5 WHERE id = 100000009; UPDATE @ SET rate = 0.5 WHERE id = 100000009`,
		"forged":   `UPDATE @_changes SET amount = 1 WHERE id = 100000009; UPDATE @ SET amount = 1 WHERE id = 100000009`,
		"credit":   `UPDATE @_changes SET before_amount = 1 WHERE id = 100000009`,
		"previous": `UPDATE @_changes SET before = '{}' WHERE id = 100000008`,
		"fresh":    `UPDATE @_changes SET (before_ts, before, before_amount, before_rate) = (NULL, NULL, NULL, NULL) WHERE id = 100000009`,
		"between":  `UPDATE @_changes SET before_amount = 1 WHERE ts = (SELECT max(ts) FROM @_changes WHERE id = 100000007)`,
	}
	type trial struct {
		damage, when string
		// harmsBill says that the period's bill would be wrong.
		harmsBill bool
	}
	trials := map[string]trial{
		"phantom": {`INSERT INTO @ (key, value, ts, committed_at) VALUES ('invoice/9', '{}', 1, now())`, afterTheLanes, false},
		"revived": {`INSERT INTO @ (key, value, ts, committed_at, id, amount) VALUES ('invoice/100000003', '{}', 1, now(), 100000003, 5)`, beforeTheChanges, true},
		"setback": {`UPDATE @ r SET (value, ts, amount, rate) = (c.before, c.before_ts, c.before_amount, c.before_rate) FROM @_changes c WHERE c.key = r.key AND r.id = 100000002`, beforeTheChanges, false},
	}
	for name, damage := range rows {
		trials["idle_"+name] = trial{strings.ReplaceAll(damage, "ID", "100000050"), afterTheLanes, false}
		trials["amended_"+name] = trial{strings.ReplaceAll(damage, "ID", "100000009"), beforeTheChanges, true}
	}
	for name, damage := range history {
		trials["unread_"+name], trials["read_"+name] = trial{damage, beforeTheLanes, true}, trial{damage, afterTheLanes, true}
	}
	turns := make(chan struct{}, 8) // The server has only so many connections.
	for name, c := range trials {
		for kind, open := range map[string]func(*testing.T, string) *ledger{
			"whole": func(t *testing.T, name string) *ledger {
				l := loadLedger(t, url, name, 200)
				l.amend(1, 2, 1, -3, 2000, -2000, -3000)
				must(t, l.close())
				return l
			},
			"lanes": func(t *testing.T, name string) *ledger { return sealedLedger(t, url, name) },
		} {
			if kind == "whole" && strings.HasPrefix(name, "read_") { // Without lanes, that is the same as unread.
				continue
			}
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				turns <- struct{}{}
				t.Cleanup(func() { <-turns })
				l, conn := open(t, kind+"_"+name), connect(t, url)
				damageIf := func(when string) {
					if c.when == when {
						l.tamper(conn, c.damage)
					}
				}
				damageIf(beforeTheChanges)
				l.amend(changes...)
				damageIf(beforeTheLanes)
				stopped := l.check()
				damageIf(afterTheLanes)
				stopped = cmp.Or(l.close(), stopped)
				bill, state := l.ask(conn, billSQL, l.end()), l.ask(conn, stateSQL, l.end())
				if bill != "" && (c.harmsBill || bill != wantBill) || state != "" && state != wantState {
					t.Fatalf("the bill is %q, where it was %q, and the state %q, where it was %q", bill, wantBill, state, wantState)
				}
				closed := l.ask(conn, `SELECT 'yes' FROM @_closed_periods WHERE period_end = $1`, l.end()) != ""
				if closed && (kind == "whole" || c.harmsBill) {
					t.Errorf("the period has been closed")
				}
				if stopped = cmp.Or(stopped, l.check()); !strings.Contains(fmt.Sprint(stopped), "undo whatever has altered") {
					t.Errorf("the sink has ended with %v", stopped)
				}

				// The rows are put back in place, so that the lanes cannot tell by the files.
				l.tamper(conn, `DELETE FROM @; INSERT INTO @ TABLE sound; DELETE FROM @_changes; INSERT INTO @_changes TABLE sound_changes`)
				end := l.end()
				l.reconnect()
				l.amend()
				must(t, l.close(), l.check())
				if bill, state := l.ask(conn, billSQL, end), l.ask(conn, stateSQL, end); bill != wantBill || state != wantState {
					t.Errorf("with the damage undone the bill is %q, want %q, and the state %q, want %q", bill, wantBill, state, wantState)
				}
			})
		}
	}
}

func TestACloseNoticesASignThatIsChangedJustAfterAnEditOfTheColumns(t *testing.T) {
	t.Parallel()
	url := outside.StartPostgres(t).URL
	l := loadLedger(t, url, "signed", 100)
	// So the books' sums of the typed columns cannot be compared, as after an edit.
	l.tamper(connect(t, url), `UPDATE @_state_sums SET columns = 1 WHERE name IN ('@', '@.untimed');
		UPDATE @ SET amount = -amount, rate = -rate, value = jsonb_build_object('amount', -amount::int) WHERE id = 100000050`)
	l.amend(1)
	if err := l.close(); !strings.Contains(fmt.Sprint(err), "do not add up") {
		t.Errorf("the close gave %v", err)
	}
}

func TestNoBillTakesBackAValueThatWasSetBackWithItsSeal(t *testing.T) {
	t.Parallel()
	url := outside.StartPostgres(t).URL
	l, conn := sealedLedger(t, url, "replayed"), connect(t, url)
	seals := l.ask(conn, `SELECT relname::text FROM pg_class WHERE relname LIKE '@\_seals\_%' AND relkind = 'r'`)
	l.tamper(conn, `CREATE TABLE old AS SELECT * FROM @ JOIN `+seals+` USING (key) WHERE id = 100000050`)
	l.amend(50, 52)
	must(t, l.check(), l.close(), l.check())
	l.tamper(conn, `UPDATE @ r SET (value, ts, amount, rate) = (o.value, o.ts, o.amount, o.rate) FROM old o WHERE o.key = r.key;
		UPDATE `+seals+` s SET seal = o.seal FROM old o WHERE o.key = s.key`)
	l.amend(51, 50)
	if err := cmp.Or(l.check(), l.close()); !strings.Contains(fmt.Sprint(err), "do not add up") || l.ask(conn, billSQL, l.end()) != "" {
		t.Errorf("the close gave %v, and the bill is %q", err, l.ask(conn, billSQL, l.end()))
	}
}

func TestALargeLedgerClosesWithoutItsRowsAndReadsThemAfterwards(t *testing.T) {
	t.Parallel()
	url := outside.StartPostgres(t).URL
	conn := connect(t, url)
	const unread = `SELECT count(*)::text FROM @_state_sums WHERE name = '@.unread'`
	// closesBySeals makes a period, and sees that its close leaves the rows to a pass.
	closesBySeals := func(l *ledger, ids ...int) {
		l.t.Helper()
		l.amend(ids...)
		must(l.t, l.close())
		state := l.ask(conn, stateSQL, l.end())
		if got := l.ask(conn, unread); got != "1" || state == "" {
			l.t.Fatalf("%s periods have unread rows, and the state is %q", got, state)
		}
		if must(l.t, l.check()); l.ask(conn, unread) != "0" || l.ask(conn, stateSQL, l.end()) != state {
			l.t.Fatal("the pass has not vouched for the state")
		}
	}
	for name, mishap := range map[string]string{
		"sound":     ``,
		"unsealed":  `DELETE FROM SEALS WHERE key = 'invoice/100000005'`,
		"missealed": `UPDATE SEALS SET seal = 1 WHERE key = 'invoice/100000100'`,
		"emptied":   `TRUNCATE SEALS`,
		"dropped":   `DROP TABLE SEALS, @_readback_lanes`,
		"laneless":  `DELETE FROM @_readback_lanes`,
		"rewritten": `VACUUM FULL @`,
	} {
		t.Run(name, func(t *testing.T) {
			l := sealedLedger(t, url, name)
			closesBySeals(l, 4, -5, 5, 3, 4000)
			seals := l.ask(conn, `SELECT relname::text FROM pg_class WHERE relname LIKE '@\_seals\_%' AND relkind = 'r'`)
			_, err := conn.Exec(t.Context(), strings.NewReplacer("SEALS", seals, "@", name).Replace(mishap))
			must(t, err)
			for range 2 { // What the lanes have lost costs a close that reads every row, and no more.
				l.amend(5, 6)
				must(t, l.check(), l.close(), l.check())
			}
			closesBySeals(l, 100, -101)
		})
	}
}

func TestAChangeOfALongPeriodThatIsAlteredAfterItsLaneStopsTheSink(t *testing.T) {
	t.Parallel()
	url := outside.StartPostgres(t).URL
	l, conn := sealedLedger(t, url, "long"), connect(t, url)
	var changes []int
	for i := range 600 { // The close sums up to ten times what makes this ledger large.
		changes = append(changes, 3000+i)
	}
	l.amend(changes...)
	must(t, l.check())
	l.tamper(conn, `UPDATE @_changes SET before_amount = 1 WHERE id = 100003300`)
	must(t, l.close())
	for range 2 {
		if err := l.check(); !strings.Contains(fmt.Sprint(err), "does not have the changes with which") || l.ask(conn, billSQL, l.end()) != "" {
			t.Fatalf("the check gave %v, and the bill is %q", err, l.ask(conn, billSQL, l.end()))
		}
	}
	l.tamper(conn, `UPDATE @_changes SET before_amount = NULL WHERE id = 100003300`)
	must(t, l.check())
	if bill, left := l.ask(conn, billSQL, l.end()), l.ask(conn, `SELECT count(*)::text FROM @_state_sums WHERE name = '@.unsummed'`); !strings.HasPrefix(bill, "600 ") || left != "0" {
		t.Errorf("with the damage undone the bill is %q, and %s periods are left to check", bill, left)
	}
}
