package opensearch

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A new index gets its readers' alias only once every partition has loaded it, so that no search takes a part of the rows for all.

// loadingAlias is what the index has in its place until then.
func loadingAlias(t *tables.Table) string { return t.Index + StorageSuffix + "-loading" }

func (d *Destination) hasAlias(ctx context.Context, t *tables.Table, alias string) error {
	return d.call(ctx, http.MethodGet, storage(t)+"/_alias/"+url.PathEscape(alias), nil, nil)
}

// findAlias gives 404 if a table's index has neither alias. It looks in the order in which one replaces the other.
func (d *Destination) findAlias(ctx context.Context, t *tables.Table) error {
	if err := d.hasAlias(ctx, t, loadingAlias(t)); status(err) != http.StatusNotFound {
		return err
	}
	return d.hasAlias(ctx, t, t.Index)
}

// checkNoIndexHasName finds before a load what would keep the alias from being added after it.
func (d *Destination) checkNoIndexHasName(ctx context.Context, t *tables.Table) error {
	var indexes map[string]json.RawMessage
	if err := d.call(ctx, http.MethodGet, "/"+url.PathEscape(t.Index)+"/_alias", nil, &indexes); err != nil && status(err) != http.StatusNotFound {
		return err
	}
	if indexes[t.Index] != nil {
		return sink.Fatal(fmt.Errorf("there is an index %s, so that cannot be the alias of %[1]s%s; delete that index, or choose a name that is free", t.Index, StorageSuffix))
	}
	return nil
}

func hasLoaded(p sink.Progress, t *tables.Table) bool {
	return !p.Unanswered(t.Name) && !slices.ContainsFunc(p.Loads, func(l sink.Load) bool { return slices.Contains(l.Tables, t.Name) })
}

// showLoaded follows a commit. Each partition stores its progress before it reads the others', so the last to finish sees all.
func (w *writer) showLoaded(ctx context.Context, p sink.Progress) error {
	for _, t := range w.d.set.Tables {
		if slices.Contains(w.shown, t) || !hasLoaded(p, t) {
			continue
		}
		if shown, err := w.show(ctx, t); err != nil {
			return fmt.Errorf("give the loaded index the alias %s: %w", t.Index, err)
		} else if shown {
			w.shown = append(w.shown, t)
		}
	}
	return nil
}

// show reports whether a table that this partition has loaded has its alias by now.
func (w *writer) show(ctx context.Context, t *tables.Table) (bool, error) {
	if err := w.d.hasAlias(ctx, t, loadingAlias(t)); status(err) == http.StatusNotFound {
		return true, w.d.hasAlias(ctx, t, t.Index)
	} else if err != nil {
		return false, err
	}
	all, err := w.readPartitions(ctx)
	if err != nil || !w.haveLoaded(all, t) {
		return false, err
	}
	for _, theirs := range all { // A column that is added during the load has no gate.
		if theirs.isRewriting(t) || theirs.Columns.Lacks(all[0].Columns, t.Name) || all[0].Columns.Lacks(theirs.Columns, t.Name) {
			return false, nil
		}
	}
	return true, w.d.giveAlias(ctx, t)
}

// readPartitions returns the stored progress of each, including this one.
func (w *writer) readPartitions(ctx context.Context) (all []progressRecord, _ error) {
	for i := range w.session.Partition.Of {
		each := w.session
		each.Partition.Index = i
		theirs, _, err := w.d.readProgress(ctx, each)
		if err != nil {
			return nil, err
		}
		all = append(all, theirs)
	}
	return all, nil
}

func (w *writer) haveLoaded(all []progressRecord, t *tables.Table) bool {
	return !slices.ContainsFunc(all, func(p progressRecord) bool {
		return !hasLoaded(p.Progress, t) || p.Indexes[t.Name] != w.indexes[t.Name].identity
	})
}

// giveAlias gives a table's index its readers' alias, in one step with any other actions.
func (d *Destination) giveAlias(ctx context.Context, t *tables.Table, others ...object) error {
	if err := cmp.Or(d.checkNoIndexHasName(ctx, t), d.checkAlias(ctx, sink.Session{}, t)); err != nil {
		return err
	}
	if err := d.refresh(ctx, t); err != nil {
		return err
	}
	index := t.Index + StorageSuffix
	return d.changeAliases(ctx, append([]object{
		{"add": object{"index": index, "alias": t.Index, "filter": json.RawMessage(aliasFilter)}},
		{"remove": object{"index": index, "alias": loadingAlias(t)}}, // Beside another action, this does not fail if a sibling was quicker.
	}, others...))
}
