package opensearch

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"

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
