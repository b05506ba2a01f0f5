package opensearch

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// The sink checks what the index makes of a value as it checks the columns. See journal/opensearch-refusals-for-values.md.

// checkContent returns the reason why searches would be wrong about a value, apart from its columns.
func (m mapping) checkContent(t *tables.Table, value []byte) (refusal error) {
	whole, isJSON := tables.Column{Name: "value_text", Type: tables.Type{Kind: tables.TextKind}}, isIndexedAsJSON(t.Value, value)
	if t.Value == tables.Text {
		whole.Name = "value"
		if m.top["value"].Type == "date" {
			return m.checkTime(t, "value", string(value), true)
		}
	}
	// The cheaper test comes first. The others say whether the value is in that field at all.
	if err := m.checkCell(t, whole, tables.Value{Bytes: value}); err != nil && t.Value != tables.Bytes && utf8.Valid(value) && (!isJSON || !isParsable(value)) {
		refusal = err
	}
	if isJSON {
		refusal = addReason(refusal, m.checkScalars(t, "value", value))
	}
	return refusal
}

// checkScalars is checkContent for the JSON of "value" or of a json column.
func (m mapping) checkScalars(t *tables.Table, root string, value []byte) (refusal error) {
	needsNames, mayHaveDates := !m.takesAnyNames(), root == "value" && m.looksIntoValues()
	eachScalarUnder(root, maxGuardedBytes, value, func(path, text string, quoted bool) {
		if needsNames && m.lacksName(path) && !m.hides(path, kindOf(text, quoted)) {
			needsNames = false
			refusal = addReason(refusal, m.inexact(t, wordsField, m.top[wordsField], cellError{
				subject: fmt.Sprintf("field %.60q", path),
				finding: "which the mapping has no room to name, so a pattern of fields would pass over it",
				remedy:  fmt.Sprintf("raise the index's %s, which helps for a path of up to %d levels and %d bytes", fieldLimit, maxGuardedDepth, maxGuardedBytes),
			}))
		}
		if mayHaveDates && strings.ContainsAny(text, ".,") {
			refusal = addReason(refusal, m.checkTime(t, path, text, quoted))
		}
	})
	return refusal
}

// takesAnyNames reports whether the user has accepted that the mapping lacks some names, which only a search by words then finds.
func (m mapping) takesAnyNames() bool { return m.top[wordsField].Meta[inexactKey] == inexactValue }

// lacksName reports whether a scalar has neither a type nor a whole guard of its own, and is to get none.
func (m mapping) lacksName(scalar string) bool {
	if _, echoed := m.inValue[scalar+"."+patternGuard+"_"+scalar]; echoed {
		return false
	}
	allIndexed := true
	for path := range pathsTo(scalar) {
		f, mapped := m.inValue[path]
		if mapped && !f.isObject() || strings.TrimSpace(lastName(path)) == "" { // No index can have a field with a blank name.
			return false
		}
		allIndexed = allIndexed && mapped && f.isIndexedObject()
	}
	next, dynamic := m.nextGuard(scalar)
	if dynamic { // Without a rule of the user's, that is only because a guard does not fit.
		return m.dynamicAt(scalar) == "true" && !slices.ContainsFunc(slices.Collect(pathsTo(scalar)), m.hasRuleFor)
	}
	return next == nil && !allIndexed // OpenSearch refuses a scalar in the place of an object.
}

var (
	// fineSeconds finds a part of a millisecond after a time of day, or after a count of seconds.
	fineSeconds = regexp.MustCompile(`(:\d\d|\d{6})[.,]\d{3}\d*[1-9]`)
	fineMillis  = regexp.MustCompile(`^-?\d+\.\d*[1-9]0*$`)
	// detectedTime is what OpenSearch takes for a date by default, if that has a part of a second.
	detectedTime = regexp.MustCompile(`^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d[.,]\d{1,9}(Z|[+-][\d:]+)?$`)
)

// checkTime returns the reason why a field of "value" would round a scalar as a date.
func (m mapping) checkTime(t *tables.Table, path, text string, quoted bool) error {
	f, mapped := m.inValue[path]
	if !mapped && m.dynamicAt(path) != "false" {
		kind := kindOf(text, quoted)
		if (m.DetectsDates == nil || *m.DetectsDates) && detectedTime.MatchString(text) {
			kind = "date"
		}
		if rule := m.usersRule(path, kind); rule != nil {
			f, _ = readField(applyRule(rule, lastName(path), kind)) // OpenSearch refuses the row if that is no definition.
		}
	}
	rounds := f.roundsTime(text)
	for _, further := range f.Fields {
		rounds = rounds || further.roundsTime(text)
	}
	if !rounds || f.Meta[inexactKey] == inexactValue {
		return nil
	}
	return m.inexact(t, path, f, cellError{
		subject: "field " + path,
		finding: fmt.Sprintf("which is %.40q, since that field compares times only to the millisecond", text),
		remedy:  fmt.Sprintf(newIndexAdvice, path, `{"type":"date_nanos"}`),
	})
}

func (f field) roundsTime(text string) bool {
	return f.Type == "date" && (fineSeconds.MatchString(text) || (f.Format == "" || strings.Contains(f.Format, "epoch_millis")) && fineMillis.MatchString(text))
}
