package adminapi

import (
	"bytes"
	"encoding/json"
	"testing"
)

func FuzzARangeIsRefusedOrEncodesBackToItself(f *testing.F) {
	f.Add([]byte(`{"id":1,"leader":2,"voters":[2,3,4],"start":"a","end_base64":"/w=="}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var r, again Range
		if json.Unmarshal(data, &r) != nil {
			return
		}
		encoded, err := json.Marshal(r)
		if err == nil {
			err = json.Unmarshal(encoded, &again)
		}
		if err != nil || again.ID != r.ID || !bytes.Equal(again.Start, r.Start) || !bytes.Equal(again.End, r.End) {
			t.Fatalf("%+v came back as %+v, %v", r, again, err)
		}
	})
}
