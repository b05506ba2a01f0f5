package opensearch

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// aliasPrefix begins the alias of every copy that has written this partition to a table.
func (w *writer) aliasPrefix(t *tables.Table) string {
	return t.Index + StorageSuffix + "-" + w.session.Slot() + "-"
}

// addAliases gives this copy its aliases, and returns the actions that remove those of all
// other copies. Those may be taken once a commit has shown that this copy is the owner.
// A copy that adds its own later than this fails its commit, and so never writes through them.
func (w *writer) addAliases(ctx context.Context) (evictions []object, _ error) {
	var additions []object
	for i, t := range w.d.set.Tables {
		var indexes map[string]struct{ Aliases map[string]json.RawMessage }
		if err := w.d.call(ctx, http.MethodGet, storage(t)+"/_alias", nil, &indexes); err != nil {
			return nil, err
		}
		index, own := t.Index+StorageSuffix, w.encoder.aliases[i]
		for alias := range indexes[index].Aliases {
			if alias != own && strings.HasPrefix(alias, w.aliasPrefix(t)) {
				evictions = append(evictions, object{"remove": object{"index": index, "alias": alias}})
			}
		}
		if indexes[index].Aliases[own] == nil {
			additions = append(additions, object{"add": object{"index": index, "alias": own}})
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
