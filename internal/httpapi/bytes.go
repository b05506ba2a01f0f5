package httpapi

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
)

// Bytes travel as NAME when they are valid UTF-8, and as NAME_base64 otherwise.
const base64Suffix = "_base64"

// Field returns the name and text under which b is written. It suits
// url.Values.Set, and maps that become JSON.
func Field(name string, b []byte) (field, text string) {
	if utf8.Valid(b) {
		return name, string(b)
	}
	return name + base64Suffix, base64.StdEncoding.EncodeToString(b)
}

// AppendField appends `"NAME":"text"` or `"NAME_base64":"text"` to dst.
func AppendField(dst []byte, name string, b []byte) []byte {
	dst = append(append(dst, '"'), name...)
	if !utf8.Valid(b) {
		dst = append(dst, base64Suffix+`":"`...)
		return append(base64.StdEncoding.AppendEncode(dst, b), '"')
	}
	const hex = "0123456789abcdef"
	dst = append(dst, `":"`...)
	done := 0
	for i, c := range b {
		if c >= ' ' && c != '"' && c != '\\' {
			continue
		}
		dst, done = append(dst, b[done:i]...), i+1
		if c < ' ' {
			dst = append(dst, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		} else {
			dst = append(dst, '\\', c)
		}
	}
	return append(append(dst, b[done:]...), '"')
}

// Bytes returns the input NAME or NAME_base64, and whether either was given.
func (p *Params) Bytes(name string) (b []byte, given bool) {
	text, plain := p.String(name)
	encoded, coded := p.String(name + base64Suffix)
	if !coded {
		return []byte(text), plain
	}
	if plain {
		p.Fail("give %q or %q, not both", name, name+base64Suffix)
	}
	return p.decode(name, encoded), true
}

// BytesList is Bytes for a JSON array.
func (p *Params) BytesList(name string) (list [][]byte, given bool) {
	v, plain := p.raw(name)
	encoded, coded := p.raw(name + base64Suffix)
	if coded {
		v = encoded
	}
	var texts []string
	switch {
	case !plain && !coded:
		return nil, false
	case plain && coded:
		p.Fail("give %q or %q, not both", name, name+base64Suffix)
	case json.Unmarshal(v, &texts) != nil:
		p.Fail("%q must be an array of strings", name)
	}
	for _, text := range texts {
		if coded {
			list = append(list, p.decode(name, text))
		} else {
			list = append(list, []byte(text))
		}
	}
	return list, true
}

func (p *Params) decode(name, text string) []byte {
	b, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		p.Fail("%q must be padded base64 in the standard alphabet", name+base64Suffix)
	}
	return b
}

// KeyFilter reads prefix, or start and end, and partition. With none of them
// it returns every key.
func (p *Params) KeyFilter() (span.Span, change.Partition) {
	prefix, hasPrefix := p.Bytes("prefix")
	start, hasStart := p.Bytes("start")
	end, hasEnd := p.Bytes("end")
	keys := span.Span{Start: start, End: end}
	switch {
	case hasPrefix && (hasStart || hasEnd):
		p.Fail("give prefix, or start and end, not both")
	case hasPrefix:
		keys = span.Prefix(prefix)
	case keys.Empty():
		p.Fail("end must be above start")
	}
	text, given := p.String("partition")
	if !given {
		return keys, change.Partition{}
	}
	partition, err := ParsePartition(text)
	if err != nil {
		p.Fail("partition: %v", err)
	}
	return keys, partition
}

// ParsePartition reads "I/N".
func ParsePartition(text string) (change.Partition, error) {
	left, right, _ := strings.Cut(text, "/")
	i, errI := strconv.ParseUint(left, 10, 32)
	n, errN := strconv.ParseUint(right, 10, 32)
	if errI != nil || errN != nil || i >= n {
		return change.Partition{}, fmt.Errorf("%q is not I/N with 0 <= I < N <= %d", text, uint32(math.MaxUint32))
	}
	return change.Partition{Index: uint32(i), Of: uint32(n)}, nil
}
