package kafka

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A JDBC connector makes its table from the first schema that it reads, and converts every value to that ever after.
// Its table outlasts the topic, so the sink remembers what it has sent even to a topic that has been deleted.

// deletedTopics is that memory. The columns that are still in the tables file have their types in the progress.
type deletedTopics struct {
	// Reloaded lists the tables of which an earlier topic may have had records.
	Reloaded []string `json:"reloaded,omitempty"`
	// Left has the columns that have left those tables. One that was not dropped may come back.
	Left tables.Definitions `json:"left_columns,omitempty"`
}

// noteDeleted is called before p forgets a table's load.
func (p *progressRecord) noteDeleted(t *tables.Table) {
	if p.mayHaveRecords(t) && !slices.Contains(p.Reloaded, t.Name) {
		p.Reloaded = append(p.Reloaded, t.Name)
	}
}

// mayHaveRecords reports whether a partition may have committed any to the topic that a table had then.
func (p progressRecord) mayHaveRecords(t *tables.Table) bool {
	isEmpty := slices.Contains(p.Blank, t.Name) || slices.Contains(p.Empty, t.Name)
	return !p.Unanswered(t.Name) && !isEmpty || hasBegunRows(p.Progress, t)
}

func (w *writer) resumeDeleted(stored progressRecord) {
	w.deleted = deletedTopics{Reloaded: stored.Reloaded, Left: tables.Definitions{}}
	maps.Copy(w.deleted.Left, stored.Left)
	maps.Copy(w.deleted.Left, stored.Columns)
	maps.DeleteFunc(w.deleted.Left, func(column, _ string) bool {
		table, _, _ := strings.Cut(column, ".")
		return w.session.Schema.Columns[column] != "" || !slices.Contains(stored.Reloaded, table)
	})
}

// checkReaderTypes refuses a type that the connectors' tables may not keep, until the user says that they do. It is given the progress of all partitions.
func (w *writer) checkReaderTypes(all []progressRecord) error {
	if hasSchemas := w.cfg.Debezium && w.cfg.Schemas || w.cfg.Registry != nil; !hasSchemas {
		return nil
	}
	for _, t := range w.topics {
		for _, c := range t.table.Columns {
			name := t.table.Name + "." + c.Name
			types, sent := w.storedTypes(all, t, c.Name)
			if !sent || slices.ContainsFunc(types, func(was tables.Type) bool { return keeps(was, c.Type) }) {
				continue
			}
			if flag, given := w.readersFlag(name, c.Type); !given {
				return sink.Fatal(fmt.Errorf("topic %s has had %s as %s, so a JDBC connector would round or convert a %s to that in its own table, which outlasts the topic; nothing has been changed: "+
					"change the column in every such table, if there is any, and start the sink with %s; or keep its type, and add the other under a new name",
					t.name, name, types[len(types)-1], c.Type, flag))
			}
		}
	}
	return nil
}

// keeps reports whether a column that was made for one type stores each value of another exactly, or fails at it.
func keeps(was, is tables.Type) bool {
	return was.Scale >= is.Scale && (was.Kind == is.Kind || was.Kind == tables.BigintKind && is.Kind == tables.DecimalKind)
}

// readersFlag returns the flag which says that all readers keep a column's type, and whether the sink has been told that.
func (w *writer) readersFlag(column string, is tables.Type) (flag string, given bool) {
	if is.Kind == tables.DecimalKind {
		scale, given := w.cfg.ReaderScales[column]
		return fmt.Sprintf("--reader-scale %s=%d", column, is.Scale), given && scale >= is.Scale
	}
	kind := tables.Type{Kind: is.Kind}.String()
	return fmt.Sprintf("--reader-type %s=%s", column, kind), w.cfg.ReaderTypes[column] == kind
}

// storedTypes returns the partitions' types for a column, and whether a connector may have made its table from one of them.
func (w *writer) storedTypes(all []progressRecord, t *topic, column string) (types []tables.Type, sent bool) {
	for _, p := range all {
		if was, left := p.Left.TypeOf(t.table.Name, column); left {
			types, sent = append(types, was), true
		}
		was, had := p.Columns.TypeOf(t.table.Name, column)
		if !had {
			continue
		}
		types = append(types, was)
		inDeleted := slices.Contains(p.Reloaded, t.table.Name) || !p.has(t) && p.mayHaveRecords(t.table)
		// The records of the present topic allow only a widening, and in Avro none of the scale. No flag lifts those refusals, so other checks make them.
		if name := t.table.Name + "." + column; w.cfg.Registry == nil {
			sent = sent || inDeleted || p.mayHaveRecords(t.table) && tables.Widens(p.Columns[name], w.session.Schema.Columns[name])
		} else {
			sent = sent || inDeleted && !hasRecords(all, t)
		}
	}
	return types, sent
}
