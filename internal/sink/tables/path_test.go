package tables

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"testing"
)

func FuzzEachChildAgreesWithADecoder(f *testing.F) {
	for _, seed := range []string{`{}`, `[ ]`, `[1,-2.5e3 ,true,null,"",[[]],{"a":"]"}]`, "{ \"a\\\"}\\\\\" :\t{\"b\":[1,\"\\\\\"]} ,\n\"\":0,\"\\u0061\":1}"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		if !IsJSON(raw) {
			return
		}
		var elements, wantElements []json.RawMessage
		members, wantMembers := map[string]json.RawMessage{}, map[string]json.RawMessage{}
		eachChild(bytes.TrimSpace(raw), func(name []byte, element int, value []byte) {
			if element > 0 {
				elements = append(elements, value)
			} else {
				members[string(name)] = value
			}
		})
		_, _ = json.Unmarshal(raw, &wantElements), json.Unmarshal(raw, &wantMembers) // At most one is of the right kind.
		same := func(a, b json.RawMessage) bool { return bytes.Equal(a, b) }
		if !slices.EqualFunc(elements, wantElements, same) || !maps.EqualFunc(members, wantMembers, same) {
			t.Errorf("%s has the elements %q and the members %q", raw, elements, members)
		}
	})
}
