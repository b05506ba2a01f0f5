package opensearch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A new column must be mapped before it is filled in, and a search of it would miss rows until every partition has done that. So would one of a column that is being dropped.
// A gate makes such searches fail meanwhile. This file decides when there is one. See journal/opensearch-new-columns.md.

// hasColumn reports whether a partition has filled a column in.
func (p progressRecord) hasColumn(t *tables.Table, column string) bool {
	return p.Columns[t.Name+"."+column] != ""
}

func (p progressRecord) isRewriting(t *tables.Table) bool {
	return slices.Contains(p.Rewriting, t.Name)
}

// differingColumns returns those that a partition's documents would gain or lose with the present file, or gain from a further source.
func (p progressRecord) differingColumns(t *tables.Table) (names []string) {
	stored := map[string]string{}
	for column, definition := range p.Columns {
		if name, own := strings.CutPrefix(column, t.Name+"."); own {
			stored[name] = definition
		}
	}
	for _, c := range t.Columns {
		if stored[c.Name] == "" || tables.GainsSource(stored[c.Name], c.Definition()) {
			names = append(names, c.Name)
		}
		delete(stored, c.Name)
	}
	return append(names, slices.Sorted(maps.Keys(stored))...)
}

// checkInPlace refuses to begin a change of columns in an index that is being searched, since no gate can keep a column out of hits.
// A change that some partition has begun goes on, since only its end gives all hits the same columns again.
func (d *Destination) checkInPlace(ctx context.Context, s sink.Session, stored progressRecord, siblings []progressRecord) error {
	for _, t := range d.set.Tables {
		columns := stored.differingColumns(t)
		hasBegun := func(p progressRecord) bool {
			return p.isRewriting(t) || p.Tables[t.Name] != "" && len(p.differingColumns(t)) == 0
		}
		if d.columnsInPlace || stored.Tables[t.Name] == "" || len(columns) == 0 || hasBegun(stored) || slices.ContainsFunc(siblings, hasBegun) {
			continue
		}
		if err := d.hasAlias(ctx, t, t.Index); err == nil {
			return sink.Fatal(fmt.Errorf("this file adds or drops the columns %s of %s, and while the documents are written again only some hits would have them; nothing has been changed: "+
				"if no program reads those columns from hits meanwhile, give --columns-in-place; otherwise go on with the old file, and %s",
				strings.Join(columns, ", "), t.Name, reloadSteps(s, t, "the new columns")))
		} else if status(err) != http.StatusNotFound {
			return err
		}
	}
	return nil
}

// unfilled returns the columns that can be searched, and that any of these partitions lacks, or has without one of their sources.
func unfilled(t *tables.Table, all ...progressRecord) (names []string) {
	for _, c := range t.Columns {
		lacks := func(p progressRecord) bool {
			return !p.hasColumn(t, c.Name) || tables.GainsSource(p.Columns[t.Name+"."+c.Name], c.Definition())
		}
		if c.Type.Kind != tables.JSONKind && slices.ContainsFunc(all, lacks) {
			names = append(names, c.Name)
		}
	}
	return names
}

// partial returns those, and the searchable columns that have left the table and that any of these partitions still has.
func partial(t *tables.Table, all ...progressRecord) []string {
	names := unfilled(t, all...)
	for _, p := range all {
		for column := range p.Columns {
			name, own := strings.CutPrefix(column, t.Name+".")
			was, _ := p.Columns.TypeOf(t.Name, name)
			if own && was.Kind != tables.JSONKind && !slices.ContainsFunc(t.Columns, func(c tables.Column) bool { return c.Name == name }) {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// isSettled reports whether all partitions have a column, from the same sources, or all lack it, and none may be filling it in or dropping it.
func isSettled(t *tables.Table, column string, all []progressRecord) bool {
	return !slices.ContainsFunc(all, func(p progressRecord) bool {
		its, first := p.Columns[t.Name+"."+column], all[0].Columns[t.Name+"."+column]
		return p.isRewriting(t) || (its == "") != (first == "") || tables.GainsSource(its, first) || tables.GainsSource(first, its)
	})
}

// mapGated makes any gate that is needed, and maps the columns that are not among filled. The stored progress must say that the table is being rewritten.
func (w *writer) mapGated(ctx context.Context, t *tables.Table, filled tables.Definitions) (err error) {
	var own progressRecord
	if own.Columns = filled; len(partial(t, own)) == 0 {
		return nil
	}
	if err := w.gate(ctx, t); err != nil {
		return fmt.Errorf("keep searches from the new or dropped columns of %s until its documents are rewritten, with an empty index %s*: %w", t.Index, gatePrefix(t), err)
	}
	if err := w.d.mapFields(ctx, t, nil); err != nil {
		return err
	}
	w.encoder.mappings[t.Name], err = w.d.readMapping(ctx, t)
	return err
}

// gate never counts on a gate that is there, since another partition may have decided to delete that one.
func (w *writer) gate(ctx context.Context, t *tables.Table) error {
	all, err := w.readPartitions(ctx)
	if err != nil {
		return err
	}
	unshown := w.d.hasAlias(ctx, t, t.Index)
	switch {
	case unshown == nil:
	case status(unshown) != http.StatusNotFound:
		return unshown
	case !w.haveLoaded(all, t):
		return nil // The partition that ends the load will see this one's progress, and wait for the columns too.
	}
	earlier, err := w.d.listGates(ctx, t)
	if err != nil {
		return err
	}
	columns := partial(t, all...)
	w.ungated = slices.DeleteFunc(w.ungated, func(other *tables.Table) bool { return other == t })
	name, actions, err := w.d.createGate(ctx, t, columns)
	if err != nil {
		return err
	}
	if unshown != nil { // Another partition may be about to show it without a gate.
		err = w.d.giveAlias(ctx, t, actions...)
	} else if err = w.d.changeAliases(ctx, actions); err != nil && !lacksIndex(err) {
		// Nothing counts on this gate yet, and the next try makes another.
		return errors.Join(err, w.d.deleteGates(ctx, map[string][]string{name: columns}))
	}
	if lacksIndex(err) {
		return nil // Another partition has put its own gate in this one's place.
	} else if err != nil {
		return err
	}
	maps.DeleteFunc(earlier, func(_ string, gated []string) bool {
		return slices.ContainsFunc(gated, func(column string) bool { return !slices.Contains(columns, column) })
	})
	return w.d.deleteGates(ctx, earlier)
}

// ungateFilled follows a commit. As in showLoaded, the last partition to finish sees that all have.
func (w *writer) ungateFilled(ctx context.Context) error {
	for _, t := range w.d.set.Tables {
		if slices.Contains(w.ungated, t) {
			continue
		}
		if done, err := w.ungate(ctx, t); err != nil {
			return fmt.Errorf("let searches use the new columns of %s: %w", t.Index, err)
		} else if done {
			w.ungated = append(w.ungated, t)
		}
	}
	return nil
}

// ungate reports whether a table has no gate left. It lists them first, so that it reads any progress which was stored before one was made.
func (w *writer) ungate(ctx context.Context, t *tables.Table) (bool, error) {
	gates, err := w.d.listGates(ctx, t)
	count := len(gates)
	if err != nil || count == 0 {
		return true, err
	}
	all, err := w.readPartitions(ctx)
	if err != nil {
		return false, err
	}
	maps.DeleteFunc(gates, func(_ string, gated []string) bool {
		return slices.ContainsFunc(gated, func(column string) bool { return !isSettled(t, column, all) })
	})
	if len(gates) == 0 {
		return false, nil
	}
	if err := w.d.refresh(ctx, t); err != nil {
		return false, err
	}
	return len(gates) == count, w.d.deleteGates(ctx, gates)
}
