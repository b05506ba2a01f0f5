package opensearch

import (
	"context"
	"regexp"
	"strconv"
	"strings"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// This file chooses the type of a new field of a value, from the field's name and from what its first content spells.

// These match a field's path, both here and in OpenSearch's dynamic templates.
const (
	// A code is a label that is no quantity even if it is all digits. Writers put it in quotes or not, and some have letters.
	codeNames = `zip|(zip|post|postal)[_ -]?code|postal|plz|(house|street|building)[_ -]?(number|num|no|nr)|house|apartment|apt|suite|phone|fax|mobile|phone[_ -]?number|sku|isbn`
	// A label is text even if it looks like a date or a number, as a title or a postal code may.
	labelPaths = `(?i:value\..*(note|comment|remark|description|summary|title|subject|message|body|content|text|name|label|tag|status|` +
		`code|version|address|street|room|model|account|number|` + codeNames + `)s?)`
	// An id has no fraction, and may need all 64 bits.
	idPaths = `value.*([._-](?i:id|key|ref|parent|hash|seq|sequence|offset|nanos|ns)|[a-z0-9](Id|ID|Key|Ref|Hash|Seq|Nanos))s?`
)

var (
	isLabel = regexp.MustCompile("^" + labelPaths + "$").MatchString
	isCode  = regexp.MustCompile(`^(?i:value\..*(` + codeNames + `)s?)$`).MatchString
	isID    = regexp.MustCompile("^" + idPaths + "$").MatchString
	// spellsNumber leaves out exponents and leading zeros, which are more often parts of codes.
	spellsNumber = regexp.MustCompile(`^-?(0|[1-9][0-9]{0,40})(\.[0-9]{1,40})?$`).MatchString
	hasBlankName = regexp.MustCompile(`\.\s*(\.|$)`).MatchString
)

// fieldForNumber returns the definition of a new field whose first content is this number, or nil if the user's mapping decides.
func (m mapping) fieldForNumber(path, number string, quoted bool) object {
	n, err := strconv.ParseInt(number, 10, 64) // It is at a limit if it is too large.
	isWhole := !strings.ContainsAny(number, ".eE")
	isLarge := isWhole && (n < -maxExactInteger || n > maxExactInteger)
	kind := "double"
	if quoted && !m.DetectsNumbers {
		kind = "string"
	} else if isWhole {
		kind = "long"
	}
	switch {
	case m.userMaps(path, kind), kind == "string" && m.DateFormats != nil, hasBlankName(path):
		return nil
	case kind == "string" && isCode(path):
		return fieldMapping(tables.Type{Kind: tables.TextKind})
	case kind == "string" && (isLarge || isID(path) || isLabel(path)):
		return marked("text")
	case err == nil && (isLarge || isID(path)):
		return marked("long")
	case kind == "string": // It keeps the keyword that every other field of strings has.
		definition := marked("text")
		definition["type"] = "double"
		return definition
	}
	return marked("double")
}

// newNumberFields returns a definition for each field that a change would create with a number, bare or in quotes.
func (w *writer) newNumberFields(c client.Change) map[string]object {
	t := w.d.set.Lookup(c.Key)
	m, fields := w.encoder.mappings[t.Name], map[string]object{}
	eachScalar(t, c.Value, func(path, text string, quoted bool) {
		if _, seen := fields[path]; seen || !m.wouldGuess(path) {
			return
		}
		if fields[path] = nil; !quoted || spellsNumber(text) {
			fields[path] = m.fieldForNumber(path, text, quoted)
		}
	})
	for path, definition := range fields {
		if definition == nil {
			delete(fields, path)
		}
	}
	return fields
}

// mapNumbers maps those fields before the change is checked against them. Otherwise a document that races with it could
// give one another type after the check has passed. If a field has a type already, the writer learns that.
func (w *writer) mapNumbers(ctx context.Context, c client.Change, fields map[string]object) error {
	t := w.d.set.Lookup(c.Key)
	if _, misfit := t.Row(nil, c.Key, c.Value, c.Delete); len(fields) == 0 || misfit != nil {
		return nil //nolint:nilerr // A misfit is refused when it is encoded, and must fix no type.
	}
	if err := w.Flush(ctx); err != nil { // An earlier document may be about to map the field.
		return err
	}
	m, err := w.d.addFields(ctx, t, fields)
	if err == nil {
		w.encoder.mappings[t.Name] = m
	}
	return err
}
