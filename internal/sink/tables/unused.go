package tables

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"go.yaml.in/yaml/v3"
)

// A field that has been renamed is, under its new name, one that no column reads. So a ledger looks at those whenever a column is null.
// The file's list "unused" names the ones that it need not look at. See journal/a-field-that-vanishes.md.

// nameEnd follows each name of a FieldPath. It is in no UTF-8 text.
const nameEnd = "\xff"

// A FieldPath names a field by the members that lead to it. The elements of an array share one.
type FieldPath string

func (p FieldPath) names() []string {
	names := strings.Split(string(p), nameEnd)
	return names[:len(names)-1]
}

// String returns the path as a tables file spells it.
func (p FieldPath) String() string {
	var path []step
	for _, name := range p.names() {
		path = append(path, step{name: name})
	}
	return pathText(path)
}

// JSONPath returns the path as SQL/JSON spells it.
func (p FieldPath) JSONPath() string {
	path := []byte("$")
	for _, name := range p.names() {
		path, _ = jsontext.AppendQuote(append(path, '.'), name)
	}
	return string(path)
}

func (t *Table) setUnused(list *yaml.Node) error {
	if list.Kind != yaml.SequenceNode {
		return errors.New("unused needs a list, such as [value.miles]")
	}
	for _, item := range list.Content {
		source := resolved(item).Value
		path, err := parsePath(source)
		if err != nil || slices.ContainsFunc(path, func(s step) bool { return s.element > 0 }) {
			return fmt.Errorf(`%q must name a field, as value.driver.phone or value."tax id" does; it takes no [N], since it covers each element of an array`, source)
		}
		var names string
		for _, s := range path {
			names += s.name + nameEnd
		}
		t.unused = append(t.unused, FieldPath(names))
	}
	return nil
}

// EachUnread visits each number, string and boolean of a value that fits, unless a column reads it or the file calls it unused.
// The path is a FieldPath, and is valid only during the visit.
func (t *Table) EachUnread(value []byte, visit func(path, raw []byte)) {
	t.eachUnread(t.fields, bytes.TrimSpace(value), make([]byte, 0, 64), 0, visit)
}

// eachUnread is given the node of raw among the columns' paths, or nil.
func (t *Table) eachUnread(f *field, raw, path []byte, depth int, visit func(path, raw []byte)) {
	const maxDepth = 32 // Each level reads all that is below it again. Anything deeper counts as one field.
	switch {
	case raw[0] == 'n', f != nil && len(f.slots) > 0, slices.ContainsFunc(t.unused, func(p FieldPath) bool { return string(p) == string(path) }):
		return
	case raw[0] != '{' && raw[0] != '[', depth >= maxDepth:
		visit(path, raw)
		return
	}
	eachChild(raw, func(name []byte, element int, value []byte) {
		var next *field
		for i := 0; f != nil && i < len(f.children); i++ {
			if child := f.children[i]; child.element == element && child.name == string(name) {
				next = child
			}
		}
		longer := path
		if element == 0 {
			longer = append(append(path, name...), nameEnd...)
		}
		t.eachUnread(next, value, longer, depth+1, visit)
	})
}

// MayBe reports whether a field could be the column's own under another name. Any number could be a numeric one, since its unit may have changed too.
func (c Column) MayBe(raw []byte) bool {
	switch kind := c.Type.Kind; {
	case raw[0] == '{' || raw[0] == '[':
		return true
	case kind == BigintKind || kind == DecimalKind || kind == DoubleKind:
		_, isNumber := splitNumber(bytes.Trim(raw, `"`))
		return isNumber
	}
	_, err := c.Type.fromJSON(raw)
	return err == nil
}
