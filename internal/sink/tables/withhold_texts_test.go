package tables

import (
	"bytes"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

func TestAnObjectThatIsStoredAsTextDoesNotPassARule(t *testing.T) {
	for _, rules := range []string{`omit: [value.driver.phone]`, `mask: {value.driver.phone: stars}`} {
		for value, refused := range map[string]bool{
			`{"driver":"{\"phone\": 555}"}`: true, `{"driver":[" [{'phone': 555}]"]}`: true, `"{\"driver\":{\"phone\":555}}"`: true,
			`{"driver":"Bo [night]"}`: false, `{"note":"{}","driver":7}`: false,
		} {
			want := value
			if refused {
				want = withheldPrefix + errEncodedObject.Error()
			}
			if got := withRules(t, rules).Tables[0].View([]byte("load/1"), []byte(value)); string(got) != want {
				t.Errorf("%s makes %s of %s", rules, got, value)
			}
		}
	}
}

func TestEqualObjectsHaveOneHash(t *testing.T) {
	if knownbug.Expected(t, "The mask `hash` goes by the spelling of an object, an array or a number", "equal fields have the hashes") {
		return
	}
	table := withRules(t, `mask: {value.to: hash}`).Tables[0]
	if a, b := table.View([]byte("load/1"), []byte(`{"to":{"zip":1}}`)), table.View([]byte("load/1"), []byte(`{"to":{"zip": 1}}`)); !bytes.Equal(a, b) {
		t.Errorf("equal fields have the hashes %s and %s", a, b)
	}
}
