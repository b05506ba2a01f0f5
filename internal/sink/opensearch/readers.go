package opensearch

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// Users and their templates give an index further aliases. The sink makes each show what the table's own does: only rows, and all or none of them.

// tendInterval is the time between two looks at the aliases, however rare commits are.
const tendInterval = time.Second

// isOwnAlias recognises those that searches do not use: to write through, and in place of the others during a load.
func isOwnAlias(t *tables.Table, alias string) bool {
	return strings.HasPrefix(alias, t.Index+StorageSuffix+"-")
}

// hide keeps patterns from matching a table's index, so that they reach it only through aliases with the filter.
// It follows the index's creation, since OpenSearch applies no template for all indexes to one that is created hidden.
func (d *Destination) hide(ctx context.Context, t *tables.Table) error {
	if err := d.call(ctx, http.MethodPut, storage(t)+"/_settings?preserve_existing=true", []byte(`{"index.hidden":true}`), nil); err != nil {
		return fmt.Errorf("hide the index %s%s from patterns: %w", t.Index, StorageSuffix, err)
	}
	return nil
}

// hidden returns the definition of an alias that no pattern matches.
func hidden(definition object) object {
	with := object{}
	maps.Copy(with, definition)
	with["is_hidden"] = true
	return with
}

// These follow the loadingAlias in a parked alias's name, and say whether the user had hidden it. No sink's name, and so no aliasPrefix, has either.
const parkedMark, parkedHiddenMark = "@", "!"

// park returns what a user's alias is until the index is loaded, and has taken the place of any old one.
func park(t *tables.Table, name string, definition object) (string, object) {
	if definition["is_hidden"] == true {
		return loadingAlias(t) + parkedHiddenMark + name, definition
	}
	return loadingAlias(t) + parkedMark + name, hidden(definition)
}

// unpark returns an alias as the user gave it, whether or not it is parked. It reports false for the sink's own.
func unpark(t *tables.Table, alias string, definition object) (name string, _ object, isUsers bool) {
	if name, parked := strings.CutPrefix(alias, loadingAlias(t)+parkedMark); parked {
		definition = maps.Clone(definition)
		delete(definition, "is_hidden")
		return name, definition, true
	}
	name, parked := strings.CutPrefix(alias, loadingAlias(t)+parkedHiddenMark)
	return name, definition, parked || !isOwnAlias(t, alias)
}

func addAlias(index, alias string, definition object) object {
	add := object{"index": index, "alias": alias}
	maps.Copy(add, definition)
	maps.DeleteFunc(add, func(_ string, setting any) bool { return setting == nil })
	return object{"add": add}
}

// removeAlias fails the actions beside it too if somebody has removed the alias since it was read.
func removeAlias(index, alias string) object {
	return object{"remove": object{"index": index, "alias": alias, "must_exist": true}}
}

// onlyRows returns the definition of an alias that hides tombstones and the sink's own documents too, and whether that is another.
func onlyRows(definition object) (_ object, changed bool) {
	var filter any = json.RawMessage(aliasFilter)
	if own := definition["filter"]; hidesTombstones(own) {
		return definition, false
	} else if own != nil {
		filter = object{"bool": object{"filter": []any{filter, own}}}
	}
	filtered := object{}
	maps.Copy(filtered, definition)
	filtered["filter"] = filter
	return filtered, true
}

// hidesTombstones recognises aliasFilter, by itself or among the clauses that a filter demands.
func hidesTombstones(filter any) bool {
	if clauses, ok := filter.([]any); ok {
		return slices.ContainsFunc(clauses, hidesTombstones)
	}
	query, _ := filter.(object)
	if clauses, ok := query["bool"].(object); ok {
		return hidesTombstones(clauses["filter"]) || hidesTombstones(clauses["must"])
	}
	text, _ := json.Marshal(filter)
	return bytes.Equal(text, []byte(aliasFilter))
}

// readFamily returns the aliases of a table's index and of its gates.
func (d *Destination) readFamily(ctx context.Context, t *tables.Table) (own map[string]object, gates map[string]map[string]object, _ error) {
	index := t.Index + StorageSuffix
	indexes, err := d.readAliases(ctx, "/"+url.PathEscape(index)+"*/_alias?expand_wildcards=all") // One answer has one state of them all.
	own = indexes[index]
	maps.DeleteFunc(indexes, func(name string, _ map[string]object) bool { return !strings.HasPrefix(name, gatePrefix(t)) })
	return own, indexes, err
}

// tendAliases corrects the aliases of every table. Whatever it has done on a view that was out of date, its next call puts right.
func (d *Destination) tendAliases(ctx context.Context) error {
	for _, t := range d.set.Tables {
		aliases, gates, err := d.readFamily(ctx, t)
		if err != nil {
			return err
		}
		var actions []object
		index, loading := t.Index+StorageSuffix, aliases[loadingAlias(t)] != nil
		// An alias that a template gives to both indexes would find each row twice.
		awaitsOld := d.replaces[t] != nil && aliases[replacedAlias(t, d.replaces[t])] == nil
		for alias, definition := range aliases {
			name, definition, isUsers := unpark(t, alias, definition)
			if !isUsers {
				continue
			}
			waits := loading || awaitsOld && name != t.Index
			if !waits && name != alias {
				if waits, err = d.twinHas(ctx, t, name); err != nil {
					return err
				}
			}
			if waits {
				name, definition = park(t, name, definition)
			}
			if filtered, changed := onlyRows(definition); changed || name != alias {
				actions = append(actions, removeAlias(index, alias), addAlias(index, name, filtered))
			}
			for gate, covered := range gates {
				if covered[t.Index] != nil && covered[name] == nil && !isOwnAlias(t, name) {
					actions = append(actions, addToGate(gate, name, definition))
				}
			}
		}
		if loading && len(actions) > 0 { // Nothing is parked if the load has just ended.
			actions = append(actions, removeAlias(index, loadingAlias(t)), addAlias(index, loadingAlias(t), aliases[loadingAlias(t)]))
		}
		if err := d.changeAliases(ctx, actions); err != nil && status(err) != http.StatusNotFound { // Somebody else was quicker.
			return fmt.Errorf("make the aliases of %s show only whole tables of rows: %w", index, err)
		} else if err == nil && len(actions) > 0 {
			slog.Info("corrected the aliases of an index, so that none shows deleted keys or a part of the rows", "index", index)
		}
	}
	return nil
}

// keepTendingAliases leaves errors to the next commit, which makes the same call.
func (d *Destination) keepTendingAliases(ctx context.Context) {
	ticker := time.NewTicker(tendInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			_ = d.tendAliases(ctx)
		case <-ctx.Done():
			return
		}
	}
}
