package opensearch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A gate is an empty index under the same aliases as a table's. It has the same fields, but for some columns that have only guards.
// A search fails if it fails in any index, so one of those columns does, and every other gets the answer that it would without the gate.

// gatePrefix begins the name of each of a table's gates, which is no longer than the aliases that checkLengths has allowed.
func gatePrefix(t *tables.Table) string { return t.Index + StorageSuffix + "-new-" }

// affectsSearches recognises the settings that a gate needs in order to take the same mapping and searches as its table's index.
var affectsSearches = regexp.MustCompile(`^index\.(analysis\.|similarity\.|query\.|query_string\.|mapping\.|highlight\.|max_|knn$|search\.default_pipeline$)`).MatchString

// listGates returns the columns of each of a table's gates.
func (d *Destination) listGates(ctx context.Context, t *tables.Table) (map[string][]string, error) {
	var indexes map[string]struct {
		Mappings struct {
			Meta struct {
				Columns []string `json:"rangefeed_gate"`
			} `json:"_meta"`
		}
	}
	err := d.call(ctx, http.MethodGet, "/"+url.PathEscape(gatePrefix(t))+"*/_mapping?filter_path=**._meta.rangefeed_gate", nil, &indexes)
	if status(err) == http.StatusForbidden && !isBlock([]byte(err.Error())) {
		return nil, nil // A sink that adds no column needs no right to them.
	}
	gates := map[string][]string{}
	for name, index := range indexes {
		if columns := index.Mappings.Meta.Columns; columns != nil {
			gates[name] = columns
		}
	}
	return gates, err
}

// createGate returns its name, and the actions that put it into the searches of a table, including those through the user's own aliases.
func (d *Destination) createGate(ctx context.Context, t *tables.Table, columns []string) (string, []object, error) {
	var indexes map[string]struct {
		Aliases            map[string]object
		Settings, Mappings object
	}
	if err := d.call(ctx, http.MethodGet, storage(t)+"?flat_settings=true", nil, &indexes); err != nil {
		return "", nil, err
	}
	index, name := indexes[t.Index+StorageSuffix], gatePrefix(t)+newToken()
	fields, ok := index.Mappings["properties"].(object)
	if !ok || index.Settings == nil {
		return "", nil, errors.New("OpenSearch has not described the table's index")
	}
	unindexDates(fields)
	fields[guardTarget] = targetField()
	for _, column := range columns {
		definition, _ := fields[column].(object)
		further, _ := definition["fields"].(object)
		fields[column] = gatedField(column, slices.Collect(maps.Keys(further))...)
	}
	gateReferences(fields, columns)
	index.Mappings["_meta"] = object{"rangefeed_gate": columns}
	maps.DeleteFunc(index.Settings, func(setting string, _ any) bool { return !affectsSearches(setting) })
	maps.Copy(index.Settings, object{"index.number_of_shards": 1, "index.auto_expand_replicas": "0-2", fieldLimit: 1 << 30, depthLimit: 1 << 10})

	body, _ := json.Marshal(object{"settings": index.Settings, "mappings": index.Mappings})
	var answer struct {
		Started bool `json:"shards_acknowledged"`
	}
	switch err := d.call(ctx, http.MethodPut, "/"+url.PathEscape(name), body, &answer); {
	case status(err) == http.StatusBadRequest:
		return "", nil, sink.Fatal(fmt.Errorf("%w; let OpenSearch create it, or start the sink with the old tables file", err))
	case err != nil:
		return "", nil, err
	case !answer.Started: // It would fail every search.
		return "", nil, errors.Join(errors.New("OpenSearch has not started its shard"), d.deleteGates(ctx, map[string][]string{name: columns}))
	}
	actions := []object{{"add": object{"index": name, "alias": t.Index}}}
	for alias, definition := range index.Aliases {
		if alias != t.Index && !isOwnAlias(t, alias) {
			actions = append(actions, addToGate(name, alias, definition))
		}
	}
	return name, actions, nil
}

// addToGate returns the action that has an alias of a table's index cover a gate too.
func addToGate(gate, alias string, definition object) object {
	return addAlias(gate, alias, object{"is_hidden": definition["is_hidden"]}) // All of an alias's indexes must agree on that.
}

// gatedField guards a field, its keyword, and any further ones that index the same value.
func gatedField(name string, further ...string) object {
	guards := object{}
	for guard, definition := range guardFields("") {
		guards[guard+"_"+name] = definition // As in echoOf.
		inner := object{"keyword": definition}
		for _, other := range further {
			inner[other] = definition
		}
		guards[guard+"__"+name] = object{"properties": inner}
	}
	return object{"enabled": false, "properties": guards}
}

// gateReferences gates the user's field aliases of these columns too. It takes out copy_to, which may name one, and does nothing in an empty index.
func gateReferences(fields object, columns []string) {
	for name, f := range fields {
		definition, _ := f.(object)
		path, _ := definition["path"].(string)
		if column, _, _ := strings.Cut(path, "."); definition["type"] == "alias" && slices.Contains(columns, column) {
			fields[name] = gatedField(name)
			continue
		}
		delete(definition, "copy_to")
		inner, _ := definition["properties"].(object)
		gateReferences(inner, columns)
	}
}

// deleteGates takes each out of searches first, so that those which have begun can end. Another partition may do the same.
func (d *Destination) deleteGates(ctx context.Context, gates map[string][]string) error {
	for name := range gates {
		err := d.changeAliases(ctx, []object{{"remove": object{"index": name, "alias": "*"}}})
		if err == nil || status(err) == http.StatusNotFound {
			err = d.call(ctx, http.MethodDelete, "/"+url.PathEscape(name), nil, nil)
		}
		if err != nil && status(err) != http.StatusNotFound {
			return err
		}
	}
	return nil
}

// unindexDates leaves dates only their doc values. If an empty shard had a range's field indexed, it would skip the rest of the query.
func unindexDates(fields object) {
	for _, f := range fields {
		definition, _ := f.(object)
		if kind := definition["type"]; kind == "date" || kind == "date_nanos" {
			definition["index"], definition["doc_values"] = false, true
		}
		for _, member := range []string{"properties", "fields"} {
			inner, _ := definition[member].(object)
			unindexDates(inner)
		}
	}
}
