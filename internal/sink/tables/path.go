package tables

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// A step leads to a member of an object, or to an element of an array.
type step struct {
	name    string
	element int // Counts from 1, as the parts of a key do. It is 0 for a member.
}

var (
	plainMember = regexp.MustCompile(`^[\w-]+$`)
	firstStep   = regexp.MustCompile(`^(?:\.([\w-]+)|\.("(?:[^"\\]|\\.)*")|\[([1-9][0-9]{0,5})\])`)
)

func parsePath(source string) ([]step, error) {
	malformed := fmt.Errorf(`the source is %s, and must look like key[1], value.total.amount, value.stops[1] or value."unit price"`, source)
	rest, ok := strings.CutPrefix(source, "value")
	if !ok {
		return nil, malformed
	}
	var path []step
	for rest != "" {
		found := firstStep.FindStringSubmatch(rest)
		if found == nil {
			return nil, malformed
		}
		s := step{name: found[1]}
		if found[2] != "" {
			name, err := strconv.Unquote(found[2])
			if err != nil {
				return nil, malformed
			}
			s.name = name
		}
		s.element, _ = strconv.Atoi(found[3])
		path, rest = append(path, s), rest[len(found[0]):]
	}
	return path, nil
}

func pathText(path []step) string {
	text := "value"
	for _, s := range path {
		switch {
		case s.element > 0:
			text += fmt.Sprintf("[%d]", s.element)
		case plainMember.MatchString(s.name):
			text += "." + s.name
		default:
			text += "." + strconv.Quote(s.name)
		}
	}
	return text
}

// A field is a node in the tree of a table's paths, which lets one pass over a
// value find all of its columns.
type field struct {
	step
	slots    []int // Of the sources whose path ends here.
	children []*field
}

// fieldTree also returns the number of slots. A column's first source has the column's own, and the others follow the last column's, in their order.
func fieldTree(columns []Column) (root *field, slots int) {
	slots = len(columns)
	for i, c := range columns {
		for n, path := range c.paths {
			if root == nil {
				root = &field{}
			}
			slot := i
			if n > 0 {
				slot, slots = slots, slots+1
			}
			root.add(path, slot)
		}
	}
	return root, slots
}

func (f *field) add(path []step, slot int) {
	for _, s := range path {
		at := slices.IndexFunc(f.children, func(child *field) bool { return child.step == s })
		if at < 0 {
			at, f.children = len(f.children), append(f.children, &field{step: s})
		}
		f = f.children[at]
	}
	f.slots = append(f.slots, slot)
}

// find sets the Bytes of each slot below f to the JSON of its field, which
// is a part of raw. It marks a slot whose path runs into the wrong kind of
// JSON, since a null there would hide that the data has another shape.
func (f *field) find(raw []byte, row []Value) {
	for _, i := range f.slots {
		row[i].Bytes = raw
	}
	if len(f.children) == 0 || raw[0] == 'n' {
		return
	}
	var room [16][]byte
	found := slices.Grow(room[:0], len(f.children))[:len(f.children)]
	// If a member is repeated the last one counts, as it does in PostgreSQL's jsonb.
	eachChild(raw, func(name []byte, element int, value []byte) {
		for i, child := range f.children {
			if child.element == element && child.name == string(name) {
				found[i] = value
			}
		}
	})
	for i, child := range f.children {
		switch {
		case found[i] != nil:
			child.find(found[i], row)
		case child.element == 0 && raw[0] != '{', child.element > 0 && raw[0] != '[':
			child.block(raw, row)
		}
	}
}

func (f *field) block(obstacle []byte, row []Value) {
	for _, i := range f.slots {
		row[i] = Value{Bytes: obstacle, blocked: true}
	}
	for _, child := range f.children {
		child.block(obstacle, row)
	}
}

var allowDuplicates = jsontext.AllowDuplicateNames(true)

// IsJSON reports whether value is one JSON text, in valid UTF-8.
func IsJSON(value []byte) bool { return jsontext.Value(value).IsValid(allowDuplicates) }

// eachChild visits the members of an object, or the elements of an array, with parts of raw. That must
// be valid JSON, so this only looks for where each part ends. A decoder would check it all again.
func eachChild(raw []byte, visit func(name []byte, element int, value []byte)) {
	if raw[0] != '{' && raw[0] != '[' {
		return
	}
	at := 1
	next := func() []byte {
		for separates(raw[at]) {
			at++
		}
		start := at
		at = endOfValue(raw, at)
		return raw[start:at:at]
	}
	for element, part := 1, next(); len(part) > 0; element, part = element+1, next() {
		if raw[0] == '[' {
			visit(nil, element, part)
		} else {
			visit(unquote(part), 0, next())
		}
	}
}

func separates(b byte) bool { return b == ',' || b == ':' || b <= ' ' }

// endOfValue returns the index after the value that begins at i, inside valid JSON. It returns i itself at a closing bracket.
func endOfValue(raw []byte, i int) int {
	for depth := 0; ; i++ {
		switch b := raw[i]; {
		case b == '"':
			for i++; raw[i] != '"'; i++ {
				if raw[i] == '\\' {
					i++
				}
			}
		case b == '{' || b == '[':
			depth++
		case b == '}' || b == ']':
			if depth--; depth < 0 {
				return i
			}
		case depth == 0 && separates(b):
			return i
		}
	}
}

// unquote returns the text of a valid JSON string, without a copy unless it has escapes.
func unquote(quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	text, _ := jsontext.AppendUnquote(nil, quoted)
	return text
}
