package sink

import (
	"encoding/base64"
	"fmt"
	"strconv"
	"unicode/utf8"

	"github.com/rangefeed/rangefeed/client"
)

// AppendChange appends the members, without braces, that the HTTP feed gives a change or a row.
func AppendChange(dst []byte, c client.Change) []byte {
	if c.Row {
		dst = AppendBytes(append(dst, `"type":"row",`...), "key", c.Key)
		return AppendBytes(append(dst, ','), "value", c.Value)
	}
	dst = strconv.AppendUint(append(dst, `"type":"change","ts":"`...), uint64(c.TS), 10)
	if c.Delete {
		return AppendBytes(append(dst, `","op":"delete",`...), "key", c.Key)
	}
	dst = AppendBytes(append(dst, `","op":"put",`...), "key", c.Key)
	return AppendBytes(append(dst, ','), "value", c.Value)
}

// AppendBytes appends a JSON member: name if b is valid UTF-8, and name_base64
// if not. It is written by hand because it runs twice for every change.
func AppendBytes(dst []byte, name string, b []byte) []byte {
	dst = append(append(dst, '"'), name...)
	if !utf8.Valid(b) {
		return append(base64.StdEncoding.AppendEncode(append(dst, `_base64":"`...), b), '"')
	}
	dst = append(dst, `":"`...)
	plain := 0 // Where the run that needs no escapes began.
	for i, c := range b {
		if !needsEscape[c] {
			continue
		}
		dst, plain = append(dst, b[plain:i]...), i+1
		if c < ' ' {
			const hex = "0123456789abcdef"
			dst = append(dst, '\\', 'u', '0', '0', hex[c>>4], hex[c&0xf])
		} else {
			dst = append(dst, '\\', c)
		}
	}
	return append(append(dst, b[plain:]...), '"')
}

var needsEscape = func() (table [256]bool) {
	for c := range ' ' {
		table[c] = true
	}
	table['"'], table['\\'] = true, true
	return table
}()

// Hex writes a digest as the feed does.
func Hex(digest uint64) string { return fmt.Sprintf("%016x", digest) }
