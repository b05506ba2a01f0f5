package httpapi

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"math/bits"
	"slices"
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
	plain := plainPrefix(b)
	text := plain == len(b) || utf8.Valid(b[plain:])
	dst = AppendFieldName(dst, name, text)
	if !text {
		return append(base64.StdEncoding.AppendEncode(dst, b), '"')
	}
	return append(AppendEscaped(append(dst, b[:plain]...), b[plain:]), '"')
}

// AppendFieldName appends what AppendField does, up to the opening quote of the
// bytes, which are text if they are valid UTF-8.
func AppendFieldName(dst []byte, name string, text bool) []byte {
	if dst = append(append(dst, '"'), name...); !text {
		dst = append(dst, base64Suffix...)
	}
	return append(dst, `":"`...)
}

// AppendEscaped appends any part of some UTF-8 as the inside of a JSON string.
// It takes eight bytes at a time, since this is most of the feed's work.
func AppendEscaped(dst, b []byte) []byte {
	const hex = "0123456789abcdef"
	for len(b) > 0 {
		// Room for a run of quotes, and for the byte that ends the run.
		run := b[:min(len(b), 512)]
		n, i := len(dst), 0
		out := slices.Grow(dst, 2*len(run)+6)
		out = out[:cap(out)]
		for i < len(run) && run[i] >= ' ' {
			for ; i+8 <= len(run); i, n = i+8, n+8 {
				w := binary.LittleEndian.Uint64(run[i:])
				if escapes(w) != 0 {
					break
				}
				binary.LittleEndian.PutUint64(out[n:], w)
			}
			// Values are often JSON themselves, where a branch on each quote would
			// be mispredicted. So a backslash is always written, and kept if needed.
			for end := min(i+16, len(run)); i < end && run[i] >= ' '; i++ {
				c := run[i]
				out[n] = '\\'
				n += int(needsBackslash[c])
				out[n] = c
				n++
			}
		}
		if dst = out[:n]; i < len(run) {
			dst = append(dst, '\\', 'u', '0', '0', hex[run[i]>>4], hex[run[i]&15])
			i++
		}
		b = b[i:]
	}
	return dst
}

var needsBackslash = [256]uint8{'"': 1, '\\': 1}

const ones, highs = 0x0101010101010101, 0x8080808080808080

// escapes sets the high bit of the first of eight bytes that needs an escape, and
// perhaps of later ones. A subtraction sets it in the first byte that it borrows for.
func escapes(w uint64) uint64 {
	return ((w - ' '*ones) | ((w ^ '"'*ones) - ones) | ((w ^ '\\'*ones) - ones)) &^ w & highs
}

// plainPrefix returns how many bytes at the start of b are ASCII that needs no escape.
func plainPrefix(b []byte) int {
	n := 0
	for ; n+8 <= len(b); n += 8 {
		w := binary.LittleEndian.Uint64(b[n:])
		if special := w&highs | escapes(w); special != 0 {
			return n + bits.TrailingZeros64(special)/8
		}
	}
	for n < len(b) && b[n] >= ' ' && b[n] < utf8.RuneSelf && b[n] != '"' && b[n] != '\\' {
		n++
	}
	return n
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

// KeyFilter reads a query's prefixes, or start and end, and partition. With none
// of them it returns every key.
func (p *Params) KeyFilter() (span.Set, change.Partition) {
	prefixes := p.repeated("prefix")
	for _, encoded := range p.repeated("prefix" + base64Suffix) {
		prefixes = append(prefixes, p.decode("prefix", string(encoded)))
	}
	start, hasStart := p.Bytes("start")
	end, hasEnd := p.Bytes("end")
	keys := span.Only(span.Span{Start: start, End: end})
	switch {
	case len(prefixes) > 0 && (hasStart || hasEnd):
		p.Fail("give prefix, or start and end, not both")
	case len(prefixes) > span.MaxPrefixes:
		p.Fail("prefix is given %d times, which is over the limit of %d", len(prefixes), span.MaxPrefixes)
	case len(prefixes) > 0:
		keys = span.Prefixes(prefixes...)
	case keys.Empty():
		p.Fail("end must be above start")
	}
	text, given := p.String("partition")
	if !given {
		return keys, change.Partition{}
	}
	partition, err := change.ParsePartition(text)
	if err != nil {
		p.Fail("partition: %v", err)
	}
	return keys, partition
}
