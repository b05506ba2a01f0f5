package opensearch

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// The sink maps a field only if the user's index template has not. See journal/opensearch-templates-and-aliases.md.

// maxKeywordLength is the most units of UTF-16 that are sure to fit Lucene's 32,766 bytes.
const maxKeywordLength = 10_922

var (
	// wholeTypes gives the bits of each, without the sign.
	wholeTypes    = map[string]int{"long": 63, "integer": 31, "short": 15, "byte": 7, "unsigned_long": 64}
	fractionTypes = []string{"double", "float", "half_float", "scaled_float"}
	timeTypes     = []string{"date", "date_nanos"}
)

// fieldMapping returns the sink's own choice for a type, and the match_mapping_type of the dynamic templates that may choose instead.
func fieldMapping(t tables.Type) (_ object, kind string) {
	switch t.Kind {
	case tables.TextKind:
		return object{"type": "text", "fields": object{"keyword": object{"type": "keyword", "ignore_above": maxKeywordLength}}}, "string"
	case tables.BigintKind:
		return object{"type": "long"}, "long"
	case tables.DoubleKind, tables.DecimalKind:
		return object{"type": "double"}, "double"
	case tables.BooleanKind:
		return object{"type": "boolean"}, "boolean"
	case tables.TimestampKind, tables.DateKind:
		return object{"type": "date"}, "date"
	default:
		return unindexed(), ""
	}
}

// suits reports whether a field may serve a column of some type. That also catches a field that an earlier tables file had with another.
func (f field) suits(t tables.Type) bool {
	isWhole, isFraction, isTime := wholeTypes[f.Type] > 0, slices.Contains(fractionTypes, f.Type), slices.Contains(timeTypes, f.Type)
	switch t.Kind {
	case tables.TextKind:
		return !isWhole && !isFraction && !isTime && !f.isObject() && f.Type != "boolean" && f.Type != "alias"
	case tables.BigintKind, tables.DecimalKind:
		return isFraction || t.Scale == 0 && (isWhole || f.Type == "keyword")
	case tables.DoubleKind:
		return isFraction
	case tables.BooleanKind:
		return f.Type == "boolean" || f.Type == "keyword"
	case tables.TimestampKind, tables.DateKind:
		return isTime || t.Kind == tables.DateKind && f.Type == "keyword"
	default:
		return f.isObject() && !f.isIndexedObject()
	}
}

// mapFields gives a table's index those of the sink's own fields and of the columns that it lacks, except for some that must wait.
// It refuses an index that has one of them with a type that does not suit it.
func (d *Destination) mapFields(ctx context.Context, t *tables.Table, waiting []string) error {
	m, err := d.readMapping(ctx, t)
	if err != nil {
		return err
	}
	refuse := func(name, finding string) error {
		return sink.Fatal(fmt.Errorf("the index %s%s maps %s %s; if that is from your index template, correct the template, and delete the index if it is empty or load a new one; "+
			"otherwise give the column a new name, since a field cannot change its type", t.Index, StorageSuffix, name, finding))
	}
	fields := object{}
	for name, definition := range map[string]object{
		"key": {"type": "keyword"}, "key_base64": {"type": "keyword"}, "ts": {"type": "long"}, "rangefeed": unindexed(),
		"value_text": {"type": "text"}, "value_base64": {"type": "binary"}, wordsField: {"type": "text"},
	} {
		switch f, mapped := m.top[name]; {
		case !mapped:
			fields[name] = definition
		case name == "ts" && f.Type != "long", name == "rangefeed" && !f.suits(tables.Type{Kind: tables.JSONKind}):
			return refuse(name, "as "+f.typeName()+", and the sink needs that name for a field of its own")
		}
	}
	for _, c := range t.Columns {
		f, mapped := m.top[c.Name]
		if !mapped {
			definition, err := m.chooseField(c)
			if err != nil {
				return refuse(c.Name, err.Error())
			}
			if err := json.Unmarshal(definition, &f); err != nil {
				return refuse(c.Name, fmt.Sprintf("by a dynamic template that the sink cannot read (%v), so list it under the properties", err))
			}
			if !slices.Contains(waiting, c.Name) {
				fields[c.Name] = definition
			}
		}
		skips, err := d.skipsTimes(ctx, t, f)
		switch {
		case err != nil:
			return err
		case skips:
			return refuse(c.Name, fmt.Sprintf("with the format %q and ignore_malformed, so searches could miss every row; add ||strict_%s to the format, or set ignore_malformed to false", f.Format, isoFormat))
		case f.suits(c.Type):
		case c.Type.Kind == tables.JSONKind:
			return refuse(c.Name, "as "+f.typeName()+", but a json column is not indexed, so map that field under value instead")
		default:
			return refuse(c.Name, fmt.Sprintf("as %s, which does not suit a column of %s", f.typeName(), c.Type))
		}
	}
	if len(fields) == 0 {
		return nil
	}
	err = d.updateMapping(ctx, t, object{"properties": fields})
	if namesMappingLimit(err) {
		return sink.Fatal(fmt.Errorf("map the new columns of %s; raise its %s: %w", t.Index, fieldLimit, err))
	} else if status(err) == http.StatusBadRequest {
		return refuse("a new column", fmt.Sprintf("in a way that OpenSearch refuses (%v)", err))
	}
	return err
}

// isoFormat reads each time and date as the sink writes it.
const isoFormat = "date_optional_time"

// skipsTimes reports whether a field may be unable to read the sink's times, and would then pass over them without an error.
func (d *Destination) skipsTimes(ctx context.Context, t *tables.Table, f field) (bool, error) {
	if !slices.Contains(timeTypes, f.Type) || f.Format == "" || strings.Contains(f.Format, isoFormat) {
		return false, nil
	}
	if f.IgnoreMalformed != nil {
		return *f.IgnoreMalformed, nil
	}
	const setting = "index.mapping.ignore_malformed"
	var indexes map[string]struct{ Settings map[string]string }
	err := d.call(ctx, http.MethodGet, storage(t)+"/_settings/"+setting+"?flat_settings=true", nil, &indexes)
	return indexes[t.Index+StorageSuffix].Settings[setting] == "true", err
}

func (f field) typeName() string {
	if f.Type == "" {
		return "object"
	}
	return f.Type
}

// chooseField returns the definition for a column that has none: that of the user's first dynamic template for such a field, or else the sink's.
func (m mapping) chooseField(c tables.Column) (json.RawMessage, error) {
	own, _ := fieldMapping(c.Type)
	rule := m.ruleOf(c)
	if rule == nil {
		return json.Marshal(own)
	}
	for _, condition := range []string{"match", "unmatch", "path_match", "path_unmatch"} {
		if pattern, given := rule[condition].(string); given && compile(pattern, rule["match_pattern"] == "regex") == nil {
			return nil, fmt.Errorf("by a dynamic template whose pattern %q the sink cannot read, so list it under the properties", pattern)
		}
	}
	return applyRule(rule, c.Name, fmt.Sprint(own["type"])), nil
}

// ruleOf returns the user's first dynamic template that applies to a column, or nil.
func (m mapping) ruleOf(c tables.Column) object {
	_, kind := fieldMapping(c.Type)
	if kind == "" || m.Dynamic == "false" || m.Dynamic == "strict" {
		return nil
	}
	return m.usersRule(c.Name, kind)
}

// applyRule returns the definition that a dynamic template gives a field, which would otherwise have some type.
func applyRule(rule object, name, otherwise string) json.RawMessage {
	definition := object{"type": otherwise}
	if chosen, ok := rule["mapping"].(object); ok {
		maps.Copy(definition, chosen)
	}
	text, _ := json.Marshal(definition) // It has been read from JSON.
	return []byte(strings.NewReplacer("{name}", name, "{dynamic_type}", otherwise).Replace(string(text)))
}
