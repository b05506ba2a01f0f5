package tables

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
)

// A Kind is a Type without its precision and scale.
type Kind int

// The comments name the field of a Value that holds each kind.
const (
	TextKind      Kind = iota // Bytes, which are UTF-8.
	BigintKind                // Int.
	DoubleKind                // Float.
	DecimalKind               // Decimal.
	BooleanKind               // Int: 0 or 1.
	TimestampKind             // Int: microseconds since 1970, in UTC.
	DateKind                  // Int: days since 1970.
	JSONKind                  // Bytes, as the value has them.
)

var kindNames = []string{"text", "bigint", "double", "decimal", "boolean", "timestamp", "date", "json"}

// A Type is the type of a column.
type Type struct {
	Kind Kind
	// A decimal has Precision digits in all, and Scale of them after the point.
	Precision, Scale int
	// Epoch is the unit in which a timestamp may be given as a number since 1970, or empty.
	// It is never guessed, since a wrong guess would still give a time.
	Epoch string
	// InUTC lets a timestamp be given without a zone. That is never assumed either.
	InUTC bool
}

// A Value is one column of one row. The column's Kind says which field is set.
type Value struct {
	Null    bool
	Int     int64
	Float   float64
	Decimal Decimal
	Bytes   []byte

	// Finer says that a time was written with digits beyond the microsecond, which Int lacks.
	Finer bool

	blocked bool // See field.find.
}

const secondsPerDay = 24 * 60 * 60

// microDigits is how far the point moves to turn each unit into microseconds.
var microDigits = map[string]int{"s": 6, "ms": 3, "us": 0, "ns": -3}

// An epoch number must lie in the years that RFC 3339 can write, which also catches a unit that is too large.
var (
	firstMicro = time.Date(1, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	endMicro   = time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
)

var decimalType = regexp.MustCompile(`^decimal\(\s*(\d{1,2})\s*,\s*(\d{1,2})\s*\)$`)

func parseType(text string) (Type, error) {
	if found := decimalType.FindStringSubmatch(text); found != nil {
		precision, _ := strconv.Atoi(found[1])
		scale, _ := strconv.Atoi(found[2])
		if precision < 1 || precision > MaxPrecision || scale > precision {
			return Type{}, fmt.Errorf("%s must have 1 to %d digits, and no more than that after the point", text, MaxPrecision)
		}
		return Type{Kind: DecimalKind, Precision: precision, Scale: scale}, nil
	}
	for unit := range microDigits {
		if text == "timestamp("+unit+")" {
			return Type{Kind: TimestampKind, Epoch: unit}, nil
		}
	}
	if t := (Type{Kind: TimestampKind, InUTC: true}); text == t.String() {
		return t, nil
	}
	kind := Kind(slices.Index(kindNames, text))
	if kind < 0 || kind == DecimalKind {
		return Type{}, fmt.Errorf("the type is %q, and must be text, bigint, double, decimal(DIGITS,SCALE), boolean, timestamp, timestamp(s|ms|us|ns|utc), date or json", text)
	}
	return Type{Kind: kind}, nil
}

func (t Type) String() string {
	if t.Kind == DecimalKind {
		return fmt.Sprintf("decimal(%d,%d)", t.Precision, t.Scale)
	}
	if t.Epoch != "" {
		return "timestamp(" + t.Epoch + ")"
	}
	if t.InUTC {
		return "timestamp(utc)"
	}
	return kindNames[t.Kind]
}

// fromJSON converts a field, which is nil if it is missing. Numbers may be in
// strings, since that is how many programs keep JSON from rounding them.
func (t Type) fromJSON(raw []byte) (Value, error) {
	if raw == nil || raw[0] == 'n' {
		return Value{Null: true}, nil
	}
	text := raw
	switch {
	case t.Kind == JSONKind:
		return Value{Bytes: raw}, nil
	case raw[0] == '{' || raw[0] == '[':
		return Value{}, fmt.Errorf("%s is not a single %s", excerpt(raw), t)
	case raw[0] == '"':
		text = unquote(raw)
		if truth, ok := exportedBooleans[string(text)]; ok && t.Kind == BooleanKind {
			text = strconv.AppendBool(nil, truth)
		}
	case t.Kind == TextKind && raw[0] != 't' && raw[0] != 'f':
		var ok bool
		if text, ok = plainNumber(raw); !ok {
			return Value{}, fmt.Errorf("%s has too large an exponent to be written out", excerpt(raw))
		}
	}
	v, err := t.fromText(text)
	if err != nil {
		return Value{}, fmt.Errorf("%s %w", excerpt(raw), err)
	}
	return v, nil
}

// fromText returns an error that completes a sentence about the text.
func (t Type) fromText(text []byte) (Value, error) {
	switch t.Kind {
	case BigintKind:
		d, err := parseDecimal(text, MaxPrecision, 0)
		n, fits := d.Int64()
		if err != nil || !fits {
			return Value{}, errors.New("is not a whole number of 64 bits")
		}
		return Value{Int: n}, nil
	case DoubleKind:
		_, isNumber := splitNumber(text) // ParseFloat would also take NaN, and hexadecimal.
		f, err := strconv.ParseFloat(string(text), 64)
		if err != nil || !isNumber {
			return Value{}, errors.New("is not a number that a double can hold")
		}
		return Value{Float: f}, nil
	case DecimalKind:
		d, err := parseDecimal(text, t.Precision, t.Scale)
		return Value{Decimal: d}, err
	case BooleanKind:
		n := slices.Index([]string{"false", "true"}, string(text))
		if n < 0 {
			return Value{}, errors.New("is not true or false")
		}
		return Value{Int: int64(n)}, nil
	case TimestampKind:
		if n, isNumber := splitNumber(text); isNumber {
			return t.fromEpoch(n)
		}
		return t.fromTime(string(text))
	case DateKind:
		at, err := time.Parse(time.DateOnly, string(text))
		if err != nil {
			return Value{}, errors.New("is not a date, such as 2027-01-01")
		}
		return Value{Int: at.Unix() / secondsPerDay}, nil
	default:
		return Value{Bytes: text}, nil
	}
}

// fromEpoch drops what is finer than a microsecond, as is done for RFC 3339.
func (t Type) fromEpoch(n number) (Value, error) {
	if t.Epoch == "" {
		return Value{}, errors.New("is a number; for a time since 1970, give the column its unit: timestamp(s), timestamp(ms), timestamp(us) or timestamp(ns)")
	}
	n.exponent += microDigits[t.Epoch]
	d, err := n.truncated().decimal(MaxPrecision, 0)
	micros, fits := d.Int64()
	if err != nil || !fits || micros < firstMicro || micros >= endMicro {
		return Value{}, fmt.Errorf("is outside the years 1 to 9999, if its unit is %s", t.Epoch)
	}
	_, inexact := n.decimal(MaxPrecision, 0)
	return Value{Int: micros, Finer: inexact != nil}, nil
}

// AppendText appends a value that is not null, as SQL or a person would write it.
func (t Type) AppendText(dst []byte, v Value) []byte {
	switch t.Kind {
	case BigintKind:
		return strconv.AppendInt(dst, v.Int, 10)
	case DoubleKind:
		return append(dst, jsontext.Float(v.Float).String()...)
	case DecimalKind:
		return v.Decimal.AppendText(dst, t.Scale)
	case BooleanKind:
		return strconv.AppendBool(dst, v.Int != 0)
	case TimestampKind:
		if v.Int >= endMicro {
			// 9999-12-31T23:59:59-05:00 often stands for "never", and is in the year 10000 in UTC.
			// ISO 8601 gives such a year a sign, without which Java's parsers fail.
			dst = append(dst, '+')
		}
		return time.UnixMicro(v.Int).UTC().AppendFormat(dst, time.RFC3339Nano)
	case DateKind:
		return time.Unix(v.Int*secondsPerDay, 0).UTC().AppendFormat(dst, time.DateOnly)
	default:
		return append(dst, v.Bytes...)
	}
}

// AppendJSON appends a value as JSON, on one line. A decimal is a string, so
// that no reader rounds it.
func (t Type) AppendJSON(dst []byte, v Value) []byte {
	if v.Null {
		return append(dst, "null"...)
	}
	switch t.Kind {
	case TextKind:
		dst, _ = jsontext.AppendQuote(dst, v.Bytes) // It fails only on bad UTF-8.
		return dst
	case JSONKind:
		return appendOneLine(dst, v.Bytes)
	case DecimalKind, TimestampKind, DateKind:
		return append(t.AppendText(append(dst, '"'), v), '"')
	default:
		return t.AppendText(dst, v)
	}
}

// appendOneLine appends valid JSON without its line breaks, which can only be between tokens.
func appendOneLine(dst, json []byte) []byte {
	for {
		end := bytes.IndexAny(json, "\r\n")
		if end < 0 {
			return append(dst, json...)
		}
		dst, json = append(dst, json[:end]...), json[end+1:]
	}
}
