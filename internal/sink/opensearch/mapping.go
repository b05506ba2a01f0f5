package opensearch

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// OpenSearch gives each field of a value the type of its first content. Left to itself, it makes a long of 12, which cuts the fraction
// off a later 12.75, and a float of 12.5, which has seven digits. So the sink has it make doubles, and marks each field of numbers that
// nobody chose a type for. It refuses a number that such a field would round. See journal/opensearch-mapping.md.

// exactMark is that mark. It is in the field's "meta", where a user can take it off.
var exactMark = map[string]string{"rangefeed": "exact"}

const numbersTemplate = "rangefeed_whole_numbers"

// ownTemplates come after the user's dynamic templates, so that those win.
var ownTemplates = []object{
	{numbersTemplate: object{"path_match": "value*", "match_mapping_type": "long", "mapping": object{"type": "double", "meta": exactMark}}},
	{"rangefeed_fractions": object{"path_match": "value*", "match_mapping_type": "double", "mapping": object{"type": "double", "meta": exactMark}}},
	// A note that happens to be a date would have every other note refused.
	{"rangefeed_prose": object{
		"match_pattern": "regex", "path_match": `(?i)value\..*(note|comment|remark|description|summary|title|subject|message|body|content|text|name|label|tag|status)s?`,
		"match_mapping_type": "date", "mapping": fieldMapping(tables.Type{Kind: tables.TextKind}),
	}},
}

// A mapping is an index's.
type mapping struct {
	field
	Owner struct {
		Sink string `json:"rangefeed_sink"`
	} `json:"_meta"`
	Source    object   `json:"_source"`
	Templates []object `json:"dynamic_templates"`
	// With either of these, OpenSearch may take a string of digits for something other than text.
	DetectsNumbers bool     `json:"numeric_detection"`
	DateFormats    []string `json:"dynamic_date_formats"`

	// inValue has "value" and each field below it, by its path.
	inValue map[string]field
	// hasNarrow says that a marked field is a long or a float, as earlier releases let OpenSearch make them.
	hasNarrow bool
}

// A field is a part of a mapping.
type field struct {
	Type       string
	Meta       map[string]string
	Enabled    *bool
	Dynamic    string
	Properties map[string]json.RawMessage

	isBare bool // Whether it has only a type, as a number that OpenSearch has mapped by itself does.
}

func (f field) isMarked() bool { return f.Meta["rangefeed"] == exactMark["rangefeed"] }

func (f field) isNarrow() bool { return f.Type == "long" || f.Type == "float" }

// isIndexedObject reports whether OpenSearch looks at the fields inside this one.
func (f field) isIndexedObject() bool {
	return slices.Contains([]string{"", "object", "nested"}, f.Type) && (f.Enabled == nil || *f.Enabled)
}

func (d *Destination) readMapping(ctx context.Context, t *tables.Table) (mapping, error) {
	var indexes map[string]struct{ Mappings mapping }
	if err := d.call(ctx, http.MethodGet, storage(t)+"/_mapping", nil, &indexes); err != nil {
		return mapping{}, err
	}
	m := indexes[t.Index+StorageSuffix].Mappings
	m.inValue = map[string]field{}
	if m.Properties["value"] == nil {
		return m, nil
	}
	err := m.add("value", m.Properties["value"])
	return m, err
}

func (m *mapping) add(path string, definition json.RawMessage) error {
	var f field
	var settings map[string]json.RawMessage
	err := errors.Join(json.Unmarshal(definition, &f), json.Unmarshal(definition, &settings))
	f.isBare = len(settings) == 1
	m.inValue[path], m.hasNarrow = f, m.hasNarrow || f.isMarked() && f.isNarrow()
	for name, inner := range f.Properties {
		err = errors.Join(err, m.add(path+"."+name, inner))
	}
	return err
}

// wouldGuess reports whether a path has no field yet, and OpenSearch would make one for it.
func (m mapping) wouldGuess(path string) bool {
	if _, mapped := m.inValue[path]; mapped {
		return false
	}
	dynamic := cmp.Or(m.Dynamic, "true") // The innermost setting counts.
	for i := range path {
		if path[i] != '.' {
			continue
		}
		parent := m.inValue[path[:i]]
		if !parent.isIndexedObject() {
			return false
		}
		dynamic = cmp.Or(parent.Dynamic, dynamic)
	}
	return m.isIndexedObject() && dynamic == "true"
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
			case m.inValue[strings.Join(names[:i+1], ".")].Type == "nested":
				fields[name] = object{"type": "nested"}
			default:
				fields[name] = object{}
			}
			parent = fields[name]
		}
	}
	return update
}

func (d *Destination) updateMapping(ctx context.Context, t *tables.Table, update object) error {
	body, _ := json.Marshal(update)
	answer := struct{ Acknowledged bool }{true}
	if err := d.call(ctx, http.MethodPut, storage(t)+"/_mapping", body, &answer); err != nil || answer.Acknowledged {
		return err
	}
	return fmt.Errorf("some node of OpenSearch has not confirmed a change to the mapping of %s%s", t.Index, StorageSuffix)
}

// addFields maps those of one document's fields that nobody else has by then, and returns the
// new mapping. If OpenSearch refuses them for another reason, it will refuse the document too.
func (d *Destination) addFields(ctx context.Context, t *tables.Table, m mapping, fields map[string]object) (_ mapping, err error) {
	for {
		wanted := len(fields)
		if wanted > 0 {
			if err := d.updateMapping(ctx, t, m.define(fields)); err != nil && status(err) != http.StatusBadRequest {
				return m, err
			}
		}
		m, err = d.readMapping(ctx, t)
		maps.DeleteFunc(fields, func(path string, _ object) bool { return !m.wouldGuess(path) })
		if err != nil || len(fields) == 0 || len(fields) == wanted {
			return m, err
		}
	}
}

// mapValues returns an index's mapping once that has the sink's templates. If documents were written without
// them, it also marks the fields that OpenSearch may have guessed. The state must have been read before this call.
func (d *Destination) mapValues(ctx context.Context, t *tables.Table, state indexState) (mapping, error) {
	m, err := d.readMapping(ctx, t)
	if err != nil || slices.ContainsFunc(m.Templates, func(template object) bool { return template[numbersTemplate] != nil }) {
		return m, err
	}
	guessed := map[string]object{}
	written := slices.ContainsFunc(state.shards, func(s shard) bool { return s.last >= 0 })
	for path, f := range m.inValue {
		if written && f.isBare && f.isNarrow() {
			guessed[path] = object{"type": f.Type, "meta": exactMark}
		}
	}
	update := m.define(guessed)
	update["dynamic_templates"] = slices.Concat(m.Templates, ownTemplates)
	if err := d.updateMapping(ctx, t, update); err != nil {
		return m, fmt.Errorf("map the numbers in the values of %s: %w", t.Index, err)
	}
	return d.readMapping(ctx, t)
}
