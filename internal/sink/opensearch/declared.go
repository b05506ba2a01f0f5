package opensearch

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/rangefeed/rangefeed/client/ndjson"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A field has a type only if the user has declared one, with a column or in an index template.
// A query on any other field is an error. A search by words finds every value, in one field of text. See journal/opensearch-declared-types.md.

const (
	// wordsField is a name that no column can have.
	wordsField = "@words"
	// wordsFeature is in the Requires of each partition. Searches would miss what a build wrote without that field.
	wordsFeature      = "words in documents"
	ownTemplatePrefix = "rangefeed_"
	// untypedTemplate begins the names of the dynamic templates that leave a field without a type.
	untypedTemplate = ownTemplatePrefix + "untyped_"

	// OpenSearch's parser refuses a longer name or number, even where it indexes nothing.
	maxFieldNameBytes, maxNumberBytes = 50_000, 1000
)

// unindexed is the definition of a field that takes any JSON, and that no query may name.
func unindexed() object { return object{"type": "object", "enabled": false} }

// checkDeclared refuses an index in which an earlier release has guessed types. OpenSearch can neither change those, nor make an open
// index refuse a query of a field without one. Nobody can take wordsField out of a mapping, as they could the mark in _meta.
func (d *Destination) checkDeclared(ctx context.Context, s sink.Session, t *tables.Table) error {
	m, err := d.readMapping(ctx, t)
	if err == nil && !m.Owner.Declared && m.Properties[wordsField] == nil && m.Properties["deleted"] != nil {
		return sink.Fatal(fmt.Errorf("the index %s%s was made by an earlier release, which guessed the types of its fields, so its searches can be wrong; nothing has been changed: %s",
			t.Index, StorageSuffix, reloadSteps(s, t, "a column or a template for each field that your searches name")))
	} else if status(err) == http.StatusNotFound {
		return nil
	}
	return err
}

// looksIntoValues reports whether OpenSearch may index fields of a value.
func (m mapping) looksIntoValues() bool {
	enabled := m.inValue["value"].Enabled
	return enabled == nil || *enabled
}

// wantsWords is false if the user's template has turned off the indexing of values. When the sink does so, it sets "dynamic" too.
func (m mapping) wantsWords() bool {
	return m.looksIntoValues() || m.inValue["value"].Dynamic != ""
}

// closeMapping returns an index's mapping, once that keeps OpenSearch from guessing types. The index has been
// created without a mapping of "value", so that this can see what the user's index template says of it.
func (d *Destination) closeMapping(ctx context.Context, t *tables.Table) (mapping, error) {
	m, err := d.readMapping(ctx, t)
	if err != nil || m.hasTemplate(untypedTemplate+"string") {
		return m, err
	}
	if err := m.checkNestedRules(t); err != nil {
		return m, err
	}
	templates, fields := slices.Clone(m.Templates), map[string]object{}
	for i, path := range m.objectsWithRules() {
		rule := object{"path_match": path, "match_mapping_type": "object", "mapping": object{"type": "object"}}
		templates = append(templates, object{fmt.Sprint(ownTemplatePrefix, "open_", i): rule})
	}
	// These apply only in an object that the user has made dynamic. The user's come first, and so win.
	for _, scope := range m.scopes() {
		for _, kind := range kinds {
			rule := object{"path_match": cmp.Or(scope, "value") + "*", "match_mapping_type": kind, "mapping": untyped(scope)}
			templates = append(templates, object{untypedTemplate + scope + kind: rule})
		}
		fields[scope+guardTarget] = targetField()
	}
	update := m.define(fields)
	top := update["properties"].(map[string]object)
	switch value, mapped := m.inValue["value"]; {
	case !mapped && t.Value == tables.Text:
		top["value"] = object{"type": "text"}
	case !mapped:
		top["value"] = untyped("")
		top["value"]["dynamic"] = false
	case value.isIndexedObject() && value.Dynamic == "" && m.Dynamic != "strict":
		closed := object{"type": cmp.Or(value.Type, "object"), "dynamic": false}
		maps.Copy(closed, top["value"])
		top["value"] = closed
	}
	update["dynamic_templates"] = templates
	if err := asUnguarded(t, d.updateMapping(ctx, t, update)); err != nil {
		return m, fmt.Errorf("map the values of %s: %w", t.Index, err)
	}
	return d.readMapping(ctx, t)
}

// scopes returns the path of each nested object with a dot, inner ones first, and last "" for the document itself.
func (m mapping) scopes() []string {
	all := []string{""}
	for path, f := range m.inValue {
		if f.Type == "nested" {
			all = append(all, path+".")
		}
	}
	slices.Sort(all)
	slices.Reverse(all)
	return all
}

// checkNestedRules refuses a dynamic template that could make a nested object in "value". No guard can be prepared for a scope without a name.
func (m mapping) checkNestedRules(t *tables.Table) error {
	if !slices.ContainsFunc(slices.Collect(maps.Values(m.inValue)), func(f field) bool { return f.Dynamic == "true" || strings.HasSuffix(string(f.Dynamic), "_templates") }) {
		return nil
	}
	for name, rule := range m.rules() {
		if settingOf(rule, "type") == "nested" {
			return sink.Fatal(fmt.Errorf("the dynamic template %s makes nested objects, in which searches would pass over fields without a type; "+
				"list those objects under the properties of value instead, delete the empty index %s%s, and start the sink again", name, t.Index, StorageSuffix))
		}
	}
	return nil
}

// objectsWithRules returns patterns for the paths of all objects within which a dynamic template may match a field.
func (m mapping) objectsWithRules() (paths []string) {
	for _, template := range m.Templates {
		for _, rule := range template {
			rule, _ := rule.(object)
			pattern, given := rule["path_match"].(string)
			if !given || rule["match_pattern"] == "regex" {
				return []string{"*"}
			}
			start, _, hasWildcard := strings.Cut(pattern, "*")
			for i := range start {
				if start[i] == '.' {
					paths = append(paths, start[:i])
				}
			}
			if hasWildcard {
				paths = append(paths, start+"*")
			}
		}
	}
	return paths
}

// setDefaultFields chooses the fields for a search that names none, and makes room for columns and guards, unless the user's template has.
func (d *Destination) setDefaultFields(ctx context.Context, t *tables.Table) error {
	searched := []string{wordsField, "value_text", "key"} // The default, "*", would count as a field without a type.
	if t.Value == tables.Text {
		searched = append(searched, "value")
	}
	body, _ := json.Marshal(object{"index.query.default_field": searched, fieldLimit: guardedFields, depthLimit: guardedLevels})
	if err := d.call(ctx, http.MethodPut, storage(t)+"/_settings?preserve_existing=true", body, nil); err != nil {
		return fmt.Errorf("set the default fields of %s: %w", t.Index, err)
	}
	return nil
}

// appendContent appends the members that hold a value.
func (m mapping) appendContent(dst []byte, t *tables.Table, value []byte) []byte {
	isJSON := t.Value == tables.JSON || t.Value == tables.Any && tables.IsJSON(value)
	if isJSON && !isParsable(value) {
		dst = ndjson.AppendField(dst, "value_text", value)
	} else {
		dst = appendValue(dst, t.Value, value)
	}
	if isJSON && m.wantsWords() {
		dst = m.appendWords(dst, t, value)
	}
	return dst
}

// appendWords appends a member that lists the strings, numbers and booleans of some valid JSON, but for those that the user keeps from searches.
func (m mapping) appendWords(dst []byte, t *tables.Table, value []byte) []byte {
	dst = append(dst, `,"`+wordsField+`":[`...)
	add := func(text string) {
		dst, _ = jsontext.AppendQuote(dst, text) // It fails only on bad UTF-8.
		dst = append(dst, ',')
	}
	if m.looksIntoValues() && isIndexedAsJSON(t.Value, value) {
		eachScalar(t, value, func(path, text string, quoted bool) {
			if !m.hides(path, kindOf(text, quoted)) {
				add(text)
			}
		})
	} else {
		eachToken(value, func(token jsontext.Token, isName bool) {
			if kind := token.Kind(); !isName && bytes.IndexByte([]byte(`"0tf`), byte(kind)) >= 0 {
				add(token.String())
			}
		})
	}
	return append(bytes.TrimSuffix(dst, []byte(",")), ']')
}

// kindOf returns a scalar's match_mapping_type.
func kindOf(text string, quoted bool) string {
	switch {
	case quoted:
		return "string"
	case text == "true" || text == "false":
		return "boolean"
	case strings.ContainsAny(text, ".eE"):
		return "double"
	}
	return "long"
}

// hides reports whether the user's template has turned off the indexing of a scalar, or of an object above it.
func (m mapping) hides(scalar, kind string) bool {
	for path := range pathsTo(scalar) {
		switch f, mapped := m.inValue[path]; {
		case mapped && !f.isObject():
			return f.Index != nil && !*f.Index || f.Type == "binary"
		case mapped && !f.isIndexedObject():
			return !m.isOwn(path)
		case !mapped && m.dynamicAt(path) != "false":
			rule := m.usersRule(path, "object")
			if path == scalar {
				rule = m.usersRule(path, kind)
			}
			if settingOf(rule, "index") == "false" || settingOf(rule, "enabled") == "false" || settingOf(rule, "type") == "binary" {
				return true
			}
		}
	}
	return false
}

var errUnparsable = fmt.Errorf("its value has a name twice in one object, a name of over %d bytes or a number of over %d, so OpenSearch cannot index the fields that your template declares",
	maxFieldNameBytes, maxNumberBytes)

// isParsable reports whether OpenSearch can read some valid JSON. It refuses an object that has a name twice.
func isParsable(value []byte) bool {
	parsable := jsontext.Value(value).IsValid() && !isTooDeep(value)
	if parsable && len(value) > maxNumberBytes {
		eachToken(value, func(token jsontext.Token, isName bool) {
			if isName && len(token.String()) > maxFieldNameBytes || token.Kind() == '0' && len(token.String()) > maxNumberBytes {
				parsable = false
			}
		})
	}
	return parsable
}

func eachToken(value []byte, visit func(token jsontext.Token, isName bool)) {
	d := jsontext.NewDecoder(bytes.NewBuffer(value), jsontext.AllowDuplicateNames(true))
	for token, err := d.ReadToken(); err == nil; token, err = d.ReadToken() {
		within, count := d.StackIndex(d.StackDepth())
		visit(token, within == '{' && count%2 == 1)
	}
}

// eachScalar visits the numbers, strings and booleans of a value that OpenSearch would index as JSON, with their fields' paths.
func eachScalar(t *tables.Table, value []byte, visit func(path, text string, quoted bool)) {
	if isIndexedAsJSON(t.Value, value) {
		eachScalarUnder("value", math.MaxInt, value, visit)
	}
}

// eachScalarUnder is eachScalar for the JSON of any field. It adds no further name to a path that is longer than some limit.
func eachScalarUnder(root string, maxPathBytes int, value []byte, visit func(path, text string, quoted bool)) {
	if isTooDeep(value) {
		return
	}
	d := jsontext.NewDecoder(bytes.NewBuffer(value), jsontext.AllowDuplicateNames(true))
	var walk func(path string)
	walk = func(path string) {
		token, _ := d.ReadToken() // The value is known to be JSON.
		switch kind := token.Kind(); kind {
		case '{', '[':
			for d.PeekKind() != '}' && d.PeekKind() != ']' {
				inner := path
				if kind == '{' {
					if name, _ := d.ReadToken(); len(path) <= maxPathBytes {
						inner += "." + name.String()
					}
				}
				walk(inner)
			}
			_, _ = d.ReadToken()
		case '"', '0', 't', 'f':
			visit(path, token.String(), kind == '"')
		}
	}
	walk(root)
}
