package kafka

import (
	"context"
	"fmt"
	"maps"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A table moves to a topic of another name once its old topic has been deleted. So no reader is left with a topic that
// has stopped, and an old tables file cannot move it back. Its readers make new tables, so its columns may change in any way.

// placeSeparator comes before the topic in an entry of sink.Schema.Tables.
const placeSeparator = " into="

// topicIn returns the topic that a progress has for a table, or "".
func topicIn(p sink.Progress, table string) string {
	if i := strings.LastIndex(p.Tables[table], placeSeparator); i >= 0 {
		return p.Tables[table][i+len(placeSeparator):]
	}
	return ""
}

// withMoves returns a partition's progress as if the tables that this file moves had never been begun. It also returns those tables.
func (w *writer) withMoves(ctx context.Context, admin *kadm.Client, p progressRecord) (_ progressRecord, moved []*tables.Table, _ error) {
	for _, t := range w.tables.Tables {
		old := topicIn(p.Progress, t.Name)
		if old == "" || old == t.Topic {
			continue
		}
		if gone, err := vanished(ctx, admin, map[string]string{old: p.TopicIDs[old]}); err != nil {
			return p, nil, err
		} else if len(gone) == 0 {
			return p, nil, sink.Fatal(fmt.Errorf("the table %s was loaded with the topic %s, not %s; nothing has been changed: "+
				"if this tables file is an old one, start the sink with the newest; otherwise use the old topic, or %s", t.Name, old, t.Topic, w.moveRemedy(t.Name, old)))
		}
		p.Progress = p.Without(t.Name)
		p.Tables = maps.Clone(p.Tables)
		p.Tables[t.Name] = strings.TrimSuffix(p.Tables[t.Name], old) + t.Topic
		moved = append(moved, t)
	}
	return p, moved, nil
}

// moveRemedy says how to begin a table anew in another topic.
func (w *writer) moveRemedy(table, topic string) string {
	return fmt.Sprintf(`move the table to a new topic: give it another "topic:" in the file, %s, and give the new topic's readers new tables`,
		w.reloadRemedy(&tables.Table{Name: table, Topic: topic}))
}
