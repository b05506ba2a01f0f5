package opensearch

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strconv"
	"unicode/utf8"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/ndjson"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

const (
	maxIDBytes = 512
	// maxDepth is far below what overflows OpenSearch's stack, after which it never answers. Its own limit on a mapping is 20.
	maxDepth = 100
	// reservedPrefix begins every id that is not simply a key.
	reservedPrefix = "~"
	progressPrefix = reservedPrefix + "progress:"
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

// An encoder turns changes into the lines of a bulk request.
type encoder struct {
	set      *tables.Set
	aliases  []string           // To write through, for each table.
	mappings map[string]mapping // By table. Each may lack the latest fields.
	row      []tables.Value
}

// appendAction appends a change's two lines. If the change does not fit its
// table it returns dst as it was, and the reason.
func (e *encoder) appendAction(dst []byte, c client.Change) ([]byte, error) {
	t := e.set.Lookup(c.Key)
	// This also checks that a value is JSON. One that broke the request's
	// framing could write any document.
	m, misfit := e.mappings[t.Name], e.setRow(t, c)
	if misfit == nil && !c.Delete {
		misfit = t.CheckNulls(e.row, c.Key, c.Value)
	}
	if misfit == nil {
		misfit = m.checkValue(t, c)
	}
	if !c.Delete {
		misfit = addReason(misfit, m.checkContent(t, c.Value))
	}
	if misfit != nil {
		return dst, misfit
	}
	return e.appendRow(dst, t, c), nil
}

// setRow puts a change's columns into e.row. Those that do not fit the table or the index are null, and it returns the first reason.
func (e *encoder) setRow(t *tables.Table, c client.Change) (misfit error) {
	e.row, misfit = t.Row(e.row, c.Key, c.Value, c.Delete)
	for i, column := range t.Columns {
		if err := e.mappings[t.Name].checkCell(t, column, e.row[i]); err != nil {
			if e.row[i].Null = true; !c.Delete {
				misfit = addReason(misfit, err)
			}
		}
	}
	return misfit
}

// checkValue returns the reason why the fields of a value cannot be indexed, if they are to be.
func (m mapping) checkValue(t *tables.Table, c client.Change) error {
	switch {
	case t.Value != tables.JSON && t.Value != tables.Any || !m.looksIntoValues():
		return nil
	case isTooDeep(c.Value):
		return errTooDeep
	case hasTinyNumber(c.Value):
		return errTinyNumber
	case isIndexedAsJSON(t.Value, c.Value) && !isParsable(c.Value):
		return errUnparsable
	}
	return nil
}

var errTooDeep = fmt.Errorf("its value is over %d levels deep, where each dot in a field's name is one", maxDepth)

// isTooDeep reports whether a value is JSON with a path of over maxDepth levels.
func isTooDeep(value []byte) bool {
	var most int
	for _, level := range []string{"{", "[", ".", `\u`} {
		most += bytes.Count(value, []byte(level))
	}
	if most <= maxDepth || !tables.IsJSON(value) {
		return false
	}
	var open []int // The depth of each object or array that has not ended.
	var depth, dots int
	for i := 0; i < len(value); i++ {
		switch value[i] {
		case '"':
			for dots, i = 0, i+1; value[i] != '"'; i++ {
				if value[i] == '.' || bytes.HasPrefix(value[i:], []byte(`\u002e`)) || bytes.HasPrefix(value[i:], []byte(`\u002E`)) {
					dots++
				}
				if value[i] == '\\' {
					i++
				}
			}
		case ':': // The last string was a name.
			depth = open[len(open)-1] + dots
		case '{', '[':
			depth++
			open = append(open, depth)
		case '}', ']':
			depth, open = open[len(open)-1]-1, open[:len(open)-1]
		}
		if depth > maxDepth {
			return true
		}
	}
	return false
}

// appendAddress appends the members that name a key's document. It may be called concurrently.
func (e *encoder) appendAddress(dst []byte, t *tables.Table, key []byte) []byte {
	if len(e.set.Tables) > 1 {
		dst = append(ndjson.AppendField(dst, "_index", []byte(e.aliases[t.Position])), ',')
	}
	return ndjson.AppendField(dst, "_id", DocumentID(key))
}

// appendVersioned appends the line of an action that replaces only an older version. It may be called concurrently.
func (e *encoder) appendVersioned(dst []byte, t *tables.Table, c client.Change) []byte {
	dst = e.appendAddress(append(dst, `{"index":{`...), t, c.Key)
	return append(strconv.AppendUint(append(dst, `,"version_type":"external","version":`...), uint64(c.TS), 10), "}}\n"...)
}

// appendRow appends the lines of a change whose columns are in e.row.
func (e *encoder) appendRow(dst []byte, t *tables.Table, c client.Change) []byte {
	dst = append(e.appendVersioned(dst, t, c), '{')
	if t.Key == tables.Bytes {
		dst = appendBase64(dst, "key_base64", c.Key)
	} else {
		dst = ndjson.AppendField(dst, "key", c.Key)
	}
	dst = strconv.AppendUint(append(dst, `,"ts":"`...), uint64(c.TS), 10)
	dst = strconv.AppendBool(append(dst, `","deleted":`...), c.Delete)
	if !c.Delete {
		dst = e.mappings[t.Name].appendContent(append(dst, ','), t, c.Value)
	}
	for i, column := range t.Columns {
		switch cell := e.row[i]; {
		case cell.Null:
		case column.Type.Kind == tables.JSONKind && !isParsable(cell.Bytes):
			dst = ndjson.AppendField(append(dst, ','), column.Name, cell.Bytes)
		default:
			dst = append(append(append(dst, `,"`...), column.Name...), `":`...)
			dst = column.Type.AppendJSON(dst, cell)
		}
	}
	return append(dst, "}\n"...)
}

// isIndexedAsJSON reports whether a value goes under "value" as JSON. A field has one type in an index, so among mixed values only objects do.
func isIndexedAsJSON(format tables.Format, value []byte) bool {
	return (format == tables.JSON || format == tables.Any && bytes.HasPrefix(bytes.TrimSpace(value), []byte("{"))) && tables.IsJSON(value)
}

func appendValue(dst []byte, format tables.Format, value []byte) []byte {
	switch {
	case format == tables.JSON || isIndexedAsJSON(format, value):
		line := bytes.NewBuffer(append(dst, `"value":`...))
		_ = json.Compact(line, value) // It is known to be JSON.
		return line.Bytes()
	case format == tables.Bytes || !utf8.Valid(value):
		return appendBase64(dst, "value_base64", value)
	case format == tables.Any:
		return ndjson.AppendField(dst, "value_text", value)
	}
	return ndjson.AppendField(dst, "value", value)
}

func appendBase64(dst []byte, name string, b []byte) []byte {
	dst = append(append(append(dst, '"'), name...), `":"`...)
	return append(base64.StdEncoding.AppendEncode(dst, b), '"')
}

// A document is what the sink reads back from an index.
type document struct {
	Key         *string          `json:"key"`
	KeyBase64   []byte           `json:"key_base64"`
	TS          client.Timestamp `json:"ts"`
	Deleted     bool             `json:"deleted"`
	Value       json.RawMessage  `json:"value"`
	ValueText   *string          `json:"value_text"`
	ValueBase64 []byte           `json:"value_base64"`
}

// change is the inverse of appendRow, but for the white space in a value.
func (d document) change(format tables.Format) client.Change {
	c := client.Change{TS: d.TS, Key: d.KeyBase64, Value: d.ValueBase64, Delete: d.Deleted}
	if d.Key != nil {
		c.Key = []byte(*d.Key)
	}
	if format == tables.Text {
		_ = json.Unmarshal(d.Value, &d.ValueText) // There is none if the value is in base64.
	}
	switch {
	case d.ValueText != nil:
		c.Value = []byte(*d.ValueText)
	case d.Value != nil:
		c.Value = d.Value
	}
	return c
}
