package opensearch

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/rangefeed/rangefeed/client/ndjson"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// In an index that this release creates, a field has a type only if the user has declared one, with a column or in an index template.
// A query on any other field is an error. A search by words finds every value, in one field of text. See journal/opensearch-declared-types.md.

const (
	// wordsField is a name that no column can have.
	wordsField = "@words"
	// wordsFeature is in the Requires of a partition with such an index. Searches would miss what a build wrote without that field.
	wordsFeature = "words in documents"
	// undeclaredTemplate begins the names of the dynamic templates that leave a field without a type.
	undeclaredTemplate = ownTemplatePrefix + "undeclared_"

	// OpenSearch's parser refuses a longer name or number, even where it indexes nothing.
	maxFieldNameBytes, maxNumberBytes = 50_000, 1000
)

// unindexed is the definition of a field that takes any JSON, and that no query may name.
func unindexed() object { return object{"type": "object", "enabled": false} }

// isDeclared reports whether an index was created under this rule. Nobody can take a field out of a mapping, as they could a mark in _meta.
func (m mapping) isDeclared() bool { return m.Properties[wordsField] != nil }

// looksIntoValues reports whether OpenSearch may index fields of a value.
func (m mapping) looksIntoValues() bool {
	enabled := m.inValue["value"].Enabled
	return !m.isDeclared() || enabled == nil || *enabled
}

// wantsWords is false if the user's template has turned off the indexing of values. When the sink does so, it sets "dynamic" too.
func (m mapping) wantsWords() bool {
	return m.isDeclared() && (m.looksIntoValues() || m.inValue["value"].Dynamic != "")
}

// closeMapping keeps OpenSearch from guessing types in a new index. That has been created without a
// mapping of "value", so that this can see what the user's index template says of it.
func (d *Destination) closeMapping(ctx context.Context, t *tables.Table, m mapping) (mapping, error) {
	if m.hasTemplate(undeclaredTemplate + "string") {
		return m, nil
	}
	if err := d.setDefaultFields(ctx, t); err != nil {
		return m, err
	}
	templates, fields := slices.Clone(m.Templates), object{}
	for i, path := range m.objectsWithRules() {
		rule := object{"path_match": path, "match_mapping_type": "object", "mapping": object{"type": "object"}}
		templates = append(templates, object{fmt.Sprint(ownTemplatePrefix, "open_", i): rule})
	}
	// These apply only in an object that the user has made dynamic. The user's come first, and so win.
	for _, kind := range []string{"string", "date", "long", "double", "boolean", "object"} {
		templates = append(templates, object{undeclaredTemplate + kind: object{"path_match": "value*", "match_mapping_type": kind, "mapping": unindexed()}})
	}
	switch value, mapped := m.inValue["value"]; {
	case !mapped && t.Value == tables.Text:
		fields["value"] = textField()
	case !mapped:
		fields["value"] = object{"type": "object", "enabled": false, "dynamic": false}
	case value.isIndexedObject() && value.Dynamic == "" && m.Dynamic != "strict":
		fields["value"] = object{"type": cmp.Or(value.Type, "object"), "dynamic": false}
	}
	if err := d.updateMapping(ctx, t, object{"dynamic_templates": templates, "properties": fields}); err != nil {
		return m, fmt.Errorf("map the values of %s: %w", t.Index, err)
	}
	return d.readMapping(ctx, t)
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

// setDefaultFields chooses the fields for a search that names none, unless the user's template has.
func (d *Destination) setDefaultFields(ctx context.Context, t *tables.Table) error {
	searched := []string{wordsField, "value_text", "key"} // The default, "*", would count as a field without a type.
	if t.Value == tables.Text {
		searched = append(searched, "value")
	}
	body, _ := json.Marshal(object{"index.query.default_field": searched})
	if err := d.call(ctx, http.MethodPut, storage(t)+"/_settings?preserve_existing=true", body, nil); err != nil {
		return fmt.Errorf("set the default fields of %s: %w", t.Index, err)
	}
	return nil
}

// appendContent appends the members that hold a value.
func (m mapping) appendContent(dst []byte, format tables.Format, value []byte) []byte {
	isJSON := m.isDeclared() && (format == tables.JSON || format == tables.Any && tables.IsJSON(value))
	if isJSON && !isParsable(value) {
		dst = ndjson.AppendField(dst, "value_text", value)
	} else {
		dst = appendValue(dst, format, value)
	}
	if isJSON && m.wantsWords() {
		dst = appendWords(dst, value)
	}
	return dst
}

// appendWords appends a member that lists the strings, numbers and booleans of some valid JSON.
func appendWords(dst, value []byte) []byte {
	dst = append(dst, `,"`+wordsField+`":[`...)
	eachToken(value, func(token jsontext.Token, isName bool) {
		if kind := token.Kind(); !isName && bytes.IndexByte([]byte(`"0tf`), byte(kind)) >= 0 {
			dst, _ = jsontext.AppendQuote(dst, token.String()) // It fails only on bad UTF-8.
			dst = append(dst, ',')
		}
	})
	return append(bytes.TrimSuffix(dst, []byte(",")), ']')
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
