package opensearch

import (
	"context"
	"maps"
	"regexp"
	"strconv"
	"strings"

	"github.com/rangefeed/rangefeed/client"
)

// This file serves only the indexes that earlier releases created, which cannot be made to refuse a query on a field without a type.
// It chooses the type of a new field of a value, from the field's name and the kind of its first content.
// Whether a string of digits counts as a number depends on the name alone, and so never on which string came first.

// These match a field's path, both here and in OpenSearch's dynamic templates.
const (
	// A code is a label that is no quantity even if it is all digits. Writers put it in quotes or not, and some have letters.
	codeNames = `zip|(zip|post|postal)[_ -]?code|postal|plz|(house|street|building)[_ -]?(number|num|no|nr)|house|apartment|apt|suite|phone|fax|mobile|phone[_ -]?number|sku|isbn`
	// A label is text even if it looks like a date or a number, as a title or a postal code may.
	labelPaths = `(?i:value\..*(note|comment|remark|description|summary|title|subject|message|body|content|text|name|label|tag|status|` +
		`code|version|address|street|room|model|account|number|` + codeNames + `)s?)`
	// An id has no fraction, and may need all 64 bits.
	idPaths = `value.*([._-](?i:id|key|ref|parent|hash|seq|sequence|offset|nanos|ns)|[a-z0-9](Id|ID|Key|Ref|Hash|Seq|Nanos))s?`
	// A quantity is a number even if it is in quotes. Its name ends with one of these words, and is not that of a label or an id.
	quantityWords = `amount|amt|price|cost|total|subtotal|sum|balance|fee|fare|tax|discount|salary|revenue|profit|budget|cent|usd|eur|gbp|` +
		`n|count|quantity|qty|score|percent|percentage|pct|ratio|rate|average|avg|age|population|mag|magnitude|temp|temperature|` +
		`weight|mass|kg|lb|gram|ton|tonne|distance|mile|mileage|km|cm|mm|length|width|height|depth|volume|liter|litre|gallon|kwh|speed|mph|` +
		`duration|latency|minutes|seconds|ms|lat|latitude|lon|lng|longitude|altitude|elevation`
	// A time may get dates, even if it begins with "" or words. This matches a path in snake_case.
	timePaths = `(?i)[^a-z](at|[a-z]+ed[_ -]on|date|datetime|time|timestamp|ts|day|when|due|eta|etd|deadline|since|until|expiry|expires|birthday|birthdate|dob|` +
		`created|updated|modified|deleted|closed|completed|shipped|delivered|paid|seen)$`
)

var (
	isLabel = regexp.MustCompile("^" + labelPaths + "$").MatchString
	isCode  = regexp.MustCompile(`^(?i:value\..*(` + codeNames + `)s?)$`).MatchString
	isID    = regexp.MustCompile("^" + idPaths + "$").MatchString

	wordStart       = regexp.MustCompile(`([a-z])([A-Z])`)
	hasQuantityWord = regexp.MustCompile(quantityPaths("_")).MatchString
	spellsNumber    = regexp.MustCompile(`^\s*[+-]?([0-9]{1,80}\.?[0-9]{0,80}|\.[0-9]{1,80})([eE][+-]?[0-9]{1,2})?\s*$`).MatchString
	hasTimeWord     = regexp.MustCompile(timePaths).MatchString
	hasBlankName    = regexp.MustCompile(`\.\s*(\.|$)`).MatchString
)

// quantityPaths takes a pattern for the place in camelCase where a word begins.
func quantityPaths(hump string) string {
	gap := `([_ -]|` + hump + `)`
	return `(?i).*([^a-z]|` + hump + `)((` + quantityWords + `)s?[0-9]*|(amount|price|cost|total|num)` + gap + `(per` + gap + `[a-z]+|due|paid|net|gross))$`
}

func isQuantity(path string) bool {
	return hasQuantityWord(snakeCase(path)) && !isLabel(path) && !isID(path)
}

func snakeCase(path string) string { return wordStart.ReplaceAllString(path, "${1}_$2") }

// fieldForNumber returns the definition of a new field whose first content is this bare number, or nil if the user's mapping decides.
func (m mapping) fieldForNumber(path, number string) object {
	kind := "long"
	if strings.ContainsAny(number, ".eE") {
		kind = "double"
	}
	switch n, err := strconv.ParseInt(number, 10, 64); {
	case m.userMaps(path, kind):
		return nil
	case err == nil && (n < -maxExactInteger || n > maxExactInteger || isID(path)):
		return marked("long")
	}
	return marked("double")
}

// fieldForString returns the definition of a new field whose first content is this string, or nil if the user's mapping decides.
func (m mapping) fieldForString(path, text string) object {
	isDate, isNumber := m.isDate(path, text), spellsNumber(text)
	switch {
	case isNumber && m.DetectsNumbers:
		return m.fieldForNumber(path, text)
	case isDate && m.userMaps(path, detectedKind(text)):
		return nil
	case isDate:
		return fieldForDate(text)
	case m.userMaps(path, "string"), m.DateFormats != nil:
		return nil
	case isQuantity(path):
		if !isNumber && text != "" { // A double takes "" for null.
			return markedAsWords()
		}
		definition := marked("text")
		definition["type"] = "double" // It keeps the keyword that every other field of strings has.
		return definition
	case hasTimeWord(snakeCase(path)) && m.detectsDates(path) && !strings.ContainsAny(text, "123456789"):
		return fieldAwaitingDates(text)
	case isNumber && !isCode(path), (meansNoDate(text) || beginsLikeDate(text)) && !isLabel(path):
		return marked("text") // Such a string does not show that the field is meant for words.
	}
	return textField()
}

// newFields returns a definition for each field that a change would create.
func (w *writer) newFields(c client.Change) map[string]object {
	t := w.d.set.Lookup(c.Key)
	m, fields := w.encoder.mappings[t.Name], map[string]object{}
	if m.isDeclared() {
		return nil
	}
	eachScalar(t, c.Value, func(path, text string, quoted bool) {
		if _, seen := fields[path]; seen || !m.wouldGuess(path) || hasBlankName(path) {
			return
		}
		if quoted {
			fields[path] = m.fieldForString(path, text)
		} else if !isBoolean(text) {
			fields[path] = m.fieldForNumber(path, text)
		}
	})
	maps.DeleteFunc(fields, func(path string, definition object) bool {
		// A pipeline may turn a string into something else, so there the dynamic templates make the fields of text.
		return definition == nil || (definition["type"] == "text" || definition["type"] == "keyword") && w.indexes[t.Name].hasPipeline
	})
	return fields
}

// mapFields maps those fields before the change is checked against them. Otherwise a document that races with it could
// give one another type after the check has passed. If a field has a type already, the writer learns that.
func (w *writer) mapFields(ctx context.Context, c client.Change, fields map[string]object) error {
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
