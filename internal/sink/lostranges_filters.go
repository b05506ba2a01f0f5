package sink

import (
	"context"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A filter leaves a change out if the key's previous value did not match either. After a loss of ranges the destination
// may have the row all the same, from a lost change. A delete for every such key would give away those that never
// matched, so the destination is asked.

// A RowFinder is a Writer that can tell which keys it has rows of.
type RowFinder interface {
	// FindRows sets found for the key of each of one table's changes that has a row, after all that has been written.
	FindRows(ctx context.Context, t *tables.Table, changes []client.Change, found map[string]bool) error
}

// A KeyLister is a Writer that cannot look a key up, but can read them all.
type KeyLister interface {
	// ListKeys is called while nothing is uncommitted. It visits the key of each of a table's rows, and may add any other
	// that the table has had. Whole is false if some of what was sent can no longer be read.
	ListKeys(ctx context.Context, t *tables.Table, visit func(key []byte)) (whole bool, _ error)
}

// maxListedKeys take under 600 MiB.
const maxListedKeys = 14_000_000

// leftovers finds the rows that a destination has though the store's previous values do not say so. It lasts for one connection.
type leftovers struct {
	*job
	letters *letterSet // Only read.

	seeds  [2]maphash.Seed
	listed map[[2]uint64]struct{} // The hashes of a KeyLister's keys that have had no change since.
	loaded map[[2]uint64]struct{} // Those whose rows a first load may bring again.
	whole  map[string]bool        // By table.
}

// filtersBlindly reports whether the store's previous values no longer tell which of a table's rows the destination has.
func (j *job) filtersBlindly(p Progress, t *tables.Table) bool {
	isMixed := j.needs.KeyOrder && p.changesRules(t.Name)
	return t.Filters() && !p.HasRetired(t.Name) && (isMixed || slices.Contains(p.Outlived, t.Name))
}

const (
	reloadRemedy      = "start a sink with a new --name and destination or, in Kafka, delete the table's topics and start each partition with --resend TABLE"
	blindFilterRemedy = "if the destination may see the keys of rows that never matched, give --delete-unmatched from now on; otherwise " + reloadRemedy
)

// list comes before a connection's first change. It gives notice of a refusal by find, which may come much later.
func (l *leftovers) list(ctx context.Context, w Writer, p Progress) error {
	l.seeds, l.listed, l.whole = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}, map[[2]uint64]struct{}{}, map[string]bool{}
	for _, t := range l.needs.Tables.Tables {
		if !l.filtersBlindly(p, t) {
			continue
		}
		switch w := w.(type) {
		case RowFinder:
			l.whole[t.Name] = true
		case KeyLister:
			l.cfg.Log.Info("reading the keys that the destination has, since a loss of ranges may have left rows there that the where no longer matches", "table", t.Name)
			var err error
			if l.whole[t.Name], err = l.listInto(ctx, l.listed, w, t, func([]byte) bool { return true }); err != nil {
				return err
			}
		}
		if !l.whole[t.Name] && !l.cfg.DeleteUnmatched {
			l.cfg.Log.Warn("after a loss of ranges, this sink will stop at a change that a table's where leaves out; "+blindFilterRemedy, "table", t.Name)
		}
	}
	return l.listLoaded(ctx, w, p)
}

// listInto adds the hashes of this partition's wanted keys to a set, and reports whether those are all.
func (l *leftovers) listInto(ctx context.Context, set map[[2]uint64]struct{}, w KeyLister, t *tables.Table, wanted func(key []byte) bool) (whole bool, _ error) {
	whole, err := w.ListKeys(ctx, t, func(key []byte) {
		if len(set) < maxListedKeys && l.cfg.Keys.Partition.Contains(key) && wanted(key) {
			set[l.hash(key)] = struct{}{}
		}
	})
	if err != nil {
		return false, fmt.Errorf("read the keys of the table %s: %w", t.Name, err)
	}
	return whole && len(set) < maxListedKeys, nil
}

// hash is long enough that no key which never matched passes for another.
func (l *leftovers) hash(key []byte) [2]uint64 {
	return [2]uint64{maphash.Bytes(l.seeds[0], key), maphash.Bytes(l.seeds[1], key)}
}

// find is given each batch of the feed. Among the changes that a filter would leave out, it returns the keys that the
// destination has a row or a dead letter of.
func (l *leftovers) find(ctx context.Context, w Writer, p Progress, changes []client.Change) (map[string]bool, error) {
	if len(p.Outlived) == 0 && len(l.active) == 0 {
		return nil, nil
	}
	hidden, found := map[*tables.Table][]client.Change{}, map[string]bool{}
	for _, c := range changes {
		t := l.needs.Tables.Lookup(c.Key)
		if c.Row || !l.filtersBlindly(p, t) {
			continue
		}
		hash := l.hash(c.Key)
		if _, listed := l.listed[hash]; listed {
			found[string(c.Key)] = true
			delete(l.listed, hash)
		} else if _, visible := viewOf(l.rulesFor(c), c); !visible {
			hidden[t] = append(hidden[t], c)
		}
	}
	for t, some := range hidden {
		if finder, ok := w.(RowFinder); ok {
			if err := finder.FindRows(ctx, t, some, found); err != nil {
				return nil, err
			}
		}
		for _, c := range some {
			if len(l.letters.of(Escaped(c.Key))) > 0 || !l.whole[t.Name] && l.cfg.DeleteUnmatched {
				found[string(c.Key)] = true
			} else if !l.whole[t.Name] {
				return nil, Fatal(fmt.Errorf("the where of the table %s leaves out a change at %s, but this sink has accepted a loss of ranges, and cannot tell whether the destination "+
					"has that row from a lost change; the change has not been passed: %s", t.Name, c.TS, blindFilterRemedy))
			}
		}
	}
	return found, nil
}
