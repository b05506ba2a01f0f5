package tables

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
)

// maxUnreadFields bounds what is remembered for each column. Values with more are maps, whose names say nothing.
const maxUnreadFields = 1024

// A renameSign looks for a field that no column reads, and that some rows have in place of a column's own.
type renameSign struct {
	// instead has such fields of the rows in which the column is null, each with one key. Beside has those of the other rows.
	instead map[string]string
	beside  map[string]bool
}

// lookForRenames takes a row that fits, and that c.row has.
func (c *Check) lookForRenames(t *Table, key, value []byte) {
	var fields []string
	found := false
	for i, column := range t.Columns {
		if column.KeyPart > 0 || column.NotNull || column.Nullable {
			continue
		}
		if !found {
			fields, found = t.fields.unread(bytes.TrimSpace(value), nil, nil), true
		}
		c.tables[t.Position].renames[i].add(key, fields, c.row[i].Null)
	}
}

// unread appends the paths of the members of raw that are not null, and at or below which no column has its source.
func (f *field) unread(raw []byte, path []step, fields []string) []string {
	if len(f.slots) > 0 {
		return fields
	}
	eachChild(raw, func(name []byte, element int, value []byte) {
		s := step{string(name), element}
		if at := slices.IndexFunc(f.children, func(child *field) bool { return child.step == s }); at >= 0 {
			fields = f.children[at].unread(value, append(path, s), fields)
		} else if element == 0 && value[0] != 'n' {
			fields = append(fields, pathText(append(path, s)))
		}
	})
	return fields
}

func (r *renameSign) add(key []byte, fields []string, isNull bool) {
	if r.beside == nil {
		r.instead, r.beside = map[string]string{}, map[string]bool{}
	}
	for _, field := range fields {
		switch {
		case len(r.instead)+len(r.beside) >= maxUnreadFields:
		case !isNull:
			r.beside[field] = true
		case r.instead[field] == "":
			r.instead[field] = string(key)
		}
	}
}

// doubt returns "" unless some field comes only in place of the column's.
func (r renameSign) doubt(t *Table, c Column) string {
	if len(r.instead)+len(r.beside) >= maxUnreadFields {
		return ""
	}
	for _, field := range slices.Sorted(maps.Keys(r.instead)) {
		if !r.beside[field] {
			return fmt.Sprintf(`%s.%s is null in rows such as %q, and only such rows have %s, which no column reads; %s; if the field may be absent, write "null" after the column's type`,
				t.Name, c.Name, r.instead[field], field, c.BothSources())
		}
	}
	return ""
}
