package tables

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// A field that a column or a filter reads cannot vanish in silence, since a sum takes a null for nothing, and a filter takes it for a reason to
// leave a row out. So a missing field needs the file's word: "null" for a column, and "optional" for a where. A renamed field is, under its new
// name, one that no column reads, so even then a null may stand only beside the fields that the file lists as "unused".
// That holds for what a sink is given, and not for what it has stored. See journal/a-field-that-vanishes.md.

// ErrVanished is the cause of each such misfit.
var ErrVanished = errors.New("it is missing or null")

// maxUnreadShown are named in one refusal.
const maxUnreadShown = 12

// nameEnd follows each name of a fieldPath. It is in no UTF-8 text.
const nameEnd = "\xff"

// A fieldPath names a field by the members that lead to it. The elements of an array share one.
type fieldPath string

func (p fieldPath) names() []string {
	names := strings.Split(string(p), nameEnd)
	return names[:len(names)-1]
}

// String returns the path as a tables file spells it.
func (p fieldPath) String() string {
	var path []step
	for _, name := range p.names() {
		path = append(path, step{name: name})
	}
	return pathText(path)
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
		t.unused = append(t.unused, fieldPath(names))
	}
	return nil
}

// Admit is Row for a change that a destination is being given.
func (t *Table) Admit(row []Value, key, value []byte, deleted bool) ([]Value, error) {
	row, misfit := t.Row(row, key, value, deleted)
	if misfit == nil && !deleted {
		misfit = t.CheckNulls(row, key, value)
	}
	return row, misfit
}

// CheckNulls is given the Row of a value that fits.
func (t *Table) CheckNulls(row []Value, key, value []byte) error {
	var nulls []*Column
	for i := range row {
		if row[i].Null && t.Columns[i].KeyPart == 0 {
			nulls = append(nulls, &t.Columns[i])
		}
	}
	if len(nulls) == 0 {
		return nil
	}
	doubted, unread := t.unreadBeside(nulls, value)
	undeclared := slices.DeleteFunc(nulls, func(c *Column) bool { return c.Nullable })
	if len(undeclared) == 0 {
		return t.mayBeRenamed(key, doubted, unread)
	}
	c, names := undeclared[0], ""
	for _, c := range undeclared {
		names += ", " + c.Name
	}
	remedy := fmt.Sprintf(`if it may be absent, write "null" after the type of %s`, names[2:])
	if len(unread) > 0 {
		remedy += ", and " + t.unusedRemedy(unread)
	}
	return &MisfitError{Table: t.Name, Key: key, Field: c.Source(), Column: c.Name, Reason: fmt.Errorf("%w; %s; %s", ErrVanished, c.BothSources(), remedy)}
}

// CheckColumns is Admit for a caller that needs no row, and leaves other misfits to somebody else.
func (t *Table) CheckColumns(key, value []byte) error {
	if !slices.ContainsFunc(t.Columns, func(c Column) bool { return c.KeyPart == 0 && !c.NotNull }) {
		return nil
	}
	var room [32]Value
	row, misfit := t.Row(room[:0], key, value, false)
	if misfit != nil {
		return nil
	}
	return t.CheckNulls(row, key, value)
}

// mayBeRenamed returns nil if no field is unread.
func (t *Table) mayBeRenamed(key []byte, c *Column, unread []string) error {
	if len(unread) == 0 {
		return nil
	}
	return &MisfitError{Table: t.Name, Key: key, Field: c.Source(), Column: c.Name,
		Reason: fmt.Errorf("%w, and the value has %s, which no column reads, so a sum may lack it; %s; otherwise %s", ErrVanished, unread[0], c.BothSources(), t.unusedRemedy(unread))}
}

func (t *Table) unusedRemedy(more []string) string {
	var all []string
	for _, path := range t.unused {
		all = append(all, path.String())
	}
	return fmt.Sprintf(`give the table the line "unused: [%s]"`, strings.Join(append(all, more...), ", "))
}

// unreadBeside returns the numbers, strings and booleans of a value that could be one of these columns under another name, and the first such column.
func (t *Table) unreadBeside(nulls []*Column, value []byte) (first *Column, unread []string) {
	t.eachUnread(t.fields, bytes.TrimSpace(value), make([]byte, 0, 64), 0, func(path, raw []byte) {
		i := slices.IndexFunc(nulls, func(c *Column) bool { return c.mayBe(raw) })
		if i < 0 || len(unread) == maxUnreadShown {
			return
		}
		if name := fieldPath(path).String(); !slices.Contains(unread, name) {
			first, unread = cmp.Or(first, nulls[i]), append(unread, name)
		}
	})
	return first, unread
}

// eachUnread visits the fields that no column reads, unless the file calls them unused. It is given the node of raw among the columns' paths, or nil.
func (t *Table) eachUnread(f *field, raw, path []byte, depth int, visit func(path, raw []byte)) {
	const maxDepth = 32 // Each level reads all that is below it again. Anything deeper counts as one field.
	switch {
	case raw[0] == 'n', f != nil && len(f.slots) > 0, slices.ContainsFunc(t.unused, func(p fieldPath) bool { return string(p) == string(path) }):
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

// mayBe reports whether a field could be the column's own under another name. Any number could be a numeric one, since its unit may have changed too.
func (c Column) mayBe(raw []byte) bool {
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
