package kafka

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// has reports whether a partition of the sink has taken on this very topic, and not an earlier one of its name.
func (p progressRecord) has(t *topic) bool {
	return p.Tables[t.table.Name] != "" && p.TopicIDs[t.name] == t.id
}

// hasLoad reports whether any load of a table is left.
func hasLoad(p sink.Progress, table string) bool {
	return slices.ContainsFunc(p.Loads, func(l sink.Load) bool { return slices.Contains(l.Tables, table) })
}

// hasBegunRows reports whether a table's first snapshot is unfinished, and has got as far as its keys.
func hasBegunRows(p sink.Progress, t *tables.Table) bool {
	if !p.Unanswered(t.Name) || !p.LoadBegun() || !slices.Contains(p.Loads[0].Tables, t.Name) {
		return false
	}
	if p.LoadPlace != nil {
		return !slices.Contains(p.Blank, t.Name) && !slices.Contains(p.Empty, t.Name)
	}
	return bytes.Compare(p.LoadedThrough, t.Prefix) >= 0
}

// checkCorrections refuses to change what a column means once a partition has committed envelopes that have it, as the other
// sinks allow until the first snapshot is in. Those stay in the topic, where Flink would sum them, or fail at their type.
func (w *writer) checkCorrections(p progressRecord) error {
	for _, t := range w.topics {
		if !w.cfg.Debezium || !p.has(t) || !hasBegunRows(p.Progress, t.table) {
			continue
		}
		for _, column := range slices.Sorted(maps.Keys(p.Columns)) {
			was, is := p.Columns[column], w.session.Schema.Columns[column]
			dropped := is == "" && slices.Contains(w.session.Schema.Dropped, column)
			if strings.HasPrefix(column, t.table.Name+".") && !dropped && !tables.Widens(was, is) {
				return sink.Fatal(fmt.Errorf("topic %s already has rows in which %s is %q, and its readers would meet those first; nothing has been changed: "+
					"if this tables file is an old one, start the sink with the newest; otherwise take the column out with --drop %[2]s and give any new definition a new name, or %[4]s", t.name, column, was, w.moveRemedy(t.table.Name, t.name)))
			}
		}
	}
	return nil
}

// reloadRemedy says how to begin a table anew.
func (w *writer) reloadRemedy(t *tables.Table) string {
	topics := "topic " + t.Topic
	if w.cfg.Debezium {
		topics = "the topics " + t.Topic + " and " + t.Topic + checkpointSuffix
	}
	return fmt.Sprintf("delete %s, and start each partition of the sink with --resend %s to load it again", topics, t.Name)
}
