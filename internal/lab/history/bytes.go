package history

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
)

// A Key is any bytes. In files and messages it is written with Go's escapes.
type Key string

// A Value stands for a value's exact bytes: "=" and the bytes themselves, or for
// a long one "#", its length and its hash. Equal Values mean equal bytes.
type Value string

// Absent is no value: a delete, or a key not found. It differs from an empty one.
const Absent Value = ""

// maxLiteralBytes is the longest value that a history keeps whole.
const maxLiteralBytes = 48

// maxShownBytes keeps a 4 KiB key from drowning a message.
const maxShownBytes = 64

// ValueOf returns the Value for b, which is never Absent.
func ValueOf(b []byte) Value {
	if len(b) <= maxLiteralBytes {
		return "=" + Value(b)
	}
	hash := sha256.Sum256(b)
	return Value(fmt.Sprintf("#%d:%x", len(b), hash[:12]))
}

// Literal returns the value's bytes, if they were kept.
func (v Value) Literal() (string, bool) { return strings.CutPrefix(string(v), "=") }

func (v Value) String() string {
	if v == Absent {
		return "(none)"
	}
	if s, ok := v.Literal(); ok {
		return strconv.QuoteToASCII(s)
	}
	return string(v)
}

func (k Key) String() string {
	if len(k) > maxShownBytes {
		return fmt.Sprintf("%+q...(%d bytes)", string(k[:maxShownBytes]), len(k))
	}
	return strconv.QuoteToASCII(string(k))
}

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) {
	quoted := strconv.AppendQuoteToASCII(nil, string(k))
	return quoted[1 : len(quoted)-1], nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error {
	s, err := strconv.Unquote(`"` + string(text) + `"`)
	*k = Key(s)
	return err
}

// MarshalText implements encoding.TextMarshaler.
func (v Value) MarshalText() ([]byte, error) { return Key(v).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (v *Value) UnmarshalText(text []byte) error { return (*Key)(v).UnmarshalText(text) }
