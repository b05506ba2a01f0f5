package tables

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"
)

// A MisfitError says that a key or a value does not fit its table.
type MisfitError struct {
	Table string
	Key   []byte
	// Field is "value" for the value as a whole, or else the Source of Column.
	Field  string
	Column string
	Reason error
}

func (e *MisfitError) Error() string {
	if e.Column == "" {
		return fmt.Sprintf("the value of key %q does not fit table %s: %v", e.Key, e.Table, e.Reason)
	}
	return fmt.Sprintf("%s of key %q does not fit column %s.%s: %v", e.Field, e.Key, e.Table, e.Column, e.Reason)
}

var (
	errNotJSON = errors.New("it is not JSON")
	errNotText = errors.New("it is not UTF-8")
	errMissing = errors.New("it is missing or null, and the column is not null")
)

// Row returns a Value for each of the table's columns, in the memory of row if
// that has room. The Values may share memory with key and value. For a delete,
// only the parts of the key are not null.
//
// The error is a *MisfitError for the first thing that does not fit. The row is
// complete even then, with null in place of each misfit. That is what to use
// for a change's previous value, which must not stop the change that corrects it.
func (t *Table) Row(row []Value, key, value []byte, deleted bool) ([]Value, error) {
	row = slices.Grow(row[:0], len(t.Columns))[:len(t.Columns)]
	clear(row)
	var first error
	if !deleted {
		if err := t.findFields(row, value); err != nil {
			first = &MisfitError{Table: t.Name, Key: key, Field: "value", Reason: err}
		}
	}
	for i := range t.Columns {
		c := &t.Columns[i]
		var err error
		switch {
		case c.KeyPart > 0:
			row[i], err = c.Type.fromKeyPart(t.keyPart(key, c.KeyPart))
		case row[i].blocked:
			err = fmt.Errorf("the path runs into %s", excerpt(row[i].Bytes))
		default:
			row[i], err = c.Type.fromJSON(row[i].Bytes)
		}
		if err == nil && row[i].Null && c.NotNull && (!deleted || c.KeyPart > 0) {
			err = errMissing
		}
		if err != nil {
			row[i] = Value{Null: true}
		}
		if err != nil && first == nil {
			first = &MisfitError{Table: t.Name, Key: key, Field: c.Source(), Column: c.Name, Reason: err}
		}
	}
	return row, first
}

func (t *Table) findFields(row []Value, value []byte) error {
	switch {
	case (t.Value == JSON || t.fields != nil) && !IsJSON(value):
		return errNotJSON
	case t.fields != nil:
		t.fields.find(bytes.TrimSpace(value), row)
	case t.Value == Text && !utf8.Valid(value):
		return errNotText
	}
	return nil
}

// keyPart returns nil if the key has fewer than n parts after the prefix.
func (t *Table) keyPart(key []byte, n int) []byte {
	rest := key[len(t.Prefix):]
	for {
		part, after, more := bytes.Cut(rest, []byte(t.Separator))
		if n == 1 {
			return part
		}
		if !more {
			return nil
		}
		rest, n = after, n-1
	}
}

// excerpt keeps an error short, since a value may have megabytes.
func excerpt(text []byte) string {
	const maxRunes = 60
	if utf8.RuneCount(text) > maxRunes {
		return fmt.Sprintf("%.*s...", maxRunes, text)
	}
	return string(text)
}
