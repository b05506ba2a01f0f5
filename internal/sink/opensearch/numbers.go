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

// A double tells apart all whole numbers up to maxExactInteger, and so all of up to maxExactDigits.
const maxExactInteger, maxExactDigits = 1 << 53, 15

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

// mayHaveLargeInteger is a quick test, which spares most values a second parse.
func mayHaveLargeInteger(value []byte) bool {
	run := 0
	for _, b := range value {
		if run++; b < '0' || b > '9' {
			run = 0
		} else if run > maxExactDigits {
			return true
		}
	}
	return false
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

// findRounded adds to rounded an example for each marked field that would round a number of this change.
func (m mapping) findRounded(t *tables.Table, c client.Change, rounded map[string]string) {
	eachScalar(t, c.Value, func(path, number string, _ bool) {
		if f := m.inValue[path]; f.isMarked() && rounded[path] == "" && f.rounds(number) {
			rounded[path] = fmt.Sprintf("%s is a %s, which cannot hold the %.40s of key %q", path, f.Type, number, c.Key)
		}
	})
}

// checkExact returns an error if a marked field would round a number of this change.
func (m mapping) checkExact(t *tables.Table, c client.Change) error {
	if !m.hasNarrow && !mayHaveLargeInteger(c.Value) {
		return nil
	}
	rounded := map[string]string{}
	m.findRounded(t, c, rounded)
	return m.roundingError(t, rounded)
}

// roundingError returns nil if nothing is rounded.
func (m mapping) roundingError(t *tables.Table, rounded map[string]string) error {
	if len(rounded) == 0 {
		return nil
	}
	unmarked, cure := map[string]object{}, "whose numbers will be doubles"
	for path := range rounded {
		if unmarked[path] = (object{"type": m.inValue[path].Type}); !m.inValue[path].isNarrow() {
			cure = "with an index template that makes " + path + " a long or a keyword"
		}
	}
	update, _ := json.Marshal(m.define(unmarked))
	return fmt.Errorf("searches of the index %s would be wrong, since %s; load a new index under another --name, %s, or accept the rounding with PUT %s/_mapping %s",
		t.Index, strings.Join(slices.Sorted(maps.Values(rounded)), ", and "), cure, storage(t), update)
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

// fieldForInteger returns the definition of a new field whose first content is this whole number, or nil if OpenSearch may choose it.
func (m mapping) fieldForInteger(path, digits string, quoted bool) object {
	n, err := strconv.ParseInt(digits, 10, 64)
	isLong := err == nil
	switch {
	case -maxExactInteger <= n && n <= maxExactInteger: // It is zero if this is no number, and at a limit if it is too large.
		return nil
	case quoted && !m.DetectsNumbers:
		if m.DateFormats != nil || m.userMaps(path, "string") {
			return nil
		}
		return fieldMapping(tables.Type{Kind: tables.TextKind})
	case m.userMaps(path, "long"):
		return nil
	case !isLong:
		return object{"type": "double", "meta": exactMark} // The document is then refused if that rounds it.
	case quoted:
		return object{"type": "long", "meta": exactMark}
	}
	return object{"type": "long", "coerce": false} // OpenSearch itself refuses fractions there.
}

// mapLargeIntegers maps each new field for which these changes have a whole number beyond a double's precision. Otherwise this
// document, or one that races with it, could make it a double after checkExact has passed. If it is a double already, the writer learns that.
func (w *writer) mapLargeIntegers(ctx context.Context, changes []client.Change) error {
	fresh := map[*tables.Table]bool{}
	for _, c := range changes {
		if !mayHaveLargeInteger(c.Value) {
			continue
		}
		t := w.d.set.Lookup(c.Key)
		m, fields, unmapped := w.encoder.mappings[t.Name], map[string]object{}, false
		eachScalar(t, c.Value, func(path, text string, quoted bool) {
			if len(text) <= maxExactDigits || strings.Trim(text, "-0123456789") != "" || !m.wouldGuess(path) {
				return
			}
			unmapped = true
			if definition := m.fieldForInteger(path, text, quoted); definition != nil {
				fields[path] = definition
			}
		})
		if len(fields) == 0 && (!unmapped || fresh[t]) {
			continue
		}
		m, err := w.d.addFields(ctx, t, m, fields)
		if err != nil {
			return err
		}
		w.encoder.mappings[t.Name], fresh[t] = m, true
	}
	return nil
}
