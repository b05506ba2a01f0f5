package opensearch

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf16"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// OpenSearch rounds, or passes over, many a value that its field cannot hold, and searches then miss the row. The sink refuses those.

// A field with this entry in its "meta" takes them, since the user has accepted that.
const inexactKey, inexactValue = "rangefeed", "inexact"

const newIndexAdvice = `load a new index whose template maps %s as %s`

// A cellError is about the first column, or other field, that the index would round or pass over. Its advice covers any further ones, so that the sink stops only once.
type cellError struct {
	table                    *tables.Table
	mapping                  mapping
	subject, finding, remedy string
	accepting                map[string]object // The definitions with which the fields take such values, by path.
}

// inexact completes an error with the definition by which the user can have a field take such values.
func (m mapping) inexact(t *tables.Table, path string, f field, e cellError) error {
	definition, meta := object{}, map[string]string{}
	_ = json.Unmarshal(f.definition, &definition) // It has been read before.
	maps.Copy(meta, f.Meta)
	meta[inexactKey], definition["meta"] = inexactValue, meta
	e.table, e.mapping, e.accepting = t, m, map[string]object{path: definition}
	return &e
}

// Error names the guide early, since a dead letter keeps only the beginning of its reason.
func (e *cellError) Error() string {
	var further string
	if len(e.accepting) > 1 {
		further = fmt.Sprintf("; the request below covers the fields %s", strings.Join(slices.Sorted(maps.Keys(e.accepting)), ", "))
	}
	accept, _ := json.Marshal(e.mapping.define(e.accepting))
	return fmt.Sprintf(`searches would be wrong about its %s (see "Values that a field cannot hold" in docs/sinks/opensearch.md), %s%s; either %s`+
		", or accept that by sending PUT %s/_mapping %s and starting the sink again", e.subject, e.finding, further, e.remedy, storage(e.table), accept)
}

// addReason returns the first of two reasons to refuse rows of one table, with the advice of both if one request can follow that.
func addReason(first, next error) error {
	var kept, added *cellError
	if errors.As(first, &kept) && errors.As(next, &added) {
		maps.Copy(kept.accepting, added.accepting)
	}
	return cmp.Or(first, next)
}

// checkCell returns the reason why searches would be wrong about one column of a row.
func (m mapping) checkCell(t *tables.Table, c tables.Column, cell tables.Value) error {
	f := m.top[c.Name]
	if cell.Null {
		return nil
	} else if c.Type.Kind == tables.JSONKind {
		return m.checkScalars(t, c.Name, cell.Bytes)
	}
	unit := time.Microsecond
	if c.Type.Kind == tables.DateKind {
		unit = 24 * time.Hour
	}
	if f.Type == "date_nanos" && (cell.Int < 0 || cell.Int > math.MaxInt64/int64(unit)) {
		return fmt.Errorf("its column %s is %s, and a field of date_nanos holds only the times from 1970 to 2262; "+newIndexAdvice+` (see "Loading a new index" in docs/sinks/opensearch.md)`,
			c.Name, c.Type.AppendText(nil, cell), c.Name, `{"type":"date"}`)
	}
	if f.Meta[inexactKey] == inexactValue {
		return nil
	}
	name := c.Name
	loss, better := f.loses(c.Type, cell)
	for suffix, further := range f.Fields {
		if itsLoss, itsBetter := further.loses(c.Type, cell); itsLoss != "" {
			name, loss, better = c.Name+"."+suffix, itsLoss, itsBetter
		}
	}
	if loss == "" {
		return nil
	}
	subject := "column " + c.Name
	if c.Name == "value" || c.Name == "value_text" {
		subject = "field " + c.Name
	}
	return m.inexact(t, c.Name, f, cellError{
		subject: subject,
		finding: fmt.Sprintf("which is %.40q, since the field %s %s", c.Type.AppendText(nil, cell), name, loss),
		remedy:  fmt.Sprintf(newIndexAdvice, c.Name, better),
	})
}

// loses says what a field would do to a value that it cannot hold, and which definition would hold that. Both are empty for any other value.
func (f field) loses(t tables.Type, cell tables.Value) (loss, better string) {
	switch {
	case f.IgnoreAbove != nil && len(cell.Bytes) > *f.IgnoreAbove && len(utf16.Encode([]rune(string(cell.Bytes)))) > *f.IgnoreAbove:
		return fmt.Sprintf("passes over texts of more than %d characters", *f.IgnoreAbove), `{"type":"text"}, which is searched by its words alone`
	case f.Type == "date" && t.Kind == tables.TimestampKind && cell.Int%1000 != 0:
		return "compares times only to the millisecond", `{"type":"date_nanos"}`
	case t.Kind == tables.BigintKind && f.Type == "long", t.Kind == tables.DoubleKind && f.Type == "double":
	case (t.Kind == tables.BigintKind || t.Kind == tables.DoubleKind || t.Kind == tables.DecimalKind) && f.rounds(string(t.AppendText(nil, cell))):
		return "is a " + f.Type + ", which has too few digits", "a type with enough digits, if there is one"
	}
	return "", ""
}

// rounds reports whether a field would take a number for another.
func (f field) rounds(number string) bool {
	exact, _ := new(big.Rat).SetString(number)
	n, _ := exact.Float64()
	var indexed string
	switch {
	case wholeTypes[f.Type] > 0:
		whole := exact.Num()
		if whole.Sign() < 0 && f.Type != "unsigned_long" {
			whole.Not(whole)
		}
		return !exact.IsInt() || whole.Sign() < 0 || whole.BitLen() > wholeTypes[f.Type]
	case f.Type == "scaled_float":
		factor, ok := new(big.Rat).SetString(strconv.FormatFloat(f.Scaling, 'g', -1, 64))
		return !ok || !exact.Mul(exact, factor).IsInt() || math.Abs(n*f.Scaling) > 1e15
	case f.Type == "half_float":
		const smallestNormal = 0x1p-14
		return n != 0 && math.Abs(n) < smallestNormal || tables.Shortest(strconv.FormatFloat(n, 'g', 3, 64)) != tables.Shortest(number)
	case f.Type == "float":
		indexed = strconv.FormatFloat(n, 'g', -1, 32)
	case f.Type == "double":
		indexed = strconv.FormatFloat(n, 'g', -1, 64)
	default:
		return false
	}
	return tables.Shortest(indexed) != tables.Shortest(number)
}

// checkStoredCells reads this partition's rows once, if an earlier release has written them without checkCell and checkContent.
func (w *writer) checkStoredCells(ctx context.Context, filled tables.Definitions) error {
	if w.cellsChecked {
		return nil
	}
	for _, t := range w.d.set.Tables {
		var refusal error
		var firstKey []byte
		err := w.eachStored(ctx, t, func(c client.Change) error {
			if _, _, err := w.guardChanges(ctx, c); err != nil { // There may be more room for them by now.
				return err
			}
			if refusal == nil {
				firstKey = c.Key
			}
			m := w.encoder.mappings[t.Name]
			row, _ := t.Row(nil, c.Key, c.Value, false) // A misfit is null, and has been refused.
			for i, column := range t.Columns {
				if filled[t.Name+"."+column.Name] != "" {
					refusal = addReason(refusal, m.checkCell(t, column, row[i]))
				}
			}
			refusal = addReason(refusal, m.checkContent(t, c.Value))
			return nil
		})
		if err != nil {
			return err
		} else if refusal != nil {
			return sink.Fatal(fmt.Errorf("an earlier release has written the key %q to the index %s%s, but %w", firstKey, t.Index, StorageSuffix, refusal))
		}
	}
	w.cellsChecked = true
	return nil
}
