package opensearch

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// An earlier release mapped the columns as it created an index, and so overrode the user's template. See journal/opensearch-refusals-for-values.md.

// checkOverridden refuses such an index if it maps a field otherwise than the user's template does.
func (d *Destination) checkOverridden(ctx context.Context, s sink.Session, t *tables.Table) error {
	m, err := d.readMapping(ctx, t)
	if status(err) == http.StatusNotFound || err == nil && m.Owner.Declared {
		return nil
	} else if err != nil {
		return err
	}
	template, err := d.readTemplate(ctx, t)
	if err != nil {
		return fmt.Errorf("read the index templates, which the sink does once for the index %s%s of an earlier release: %w", t.Index, StorageSuffix, err)
	}
	wanted := map[string]json.RawMessage{}
	for _, name := range []string{"key", "key_base64", "value_text", wordsField} {
		wanted[name] = template.Properties[name]
	}
	for _, c := range t.Columns {
		if c.Type.Kind == tables.JSONKind { // Every search of one fails.
			continue
		}
		if wanted[c.Name] = template.Properties[c.Name]; wanted[c.Name] == nil && template.ruleOf(c) != nil {
			wanted[c.Name], _ = template.chooseField(c) // There is none if only Java can read the rule.
		}
	}
	for _, name := range slices.Sorted(maps.Keys(wanted)) {
		var definition object
		if m.Properties[name] == nil || json.Unmarshal(wanted[name], &definition) != nil {
			continue
		}
		var indexes map[string]struct {
			Mappings map[string]struct{ Mapping object }
		}
		if err := d.call(ctx, http.MethodGet, storage(t)+"/_mapping/field/"+url.PathEscape(name)+"?include_defaults=true", nil, &indexes); err != nil {
			return err
		}
		if delete(definition, "meta"); !obeys(indexes[t.Index+StorageSuffix].Mappings[name].Mapping[name], definition) {
			return sink.Fatal(fmt.Errorf("an earlier release has mapped %s in the index %s%s as %s, but your index template asks for %s, so searches that count on the template are wrong; "+
				"nothing has been changed: either take that field out of the template and start the sink again, or %s",
				name, t.Index, StorageSuffix, m.Properties[name], wanted[name], reloadSteps(s, t, "a template that matches it")))
		}
	}
	return nil
}

// obeys reports whether a definition has every setting of the wanted one.
func obeys(definition, wanted any) bool {
	settings, isObject := wanted.(object)
	if !isObject {
		text := fmt.Sprint(definition) // A template may have quotes around a number, and one name in place of a list.
		return text == fmt.Sprint(wanted) || text == fmt.Sprint([]any{wanted})
	}
	has, _ := definition.(object)
	for name, setting := range settings {
		if !obeys(has[name], setting) {
			return false
		}
	}
	return true
}

// readTemplate returns the mapping that the user's templates would give a table's index today.
func (d *Destination) readTemplate(ctx context.Context, t *tables.Table) (mapping, error) {
	var composed struct{ Template *struct{ Mappings mapping } }
	if err := d.call(ctx, http.MethodPost, "/_index_template/_simulate_index"+storage(t), nil, &composed); err != nil {
		return mapping{}, err
	} else if composed.Template != nil {
		return composed.Template.Mappings, nil
	}
	// Legacy templates apply only if no composable one does, and OpenSearch does not simulate them.
	type legacy struct {
		Order    int
		Patterns []string `json:"index_patterns"`
		Mappings mapping
	}
	var all map[string]legacy
	if err := d.call(ctx, http.MethodGet, "/_template", nil, &all); err != nil {
		return mapping{}, err
	}
	merged := mapping{field: field{Properties: map[string]json.RawMessage{}}}
	for _, template := range slices.SortedFunc(maps.Values(all), func(a, b legacy) int { return cmp.Compare(a.Order, b.Order) }) {
		if slices.ContainsFunc(template.Patterns, func(pattern string) bool { return compile(pattern, false).MatchString(t.Index + StorageSuffix) }) {
			maps.Copy(merged.Properties, template.Mappings.Properties)
			merged.Templates, merged.Dynamic = append(template.Mappings.Templates, merged.Templates...), cmp.Or(template.Mappings.Dynamic, merged.Dynamic)
		}
	}
	return merged, nil
}
