package opensearch

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strconv"
	"unicode/utf8"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/ndjson"
)

const (
	maxIDBytes = 512
	// reservedPrefix begins every id that is not simply a key.
	reservedPrefix = "~"
)

// DocumentID returns the key itself where OpenSearch allows that, and
// otherwise "~" and its SHA-256.
func DocumentID(key []byte) []byte {
	if len(key) <= maxIDBytes && utf8.Valid(key) && !bytes.HasPrefix(key, []byte(reservedPrefix)) {
		return key
	}
	hash := sha256.Sum256(key)
	return hex.AppendEncode([]byte(reservedPrefix), hash[:])
}

// appendAction appends a change's two lines of a bulk request. If the value
// cannot be a document it returns dst as it was, and the reason.
func appendAction(dst []byte, c client.Change, text bool) ([]byte, error) {
	out := ndjson.AppendField(append(dst, `{"index":{`...), "_id", DocumentID(c.Key))
	out = strconv.AppendUint(append(out, `,"version_type":"external","version":`...), uint64(c.TS), 10)
	out = ndjson.AppendField(append(out, "}}\n{"...), "key", c.Key)
	out = strconv.AppendUint(append(out, `,"ts":"`...), uint64(c.TS), 10)
	switch {
	case c.Delete:
		out = append(out, `","deleted":true`...)
	case text:
		out = ndjson.AppendField(append(out, `","deleted":false,`...), "value", c.Value)
	default:
		// Checked here, and put on one line, because a value that broke the
		// request's framing could write any document.
		buf := bytes.NewBuffer(append(out, `","deleted":false,"value":`...))
		if err := json.Compact(buf, c.Value); err != nil {
			return dst, fmt.Errorf("the value is not JSON: %w", err)
		}
		out = buf.Bytes()
	}
	return append(out, "}\n"...), nil
}
