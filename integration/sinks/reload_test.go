//go:build integration

package sinks

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/lab/chance"
	"github.com/rangefeed/rangefeed/internal/lab/kvtest"
)

// A rule is a table's settings, with what they give for an amount.
type rule struct {
	text     string
	takes    func(amount int) bool
	hasPhone bool
}

var (
	noRules    = rule{"", func(int) bool { return true }, true}
	smallOnly  = rule{`where: 'value.amount < 70', `, func(n int) bool { return n < 70 }, true}
	largeOmits = rule{`where: 'value.amount >= 30', omit: [value.phone], `, func(n int) bool { return n >= 30 }, false}
)

// A reloadTrial has a sink of invoices and pings, under prefixes of its own.
type reloadTrial struct {
	lab
	t     *testing.T
	name  string
	rows  int
	flags []string
	file  string
}

func newReloadTrial(t *testing.T, l lab, name string, rows int, flags ...string) *reloadTrial {
	r := &reloadTrial{l, t, name, rows, append(flags, "--name", name, maskKey), tablesFile(t, "")}
	var pairs []string
	for id := range rows {
		pairs = append(pairs, r.key(id), invoiceOf(id%100))
	}
	for some := range slices.Chunk(pairs, 10_000) {
		l.commit(t, some...)
	}
	return r
}

func (r *reloadTrial) key(id int) string { return fmt.Sprint(r.name, "/invoice/", id) }

func invoiceOf(amount int) string { return fmt.Sprintf(`{"amount":%d,"phone":"555"}`, amount) }

func (r *reloadTrial) declare(with rule) {
	must(r.t, os.WriteFile(r.file, fmt.Appendf(nil, `tables: {%[1]s_invoices: {pattern: "%[1]s/invoice/{id}", %scolumns: {amount: bigint}}, %[1]s_pings: {prefix: %[1]s/ping/}}`, r.name, with.text), 0o600))
}

func (r *reloadTrial) sink(flags ...string) process {
	return r.start(r.t, slices.Concat(r.flags, []string{"--tables", r.file}, flags)...)
}

func (r *reloadTrial) order(code int, verb string, flags ...string) string {
	r.t.Helper()
	return r.run(r.t, code, append([]string{verb, r.name, r.name + "_invoices"}, flags...)...)
}

// take has a stopped sink take its orders, and read nothing. A ledger dates them then.
func (r *reloadTrial) take() {
	r.t.Helper()
	r.sink("--until=0").exits(0, "")
}

func (r *reloadTrial) lastOrder() client.SinkReload {
	found, err := r.feed.Sinks(r.t.Context(), r.name)
	must(r.t, err)
	return found.Sinks[0].Reloads[len(found.Sinks[0].Reloads)-1]
}

func (r *reloadTrial) awaitDone() {
	r.t.Helper()
	eventually(r.t, func() error {
		found, err := r.feed.Sinks(r.t.Context(), r.name)
		must(r.t, err)
		return r.doneBy(len(found.Sinks[0].Partitions))
	})
}

func (r *reloadTrial) doneBy(partitions int) error {
	if o := r.lastOrder(); len(o.FinishedBy) < partitions {
		time.Sleep(100 * time.Millisecond)
		return fmt.Errorf("the last order is not done: %+v", o)
	}
	return nil
}

// write amends, adds and deletes invoices until it is stopped. A few keys are far busier than the rest.
func (r *reloadTrial) write() (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var writer sync.WaitGroup
	random := chance.Stream(r.t, r.name)
	writer.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, err := kvtest.Commit(context.WithoutCancel(ctx), r.db, func(txn *txnkv.KVTxn) error {
				return errors.Join(txn.Set([]byte(r.name+"/ping/1"), []byte(`{}`)), txn.Delete([]byte(r.key(random.IntN(r.rows)))),
					txn.Set([]byte(r.key(random.IntN(10)*r.rows/10)), []byte(invoiceOf(random.IntN(100)))),
					txn.Set([]byte(r.key(random.IntN(r.rows+r.rows/10))), []byte(invoiceOf(random.IntN(100)))))
			})
			if err != nil && ctx.Err() == nil {
				r.t.Error(err)
			}
		}
	})
	stop = sync.OnceFunc(func() { cancel(); writer.Wait() })
	r.t.Cleanup(stop)
	return stop
}

// expected returns the values that a rule gives for the store's invoices at a time.
func (r *reloadTrial) expected(at client.Timestamp, with rule) map[string]string {
	feed, err := r.feed.Read(r.t.Context(), client.Options{From: &at, Until: &at, Snapshot: true, Keys: client.Keys{Prefix: []byte(r.name + "/invoice/")}})
	must(r.t, err)
	defer feed.Close()
	rows := map[string]string{}
	for row, err := range feed.Changes(r.t.Context()) {
		var value struct{ Amount int }
		if must(r.t, err, json.Unmarshal(row.Value, &value)); with.takes(value.Amount) && with.hasPhone {
			rows[string(row.Key)] = string(row.Value)
		} else if with.takes(value.Amount) {
			rows[string(row.Key)] = fmt.Sprintf(`{"amount":%d}`, value.Amount)
		}
	}
	return rows
}

func (r *reloadTrial) compare(what string, got, want map[string]string) {
	r.t.Helper()
	for _, key := range slices.Concat(slices.Collect(maps.Keys(got)), slices.Collect(maps.Keys(want))) {
		if got[key] != want[key] {
			r.t.Fatalf("%s has %q for %s, want %q; it has %d rows, want %d", what, got[key], key, want[key], len(got), len(want))
		}
	}
}

func (p process) kill() {
	_ = p.Process.Kill()
	_ = p.Wait()
}

// A reloadedDatabase is a trial in PostgreSQL. In its queries, @ stands for the sink's name.
type reloadedDatabase struct {
	*reloadTrial
	conn *pgx.Conn
}

func (d reloadedDatabase) exec(statements string) {
	d.t.Helper()
	_, err := d.conn.Exec(d.t.Context(), strings.ReplaceAll(statements, "@", d.name))
	must(d.t, err)
}

func (d reloadedDatabase) ask(query string, args ...any) (answer string, err error) {
	err = d.conn.QueryRow(d.t.Context(), strings.ReplaceAll(query, "@", d.name), args...).Scan(&answer)
	return answer, err
}

func (d reloadedDatabase) await(condition string, args ...any) {
	d.t.Helper()
	eventually(d.t, func() error {
		_, err := d.ask(`SELECT '' WHERE (`+condition+`)`, args...)
		if err != nil {
			return fmt.Errorf("%s: %w", condition, err)
		}
		return nil
	})
}

func (d reloadedDatabase) awaitClose() {
	d.t.Helper()
	d.await(`SELECT max(until_ts) >= $1 FROM @_closed_periods`, int64(d.now(d.t)))
}

func (d reloadedDatabase) read(source string, args ...any) map[string]string {
	d.t.Helper()
	all := map[string]string{}
	var key, value string
	// The typed column stands in for its field, so that both are compared.
	rows, _ := d.conn.Query(d.t.Context(), strings.ReplaceAll(`SELECT key, concat('{"amount":', CASE WHEN amount = (value->'amount')::bigint THEN amount END, ',"phone":' || (value->'phone')::text, '}') FROM `+source, "@", d.name), args...)
	_, err := pgx.ForEachRow(rows, []any{&key, &value}, func() error { all[key] = value; return nil })
	must(d.t, err)
	return all
}

// checkPeriods compares each closed period's state with the store's under the rule of its time, and its bill with the difference between two states.
func (d reloadedDatabase) checkPeriods(ruleAt func(client.Timestamp) rule) {
	d.t.Helper()
	rows, _ := d.conn.Query(d.t.Context(), `SELECT period_end, until_ts FROM `+d.name+`_closed_periods ORDER BY 1`)
	periods, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		End   time.Time
		Until client.Timestamp
	}])
	must(d.t, err)
	for i, p := range periods {
		d.compare(fmt.Sprint("the state at ", p.End), d.read(`@_invoices_as_of($1)`, p.End), d.expected(p.Until, ruleAt(p.Until)))
		if i == 0 {
			continue
		}
		off, err := d.ask(`SELECT ((SELECT coalesce(sum(amount), 0) - coalesce(sum(before_amount), 0) FROM @_invoices_in_period($1))
			- (SELECT sum(amount) FROM @_invoices_as_of($1)) + (SELECT sum(amount) FROM @_invoices_as_of($2)))::text`, p.End, periods[i-1].End)
		if must(d.t, err); off != "0" {
			d.t.Fatalf("the bill at %s is off by %s", p.End, off)
		}
	}
}

func (d reloadedDatabase) switchedAt() (at client.Timestamp) {
	d.t.Helper()
	must(d.t, d.conn.QueryRow(d.t.Context(), `SELECT (progress->'reloads'->$1->>'at')::bigint FROM `+d.name+`_progress LIMIT 1`, d.name+"_invoices").Scan(&at))
	return at
}

func TestALedgerTakesNewRulesAmidALoadAndRepeatsThatOnceRestored(t *testing.T) {
	t.Parallel()
	l, server := startLab(t), outside.StartPostgres(t).URL
	admin := connect(t, server)
	manage := func(statements ...string) {
		for _, statement := range statements {
			eventually(t, func() error { _, err := admin.Exec(t.Context(), statement); return err }) // A killed sink's sessions linger.
		}
	}
	manage(`CREATE DATABASE live`)
	url := server[:strings.LastIndex(server, "/")] + "/live"
	d := reloadedDatabase{reloadTrial: newReloadTrial(t, l, "billing", 12_000, "postgres", "--url", url, "--history", "--period", "3s")}
	d.declare(smallOnly)
	stop := d.write()
	d.binary = outside.Earlier(t, "c8955f36")
	until := l.now(t).String()
	for _, p := range []process{d.sink("--partition=0/2", "--until", until), d.sink("--partition=1/2", "--until", until)} {
		p.exits(0, "")
	}
	d.binary = ""
	manage(`CREATE DATABASE backup TEMPLATE live`)
	d.conn = connect(t, url)
	old := d.sink("--partitions=2")
	d.awaitClose()

	d.declare(rule{text: `omit: [value.fone], `})
	if said := d.order(1, "reload", "--tables", d.file); !strings.Contains(said, "no row has value.fone") {
		t.Errorf("a misspelt rule gets %s", said)
	}
	d.declare(largeOmits)
	d.sink("--partition=0/2").exits(1, "first run `rangefeed sink reload")
	for range 2 {
		d.order(0, "reload", "--tables", d.file)
	}
	d.shows(t, []string{"show", "billing"}, "waiting for a restart with the rules [omit value.phone; where")
	old.kill()
	first := d.sink("--partition=0/2") // The other lags behind the change of the rules.
	d.await(`SELECT bool_or(progress ? 'sweeps') FROM @_progress`)
	first.kill()
	both := d.sink("--partitions=2")
	d.awaitDone()
	d.awaitClose()
	at := d.switchedAt()
	ruleAt := func(ts client.Timestamp) rule { return map[bool]rule{true: smallOnly, false: largeOmits}[ts <= at] }
	both.kill()
	stop()
	d.checkPeriods(ruleAt)
	const billed = `SELECT string_agg(concat(period_end, count, digest), ' ' ORDER BY period_end) FROM @_closed_periods WHERE period_end <= $1::text::timestamptz`
	last, err := d.ask(`SELECT to_char(max(period_end) AT TIME ZONE 'UTC', 'YYYY-MM-DD"T"HH24:MI:SS"Z"') FROM @_closed_periods`)
	given, givenErr := d.ask(billed, last)
	must(t, err, givenErr, d.conn.Close(t.Context()))

	// The restored database sweeps at other moments, and must come to the same history.
	manage(`DROP DATABASE live`, `ALTER DATABASE backup RENAME TO live`)
	d.conn = connect(t, url)
	d.declare(smallOnly)
	d.sink("--partition=0/2").exits(1, "must repeat that for its bills to be the same")
	d.declare(largeOmits)
	both = d.sink("--partitions=2")
	d.awaitClose()
	if again, err := d.ask(billed, last); again != given || d.switchedAt() != at {
		t.Fatalf("the restored database has closed %s (%v), where the lost one had %s", again, err, given)
	}
	for _, end := range []string{at.Time().Truncate(3 * time.Second).Add(3 * time.Second).UTC().Format(time.RFC3339), last} {
		l.run(t, 0, "verify", "billing", end, "--url", url, "--tables", d.file)
	}

	// The rules go again, and then the table is retired.
	stop = d.write()
	d.declare(noRules)
	d.order(0, "reload", "--tables", d.file)
	both.kill()
	d.sink("--partitions=2")
	d.awaitDone()
	d.awaitClose()
	later := d.switchedAt()
	d.checkPeriods(func(ts client.Timestamp) rule { return map[bool]rule{true: ruleAt(ts), false: noRules}[ts <= later] })
	for range 2 {
		d.order(0, "retire")
	}
	d.awaitDone()
	d.shows(t, []string{"show", "billing"}, "to retire it: done")
	d.order(1, "reload")
	d.awaitClose()
	stop()
	d.compare("the retired table", d.read(`@_invoices`), d.expected(d.switchedAt(), noRules))
	if _, err := d.ask(`SELECT count(*)::text FROM @_invoices_in_period((SELECT max(period_end) FROM @_closed_periods))`); !strings.Contains(fmt.Sprint(err), "was retired") {
		t.Errorf("a bill of the retired table gives %v", err)
	}
	for _, query := range []string{`@_invoices_in_period($1::text::timestamptz)`, `@_pings_in_period($1::text::timestamptz), @_verify((SELECT max(period_end) FROM @_closed_periods))`} {
		_, err := d.ask(`SELECT count(*)::text FROM `+query, last)
		must(t, err)
	}
}

func TestAReloadMendsADatabaseWhileItsChangesFlow(t *testing.T) {
	t.Parallel()
	l, url := startLab(t), outside.StartPostgres(t).URL
	const scattered = `UPDATE @_invoices SET amount = amount + 1 WHERE key LIKE '%7'; UPDATE @_invoices SET value = '{}' WHERE key LIKE '%0'; DELETE FROM @_invoices WHERE key LIKE '%3';
		INSERT INTO @_invoices VALUES ('@/invoice/1x', '{}', 1, now()), ('\xff', '{}', 1, now()), ('foreign', '{}', 1, now())`
	for name, c := range map[string]struct {
		history        bool
		damage, prefix string
	}{
		"ledger":  {true, scattered, ""},
		"emptied": {true, `TRUNCATE @_invoices`, ""},
		"plain":   {false, scattered, ""},
		"part":    {false, `UPDATE @_invoices SET value = '{}' WHERE key LIKE '@/invoice/1%7'; DELETE FROM @_invoices WHERE key LIKE '@/invoice/1%3' OR key = '@/invoice/1'`, "part/invoice/1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := reloadedDatabase{newReloadTrial(t, l, name, 6000, "postgres", "--url", url, fmt.Sprint("--history=", c.history), "--period", "3s"), connect(t, url)}
			d.declare(noRules)
			stop := d.write()
			d.sink("--until", l.now(t).Add(6*time.Second).String()).exits(0, "")
			d.exec(`SET rangefeed.writing = on;` + c.damage)
			for range 2 {
				d.order(0, "reload", "--prefix", c.prefix)
			}
			p := d.sink()
			d.await(`SELECT bool_or(progress ? 'sweeps') FROM @_progress`)
			p.kill()
			p = d.sink()
			d.awaitDone()
			d.order(0, "reload") // This one reaches a sink that runs.
			d.awaitDone()
			stop()
			d.awaitClose()
			p.kill()
			until := l.now(t)
			d.sink("--until", until.String()).exits(0, "")
			if d.compare("the table", d.read(`@_invoices`), d.expected(until, noRules)); c.history {
				d.checkPeriods(func(client.Timestamp) rule { return noRules })
				return
			}
			d.exec(`UPDATE @_invoices SET value = '{}' WHERE key LIKE '%17'`)
			d.sink("--until", l.now(t).String()).exits(1, "are not those that the sink wrote")
		})
	}
}

func TestRowsThatNewRulesBringInAndThatDoNotFitHoldTheirPeriodOpen(t *testing.T) {
	t.Parallel()
	l, url := startLab(t), outside.StartPostgres(t).URL
	d := reloadedDatabase{newReloadTrial(t, l, "late", 0, "postgres", "--url", url, "--history", "--period", "1s", "--dead-letter"), connect(t, url)}
	declare := func(where, amount string) {
		must(t, os.WriteFile(d.file, fmt.Appendf(nil, `tables: {late_invoices: {pattern: "late/invoice/{id}", key: bytes, where: %q, columns: {amount: %q}}}`, where, amount), 0o600))
	}
	sync := func(flags ...string) process {
		return d.sink(append(flags, "--until", l.now(t).Add(time.Second).String())...)
	}
	put := func(id string, amount any) {
		l.commit(t, "late/invoice/"+id, fmt.Sprintf(`{"amount":%v,"draft":%t}`, amount, id != "final"))
	}
	billed := func() string {
		sum, err := d.ask(`SELECT concat(sum(coalesce(amount, 0) - coalesce(before_amount, 0))::int, ' ', (SELECT count(*) FROM @_dead_letters)) FROM @_closed_periods, @_invoices_in_period(period_end)`)
		must(t, err)
		return sum
	}
	declare("!value.draft", "decimal(2,0)")
	put("final", 0)
	sync().exits(0, "")
	l.awaitNextSecond(t)
	put("final", 1)
	put("\xff", 20)
	sync().exits(0, "")

	declare("value.draft", "decimal(2,0)")
	d.order(0, "reload", "--tables", d.file)
	put("wide", 300) // The order has not tried these.
	put("bad", `"?"`)
	put("amended", 400)
	declare("!value.draft", "decimal(2,0)")
	sync().exits(0, "")
	declare("value.draft", "decimal(2,0)")
	d.take()
	put("amended", 50)
	sync().exits(0, "has been reloaded")
	if got := billed(); got != "1 3" {
		t.Fatalf("the bills and the letters come to %s", got)
	}
	put("bad", 6)
	declare("value.draft", "decimal(3,0)")
	sync("--discard", "late/invoice/bad").exits(0, "")
	if got := billed(); got != "376 0" {
		t.Fatalf("with the letters settled, the bills and the letters come to %s", got)
	}

	// A reload waits for the correction of a version that was discarded under the earlier rules, and no longer.
	for _, c := range []struct{ key, sound, where, want string }{{"bad", "7", "!value.draft", "1 0"}, {"final", "1", "value.draft", "377 0"}} {
		declare(c.where, "decimal(3,0)")
		d.order(0, "reload", "--tables", d.file)
		put(c.key, `"?"`)
		d.take() // Now, so that the rules change before the correction.
		uncorrected := l.now(t).String()
		d.sink("--until", uncorrected).exits(1, "has a dead letter from before them")
		put(c.key, c.sound)
		corrected := l.now(t).String()
		d.sink("--until=0", "--discard", "late/invoice/"+c.key).exits(0, "")
		d.sink("--until", uncorrected).exits(1, "cannot finish the reload")
		d.sink("--until", corrected).exits(0, "has been reloaded")
		if sync().exits(0, ""); billed() != c.want {
			t.Fatalf("with %s the bills and the letters come to %s, want %s", c.where, billed(), c.want)
		}
	}
}

func TestAReloadMendsASinkThatHasNoTablesFile(t *testing.T) {
	t.Parallel()
	l, url := startLab(t), outside.StartPostgres(t).URL
	d := reloadedDatabase{&reloadTrial{lab: l, t: t, name: "kv"}, connect(t, url)}
	sync := func() process {
		return l.catchUp(t, "postgres", "--url", url, "--table", "kv", "--prefix", "a/", "--prefix", "b/")
	}
	l.commit(t, "a/1", "1", "a/\xff", "\xff", "a/é", "text", "b/\x00", "2", "b/2", "3", "c/1", "4")
	sync().exits(0, "")
	const all = `SELECT string_agg(concat(key, value, value_bytes), ' ' ORDER BY key) FROM @`
	sound, err := d.ask(all)
	must(t, err)
	d.exec(`SET rangefeed.writing = on; UPDATE @ SET value = '0'; INSERT INTO @ (key, ts, committed_at) VALUES ('\x612ffe', 1, now()), ('b/3', 1, now())`)
	l.run(t, 0, "reload", "kv", "kv", "--prefix", "a/")
	sync().exits(1, "are not those that the sink wrote") // The damage under b/ must not pass for sound.
	for _, prefix := range []string{"c/", "b", ""} {
		l.run(t, 0, "reload", "kv", "kv", "--prefix", prefix)
	}
	sync().exits(0, "")
	sync().exits(0, "")
	if got, err := d.ask(all); got != sound {
		t.Errorf("the table has %q (%v), want %q", got, err, sound)
	}
}

func TestALedgerThatIsRestoredFromBeforeTwoChangesOfItsRulesRepeatsBoth(t *testing.T) {
	t.Parallel()
	l, server := startLab(t), outside.StartPostgres(t).URL
	admin, url := connect(t, server), server[:strings.LastIndex(server, "/")]+"/live"
	manage := func(statement string) {
		eventually(t, func() error { _, err := admin.Exec(t.Context(), statement); return err })
	}
	manage(`CREATE DATABASE live`)
	d := reloadedDatabase{reloadTrial: newReloadTrial(t, l, "twice", 100, "postgres", "--url", url, "--history", "--period", "1s", "--dead-letter")}
	sync := func(flags ...string) process {
		return d.sink(append(flags, "--until", l.now(t).Add(time.Second).String())...)
	}
	d.declare(noRules)
	sync().exits(0, "")
	manage(`CREATE DATABASE backup TEMPLATE live`)
	d.conn = connect(t, url)
	change := func(to rule) client.Timestamp {
		d.declare(to)
		d.order(0, "reload", "--tables", d.file)
		d.take()
		sync().exits(0, "has been reloaded")
		return d.switchedAt()
	}
	change(smallOnly)
	l.commit(t, d.key(7), `{"amount":7.5}`)
	l.commit(t, d.key(7), invoiceOf(8))
	sync("--discard", d.key(7)).exits(0, "")
	second := change(largeOmits)
	const billed = `SELECT string_agg(concat(period_end, count, digest), ' ' ORDER BY period_end) FROM @_closed_periods`
	given, err := d.ask(billed)
	must(t, err, d.conn.Close(t.Context()))

	manage(`DROP DATABASE live`)
	manage(`ALTER DATABASE backup RENAME TO live`)
	d.conn = connect(t, url)
	sync().exits(1, "needs a tables file with the rules [where value.amount < 70]").exits(1, "first start it with those and no --until")
	d.declare(smallOnly)
	sync().exits(1, "--until "+second.String()) // It would bill the later periods by these rules.
	d.sink("--until", second.String()).exits(0, "has been reloaded")
	d.declare(largeOmits)
	sync().exits(0, "has been reloaded")
	if again, err := d.ask(billed); !strings.HasPrefix(again, given) {
		t.Errorf("the restored database has closed %s (%v), where the lost one had %s", again, err, given)
	}
}
