package opensearch

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A double tells apart all whole numbers up to maxExactInteger.
const maxExactInteger = 1 << 53

// eachScalar visits the numbers and strings of a value that OpenSearch would index as JSON, with their fields' paths.
func eachScalar(t *tables.Table, value []byte, visit func(path, text string, quoted bool)) {
	if !isIndexedAsJSON(t.Value, value) || isTooDeep(value) {
		return
	}
	d := jsontext.NewDecoder(bytes.NewBuffer(value), jsontext.AllowDuplicateNames(true))
	var walk func(path string)
	walk = func(path string) {
		token, _ := d.ReadToken() // The value is known to be JSON.
		switch kind := token.Kind(); kind {
		case '{', '[':
			for d.PeekKind() != '}' && d.PeekKind() != ']' {
				inner := path
				if kind == '{' {
					name, _ := d.ReadToken()
					inner += "." + name.String()
				}
				walk(inner)
			}
			_, _ = d.ReadToken()
		case '"', '0':
			visit(path, token.String(), kind == '"')
		}
	}
	walk("value")
}

// rounds reports whether a search of the field would take a number for another. A double is allowed to
// round what has a fraction or an exponent, as every reader of JSON does, but not a whole number, which may be an id.
func (f field) rounds(number string) bool {
	var indexed string
	switch isWhole := !strings.ContainsAny(number, ".eE"); {
	case f.Type == "long" && !isWhole:
		return strings.Contains(tables.Shortest(number), ".")
	case f.Type == "float":
		n, _ := strconv.ParseFloat(number, 32)
		indexed = strconv.FormatFloat(n, 'f', -1, 32)
	case f.Type == "double" && isWhole:
		n, _ := strconv.ParseFloat(number, 64)
		indexed = strconv.FormatFloat(n, 'f', -1, 64)
	default:
		return false
	}
	exact := tables.Shortest(number)
	return exact != "" && exact != tables.Shortest(indexed)
}

// holds reports whether searches of a field compare a number or a string rightly. Text would compare a number or a date by its spelling.
// OpenSearch itself refuses words in a field of numbers or dates.
func (m mapping) holds(path, text string, quoted bool) bool {
	f := m.inValue[path]
	if f.Type != "text" {
		return !f.rounds(text)
	}
	isNumber := !quoted || f.Meta["takes"] == wordsMark["takes"] && spellsNumber(text)
	return !isNumber && !m.isDate(path, text)
}

// findRounded adds to rounded an example for each marked field that cannot hold a number of this change.
func (m mapping) findRounded(t *tables.Table, c client.Change, rounded map[string]string) {
	eachScalar(t, c.Value, func(path, number string, quoted bool) {
		if f := m.inValue[path]; f.isMarked() && rounded[path] == "" && !m.holds(path, number, quoted) {
			rounded[path] = fmt.Sprintf("%s is a %s, which cannot hold the %.40s of key %q", path, f.Type, number, c.Key)
		}
	})
}

// checkExact returns an error if a marked field cannot hold a number of this change.
func (m mapping) checkExact(t *tables.Table, c client.Change) error {
	rounded := map[string]string{}
	m.findRounded(t, c, rounded)
	return m.roundingError(t, rounded)
}

// roundingError returns nil if nothing is rounded.
func (m mapping) roundingError(t *tables.Table, rounded map[string]string) error {
	if len(rounded) == 0 {
		return nil
	}
	unmarked := map[string]object{}
	for path := range rounded {
		unmarked[path] = marked(m.inValue[path].Type)
		delete(unmarked[path], "meta")
	}
	update, _ := json.Marshal(m.define(unmarked))
	return fmt.Errorf("searches of the index %s would be wrong, since %s; load a new index under another --name, with an index template that gives each such field "+
		"the type that you search it by, or accept that its numbers are rounded, or that text compares numbers and dates by their spelling, with PUT %s/_mapping %s",
		t.Index, strings.Join(slices.Sorted(maps.Values(rounded)), ", and "), storage(t), update)
}

// checkStoredNumbers refuses an index in which an earlier release has had numbers of this partition rounded.
func (w *writer) checkStoredNumbers(ctx context.Context) error {
	for _, t := range w.d.set.Tables {
		m, rounded := w.encoder.mappings[t.Name], map[string]string{}
		if w.numbersChecked || !m.hasNarrow {
			continue
		}
		err := w.eachStored(ctx, t, func(c client.Change) error {
			m.findRounded(t, c, rounded)
			return nil
		})
		if err != nil {
			return err
		}
		if err := m.roundingError(t, rounded); err != nil {
			return sink.Fatal(err)
		}
	}
	w.numbersChecked = true
	return nil
}
