package sink

import (
	"fmt"
	"strconv"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/ndjson"
)

// AppendChange appends the members, without braces, that the HTTP feed gives a change or a row.
func AppendChange(dst []byte, c client.Change) []byte {
	if c.Row {
		dst = ndjson.AppendField(append(dst, `"type":"row",`...), "key", c.Key)
		return ndjson.AppendField(append(dst, ','), "value", c.Value)
	}
	dst = strconv.AppendUint(append(dst, `"type":"change","ts":"`...), uint64(c.TS), 10)
	if c.Delete {
		return ndjson.AppendField(append(dst, `","op":"delete",`...), "key", c.Key)
	}
	dst = ndjson.AppendField(append(dst, `","op":"put",`...), "key", c.Key)
	return ndjson.AppendField(append(dst, ','), "value", c.Value)
}

// Hex writes a digest as the feed does.
func Hex(digest uint64) string { return fmt.Sprintf("%016x", digest) }
