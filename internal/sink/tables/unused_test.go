package tables

import (
	"fmt"
	"strings"
	"testing"
)

func TestEachUnreadFindsWhatAColumnMayHaveBeenRenamedTo(t *testing.T) {
	t.Parallel()
	set, err := Parse([]byte(`tables: {loads: {prefix: load/, unused: [value.meta, value.stops.note], columns: {amount: "decimal(12,2)", first: "text from value.stops[1].city", due: date}}}`))
	if err != nil {
		t.Fatal(err)
	}
	loads := set.Tables[0]
	value := ` {"amount":null,"meta":{"n":1},"stops":[{"city":"Lyon","note":2,"km":3.456},{"city":"Gent"}],"unit price":"4","paid":true,"on":"2027-01-05","gone":null,"none":{}} `
	var found []string
	loads.EachUnread([]byte(value), func(path, raw []byte) {
		field := FieldPath(path)
		found = append(found, fmt.Sprint(field, " ", field.JSONPath(), " ", loads.Columns[0].MayBe(raw), loads.Columns[2].MayBe(raw)))
	})
	const want = `value.stops.km $."stops"."km" true false
value.stops.city $."stops"."city" false false
value."unit price" $."unit price" true false
value.paid $."paid" false false
value.on $."on" false true`
	if got := strings.Join(found, "\n"); got != want {
		t.Errorf("found\n%s\nwant\n%s", got, want)
	}
	for _, list := range []string{`value.a`, `[a]`, `["value.a[1]"]`} {
		if _, err := Parse([]byte(`tables: {loads: {prefix: load/, unused: ` + list + `}}`)); err == nil {
			t.Errorf("unused: %s is taken", list)
		}
	}
}
