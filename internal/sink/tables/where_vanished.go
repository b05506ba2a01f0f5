package tables

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

// A whereField is one that a table's where reads. If it is a column's source, the where knows it under that column's other names too.
// So the edit that follows a renamed field needs no reload, which could not bill the changes from before it.
type whereField struct {
	path     []step
	required bool
	column   *Column // Or nil.
	// others are the column's other sources. They are its standIns, unless the where reads one of them itself.
	others, standIns [][]step
}

// fieldsReadBy is given the table's rules, or its earlier ones. They may be nil.
func (t *Table) fieldsReadBy(w *withholding) (all []whereField) {
	if w == nil || w.where == nil {
		return nil
	}
	read := slices.Clone(w.where.excused)
	excused := fields{}
	for node, path := range w.where.paths {
		if read = append(read, path); slices.Contains(w.where.tested, node) {
			excused.add(path)
		}
	}
	for _, path := range w.where.excused {
		excused.add(path)
	}
	isRead := func(path []step) bool {
		return slices.ContainsFunc(read, func(other []step) bool { return slices.Equal(other, path) })
	}
	for _, path := range read {
		f := whereField{path: path, required: !excused.has(path) && (t.withheld == nil || !t.withheld.optional.has(path))}
		for i, c := range t.Columns {
			if others := slices.DeleteFunc(slices.Clone(c.paths), func(source []step) bool { return slices.Equal(source, path) }); len(others) < len(c.paths) && len(others) >= len(f.others) {
				f.column, f.others = &t.Columns[i], others
			}
		}
		if len(f.others) > 0 && !slices.ContainsFunc(f.others, isRead) {
			f.standIns = f.others
		}
		if len(path) > 0 {
			all = append(all, f)
		}
	}
	slices.SortStableFunc(all, func(a, b whereField) int { return strings.Compare(pathText(plain(a.path)), pathText(plain(b.path))) })
	return all
}

// firstOf returns the first of some sources that valid JSON has, and that is not null.
func firstOf(raw []byte, sources ...[]step) (found []byte) {
	for _, path := range sources {
		found = raw
		for i := 0; i < len(path) && found != nil; i++ {
			parent := found
			found = nil
			eachChild(parent, func(name []byte, element int, value []byte) {
				if element == path[i].element && string(name) == path[i].name {
					found = value
				}
			})
		}
		if found != nil && found[0] != 'n' {
			return found
		}
	}
	return nil
}

// fillIn gives a decoded value the field, if it has that only under another name.
func (f whereField) fillIn(decoded any, raw []byte) {
	if len(f.standIns) == 0 || firstOf(raw, f.path) != nil {
		return
	}
	standIn := firstOf(raw, f.standIns...)
	members, isObject := decoded.(map[string]any)
	if standIn == nil || !isObject {
		return
	}
	for _, s := range f.path[:len(f.path)-1] {
		inner, isObject := members[s.name].(map[string]any)
		if !isObject {
			inner = map[string]any{}
		}
		members[s.name], members = inner, inner
	}
	members[f.path[len(f.path)-1].name] = decode(standIn)
}

// lacks reports whether valid JSON has no such field, or a null. An empty array lacks nothing, and any other only what all its elements lack.
func lacks(raw []byte, path []step) bool {
	switch {
	case len(path) == 0:
		return raw[0] == 'n'
	case path[0] == anyDepth: // The where looks for it in the elements of some array.
		return hasObjectInArray(raw) && !hasField(raw, path)
	case raw[0] != '[':
		inner := firstOf(raw, path[:1])
		return inner == nil || lacks(inner, path[1:])
	}
	all, some := true, false
	eachChild(raw, func(_ []byte, _ int, element []byte) { all, some = all && lacks(element, path), true })
	return all && some
}

func hasObjectInArray(raw []byte) (found bool) {
	eachChild(raw, func(_ []byte, element int, inner []byte) {
		found = found || element > 0 && inner[0] == '{' || hasObjectInArray(inner)
	})
	return found
}

// CheckFilter is given a whole value. It fails if the table's where would judge it by a field that has vanished. The error has nothing of the value.
func (t *Table) CheckFilter(key, value []byte) error {
	if len(t.whereFields) == 0 || !t.Owns(key) || !IsJSON(value) {
		return nil
	}
	value = bytes.TrimSpace(value)
	for _, f := range t.whereFields {
		if slices.Contains(f.path, unlessArray) || !lacks(value, f.path) || firstOf(value, f.others...) != nil {
			continue
		}
		name := pathText(plain(f.path))
		switch {
		case f.required && f.column != nil:
			return t.vanishedFromWhere(key, name, f.column.BothSources()+", and the where follows")
		case f.required:
			return t.vanishedFromWhere(key, name, fmt.Sprintf("if the field has been renamed, give the table a column with both names (NAME: json null from value.NEW_NAME or %s), and the where follows", name))
		case f.column != nil && t.View(key, value) == nil: // A row that is taken has its columns checked.
			if c, unread := t.unreadBeside([]*Column{f.column}, t.withheld.withoutOmitted(value)); c != nil {
				return t.mayBeRenamed(key, c, unread)
			}
		}
	}
	return nil
}

func (t *Table) vanishedFromWhere(key []byte, field, renamed string) error {
	return &MisfitError{Table: t.Name, Key: key, Field: "value",
		Reason: fmt.Errorf("its where reads %s, and %w; %s; if it may be absent, list it in the table's setting optional: [%[1]s]", field, ErrVanished, renamed)}
}

// withoutOmitted returns what a row that matched the where would have of valid JSON.
func (w *withholding) withoutOmitted(value []byte) []byte {
	return w.appendView(nil, value, &w.root, false)
}
