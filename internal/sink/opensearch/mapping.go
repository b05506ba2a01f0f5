package opensearch

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A mapping is an index's.
type mapping struct {
	field
	Owner struct {
		Sink string `json:"rangefeed_sink"`
		// Declared is set as the index is created, before it has wordsField.
		Declared bool `json:"rangefeed_declared"`
	} `json:"_meta"`
	Source       object   `json:"_source"`
	DetectsDates *bool    `json:"date_detection"`
	Templates    []object `json:"dynamic_templates"`

	// top has the fields of the document itself, such as the columns.
	top map[string]field
	// inValue has "value", the json columns, and each field below those, by its path.
	inValue map[string]field
	members map[string]int // How many fields each of those has.
	// isFull says that there is no room for the guards of more fields, and isCrowded that there is little.
	isFull, isCrowded bool
	// levels is the index's limit on depth, once that has been read.
	levels int
}

// A field is a part of a mapping.
type field struct {
	Type       string
	Meta       map[string]string
	Enabled    *bool
	Index      *bool
	InParent   bool `json:"include_in_parent"`
	InRoot     bool `json:"include_in_root"`
	Dynamic    setting
	Properties map[string]json.RawMessage

	// Fields index the same value in further ways.
	Fields      map[string]field
	IgnoreAbove *int    `json:"ignore_above"`
	Scaling     float64 `json:"scaling_factor"`

	Format          string
	IgnoreMalformed *bool `json:"ignore_malformed"`

	definition json.RawMessage // From which it was read.
}

// A setting is text in an index's mapping, and may be a boolean in a template's.
type setting string

func (s *setting) UnmarshalJSON(text []byte) error {
	*s = setting(strings.Trim(string(text), `"`))
	return nil
}

func readField(definition json.RawMessage) (field, error) {
	f := field{definition: definition}
	err := json.Unmarshal(definition, &f)
	return f, err
}

func (f field) isObject() bool { return f.Type == "" || f.Type == "object" || f.Type == "nested" }

// isIndexedObject reports whether OpenSearch looks at the fields inside this one.
func (f field) isIndexedObject() bool {
	return f.isObject() && (f.Enabled == nil || *f.Enabled)
}

func (d *Destination) readMapping(ctx context.Context, t *tables.Table) (mapping, error) {
	var indexes map[string]struct{ Mappings mapping }
	if err := d.call(ctx, http.MethodGet, storage(t)+"/_mapping", nil, &indexes); err != nil {
		return mapping{}, err
	}
	m := indexes[t.Index+StorageSuffix].Mappings
	m.top, m.inValue, m.members = map[string]field{}, map[string]field{}, map[string]int{}
	var err error
	for name, definition := range m.Properties {
		f, unread := readField(definition)
		err = errors.Join(err, unread)
		if m.top[name] = f; name == "value" || f.isObject() && !f.isIndexedObject() {
			err = errors.Join(err, m.add(name, definition))
		}
	}
	return m, err
}

func (m *mapping) add(path string, definition json.RawMessage) error {
	f, err := readField(definition)
	if _, known := m.inValue[path]; !known {
		m.members[strings.TrimSuffix(path, "."+lastName(path))]++
	}
	m.inValue[path] = f
	for name, inner := range f.Properties {
		err = errors.Join(err, m.add(path+"."+name, inner))
	}
	return err
}

// note adds a field that is about to be mapped.
func (m *mapping) note(path string, definition object) {
	text, _ := json.Marshal(definition)
	_ = m.add(path, text) // It is the sink's own.
}

// pathsTo yields the path of each object above a field, and then the field's.
func pathsTo(path string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for i := range len(path) {
			if path[i] == '.' && !yield(path[:i]) {
				return
			}
		}
		yield(path)
	}
}

func lastName(path string) string { return path[strings.LastIndexByte(path, '.')+1:] }

func (m mapping) hasTemplate(name string) bool {
	return slices.ContainsFunc(m.Templates, func(template object) bool { return template[name] != nil })
}

// dynamicAt returns what OpenSearch does with a path that has no field.
func (m mapping) dynamicAt(path string) setting {
	dynamic := cmp.Or(m.Dynamic, "true") // The innermost setting counts.
	for i := range path {
		if path[i] != '.' {
			continue
		}
		parent := m.inValue[path[:i]]
		if !parent.isIndexedObject() {
			return "false"
		}
		dynamic = cmp.Or(parent.Dynamic, dynamic)
	}
	return dynamic
}

// define returns an update of the mapping that gives these paths their definitions.
func (m mapping) define(definitions map[string]object) object {
	update := object{}
	for path, definition := range definitions {
		parent, names := update, strings.Split(path, ".")
		for i, name := range names {
			if parent["properties"] == nil {
				parent["properties"] = map[string]object{}
			}
			fields := parent["properties"].(map[string]object)
			switch {
			case fields[name] != nil:
			case i == len(names)-1:
				fields[name] = definition
			default:
				fields[name] = m.inValue[strings.Join(names[:i+1], ".")].restated()
			}
			parent = fields[name]
		}
	}
	return update
}

// restated returns what an update must repeat of an object to which it adds fields.
func (f field) restated() object {
	same := object{}
	if f.Type == "nested" {
		same["type"] = f.Type
	}
	if f.InParent {
		same["include_in_parent"] = true
	}
	if f.InRoot {
		same["include_in_root"] = true
	}
	if f.Enabled != nil {
		same["enabled"] = *f.Enabled
	}
	return same
}

func (d *Destination) updateMapping(ctx context.Context, t *tables.Table, update object) error {
	body, _ := json.Marshal(update)
	answer := struct{ Acknowledged bool }{true}
	if err := d.call(ctx, http.MethodPut, storage(t)+"/_mapping", body, &answer); err != nil || answer.Acknowledged {
		return err
	}
	return fmt.Errorf("some node of OpenSearch has not confirmed a change to the mapping of %s%s", t.Index, StorageSuffix)
}
