package opensearch

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A new index takes over the aliases of an old one in one step, and only once it has all that the old one has. So no search goes back in time.

// reloadSteps says how to load a new index in the place of a table's.
func reloadSteps(s sink.Session, t *tables.Table, with string) string {
	return fmt.Sprintf(`start a sink with another --name, another index such as v2_%s, %s, and --replace %s=%[1]s; stop this sink, and the new one takes over its aliases once it has caught up; `+
		`then delete %[1]s%[4]s and the consumer %[5]s (see "Loading a new index" in docs/sinks/opensearch.md)`, t.Index, with, t.Name, StorageSuffix, s.Name)
}

func parseReplacements(set *tables.Set, entries []string) (map[*tables.Table]*tables.Table, error) {
	replaces := map[*tables.Table]*tables.Table{}
	for _, entry := range entries {
		name, index, named := strings.Cut(entry, "=")
		if !named && len(set.Tables) == 1 {
			name, index = set.Tables[0].Name, entry
		}
		i := slices.IndexFunc(set.Tables, func(t *tables.Table) bool { return t.Name == name })
		if i < 0 || replaces[set.Tables[i]] != nil {
			return nil, fmt.Errorf("--replace %s must be TABLE=OLD, with one of this sink's tables that no other --replace names", entry)
		}
		old := &tables.Table{Index: index}
		if err := CheckTables(&tables.Set{Tables: []*tables.Table{old}}); err != nil {
			return nil, fmt.Errorf("--replace %s: %w", entry, err)
		}
		if slices.ContainsFunc(slices.AppendSeq(slices.Clone(set.Tables), maps.Values(replaces)), func(t *tables.Table) bool { return t.Index == index }) {
			return nil, fmt.Errorf(`--replace %s names an index that this sink writes, or replaces already; give the new index another name, with --index or "index:"`, entry)
		}
		replaces[set.Tables[i]] = old
	}
	return replaces, nil
}

// replacedAlias records in a table's index that it has replaced an old one, whatever becomes of that one's name. It is no longer than an alias to write through.
func replacedAlias(t, old *tables.Table) string {
	return fmt.Sprintf("%s%s-replaced@%08x", t.Index, StorageSuffix, crc32.ChecksumIEEE([]byte(old.Index)))
}

// checkReplacement comes before a connection changes anything.
func (d *Destination) checkReplacement(ctx context.Context, s sink.Session, t *tables.Table) error {
	if done, err := d.hasReplaced(ctx, t); done || err != nil {
		return err
	}
	return d.checkReplaceable(ctx, s, t, d.replaces[t])
}

// hasReplaced reports whether a table's index has taken the place of the one that it is to replace, or is to replace none.
// It refuses an old index that the table could never replace.
func (d *Destination) hasReplaced(ctx context.Context, t *tables.Table) (bool, error) {
	old := d.replaces[t]
	if old == nil {
		return true, nil
	}
	if err := d.hasAlias(ctx, t, replacedAlias(t, old)); status(err) != http.StatusNotFound {
		return err == nil, err
	}
	holders, err := d.readAliases(ctx, "/_alias/"+url.PathEscape(old.Index)+"?expand_wildcards=all")
	if err != nil {
		return false, err
	}
	for index := range holders {
		if !slices.ContainsFunc([]*tables.Table{old, t}, func(t *tables.Table) bool {
			return index == t.Index+StorageSuffix || strings.HasPrefix(index, gatePrefix(t))
		}) {
			return false, sink.Fatal(fmt.Errorf("%s is an alias of the index %s by now, so --replace must name %s", old.Index, index, strings.TrimSuffix(index, StorageSuffix)))
		}
	}
	if holders[t.Index+StorageSuffix] != nil && holders[old.Index+StorageSuffix] == nil { // An earlier release has moved the aliases.
		return true, d.changeAliases(ctx, []object{addAlias(t.Index+StorageSuffix, replacedAlias(t, old), hidden(nil))})
	}
	if err = d.call(ctx, http.MethodGet, storage(old)+"/_alias", nil, nil); lacksIndex(err) {
		err = sink.Fatal(fmt.Errorf("there is no index %s%s to replace; correct --replace, or leave it out", old.Index, StorageSuffix))
	}
	return false, err
}

// replaceCaughtUp follows a commit. As in showLoaded, the last partition to catch up sees that all have.
func (w *writer) replaceCaughtUp(ctx context.Context) error {
	for t, old := range w.d.replaces {
		if slices.Contains(w.replaced, t) || !slices.Contains(w.shown, t) {
			continue
		}
		done, err := w.d.hasReplaced(ctx, t)
		if done {
			w.replaced = append(w.replaced, t)
		} else if err == nil {
			err = w.replace(ctx, t, old)
		}
		if err != nil {
			return fmt.Errorf("take over the aliases of %s%s: %w", old.Index, StorageSuffix, err)
		}
	}
	return nil
}

var errOldIsAhead = errors.New("the old index has a later change")

// replace does nothing while a table's index lacks anything.
func (w *writer) replace(ctx context.Context, t, old *tables.Table) error {
	all, err := w.readPartitions(ctx)
	if err != nil || !w.haveLoaded(all, t) || !slices.Contains(w.ungated, t) {
		return err
	}
	if slices.ContainsFunc(all, func(p progressRecord) bool { return slices.Contains(p.Unloaded, t.Name) }) {
		return sink.Fatal(fmt.Errorf("the table %s was begun without a snapshot, so it lacks rows; start each partition once with --resend %[1]s, and without --replace", t.Name))
	}
	checkpoint := slices.MinFunc(all, func(a, b progressRecord) int { return cmp.Compare(a.Checkpoint, b.Checkpoint) }).Checkpoint
	later := object{"size": 1, "_source": false, "query": object{"range": object{"ts": object{"gt": checkpoint.String()}}}}
	if err := w.d.scroll(ctx, old, later, func(string, document) error { return errOldIsAhead }); errors.Is(err, errOldIsAhead) {
		return nil
	} else if err != nil {
		return err
	}
	if lost, err := w.d.lettersWithRows(ctx, old, all); err != nil || len(lost) > 0 {
		if err == nil && !slices.Contains(w.heldBack, t) {
			w.heldBack = append(w.heldBack, t)
			slog.Warn("searches stay with the old index, since it has rows that are dead letters in the new one; cure those and start the sink again, or delete their documents from the old index",
				"old", old.Index+StorageSuffix, "rows", len(lost), "first", lost[0])
		}
		return err
	}
	if err := w.d.checkReplaceable(ctx, w.session, t, old); err != nil { // The old sink may have taken an order since this one connected.
		return err
	}
	aliases, gates, err := w.d.readFamily(ctx, old)
	if err != nil {
		return err
	}
	index, oldIndex := t.Index+StorageSuffix, old.Index+StorageSuffix
	actions := []object{addAlias(index, replacedAlias(t, old), hidden(nil))}
	if aliases[old.Index] == nil { // Its first load has not ended.
		actions = append(actions, addAlias(index, old.Index, object{"filter": json.RawMessage(aliasFilter)}))
	}
	for alias, definition := range aliases {
		if name, definition, isUsers := unpark(old, alias, definition); isUsers {
			filtered, _ := onlyRows(definition)
			actions = append(actions, removeAlias(oldIndex, alias), addAlias(index, name, filtered))
		}
	}
	for gate := range gates {
		actions = append(actions, object{"remove_index": object{"index": gate}})
	}
	if err := w.d.refresh(ctx, t); err != nil {
		return err
	}
	switch err = w.d.changeAliases(ctx, actions); status(err) {
	case http.StatusNotFound: // Another partition was quicker.
		return nil
	case http.StatusBadRequest:
		return sink.Fatal(fmt.Errorf("%w; give the new index each field that the filter of an alias names, or remove that alias", err))
	}
	if err == nil {
		slog.Info("searches now use the new index, so stop the old one's sink and delete it", "old", oldIndex, "new", index)
	}
	return err
}

// lettersWithRows returns the ids of the rows in an old index whose keys are dead letters.
func (d *Destination) lettersWithRows(ctx context.Context, old *tables.Table, all []progressRecord) (rows []string, _ error) {
	var ids []string
	for _, p := range all {
		for _, letter := range p.Letters {
			if len(letter.Key) > 0 {
				ids = append(ids, string(DocumentID([]byte(letter.Key))))
			}
		}
	}
	if len(ids) == 0 {
		return nil, nil
	}
	_, err := d.fetch(ctx, old, ids, "&_source_includes=deleted", func(id string, doc document) error {
		if !doc.Deleted {
			rows = append(rows, id)
		}
		return nil
	})
	return rows, err
}
