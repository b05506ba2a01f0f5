package postgres

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// Where a column may be null, a row whose field has been renamed differs from one that lacks it in only one way: it has another field, which no
// column reads. So a ledger refuses a null beside such a field, unless the file calls that unused, or the table's rows show that the two are unrelated.
// They do so if some rows have the field and a null, and others have both the field and a value, or no row has a value. The sink can write no row of the
// first kind before that holds, so a field that comes later never passes by itself, even if writers send both names for a while.

const (
	// maxUnrelated is how many such findings the marks keep for a table. Any others are found again by each connection.
	maxUnrelated = 256
	// maxDoubtsShown are named in one refusal.
	maxDoubtsShown = 12
)

// findings has, by the column's place among the typed ones, what is known of one field.
type findings []finding

type finding int8

const (
	notLookedAt finding = iota
	unrelated
	mayBeRenamed
)

// checkRenamed is a part of checkNulls.
func (w *writer) checkRenamed(ctx context.Context, t *table, entries []entry) (err error) {
	var nulls []int
	for _, e := range entries {
		if e.table != t || e.Delete {
			continue
		}
		nulls = nulls[:0]
		for i, c := range t.typed {
			if c.typed.KeyPart == 0 && e.cells[c.cell] == nil {
				nulls = append(nulls, i)
			}
		}
		if len(nulls) == 0 {
			continue
		}
		var doubted column
		var doubts []string
		t.EachUnread(e.Value, func(path, raw []byte) {
			known := w.fields[t.Position][string(path)]
			for _, i := range nulls {
				if err != nil || len(doubts) == maxDoubtsShown || known != nil && known[i] == unrelated || !t.typed[i].typed.MayBe(raw) {
					continue
				}
				var kind finding
				field := tables.FieldPath(path)
				if kind, err = w.relate(ctx, t, i, field, len(entries) == 1); kind == mayBeRenamed && !slices.Contains(doubts, field.String()) {
					if doubts = append(doubts, field.String()); len(doubts) == 1 {
						doubted = t.typed[i]
					}
				}
			}
		})
		if err != nil {
			return err
		}
		if len(doubts) > 0 {
			return &tables.MisfitError{Table: t.Name, Key: e.Key, Field: doubted.typed.Source(), Column: doubted.name,
				Reason: fmt.Errorf(`it is missing or null, and the value has %s, which no column reads, so a bill may lack it; %s; otherwise give the table the line "unused: [%s]"`,
					doubts[0], doubted.typed.BothSources(), strings.Join(doubts, ", "))}
		}
	}
	return nil
}

// relate asks the table's rows about a field and a typed column, for an entry that may stand alone. That may scan the table, so the answer is kept.
func (w *writer) relate(ctx context.Context, t *table, place int, field tables.FieldPath, alone bool) (finding, error) {
	known, c, m := w.fields[t.Position][string(field)], t.typed[place], &w.marks[t.Position]
	if known != nil && known[place] != notLookedAt {
		return known[place], nil
	}
	kind, pair := unrelated, c.name+" "+field.String()
	if !slices.Contains(m.Unrelated, pair) {
		has := "false" // Only jsonb can be searched without the risk of an error.
		if t.Value == tables.JSON && !strings.Contains(string(field), "\x00") {
			has = "value @? " + literal(field.JSONPath()+" ? (@ != null)") + "::jsonpath"
		}
		some := func(condition string) string {
			return fmt.Sprintf(`EXISTS (SELECT FROM %s WHERE %s)`, t.rows, condition)
		}
		isNull := quote(c.name) + " IS NULL"
		var batch pgconn.Batch
		batch.ExecParams(fmt.Sprintf(`SELECT %s AND (%s OR NOT %s), %s, %s`, some(isNull+" AND "+has), some("NOT "+isNull+" AND "+has), some("NOT "+isNull),
			some("true"), some(fmt.Sprint("true OFFSET ", w.d.cfg.large()))), nil, nil, nil, nil)
		results, err := w.readWithoutTimeout(ctx, &batch)
		if err != nil {
			return notLookedAt, err
		}
		is := func(i int) bool { return bytes.Equal(results[0].Rows[0][i], trueCell) }
		switch shown, hasRows, isLarge := is(0), is(1), is(2); {
		case shown:
			if len(m.Unrelated) < maxUnrelated {
				m.Unrelated = append(slices.Clip(m.Unrelated), pair)
			}
		case !hasRows && alone: // A table takes whatever comes first.
			return unrelated, nil
		case !isLarge: // The entries before this one may yet show it.
			return mayBeRenamed, nil
		default:
			kind = mayBeRenamed
		}
	}
	if known == nil {
		known = make(findings, len(t.typed))
		w.fields[t.Position][string(field)] = known
	}
	known[place] = kind
	return kind, nil
}
