// Package tables maps the store's keys and values to named tables with typed
// columns. One file describes the mapping, and every sink reads it the same way:
//
//	tables:
//	  invoices:
//	    prefix: invoice/
//	    columns:
//	      id: bigint from key[1]
//	      carrier: text not null
//	      amount: decimal(12,2) from value.total.amount
//
// A column never holds an approximation of its field. A field that it cannot
// hold exactly is a *MisfitError, and only a missing or null field is null.
//
// Apart from Load, the package does no I/O. A Set and its Tables never change,
// and are safe for concurrent use.
package tables

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A Set is the tables of one sink. No table's prefix begins with another's.
type Set struct {
	// Tables are in the file's order.
	Tables []*Table

	byPrefix []*Table
}

// A Table is the keys with one prefix.
type Table struct {
	// Name is the table's name in the file, which every destination can use.
	Name string
	// SQLName, Topic and Index are Name, unless the file gives another.
	SQLName, Topic, Index string
	// Position is the table's index in Set.Tables.
	Position int

	Prefix []byte
	// Separator divides the rest of a key into its parts.
	Separator string
	// Key is Any or Bytes.
	Key     Format
	Value   Format
	Columns []Column

	fields *field // The paths of all columns that read the value, or nil.
}

// A Format says what a table's whole keys or values are.
type Format string

const (
	// Any never refuses. A key arrives as text if it is UTF-8, a value as JSON
	// if it is JSON, and either as bytes otherwise.
	Any Format = "any"
	// JSON refuses a value that is not JSON.
	JSON Format = "json"
	// Text refuses a value that is not UTF-8.
	Text Format = "text"
	// Bytes leaves keys or values opaque.
	Bytes Format = "bytes"
)

// A Column is a part of the key or a field of the value.
type Column struct {
	Name string
	Type Type
	// NotNull makes a missing or null field a misfit. The column is still null
	// for a delete, unless it is a part of the key.
	NotNull bool
	// KeyPart counts from 1, after the prefix. It is 0 for a field of the value.
	KeyPart int

	path []step
}

// Default returns the Set of a sink that has no file: one table without
// columns, which takes every key that the sink reads.
func Default(name string, key, value Format) *Set {
	return newSet([]*Table{{Name: name, SQLName: name, Topic: name, Index: name, Separator: "/", Key: key, Value: value}})
}

func newSet(all []*Table) *Set {
	for i, t := range all {
		t.Position = i
		t.fields = fieldTree(t.Columns)
	}
	byPrefix := slices.SortedFunc(slices.Values(all), func(a, b *Table) int { return bytes.Compare(a.Prefix, b.Prefix) })
	return &Set{Tables: all, byPrefix: byPrefix}
}

// Lookup returns the table of a key, or nil. A sink reads only Prefixes, so
// every change that it sees has one.
func (s *Set) Lookup(key []byte) *Table {
	i, exact := slices.BinarySearchFunc(s.byPrefix, key, func(t *Table, key []byte) int { return bytes.Compare(t.Prefix, key) })
	if !exact {
		i-- // Prefixes do not nest, so only the last one below the key can begin it.
	}
	if i < 0 || !bytes.HasPrefix(key, s.byPrefix[i].Prefix) {
		return nil
	}
	return s.byPrefix[i]
}

// Prefixes returns the tables' prefixes in key order, or nil if one table takes every key.
func (s *Set) Prefixes() [][]byte {
	var prefixes [][]byte
	for _, t := range s.byPrefix {
		if len(t.Prefix) > 0 {
			prefixes = append(prefixes, t.Prefix)
		}
	}
	return prefixes
}

// Settings describes what cannot change without a reload: which keys go to
// which table, and in what format. Columns can change, and are left out.
func (s *Set) Settings() string {
	var all []string
	for _, t := range s.byPrefix {
		all = append(all, fmt.Sprintf("%s(prefix=%q separator=%q key=%s value=%s)", t.Name, t.Prefix, t.Separator, t.Key, t.Value))
	}
	return strings.Join(all, " ")
}

// Definitions maps "TABLE.COLUMN" to the column's definition. A sink stores
// them with its progress, to tell at its next start which columns are new.
type Definitions map[string]string

// Definitions returns those of every column, or nil if there is none.
func (s *Set) Definitions() Definitions {
	var all Definitions
	for _, t := range s.Tables {
		for _, c := range t.Columns {
			if all == nil {
				all = Definitions{}
			}
			all[t.Name+"."+c.Name] = c.Definition()
		}
	}
	return all
}

// Unchanged returns the definitions that are the same in both.
func (d Definitions) Unchanged(other Definitions) Definitions {
	same := maps.Clone(d)
	maps.DeleteFunc(same, func(column, definition string) bool { return other[column] != definition })
	return same
}

// ChangedSince returns the indexes of the columns that are new, or are defined otherwise than before.
func (t *Table) ChangedSince(before Definitions) []int {
	var changed []int
	for i, c := range t.Columns {
		if before[t.Name+"."+c.Name] != c.Definition() {
			changed = append(changed, i)
		}
	}
	return changed
}

// RemovedSince returns the names of the columns that the table had before, and no longer has.
func (t *Table) RemovedSince(before Definitions) []string {
	var removed []string
	for full := range before {
		name, ours := strings.CutPrefix(full, t.Name+".")
		if ours && !slices.ContainsFunc(t.Columns, func(c Column) bool { return c.Name == name }) {
			removed = append(removed, name)
		}
	}
	slices.Sort(removed)
	return removed
}

// Definition returns the column as a file would give it, with nothing left to defaults.
func (c Column) Definition() string {
	if c.NotNull {
		return fmt.Sprintf("%s not null from %s", c.Type, c.Source())
	}
	return fmt.Sprintf("%s from %s", c.Type, c.Source())
}

// Source returns where the column comes from, such as key[1] or value.total.amount.
func (c Column) Source() string {
	if c.KeyPart > 0 {
		return fmt.Sprintf("key[%d]", c.KeyPart)
	}
	return pathText(c.path)
}
