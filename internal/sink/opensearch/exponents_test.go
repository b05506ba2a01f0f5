package opensearch

import "testing"

func TestOnlyStringsThatSpellATinyNumberAreRefused(t *testing.T) {
	for value, want := range map[string]bool{
		`{"a":"1e-400000000"}`:                 true,
		`{"a":[1, "-.5E-0010000" ]}`:           true,
		`{"a\"":"1\u0065\u002d400000000"}`:     true,
		`{"a":"١e-٤٠٠٠٠٠٠٠٠"}`:                 true,
		`"1.e-99999"`:                          true,
		`{"a":"1e-9999"}`:                      false,
		`{"a":"1e-000000001"}`:                 false,
		`{"a":"12e345678901"}`:                 false,
		`{"a":"1234567e-12345-4567"}`:          false,
		`{"a":"invoice-400000000"}`:            false,
		`{"1e-400000000" :1,"b":1e-400000000}`: false,
		`"1e-400000000`:                        false,
	} {
		if got := hasTinyNumber([]byte(value)); got != want {
			t.Errorf("%s: got %t", value, got)
		}
	}
}
