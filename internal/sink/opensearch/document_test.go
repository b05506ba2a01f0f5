package opensearch

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func TestDepthCountsNestingAndTheDotsInNames(t *testing.T) {
	times := strings.Repeat
	for value, want := range map[string]bool{
		`{"` + times("a.", maxDepth-1) + `b":1}`:                        false,
		`{"` + times("a.", maxDepth) + `b":1}`:                          true,
		`{"` + times(`a\u002E`, maxDepth) + `b":1}`:                     true,
		times(`{"a.b":`, maxDepth/2+1) + "1" + times("}", maxDepth/2+1): true,
		times("[", maxDepth+1) + times("]", maxDepth+1):                 true,
		`{"text":"\":` + times("{[.", maxDepth) + `"}`:                  false,
		`{"all":[` + times(`{"a.b":[1.5]},`, maxDepth) + `{}]}`:         false,
		times("{", maxDepth+1):                                          false, // It is not JSON, and so is stored as text.
	} {
		if got := isTooDeep([]byte(value)); got != want {
			t.Errorf("%.60s is too deep: %t", value, got)
		}
	}
}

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
		if (errors.Is(err, errTooDeep) && len(value) > maxDepth || errors.Is(err, errUnparsable) && !isParsable(value)) && string(body) == earlier {
			return
		}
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
