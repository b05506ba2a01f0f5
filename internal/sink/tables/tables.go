package tables

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
)

// A Set is the tables of one sink. No key belongs to two of them.
type Set struct {
	// Tables are in the file's order.
	Tables []*Table
	// Secret is set by UseMaskKey.
	Secret Secret

	// families has the tables that share each outermost prefix, all in the order of Compare.
	families [][]*Table
	text     []byte // Of the file, if there is one.
}

// A Table is the keys that match a pattern, or all keys with a prefix.
type Table struct {
	// Name is the table's name in the file, which every destination can use.
	Name string
	// SQLName, Topic and Index are Name, unless the file gives another.
	SQLName, Topic, Index string
	// Position is the table's index in Set.Tables.
	Position int

	// Prefix begins each of the table's keys. With a pattern it may begin other tables' keys too.
	Prefix []byte
	// Separator divides a key into its parts.
	Separator string
	// Key is Any or Bytes.
	Key     Format
	Value   Format
	Columns []Column

	pattern     pattern
	patternText string // As the file has it.
	keyParts    int    // The highest KeyPart of any column.
	fields      *field // The paths of all columns that read the value, or nil.
	slots       int    // One for each column, and then one for each source after a column's first.
	unused      []fieldPath
	withheld    *withholding // Or nil.
	whereFields []whereField
	// withholdsStrays is set on the table to which Lookup gives the keys that match no pattern, if any of its family withholds something or once did.
	withholdsStrays atomic.Bool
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
	// Nullable says that the file expects the field to be missing or null at any time. Without it only a row
	// that is already stored may have a null. It is no part of the Definition, and so can always be changed.
	Nullable bool
	// KeyPart counts from 1, after the prefix. It is 0 for a field of the value.
	KeyPart int

	paths [][]step // Of its sources in the value.
	part  part     // Of the pattern, for a part of the key.
}

// Default returns the Set of a sink that has no file: one table without
// columns, which takes every key and value that the sink reads.
func Default(name string) *Set {
	return newSet([]*Table{{Name: name, SQLName: name, Topic: name, Index: name, Separator: "/", Key: Any, Value: Any}})
}

func newSet(all []*Table) *Set {
	for i, t := range all {
		t.Position = i
		t.indexColumns()
	}
	s := &Set{Tables: all}
	for _, t := range slices.SortedFunc(slices.Values(all), Compare) {
		if last := len(s.families) - 1; last >= 0 && bytes.HasPrefix(t.Prefix, s.families[last][0].Prefix) {
			s.families[last] = append(s.families[last], t)
		} else {
			s.families = append(s.families, []*Table{t})
		}
	}
	for _, family := range s.families {
		family[0].withholdsStrays.Store(slices.ContainsFunc(family, (*Table).Withholds))
	}
	return s
}

func (t *Table) indexColumns() {
	t.fields, t.slots = fieldTree(t.Columns)
	t.whereFields = t.fieldsReadBy(t.withheld)
	for _, c := range t.Columns {
		t.keyParts = max(t.keyParts, c.KeyPart)
	}
}

// Compare orders tables whatever their order in the file: by prefix, and then a parent before its children.
func Compare(a, b *Table) int {
	return cmp.Or(bytes.Compare(a.Prefix, b.Prefix), cmp.Compare(len(a.pattern), len(b.pattern)), strings.Compare(a.Name, b.Name))
}

// Lookup returns the table of a key, or nil if no table's prefix begins it. A
// sink reads only Prefixes, so every change that it sees has a table.
//
// A key that matches no pattern is given to the first table with its prefix,
// whose Row refuses it. So it is treated as any other misfit, and never skipped.
func (s *Set) Lookup(key []byte) *Table {
	i, exact := slices.BinarySearchFunc(s.families, key, func(f []*Table, key []byte) int { return bytes.Compare(f[0].Prefix, key) })
	if !exact {
		i-- // Families do not nest, so only the last one below the key can begin it.
	}
	if i < 0 || !bytes.HasPrefix(key, s.families[i][0].Prefix) {
		return nil
	}
	for _, t := range s.families[i][1:] {
		if t.Owns(key) {
			return t
		}
	}
	return s.families[i][0]
}

// Without returns a Set whose Tables lack some. The others keep their Positions, and every key its table.
func (s *Set) Without(leaves func(name string) bool) *Set {
	return &Set{Tables: slices.DeleteFunc(slices.Clone(s.Tables), func(t *Table) bool { return leaves(t.Name) }), Secret: s.Secret, families: s.families}
}

// Owns reports whether a key is one of the table's.
func (t *Table) Owns(key []byte) bool {
	return bytes.HasPrefix(key, t.Prefix) && t.pattern.matches(key, t.Separator)
}

// Prefixes returns the outermost of the tables' prefixes in key order, or nil if they begin every key.
func (s *Set) Prefixes() [][]byte {
	var prefixes [][]byte
	for _, f := range s.families {
		if len(f[0].Prefix) > 0 {
			prefixes = append(prefixes, f[0].Prefix)
		}
	}
	return prefixes
}

// Settings describes what cannot change without a reload: which keys go to
// the table, in what format, and what it withholds. Columns can change, and are left out.
func (t *Table) Settings() string {
	keys := fmt.Sprintf("prefix=%q", t.Prefix)
	if t.pattern != nil {
		keys = fmt.Sprintf("pattern=%q", t.pattern.shape(t.Separator))
	}
	return fmt.Sprintf("%s separator=%q key=%s value=%s", keys, t.Separator, t.Key, t.Value) + t.withheld.settings()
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

// Lacks reports whether a table has lost any of the columns that it had before.
func (d Definitions) Lacks(before Definitions, table string) bool {
	for column := range before {
		if strings.HasPrefix(column, table+".") && d[column] == "" {
			return true
		}
	}
	return false
}

// KeyParts returns the highest part of the key that a column of the table reads, or 0.
func (d Definitions) KeyParts(table string) (highest int) {
	for column, definition := range d {
		var part int
		_, source, _ := strings.Cut(definition, " from ")
		if _, err := fmt.Sscanf(source, "key[%d]", &part); err == nil && strings.HasPrefix(column, table+".") {
			highest = max(highest, part)
		}
	}
	return highest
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

// Definition returns the column as a file would give it, with nothing left to defaults.
func (c Column) Definition() string {
	if c.NotNull {
		return fmt.Sprintf("%s not null from %s", c.Type, c.Source())
	}
	return fmt.Sprintf("%s from %s", c.Type, c.Source())
}

// Source returns where the column comes from, such as "key[1]" or "value.total or value.amount".
func (c Column) Source() string {
	if c.KeyPart > 0 {
		return fmt.Sprintf("key[%d]", c.KeyPart)
	}
	var sources []string
	for _, path := range c.paths {
		sources = append(sources, pathText(path))
	}
	return strings.Join(sources, sourceSeparator)
}
