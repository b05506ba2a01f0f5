package sink

import (
	"bytes"
	"encoding/json"
	"testing"
	"unicode/utf8"
)

func FuzzAppendBytesReadsBackExactly(f *testing.F) {
	for _, seed := range []string{"", "plain", "\x00\x1f\n\"\\", "é\u2028", "\xff", "\xed\xa0\x80", "eight by\"tes and then some more\\"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		line := append(AppendBytes([]byte{'{'}, "v", b), '}')
		var got struct {
			V      *string
			Base64 []byte `json:"v_base64"`
		}
		if err := json.Unmarshal(line, &got); err != nil || (got.V != nil) != utf8.Valid(b) {
			t.Fatalf("%s: %v", line, err)
		}
		if got.V != nil && *got.V != string(b) || got.V == nil && !bytes.Equal(got.Base64, b) {
			t.Fatalf("%q became %s", b, line)
		}
	})
}
