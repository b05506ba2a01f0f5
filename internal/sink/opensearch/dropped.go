package opensearch

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// The progress may be in the index of a table that is being dropped or retired. It stays there, where a copy with the old file looks for it, until
// a commit there has recorded that, which fences such a copy. Only then is it stored in an index of the present file too, and found there first.

// readLeftProgress looks for the progress in the sink's indexes that it no longer writes, which include these. It returns an empty record if there is none.
func (d *Destination) readLeftProgress(ctx context.Context, s sink.Session, names []string) (latest progressRecord, at leftPlace, _ error) {
	kept, err := d.listIndexesOf(ctx, s.Name)
	if err != nil {
		return latest, at, err
	}
	names = append(names, kept...) // A dropped table's own name is the usual one for its index.
	for _, name := range names {
		t := &tables.Table{Index: name}
		stored, revision, err := d.readProgressIn(ctx, s, t)
		if err == nil {
			err = d.findAlias(ctx, t) // A copy that was restored under another name lacks its own.
		}
		if status(err) == http.StatusNotFound {
			continue
		} else if err != nil {
			return latest, at, fmt.Errorf("look for the sink's progress in the index %s%s: %w", name, StorageSuffix, err)
		}
		// An earlier drop has left a record behind, which has dropped no more than this one and has lost its own table.
		if latest.Version == 0 || stored.departures() > latest.departures() || stored.departures() == latest.departures() && stored.writesTo(t) {
			latest, at = stored, leftPlace{t, revision}
		}
	}
	return latest, at, nil
}

// listIndexesOf returns the indexes that a sink has made, without StorageSuffix. There are none if the user may not list them.
func (d *Destination) listIndexesOf(ctx context.Context, name string) (names []string, _ error) {
	var indexes map[string]struct{ Mappings mapping }
	err := d.call(ctx, http.MethodGet, "/*"+StorageSuffix+"/_mapping?expand_wildcards=open,hidden&filter_path=**._meta.rangefeed_sink", nil, &indexes)
	if err != nil && status(err) != http.StatusForbidden {
		return nil, err
	}
	for _, index := range slices.Sorted(maps.Keys(indexes)) {
		if indexes[index].Mappings.Owner.Sink == name {
			names = append(names, strings.TrimSuffix(index, StorageSuffix))
		}
	}
	return names, nil
}

// A leftPlace is where the progress is in the index of a dropped table, of which only the index is known.
type leftPlace struct {
	table *tables.Table
	revision
}

func isColumn(dropped string) bool { return strings.Contains(dropped, ".") }

// writesTo reports whether one of the progress's tables has this index.
func (p progressRecord) writesTo(t *tables.Table) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(p.Tables)), func(settings string) bool { return strings.HasSuffix(settings, " into="+t.Index) })
}

// departures counts what has been dropped, and the tables that are left alone. It never falls.
func (p progressRecord) departures() int {
	count := len(p.Dropped)
	for table := range p.Reloads {
		if p.LeavesAlone(table) {
			count++
		}
	}
	return count
}

// staysIn reports whether the progress may be kept in an index. That of a retired table serves only if the file has no other.
func (d *Destination) staysIn(p progressRecord, t *tables.Table) bool {
	isRetired := slices.ContainsFunc(d.all.Tables, func(named *tables.Table) bool { return named.Index == t.Index && p.LeavesAlone(named.Name) })
	return p.writesTo(t) && (!isRetired || len(d.all.Without(p.LeavesAlone).Tables) == 0)
}

// storeLeft is a commit's first step while the progress is in the index of a dropped table. It reports whether that was also its last.
func (w *writer) storeLeft(ctx context.Context, record progressRecord, body []byte) (stays bool, err error) {
	left := &w.progress.left
	alias := aliasPrefix(w.session, left.table) + w.d.token
	if err := w.d.changeAliases(ctx, []object{addAlias(left.table.Index+StorageSuffix, alias, hidden(nil))}); err != nil {
		return false, err
	}
	if err := w.store(ctx, alias, &left.revision, body); err != nil {
		return false, err
	}
	if stays = w.d.staysIn(record, left.table); !stays {
		left.table = nil
	}
	return stays, nil
}
