package opensearch

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func FuzzNoChangeBreaksOutOfItsTwoLines(f *testing.F) {
	f.Add([]byte("load/17"), []byte("{\n\"price\": 1\n}"), false)
	f.Add([]byte("a\"\n"), []byte("1}\n{\"delete\":{\"_id\":\"other\"}}"), false)
	f.Add([]byte("~progress:search.0"), []byte(`1,"deleted":true`), false)
	f.Add(bytes.Repeat([]byte{0xff}, 600), []byte("\xff\n"), true)
	f.Fuzz(func(t *testing.T, key, value []byte, anyValue bool) {
		const earlier = "earlier\n"
		set := tables.Default("loads")
		if !anyValue {
			set.Tables[0].Value = tables.JSON
		}
		body, err := (&encoder{set: set}).appendAction([]byte(earlier), client.Change{TS: 7, Key: key, Value: value})
		if (err == nil) != (anyValue || tables.IsJSON(value)) || err == nil && !anyValue && !json.Valid(value) || err != nil && string(body) != earlier {
			t.Fatalf("%v, with %q", err, body)
		}
		if err != nil {
			return
		}
		var action struct {
			Index struct {
				ID string `json:"_id"`
			}
		}
		lines := bytes.Split(body, []byte("\n"))
		if len(lines) != 4 || json.Unmarshal(lines[1], &action) != nil {
			t.Fatalf("%q", body)
		}
		if id := action.Index.ID; len(id) > maxIDBytes || bytes.HasPrefix([]byte(id), []byte("~progress")) {
			t.Fatalf("key %q has the id %q", key, id)
		}
	})
}
