package opensearch

import (
	"context"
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

// A replacement has the old index's keys, withholds all that the old one does, and leaves no other index of the old sink to go stale.
// The old sink's progress has recorded all three.

const withoutReplacing = "or leave --replace out, and give searches the new name"

// checkReplaceable refuses a table that may not take the place of an old one.
func (d *Destination) checkReplaceable(ctx context.Context, s sink.Session, t, old *tables.Table) error {
	theirs, name, err := d.readProgressOf(ctx, old)
	switch {
	case status(err) == http.StatusBadRequest:
		return sink.Fatal(fmt.Errorf("read the progress of the index %s%s, or of another of its sink: %w; open that index if it is closed", old.Index, StorageSuffix, err))
	case err != nil:
		return err
	case theirs.Version == 0:
		return sink.Fatal(fmt.Errorf("the sink of the index %s%s has left no progress, so nobody knows what that index holds or withholds; "+
			"leave --replace out, and move the aliases yourself", old.Index, StorageSuffix))
	}
	refuse := func(finding, remedy string) error {
		return sink.Fatal(fmt.Errorf("the table %s cannot replace the index %s%s, %s; searches stay with that index: %s", t.Name, old.Index, StorageSuffix, finding, remedy))
	}
	if was, is := keysOf(theirs.Settings, theirs.Tables, name), keysOf(s.Settings, s.Schema.Tables, t.Name); was != is && was != "" {
		return refuse(fmt.Sprintf("which has the keys [%s], and not [%s]", was, is), "give the new sink those keys, "+withoutReplacing)
	}
	if rule := tables.LiftedRule(theirs.Tables[name], s.Schema.Tables[t.Name]); rule != "" {
		return refuse(fmt.Sprintf("since it differs in the rule [%s], and could show what that withholds", rule),
			"give the new sink a copy of the old tables file, with new indexes, and change the rules afterwards with `rangefeed sink reload`")
	}
	for _, other := range slices.Sorted(maps.Keys(theirs.Tables)) {
		left := &tables.Table{Index: indexOf(theirs.Tables[other])}
		if theirs.Reloads[other].Retires || slices.ContainsFunc(slices.Collect(maps.Values(d.replaces)), func(o *tables.Table) bool { return o.Index == left.Index }) {
			continue
		}
		if err := d.hasAlias(ctx, left, left.Index); err == nil {
			return refuse(fmt.Sprintf("since that sink must then stop, and searches of its table %s would get stale rows", other),
				fmt.Sprintf("give that table a new index too, with --replace %s=%s, or end it with `rangefeed sink retire`", other, left.Index))
		} else if status(err) != http.StatusNotFound { // Otherwise nobody can search it.
			return err
		}
	}
	return nil
}

// readProgressOf returns the latest progress of the sink that keeps an index, and that index's table in it, if the progress names tables.
func (d *Destination) readProgressOf(ctx context.Context, old *tables.Table) (latest progressRecord, table string, _ error) {
	m, err := d.readMapping(ctx, old)
	if err != nil {
		return latest, "", err
	}
	others, err := d.listIndexesOf(ctx, m.Owner.Sink)
	if err != nil {
		return latest, "", err
	}
	for _, index := range slices.Compact(slices.Sorted(slices.Values(append(others, old.Index)))) {
		t := &tables.Table{Index: index}
		own := object{"_source": false, "query": object{"bool": object{"must_not": object{"terms": object{"deleted": []bool{true, false}}}}}}
		err := d.scroll(ctx, t, own, func(id string, _ document) error {
			if !strings.HasPrefix(id, progressPrefix) {
				return nil
			}
			var doc progressDocument
			err := d.call(ctx, http.MethodGet, storage(t)+"/_source/"+url.PathEscape(id), nil, &doc)
			if p := doc.Record; (index == old.Index && len(p.Tables) == 0 || p.writesTo(old)) && p.Checkpoint >= latest.Checkpoint {
				latest = p
			}
			return err
		})
		if err != nil {
			return latest, "", err
		}
	}
	for name, settings := range latest.Tables {
		if indexOf(settings) == old.Index {
			table = name
		}
	}
	return latest, table, nil
}

// indexOf reads an entry of sink.Schema.Tables.
func indexOf(settings string) string { return settings[strings.LastIndex(settings, "=")+1:] }

var keysText = regexp.MustCompile(`prefix=".*" start=".*" end=".*?"`)

// keysOf describes a table's keys in the same words whether flags or a tables file chose them, or is empty if they were not recorded.
// A pattern counts only where it divides a prefix between tables, since a key that fits no table is a dead letter.
func keysOf(settings string, all map[string]string, table string) string {
	prefix, _ := tables.WithheldPrefix(all[table])
	for other, entry := range all {
		if theirs, _ := tables.WithheldPrefix(entry); other != table && (strings.HasPrefix(prefix, theirs) || strings.HasPrefix(theirs, prefix)) {
			keys, _, _ := strings.Cut(all[table], " separator=")
			return keys + ", shared with another table"
		}
	}
	if prefix == "" {
		return keysText.FindString(settings)
	}
	return fmt.Sprintf(`prefix=%q start="" end=""`, prefix)
}
