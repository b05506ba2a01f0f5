//go:build integration

package sinks

import (
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
)

// This file works out a ledger's answers from a record of the writes. It takes nothing from the sink but the
// time of each order, and the time from which it has a table. orders_storm_test.go takes the steps.

// A write is one version of a key. A negative amount is a delete.
type write struct {
	ts            client.Timestamp
	table, key    string
	amount, miles int
}

// An entry is one key's part in an answer.
type entry struct {
	Rows, Amount, Phones, Miles int
}

type answer map[string]entry

func (a answer) minus(b answer) answer {
	d := maps.Clone(a)
	for key, e := range b {
		d[key] = entry{d[key].Rows - e.Rows, d[key].Amount - e.Amount, d[key].Phones - e.Phones, d[key].Miles - e.Miles}
	}
	maps.DeleteFunc(d, func(_ string, e entry) bool { return e == entry{} })
	return d
}

// stateAt leaves out the miles unless the ledger has that column.
func (s *storm) stateAt(table string, at client.Timestamp, orders []client.SinkReload) answer {
	rules := noRules
	for _, o := range orders {
		if o.Table == table && o.Rules != nil && o.At != 0 && o.At < at {
			rules = s.rulesNamed[*o.Rules]
		}
	}
	state := answer{}
	for _, w := range s.writes {
		if w.table != table || w.ts > at {
			continue
		}
		if delete(state, w.key); w.amount >= 0 && rules.takes(w.amount) {
			state[w.key] = entry{1, w.amount, map[bool]int{true: 1}[rules.hasPhone], map[bool]int{true: w.miles}[s.file.fee != ""]}
		}
	}
	return state
}

// askFor returns a state, or with prefixes "" and "before_" a bill, in which each previous value counts against the new one.
func (s *storm) askFor(conn *pgx.Conn, source string, end time.Time, prefixes ...string) (answer, error) {
	var sides []string
	for i, p := range prefixes {
		fee := "0"
		if s.file.fee != "" {
			fee = "c." + p + "fee"
		}
		sides = append(sides, fmt.Sprintf(`(%d, c.%samount, c.%s->>'phone', %s)`, 1-2*i, p, []string{"value", "before"}[i], fee))
	}
	var args []any
	if !end.IsZero() {
		args = append(args, end)
	}
	rows, _ := conn.Query(s.Context(), `SELECT key, sum(sign), sum(sign * e.amount)::bigint, sum(sign * (phone IS NOT NULL)::int), sum(sign * e.fee)::bigint
		FROM `+source+` c, LATERAL (VALUES `+strings.Join(sides, ", ")+`) e (sign, amount, phone, fee) WHERE e.amount IS NOT NULL GROUP BY key`, args...)
	got := answer{}
	var key string
	var e entry
	_, err := pgx.ForEachRow(rows, []any{&key, &e.Rows, &e.Amount, &e.Phones, &e.Miles}, func() error { got[key] = e; return nil })
	return got.minus(nil), err
}

// check asks for the bill and the state of each closed period that it has not seen in this database. With complete, every answer must
// be there, from the time at which this database has loaded the table. Otherwise an error will do too.
func (s *storm) check(complete bool) {
	s.Helper()
	conn := connect(s.T, s.url())
	defer conn.Close(s.Context())
	rows, _ := conn.Query(s.Context(), `SELECT period_end, from_ts, until_ts FROM `+s.name+`_closed_periods WHERE until_ts > $1 ORDER BY 1`, int64(s.checked))
	periods, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		End         time.Time
		From, Until client.Timestamp
	}])
	must(s, err)
	orders := s.datedOrders() // After the periods, none of which closes before the cluster has an order's time.
	for table := range s.file.rules {
		var since client.Timestamp
		must(s, conn.QueryRow(s.Context(), `SELECT max(coalesce((progress->'since'->>$1)::bigint, 1::bigint << 62)) FROM `+s.name+`_progress`, table).Scan(&since))
		retired := ^client.Timestamp(0)
		for _, o := range orders {
			if o.Table == table && o.Retire {
				retired = o.At
			}
		}
		for _, p := range periods {
			state := s.stateAt(table, p.Until, orders)
			compare := func(function string, due bool, want answer, prefixes ...string) {
				question := fmt.Sprintf("%s_%s(%s)", table, function, p.End.UTC().Format(time.RFC3339))
				got, err := s.askFor(conn, table+"_"+function+"($1)", p.End, prefixes...)
				given, wasGiven := s.given[question]
				for key, e := range got { // The column may have come since.
					if was := given[key]; wasGiven && was.Miles == 0 {
						was.Miles = e.Miles
						given[key] = was
					}
				}
				switch {
				case err != nil && complete && due && (wasGiven || p.Until <= retired):
					s.Fatalf("%s fails: %v", question, err)
				case err != nil:
				case wasGiven && !maps.Equal(got, given):
					s.Fatalf("%s was %v, and is %v", question, given, got)
				case !maps.Equal(got, want) || p.Until > retired:
					s.Fatalf("%s is off by %v, with the orders %+v", question, got.minus(want), orders)
				default:
					s.given[question] = got
				}
			}
			compare("as_of", since < p.Until, state, "")
			compare("in_period", since <= p.From, state.minus(s.stateAt(table, p.From, orders)), "", "before_")
		}
		if complete && len(periods) > 0 && retired < periods[len(periods)-1].Until {
			if got, err := s.askFor(conn, table, time.Time{}, ""); !maps.Equal(got, s.stateAt(table, retired, orders)) {
				s.Fatalf("the retired table %s has %v (%v), and the store had %v", table, got, err, s.stateAt(table, retired, orders))
			}
		}
	}
	if complete && len(periods) > 0 {
		s.checked = periods[len(periods)-1].Until
		end := periods[s.random.IntN(len(periods))].End
		s.run(s, 0, "verify", s.name, end.UTC().Format(time.RFC3339), "--url", s.url(), "--tables", s.file.write(s))
	}
}

// datedOrders returns those that this ledger was given. None may lie before a start that has had its file.
func (s *storm) datedOrders() (dated []client.SinkReload) {
	all, err := s.feed.SinkReloads(s.Context(), client.SinkReport{Name: s.name}, nil)
	must(s, err)
	for _, o := range all {
		earliest, own := s.orders[o.Ordered]
		if own && o.At != 0 {
			if dated = append(dated, o); o.At < earliest {
				s.Fatalf("the order %+v has an effect before %s, when it could first be taken", o, earliest)
			}
		}
	}
	return dated
}
