package opensearch

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// For a field of whole numbers, OpenSearch divides out the exponent of a string such as "1e-400000000", and never answers. Any field that
// is not mapped yet may become one by the time that the document arrives, so the mapping cannot excuse such a string.
const maxExponentDigits = 4

var (
	// tinyNumber is Java's syntax of a BigDecimal, in which any script's digits count, with a negative exponent of over maxExponentDigits.
	tinyNumber = regexp.MustCompile(fmt.Sprintf(`^[+-]?(\p{Nd}+\.?\p{Nd}*|\.\p{Nd}+)[eE]-0*[^0\P{Nd}]\p{Nd}{%d,}$`, maxExponentDigits))

	errTinyNumber = fmt.Errorf("its value has a string that spells a number with a negative exponent of over %d digits, which could hang OpenSearch", maxExponentDigits)
)

// hasTinyNumber reports whether a value is JSON with such a string, other than a field's name.
func hasTinyNumber(value []byte) bool {
	suspect := func(text []byte) bool {
		return bytes.Contains(text, []byte("e-")) || bytes.Contains(text, []byte("E-")) || bytes.Contains(text, []byte(`\u00`))
	}
	if !suspect(value) || !tables.IsJSON(value) {
		return false
	}
	for i := 0; i < len(value); i++ {
		if value[i] != '"' {
			continue
		}
		start := i
		for i++; value[i] != '"'; i++ {
			if value[i] == '\\' {
				i++
			}
		}
		quoted, text := value[start:i+1], ""
		isName := bytes.HasPrefix(bytes.TrimLeft(value[i+1:], " \t\r\n"), []byte(":"))
		if !isName && suspect(quoted) && json.Unmarshal(quoted, &text) == nil && tinyNumber.MatchString(text) {
			return true
		}
	}
	return false
}

// Other numerals are slow only in a field that is mapped for them, and are too common elsewhere to refuse: a long parses
// a string's digits in quadratic time, and an unsigned_long writes out the exponent of a bare number too.
const maxNumeralBytes = 10_000

var (
	numeral      = regexp.MustCompile(`^[+-]?[\p{Nd}.]+([eE][+-]?\p{Nd}+)?$`)
	longExponent = regexp.MustCompile(fmt.Sprintf(`[eE][+-]?0*[1-9][0-9]{%d,}$`, maxExponentDigits))
)

// mayHaveSlowNumeral is a quick test. It looks for a long run of what may be digits, or a long exponent that ends a bare number.
func mayHaveSlowNumeral(value []byte) bool {
	return mayHaveLongNumeral(value) || hasLongExponent(value)
}

// mayHaveLongNumeral allows for the digits of any script, and for their escapes.
func mayHaveLongNumeral(value []byte) bool {
	run := 0
	for i := 0; run+len(value)-i > maxNumeralBytes && run <= maxNumeralBytes; i++ {
		if run++; value[i] < utf8.RuneSelf && strings.IndexByte(`0123456789abcdefABCDEF\u.+-`, value[i]) < 0 {
			run = 0
		}
	}
	return run > maxNumeralBytes
}

func hasLongExponent(value []byte) bool {
	for i := 0; i < len(value); i++ {
		start := i
		for i < len(value) && '0' <= value[i] && value[i] <= '9' {
			i++
		}
		if i-start <= maxExponentDigits {
			continue
		}
		before := bytes.TrimRight(value[:start], "+-")
		isExponent := bytes.HasSuffix(before, []byte("e")) || bytes.HasSuffix(before, []byte("E"))
		if isExponent && (i == len(value) || bytes.IndexByte([]byte(",]} \t\r\n"), value[i]) >= 0) {
			return true
		}
	}
	return false
}

// checkNumerals returns a refusal if a change would hang OpenSearch under the present mapping.
func (w *writer) checkNumerals(ctx context.Context, c client.Change) (refusal, err error) {
	t := w.d.set.Lookup(c.Key)
	slow := map[string][]string{} // The path of each such numeral, with the types of field that it would hang.
	eachScalar(t, c.Value, func(path, text string, quoted bool) {
		switch {
		case quoted && len(text) > maxNumeralBytes && numeral.MatchString(text):
			slow[path] = []string{"long", "unsigned_long"}
		case !quoted && slow[path] == nil && longExponent.MatchString(text):
			slow[path] = []string{"unsigned_long"}
		}
	})
	if len(slow) == 0 {
		return nil, nil
	}
	if err := w.Flush(ctx); err != nil { // An earlier document may be about to map the field.
		return nil, err
	}
	m, err := w.d.readMapping(ctx, t)
	if err != nil {
		return nil, err
	}
	for _, path := range slices.Sorted(maps.Keys(slow)) {
		if kind := m.inValue[path].Type; slices.Contains(slow[path], kind) {
			return fmt.Errorf("its field %.100s is mapped as %s, and has a number that would take OpenSearch too long to read", path, kind), nil
		}
	}
	return nil, nil
}
