package opensearch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// aliasFilter hides from readers all that is not a row. OpenSearch gives it back as it was sent.
const aliasFilter = `{"term":{"deleted":false}}`

// readAliases returns the definitions of some aliases, by index and name. There are none if the index or alias that the path names is missing.
func (d *Destination) readAliases(ctx context.Context, path string) (map[string]map[string]object, error) {
	var answer json.RawMessage
	if err := d.call(ctx, http.MethodGet, path, nil, &answer); status(err) == http.StatusNotFound {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var indexes map[string]struct{ Aliases map[string]object }
	decoder := json.NewDecoder(bytes.NewReader(answer))
	decoder.UseNumber() // A filter that is sent back must keep all digits of an id.
	err := decoder.Decode(&indexes)
	aliases := map[string]map[string]object{}
	for name, index := range indexes {
		aliases[name] = index.Aliases
	}
	return aliases, err
}

// checkAlias refuses a table's alias if searches through it would find more than the table's rows. It need not exist.
// A copy that was running waits instead, since a snapshot that is restored under another name brings the alias along.
func (d *Destination) checkAlias(ctx context.Context, s sink.Session, t *tables.Table) error {
	indexes, err := d.readAliases(ctx, "/_alias/"+url.PathEscape(t.Index)+"?expand_wildcards=all")
	if err != nil {
		return err
	}
	for _, index := range slices.Sorted(maps.Keys(indexes)) {
		if _, has := indexes[index][t.Index]; has && index != t.Index+StorageSuffix && !strings.HasPrefix(index, gatePrefix(t)) {
			err = fmt.Errorf("%s is an alias of the index %s, whose documents a search would find beside the sink's; "+
				"if that index has replaced this sink's, stop this sink; otherwise take the alias off that index, with any that begin with %[1]s%[3]s-, or choose a name that is free", t.Index, index, StorageSuffix)
		}
	}
	if err != nil && !s.Returning {
		return sink.Fatal(err)
	}
	return err
}

// aliasPrefix begins the alias of every copy that has written this partition to a table.
func aliasPrefix(s sink.Session, t *tables.Table) string {
	return t.Index + StorageSuffix + "-" + s.Slot() + "-"
}

// listAliases returns the actions that remove a partition's aliases of a table, all but own, and whether that one is there.
func (d *Destination) listAliases(ctx context.Context, s sink.Session, t *tables.Table, own string) (evictions []object, found bool, _ error) {
	indexes, err := d.readAliases(ctx, storage(t)+"/_alias")
	index := t.Index + StorageSuffix
	for alias := range indexes[index] {
		if alias != own && strings.HasPrefix(alias, aliasPrefix(s, t)) {
			evictions = append(evictions, object{"remove": object{"index": index, "alias": alias}})
		}
	}
	return evictions, indexes[index][own] != nil, err
}

// addAliases gives this copy its aliases, and returns the actions that remove those of all
// other copies. Those may be taken once a commit has shown that this copy is the owner.
// A copy that adds its own later than this fails its commit, and so never writes through them.
func (w *writer) addAliases(ctx context.Context) (evictions []object, _ error) {
	var additions []object
	for _, t := range w.d.set.Tables {
		own := w.encoder.aliases[t.Position]
		others, found, err := w.d.listAliases(ctx, w.session, t, own)
		if err != nil {
			return nil, err
		}
		if evictions = append(evictions, others...); !found {
			additions = append(additions, addAlias(t.Index+StorageSuffix, own, hidden(nil)))
		}
	}
	return evictions, w.d.changeAliases(ctx, additions)
}

func (d *Destination) changeAliases(ctx context.Context, actions []object) error {
	if len(actions) == 0 {
		return nil
	}
	body, _ := json.Marshal(object{"actions": actions})
	var answer struct{ Acknowledged bool }
	if err := d.call(ctx, http.MethodPost, "/_aliases", body, &answer); err != nil || answer.Acknowledged {
		return err
	}
	return errors.New("some node of OpenSearch has not confirmed a change of aliases")
}
