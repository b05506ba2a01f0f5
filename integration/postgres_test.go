//go:build integration

package integration

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/postgres"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

type postgresSystem struct{ *outside.Postgres }

func startPostgres(t testing.TB) postgresSystem { return postgresSystem{outside.StartPostgres(t)} }

func (p postgresSystem) flags(name string) []string {
	return []string{"postgres", "--url", p.URL + "?max_stack_depth=100kB", "--table", name, "--history", "--period", "2s"}
}

func (p postgresSystem) destination(t testing.TB, name string) sink.Destination {
	d, err := postgres.New(postgres.Config{URL: p.URL, Name: name, Tables: oneTable(t, name, "text"), History: true, Period: 2 * time.Second})
	must(t, err)
	return d
}

func oneTable(t testing.TB, name, value string) *tables.Set {
	set, err := tables.Parse(fmt.Appendf(nil, `tables: {%s: {prefix: "", value: %s}}`, name, value))
	must(t, err)
	return set
}

// unfit is JSON that is too deep for the stack which flags allows the server.
func (postgresSystem) unfit() []byte {
	return []byte(strings.Repeat("[", 9000) + strings.Repeat("]", 9000))
}

func (p postgresSystem) connect(t testing.TB) *pgx.Conn {
	conn, err := pgx.Connect(t.Context(), p.URL)
	must(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

func (p postgresSystem) read(t testing.TB, name string) contents {
	conn := p.connect(t)
	return contents{tableRows(t, conn, name), new(historySum(t, conn, name, 0, 1<<63-1))}
}

func (p postgresSystem) deadLetters(t testing.TB, name, _ string) []string {
	rows, _ := p.connect(t).Query(t.Context(), `SELECT DISTINCT key FROM `+name+`_dead_letters ORDER BY key`)
	keys, err := pgx.CollectRows(rows, pgx.RowTo[string])
	must(t, err)
	return keys
}

// storedKey reads a key as the guide says: in hexadecimal if it begins with \x.
func storedKey(t testing.TB, text []byte) []byte {
	digits, marked := bytes.CutPrefix(text, []byte(`\x`))
	if !marked {
		return text
	}
	key, err := hex.DecodeString(string(digits))
	must(t, err)
	if utf8.Valid(key) && !bytes.Contains(key, []byte{0}) && !bytes.HasPrefix(key, []byte(`\x`)) {
		t.Fatalf("the key %q is text, but is stored as %s", key, text)
	}
	return key
}

func tableRows(t testing.TB, conn *pgx.Conn, table string) map[string]string {
	var key, value []byte
	found := map[string]string{}
	rows, _ := conn.Query(t.Context(), `SELECT key, value FROM `+table)
	_, err := pgx.ForEachRow(rows, []any{&key, &value}, func() error {
		k := string(storedKey(t, key))
		if _, twice := found[k]; twice {
			return fmt.Errorf("the key %q has two rows", k)
		}
		found[k] = string(value)
		return nil
	})
	must(t, err)
	return found
}

func historySum(t testing.TB, conn *pgx.Conn, table string, from, until int64) (sum client.Sum) {
	var ts int64
	var key, value []byte
	rows, _ := conn.Query(t.Context(), `SELECT ts, key, value FROM `+table+`_changes WHERE ts > $1 AND ts <= $2`, from, until)
	_, err := pgx.ForEachRow(rows, []any{&ts, &key, &value}, func() error {
		sum = sum.Plus(client.Change{TS: client.Timestamp(ts), Key: storedKey(t, key), Value: value, Delete: value == nil}.Sum())
		return nil
	})
	must(t, err)
	return sum
}

func TestPostgresNamesTheKeyOfWhateverItRefuses(t *testing.T) {
	t.Parallel()
	p := startPostgres(t)
	d, err := postgres.New(postgres.Config{URL: p.URL, Name: "loads", Tables: oneTable(t, "loads", "json")})
	must(t, err)
	takeOver(t, d, "creator")
	_, err = p.connect(t).Exec(t.Context(), `ALTER TABLE loads ADD CHECK (value->>'price' <> '-1')`)
	must(t, err)
	var incompressible strings.Builder
	for incompressible.Len() < 4000 {
		incompressible.WriteString(rand.Text())
	}
	for name, unfit := range map[string][]client.Change{
		"not JSON":                {put(10, "bad", `{"price":`)},
		"empty":                   {put(10, "bad", ``)},
		"replaced in the chunk":   {put(10, "bad", `{`), put(11, "bad", `{}`)},
		"JSON that jsonb refuses": {put(10, "bad", `"\u0000"`)},
		"the user's constraint":   {put(10, "bad", `{"price":-1}`)},
		"a key too long to index": {put(10, incompressible.String(), `{}`)},
	} {
		changes := append(append([]client.Change{put(5, "a", `1`), put(5, "b", `2`)}, unfit...), put(12, "c", `3`))
		refused, ok := errors.AsType[*sink.RefusedError](takeOver(t, d, name).apply(20, changes...))
		if !ok || string(refused.Key) != string(unfit[0].Key) {
			t.Errorf("%s: got %v", name, refused)
		}
	}
	sameRows(t, tableRows(t, p.connect(t), "loads"), nil)

	h := takeOver(t, p.destination(t, "texts"), "only")
	must(t, h.apply(10, client.Change{TS: 10, Key: []byte("empty")}))
	sameRows(t, p.read(t, "texts").rows, map[string]string{"empty": ""})
}

func TestPostgresClosesPeriods(t *testing.T) {
	t.Parallel()
	const period = 2 * time.Second
	p, l := startPostgres(t), startLab(t)
	conn := p.connect(t)
	w := l.startWorkload(t, "billing")
	from := l.now(t)
	partition := func(i int) *process {
		return l.startSink(t, p, "billing", "--from", from.String(), "--snapshot", "--partition", fmt.Sprintf("%d/2", i))
	}
	closed := func() (n int) {
		_ = conn.QueryRow(t.Context(), `SELECT count(*) FROM billing_closed_periods`).Scan(&n) // Zero until the table exists.
		return n
	}

	first := partition(0)
	l.waitForAck(t, "billing.0", l.now(t).Add(3*period), first)
	if n := closed(); n != 0 {
		t.Fatalf("%d periods were closed while a partition had not even started", n)
	}
	second := partition(1)
	eventually(t, "periods are closed", func() error { return atLeast(closed(), 4) })
	second.kill()
	first.kill()
	first, second = partition(0), partition(1)
	before := closed()
	eventually(t, "more are closed", func() error { return atLeast(closed(), before+2) })
	w.stop()
	before = closed()
	eventually(t, "empty ones are closed", func() error { return atLeast(closed(), before+3) })

	type row struct {
		Start, End         time.Time
		From, Until, Count int64
		Digest             string
	}
	rows, _ := conn.Query(t.Context(), `SELECT period_start, period_end, from_ts, until_ts, count, digest FROM billing_closed_periods ORDER BY 1`)
	periods, err := pgx.CollectRows(rows, pgx.RowToStructByPos[row])
	must(t, err)
	next := from.Time().Truncate(period).Add(period)
	for _, r := range periods {
		if !r.Start.Equal(next) || r.End.Sub(r.Start) != period || r.From != r.Start.UnixMilli()<<18-1 || r.Until != r.End.UnixMilli()<<18-1 {
			t.Fatalf("period %+v does not have the exact bounds of the one from %s", r, next)
		}
		if sum := historySum(t, conn, "billing", r.From, r.Until); int64(sum.Count) != r.Count || sink.Hex(sum.Digest) != r.Digest {
			t.Fatalf("period %+v, but the table has %+v", r, sum)
		}
		next = r.End
	}
	if periods[0].Count == 0 {
		t.Error("the first period is empty, so the sums prove little")
	}

	// A period whose sums are wrong must stay open, and loudly so.
	spoiled := l.now(t).Time().Truncate(period).Add(3 * period)
	_, err = conn.Exec(t.Context(), `INSERT INTO billing_period_sums VALUES ('billing', $1, 1, 0, 1, 0)`, spoiled)
	must(t, err)
	first.expectExit(t, 1, "the stores count")
	second.kill()
	var lastEnd time.Time
	must(t, conn.QueryRow(t.Context(), `SELECT max(period_end) FROM billing_closed_periods`).Scan(&lastEnd))
	if !lastEnd.Equal(spoiled) {
		t.Errorf("periods are closed up to %s, want %s", lastEnd, spoiled)
	}
}

// auditor stands in for the stores, with history that begins at its horizon.
type auditor struct {
	sink.Feed
	changes       []client.Change
	horizon, hold client.Timestamp
}

func (a *auditor) Ack(_ context.Context, _ string, ts client.Timestamp) error {
	a.hold = max(a.hold, ts)
	return nil
}

func (a *auditor) Consumer(context.Context, string) (client.Consumer, error) {
	return client.Consumer{TS: a.hold, HoldLeft: 72 * time.Hour}, nil
}

func (*auditor) AcceptedLosses(context.Context, client.Timestamp, client.Timestamp, client.Keys) ([]client.Loss, error) {
	return nil, nil
}

func (a *auditor) Audit(_ context.Context, from, until client.Timestamp, _ client.Keys) (sum client.Sum, _ error) {
	if from < a.horizon {
		return sum, &client.ResumeTooOldError{Horizon: a.horizon}
	}
	for _, c := range a.changes {
		if from < c.TS && c.TS <= until {
			sum = sum.Plus(c.Sum())
		}
	}
	return sum, nil
}

func TestPostgresClosesAnHourAtItsLastTimestampAndNoSooner(t *testing.T) {
	t.Parallel()
	p := startPostgres(t)
	d, err := postgres.New(postgres.Config{URL: p.URL, Name: "hours", Tables: oneTable(t, "hours", "json"), Period: time.Hour})
	must(t, err)
	before := func(hour int) client.Timestamp {
		return client.LastBefore(time.Date(2027, 1, 1, hour, 0, 0, 0, time.UTC))
	}
	h, stores, conn := takeOver(t, d, "only"), &auditor{}, p.connect(t)
	h.progress.Start, h.setAside = before(4), true
	cfg := sink.Config{Name: "byhand", Keys: client.Keys{Partition: client.Partition{Of: 1}}, Log: slog.New(slog.DiscardHandler)}
	step := func(checkpoint, hold client.Timestamp, want string, changes ...client.Change) {
		t.Helper()
		stores.changes = append(stores.changes, changes...)
		must(t, h.apply(checkpoint, changes...), d.Follow(t.Context(), stores, cfg, checkpoint), d.Follow(t.Context(), stores, cfg, checkpoint))
		var got string
		must(t, conn.QueryRow(t.Context(), `
			SELECT coalesce(string_agg(format('%sh:%s/%s', extract(hour FROM period_start AT TIME ZONE 'UTC'), refused, count), ' ' ORDER BY period_start), '')
			FROM hours_closed_periods`).Scan(&got))
		if got != want || stores.hold != hold {
			t.Fatalf("closed (refused/count) %q and holding %s; want %q and %s", got, stores.hold, want, hold)
		}
	}
	step(before(5)-1, before(5)-1, "", put(before(4)+1, "a", `1`)) // The hold follows what has been audited.
	step(before(5), before(5), "4h:0/2", put(before(5), "a", `2`))
	step(before(7)+1, before(7), "4h:0/2 5h:1/2 6h:0/0", put(before(5)+1, "a", `{`), del(before(6), "b"), put(before(7)+1, "a", `3`))
	stores.horizon = before(7) + 5 // Seven o'clock can no longer be audited.
	must(t, h.apply(before(9)))
	if err := d.Follow(t.Context(), stores, cfg, before(9)); !errors.As(err, new(*sink.SkippedError)) || !strings.Contains(err.Error(), "T07:00:00Z to 2027-01-01T08:00:00Z") {
		t.Fatalf("an hour is skipped, with %v", err)
	}
	step(before(9), before(9), "4h:0/2 5h:1/2 6h:0/0 8h:0/0")

	// A sink that begins within an hour moves its hold up as the first whole one begins, or that would have to last for two.
	d, err = postgres.New(postgres.Config{URL: p.URL, Name: "late", Tables: oneTable(t, "late", "json"), Period: time.Hour})
	must(t, err)
	h, stores = takeOver(t, d, "only"), &auditor{}
	h.progress.Start = before(4) + 1
	for _, checkpoint := range []client.Timestamp{before(4) + 2, before(5) + 1} {
		must(t, h.apply(checkpoint), d.Follow(t.Context(), stores, cfg, checkpoint))
	}
	if stores.hold != before(5) {
		t.Errorf("in the first whole hour it holds %s, want %s", stores.hold, before(5))
	}
}

// The sink runs all day, and the horizon follows its hold.
func TestPostgresAuditsADayInPiecesAsItPasses(t *testing.T) {
	t.Parallel()
	p := startPostgres(t)
	d, err := postgres.New(postgres.Config{URL: p.URL, Name: "days", Tables: oneTable(t, "days", "json"), Period: 24 * time.Hour})
	must(t, err)
	before := func(hour int) client.Timestamp {
		return client.LastBefore(time.Date(2027, 1, 1, hour, 0, 0, 0, time.UTC))
	}
	h, stores := takeOver(t, d, "only"), &auditor{}
	h.progress.Start = before(0)
	cfg := sink.Config{Name: "byhand", Keys: client.Keys{Partition: client.Partition{Of: 1}}, Log: slog.New(slog.DiscardHandler)}
	for hour := 4; hour <= 24; hour += 4 {
		stores.changes = append(stores.changes, put(before(hour), "a", `1`))
		must(t, h.apply(before(hour), stores.changes[len(stores.changes)-1]), d.Follow(t.Context(), stores, cfg, before(hour)))
		if stores.horizon = stores.hold; stores.hold != before(hour) {
			t.Fatalf("after %d hours it holds %s, want %s", hour, stores.hold, before(hour))
		}
	}
	var count int
	if must(t, p.connect(t).QueryRow(t.Context(), `SELECT count FROM days_closed_periods`).Scan(&count)); count != len(stores.changes) {
		t.Errorf("the day was closed with %d changes, want %d", count, len(stores.changes))
	}
}

func TestPostgresShowsOnlyWholeTransactions(t *testing.T) {
	t.Parallel()
	p, l := startPostgres(t), startLab(t)
	conn := p.connect(t)
	s := l.startSink(t, p, "whole", "--from", l.now(t).String())
	l.waitForAck(t, "whole", l.now(t), s)
	const keys = 50_000 // More than two chunks.
	done := make(chan error, 1)
	go func() { done <- l.commit(t.Context(), numbered("whole/", 0, keys, 20)) }()
	for n, deadline := 0, time.Now().Add(patience); n != keys; {
		must(t, conn.QueryRow(t.Context(), `SELECT count(*) FROM whole`).Scan(&n))
		if n != 0 && n != keys || time.Now().After(deadline) {
			t.Fatalf("the table shows %d of the transaction's %d keys", n, keys)
		}
	}
	must(t, <-done)
}

func atLeast(n, want int) error {
	if n < want {
		return fmt.Errorf("%d of %d", n, want)
	}
	return nil
}
