package tables

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// fields are paths by their text. Each passes through arrays, to any of their elements.
type fields map[string][]step

// anyDepth begins the path of a field whose parent a condition computes, as in any(value.stops, .hazmat).
var anyDepth = step{element: -1}

// unlessArray comes before the last step of a path such as that of "private" in value.flags. That names a field only if flags is an object.
var unlessArray = step{element: -2}

func plain(path []step) []step {
	return slices.DeleteFunc(slices.Clone(path), func(s step) bool { return s == anyDepth || s == unlessArray })
}

func (f fields) add(path []step) {
	if names := plain(path); len(names) == len(path) || f[pathText(names)] == nil {
		f[pathText(names)] = path
	}
}

// has reports whether a path may be one of f.
func (f fields) has(path []step) bool {
	if i := slices.Index(path, unlessArray); i >= 0 {
		return f.has(path[:i]) || f.has(slices.Concat(path[:i], path[i+1:]))
	}
	for _, listed := range f {
		if n := len(path) - 1; slices.Equal(listed, path) || n > 0 && path[0] == anyDepth && n <= len(listed) && slices.Equal(listed[len(listed)-n:], path[1:]) {
			return true
		}
	}
	return false
}

// setOptional reads the setting optional.
func (w *withholding) setOptional(node *yaml.Node) error {
	if node.Kind != yaml.SequenceNode {
		return errors.New("optional needs a list, such as [value.driver.phone]")
	}
	for _, item := range node.Content {
		path, err := parsePath(resolved(item).Value)
		if err != nil {
			return err
		}
		w.optional.add(path)
	}
	return nil
}

// A Spelling looks for rows which prove that a table's settings spell its fields as the data does.
type Spelling struct {
	table  *Table
	unseen fields
	// Rows counts those that were the table's own, and JSON.
	Rows int
}

// Spelling begins the search for the fields of omit, mask and where. A misspelling of those would send what is to be withheld.
func (t *Table) Spelling() *Spelling {
	s := &Spelling{table: t, unseen: fields{}}
	if t.withheld != nil {
		s.seek(t.withheld.guarding)
	}
	return s
}

func (s *Spelling) seek(some fields) {
	for text, path := range some {
		if !s.table.withheld.optional.has(path) {
			s.unseen[text] = path
		}
	}
}

// Proved reports whether each field has been in some row.
func (s *Spelling) Proved() bool { return len(s.unseen) == 0 }

// Add takes a key with its whole value.
func (s *Spelling) Add(key, value []byte) {
	if s.Proved() || !s.table.Owns(key) || !IsJSON(value) {
		return
	}
	s.Rows++
	maps.DeleteFunc(s.unseen, func(_ string, path []step) bool { return hasField(bytes.TrimSpace(value), path) })
}

func hasField(raw []byte, path []step) (found bool) {
	if len(path) == 0 || path[0] == anyDepth && hasField(raw, path[1:]) {
		return true
	}
	if path[0] == unlessArray {
		return raw[0] == '[' || hasField(raw, path[1:])
	}
	eachChild(raw, func(name []byte, element int, inner []byte) {
		if element > 0 || path[0] == anyDepth {
			found = found || hasField(inner, path)
		} else if string(name) == path[0].name {
			found = found || hasField(inner, path[1:])
		}
	})
	return found
}

// Doubt describes a Spelling that is not proved.
func (s *Spelling) Doubt() string {
	return fmt.Sprintf("%s: no row has %s; is it spelt as in the data? If it is, and only rare or later rows have it, give the table the setting optional: [%[2]s]",
		s.table.Name, strings.Join(slices.Sorted(maps.Keys(s.unseen)), ", "))
}
