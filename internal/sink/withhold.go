package sink

import (
	"fmt"
	"slices"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// What a table withholds is taken out as values are read from the cluster, here and in source.lookUp, and from a dead letter that is older than the table in deadLetters.recall.
// So no destination, dead letter, error or log can have it. See journal/withholding.md.

// An Audited Writer compares what it is given with the stores' own sums.
type Audited interface {
	// Withheld is told how much the sum of the feed's change at ts exceeds that of what Write gets of it.
	Withheld(ts client.Timestamp, excess client.Sum)
	// Filtered is told of a snapshot's row that its table leaves out. A dead letter for that row may go unwritten.
	Filtered(row client.Change)
}

// leaveOut settles the dead letter of a row that its new table leaves out. The letter may lack the field by which it does.
func leaveOut(row client.Change, w Writer, letters *letterSet) {
	letters.dropFiltered(row)
	if audited, ok := w.(Audited); ok {
		audited.Filtered(row)
	}
}

// readsBefore reports whether the feed must have previous values. They tell a filter whether the destination has a row.
func (j *job) readsBefore() bool {
	return j.needs.Before || slices.ContainsFunc(j.needs.Tables.Tables, (*tables.Table).Filters)
}

// withheldStrays is in Progress.Requires if Schema.Withheld has a prefix. A build that ignored it would send those values.
const withheldStrays = "withheld strays"

// withholdDropped comes before a connection reads any value. This partition may have begun after the drop.
func (s *partitions) withholdDropped(own Progress) error {
	all := s.schema.After(own.Schema).Withheld
	for _, theirs := range s.found {
		all = append(all, s.schema.After(theirs.Schema).Withheld...)
	}
	for _, prefix := range all {
		if err := s.needs.Tables.WithholdStraysUnder([]byte(prefix)); err != nil {
			return Fatal(err)
		}
	}
	return nil
}

// checkVanished comes before withhold, and ends the sink even with Config.DeadLetters. A filter that has left a row out could not bring it in once the
// file has been corrected. Nor can a destination that keeps what it refuses unmark those rows, so its columns are checked here too.
func (j *job) checkVanished(rules *tables.Table, key, value []byte) error {
	if rules == nil {
		return nil
	}
	err := rules.CheckFilter(key, value)
	if err == nil && j.needs.KeepsRefused {
		if view := rules.View(key, value); view != nil {
			err = j.needs.Tables.Tables[rules.Position].CheckColumns(key, view)
		}
	}
	if err != nil {
		return Fatal(fmt.Errorf("%w; then start the sink again", err))
	}
	return nil
}

// withhold returns what the destination may see of some rows or changes, in their own memory.
// A row that stops matching its table's filter is deleted, and one that begins to match is new.
// Leftovers are the keys that the destination has whatever their previous values say.
func (j *job) withhold(changes []client.Change, w Writer, letters *letterSet, leftovers map[string]bool) []client.Change {
	if !j.needs.Tables.Withholds() && len(j.active) == 0 {
		return changes
	}
	audited, isAudited := w.(Audited)
	shown := changes[:0]
	for _, c := range changes {
		t := j.rulesFor(c)
		view, visible := viewOf(t, c)
		if t != nil && !c.Row && leftovers[string(c.Key)] {
			visible = true
			delete(leftovers, string(c.Key))
		}
		if !j.needs.Before {
			view.Before = nil
		} else if a := j.active[j.needs.Tables.Lookup(c.Key)]; a != nil && t == a.was && visible {
			view.Before = a.previous(w, c.Key, view.Before)
		}
		if visible {
			shown = append(shown, view)
		} else if c.Row && t != nil {
			leaveOut(c, w, letters)
		}
		if isAudited && !c.Row {
			excess := c.Sum()
			if visible {
				excess = Minus(excess, view.Sum())
			}
			audited.Withheld(c.TS, excess)
		}
	}
	return shown
}

// viewOf takes nil for a table that has been retired.
func viewOf(t *tables.Table, c client.Change) (_ client.Change, visible bool) {
	if t == nil {
		return c, false
	}
	if c.Before != nil {
		c.Before = t.View(c.Key, c.Before)
	}
	if !c.Delete {
		c.Value = t.View(c.Key, c.Value)
		c.Delete = c.Value == nil
	}
	return c, !c.Delete || c.Before != nil || !t.Filters()
}

// Minus returns the sum that b lacks of a. Both of its parts wrap around.
func Minus(a, b client.Sum) client.Sum {
	return client.Sum{Count: a.Count - b.Count, Digest: a.Digest - b.Digest}
}
