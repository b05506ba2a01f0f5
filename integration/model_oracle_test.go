//go:build integration

package integration

import (
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// forbiddenAmount and all above it break the constraint that the user may put on the invoices.
const forbiddenAmount = 10_000

// A modelVersion is what the writer knows of a commit.
type modelVersion struct {
	ts     client.Timestamp
	key    string
	amount string // Empty for a delete.
	// unwanted says that a sink was once run with an order that covers it, while it did not fit.
	unwanted bool
	// barred says that it breaks a constraint which has been there ever since its commit.
	barred bool
}

// A modelRow has the typed columns of a key, as text. A null is left out.
type modelRow map[string]string

// wrongID is the name under which a row has its id, if that is null or not its key's. A row that is right has no such column.
const wrongID = "wrong id"

// A modelRun is one start of a partition, with the further columns of its file.
type modelRun struct {
	part  int
	began time.Time
	fees  []string
}

// A modelAnswer is what a reader has been told of one table.
type modelAnswer struct {
	table string
	at    client.Timestamp
	of    client.Partition // The keys that it covers. The zero value is all.
	// A state has rows, and an account of the time since from has changes. The other is nil.
	rows    map[string]modelRow
	from    client.Timestamp
	changes []modelChange
}

type modelChange struct {
	ts          client.Timestamp
	key, amount string
	wrongID     string
}

func (s *story) tableOf(key string) string {
	switch {
	case strings.HasPrefix(key, "note/"):
		return "notes"
	case strings.Contains(key, "/line/"):
		return s.lines
	}
	return "invoices"
}

// reads reports whether a key lies under the prefix of some table.
func (s *story) reads(key string) bool {
	return slices.ContainsFunc(s.tables, func(table string) bool { return (table == "notes") == (s.tableOf(key) == "notes") })
}

// fits is the oracle's own verdict, under the present file and constraint.
func (s *story) fits(v *modelVersion) bool {
	amount, isNumber := new(big.Rat).SetString(v.amount)
	switch table := s.tableOf(v.key); {
	case !slices.Contains(s.tables, table) || v.key == "invoice/04" || v.key == longKey && !s.wide:
		return false
	case v.amount == "":
		return true
	default:
		return isNumber && (s.wide || amount.IsInt()) && (!s.constrained || !s.breaksConstraint(v))
	}
}

func (s *story) breaksConstraint(v *modelVersion) bool {
	amount, isNumber := new(big.Rat).SetString(v.amount)
	return isNumber && s.tableOf(v.key) == "invoices" && amount.Cmp(big.NewRat(forbiddenAmount, 1)) >= 0
}

func (s *story) latest(key string, at client.Timestamp) *modelVersion {
	for _, v := range slices.Backward(s.versions) {
		if v.key == key && v.ts <= at {
			return v
		}
	}
	return nil
}

// noteDiscards comes before each run, which may give up what its flags cover.
func (s *story) noteDiscards() {
	for order := range slices.Chunk(s.discards, 2) {
		for _, v := range s.versions {
			covered := order[1] == s.name+"/"+v.key || order[0] == "--discard-until" && v.ts.String() <= order[1] // Both have as many digits.
			v.unwanted = v.unwanted || covered && !s.fits(v) || order[1] == s.name+"/"+v.key+"@"+v.ts.String()
		}
	}
}

func (s *story) unwantedIn(from, until client.Timestamp) (count int) {
	for _, v := range s.versions {
		if v.unwanted && from < v.ts && v.ts <= until {
			count++
		}
	}
	return count
}

// exact spells equal numbers alike.
func exact(amount string) string {
	if n, ok := new(big.Rat).SetString(amount); ok {
		return n.FloatString(3)
	}
	return amount
}

// judge holds answers to the writer's record, and to what the same questions got before.
func (s *story) judge(answers []modelAnswer) {
	for _, a := range answers {
		question, told := fmt.Sprintf("%s of partition %v at %s", a.table, a.of, a.at), map[string]string{}
		if a.rows != nil {
			s.judgeState(a, nil)
			for key, row := range a.rows {
				told[key] = exact(row["amount"])
			}
		} else {
			question += " since " + a.from.String()
			s.judgeChanges(a)
			for _, c := range a.changes {
				told[c.key+"@"+c.ts.String()] = exact(c.amount)
			}
		}
		if before, asked := s.given[question]; asked && before != fmt.Sprint(told) {
			s.Fatalf("%s was %s, and is now %v", question, before, told)
		}
		s.given[question] = fmt.Sprint(told)
	}
}

// judgeState wants the latest version of each key that is no letter, though it may pass over those that were to be discarded.
func (s *story) judgeState(a modelAnswer, letters []string) {
	var columns []string
	for key, row := range a.rows {
		if !slices.Contains(s.allKeys(), key) || s.tableOf(key) != a.table {
			s.Fatalf("%s at %s has the key %s", a.table, a.at, key)
		}
		if slices.Contains(letters, key) {
			continue
		}
		if id, wrong := row[wrongID]; wrong {
			s.Fatalf("%s at %s has the id %s for %s", a.table, a.at, id, key)
		}
		has := slices.Sorted(maps.Keys(row))
		if columns != nil && !slices.Equal(columns, has) {
			s.Fatalf("%s at %s has a column in only some rows: %v", a.table, a.at, a.rows)
		}
		columns = has
		for _, cell := range row {
			if exact(cell) != exact(row["amount"]) { // All have one source.
				s.Fatalf("%s at %s has the row %v for %s", a.table, a.at, row, key)
			}
		}
	}
	for _, key := range s.allKeys() {
		if s.tableOf(key) != a.table || slices.Contains(letters, key) || a.of.Of > 1 && !a.of.Contains([]byte(s.name+"/"+key)) {
			continue
		}
		var allowed []string
		v := s.latest(key, a.at)
		for ; v != nil && v.unwanted; v = s.latest(key, v.ts-1) {
			allowed = append(allowed, exact(v.amount))
			if loaded, known := s.loadedBy[a.table]; !known || v.ts <= loaded { // A snapshot's row has no version before it.
				allowed = append(allowed, "")
			}
		}
		if v == nil {
			v = &modelVersion{}
		}
		allowed = append(allowed, exact(v.amount))
		if row, present := a.rows[key]; !slices.Contains(allowed, exact(row["amount"])) || present && row["amount"] == "" {
			s.Fatalf("%s at %s has %v (present: %t) for %s, want an amount among %q", a.table, a.at, row, present, key, allowed)
		}
	}
}

// judgeColumns wants an answer to have all the columns of the run that vouched for it, at a time by the machine's clock.
func (s *story) judgeColumns(a modelAnswer, vouched time.Time) {
	var fees []string
	for _, run := range s.runs {
		if run.part == int(a.of.Index) && run.began.Before(vouched) {
			fees = run.fees
		}
	}
	for key, row := range a.rows {
		if slices.ContainsFunc(fees, func(fee string) bool { return row[fee] == "" }) {
			s.Fatalf("%s at %s has the row %v for %s, though the sink that vouched for it had the columns %v", a.table, a.at, row, key, fees)
		}
	}
}

// judgeChanges wants each version once. It can do without those that were to be discarded, and the delete of a key that has no row.
func (s *story) judgeChanges(a modelAnswer) {
	// The delete of a key that fitted no table may be kept by the one whose prefix it has, where it changes nothing.
	left := slices.DeleteFunc(slices.Clone(a.changes), func(c modelChange) bool { return c.amount == "" && s.tableOf(c.key) != a.table })
	for _, v := range s.versions {
		if s.tableOf(v.key) != a.table || v.ts <= a.from || v.ts > a.at {
			continue
		}
		i := slices.IndexFunc(left, func(c modelChange) bool { return c.ts == v.ts && c.key == v.key && exact(c.amount) == exact(v.amount) })
		before := s.latest(v.key, v.ts-1)
		hadRow := before != nil && before.amount != "" && !before.unwanted
		if i >= 0 && v.barred {
			s.Fatalf("the changes of %s have %+v, which the user's constraint forbids", a.table, *v)
		} else if i >= 0 && left[i].wrongID != "" && (v.amount != "" || hadRow) {
			s.Fatalf("the changes of %s have the id %s for %+v", a.table, left[i].wrongID, *v)
		} else if i >= 0 {
			left = slices.Delete(left, i, i+1)
		} else if !v.unwanted && (v.amount != "" || hadRow) {
			s.Fatalf("the changes of %s from %s to %s lack %+v: %v", a.table, a.from, a.at, *v, a.changes)
		}
	}
	if len(left) > 0 {
		s.Fatalf("the changes of %s from %s to %s have %v, which the writer did not commit, or only once", a.table, a.from, a.at, left)
	}
}

// judgeExit follows exit code 0 of every partition. Each key is then right with all its columns, or is a letter for a reason.
func (s *story) judgeExit(until client.Timestamp) {
	letters := s.place.letters()
	for _, key := range letters {
		if !slices.ContainsFunc(s.versions, func(v *modelVersion) bool { return v.key == key && (!s.fits(v) || s.historyCut) }) {
			s.Fatalf("%s is a dead letter, though all its versions fit", key)
		}
	}
	for _, key := range s.allKeys() {
		if v := s.latest(key, until); v != nil && v.amount != "" && s.reads(key) && !s.fits(v) && !slices.Contains(letters, key) {
			s.Fatalf("%+v does not fit, and is no dead letter", *v)
		}
	}
	present, past := s.place.present(until)
	s.judge(past)
	for _, table := range s.tables {
		if _, known := s.loadedBy[table]; !known {
			s.loadedBy[table] = until
		}
		rows, answered := present[table]
		if !answered && len(letters) == 0 {
			s.Fatalf("%s has no answer, though there is no dead letter", table)
		} else if !answered {
			continue
		}
		s.judgeState(modelAnswer{table: table, at: until, rows: rows}, letters)
		for key, row := range rows {
			if len(row) != 1+len(s.fees) && !slices.Contains(letters, key) {
				s.Fatalf("%s has the row %v, want the further columns %v", key, row, s.fees)
			}
		}
	}
}
