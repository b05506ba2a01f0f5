package postgres

import "fmt"

// jsonb writes every number out in full, so 80 KB of them can be more text than PostgreSQL will make.
// It stores such a value, but no query could read it, and neither could a close or a migration.
const (
	maxAddedDigits = 8 << 20
	maxExponent    = 1 << 17 // PostgreSQL refuses a larger one by itself.
)

// checkExponents fails for JSON that would be too long without its exponents.
func checkExponents(key, text []byte) error {
	var added int
	for i := 0; i < len(text); i++ {
		switch text[i] {
		case '"':
			for i++; i < len(text) && text[i] != '"'; i++ {
				if text[i] == '\\' {
					i++
				}
			}
		case 'e', 'E':
			if i+1 < len(text) && (text[i+1] == '+' || text[i+1] == '-') {
				i++
			}
			var exponent int
			for ; i+1 < len(text) && '0' <= text[i+1] && text[i+1] <= '9'; i++ {
				exponent = min(10*exponent+int(text[i+1]-'0'), maxExponent)
			}
			added += exponent
		}
	}
	if added > maxAddedDigits {
		return fmt.Errorf("the exponents in the value of key %q stand for %d digits, which jsonb would write out, and the limit is %d", key, added, maxAddedDigits)
	}
	return nil
}
