package postgres

import (
	"strings"
	"testing"
)

func TestOnlyExponentsThatAddUpToTooManyDigitsAreRefused(t *testing.T) {
	for element, allowed := range map[string]bool{
		`1e308`: true, `"1e99999"`: true, `"\"1e99999"`: true, `true,99999`: true,
		`1e99999`: false, `1.5E+99999`: false, `1e-16000`: false, `"\\",1e99999`: false, `1e99999999999999999999`: false,
	} {
		text := "[" + strings.Repeat(element+",", 1000) + "0]"
		if err := checkExponents(nil, []byte(text)); (err == nil) != allowed {
			t.Errorf("a thousand of %s gave %v", element, err)
		}
	}
}
