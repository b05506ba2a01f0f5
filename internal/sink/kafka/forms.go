package kafka

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// A topicForm is what cannot change within one topic, since its records stay as they were written.
type topicForm struct {
	// Divided says that each partition has one writer among several. Otherwise keys are placed as Kafka's own producer places them.
	Divided bool `json:"divided,omitempty"`
	// Micros lists the columns that an earlier release gave Avro's timestamp-micros.
	Micros []string `json:"micros,omitempty"`
}

func (f topicForm) equal(other topicForm) bool {
	return f.Divided == other.Divided && slices.Equal(f.Micros, other.Micros)
}

// chooseForms gives each topic its form. It is given the progress of all partitions, with this one's last.
func (w *writer) chooseForms(all []progressRecord) (err error) {
	for _, t := range w.topics {
		if t.form, err = w.formOf(t, all); err != nil {
			return err
		}
		if err := w.checkDivisible(t); err != nil {
			return err
		}
	}
	return nil
}

// stillHasForms follows the fence, before which another copy may have begun a topic.
func (w *writer) stillHasForms(all []progressRecord) error {
	for _, t := range w.topics {
		if form, err := w.formOf(t, all); err != nil {
			return err
		} else if !form.equal(t.form) {
			return errors.New("another copy has just begun topic " + t.name)
		}
	}
	return nil
}

// formOf refuses a form that readers get wrong, unless the user has chosen to keep it.
func (w *writer) formOf(t *topic, all []progressRecord) (topicForm, error) {
	if form, recorded := all[len(all)-1].Forms[t.id]; recorded {
		return form, nil
	}
	several := w.session.Partition.Of > 1
	form := topicForm{Divided: several}
	for _, p := range all {
		if !p.has(t) {
			continue
		}
		theirs, recorded := p.Forms[t.id]
		if !recorded && w.cfg.Registry != nil {
			theirs.Micros = timestampColumns(p.Columns, t.table)
		}
		form.Divided, form.Micros = theirs.Divided, append(form.Micros, theirs.Micros...)
	}
	form.Micros = slices.Compact(slices.Sorted(slices.Values(form.Micros)))

	var fault, unharmed string
	remedy := w.reloadRemedy(t.table) + ", and start its readers afresh"
	switch {
	case w.cfg.KeepOldTopics:
		return form, nil
	case len(form.Micros) > 0:
		fault = fmt.Sprintf("it has the column %s as Avro's timestamp-micros, which Flink reads as milliseconds", form.Micros[0])
		remedy, unharmed = w.moveRemedy(t.table.Name, t.name), "every reader takes that for microseconds"
		if several && !form.Divided {
			unharmed += ", and none goes by event time"
		}
	case several && !form.Divided:
		fault = "all partitions of the sink wrote to all of its partitions, so readers that go by event time, such as Flink's windows, drop changes as late"
		unharmed = "no reader goes by event time"
	default:
		return form, nil
	}
	return form, sink.Fatal(fmt.Errorf("topic %s was begun by an earlier release, and %s; nothing has been changed: %s; do likewise for any other such topic of the sink; "+
		"or, only if %s, start each partition once with --keep-old-topics", t.name, fault, remedy, unharmed))
}

func timestampColumns(columns tables.Definitions, t *tables.Table) (names []string) {
	for name, kind := range typesOf(columns, t.Name) {
		if kind.Kind == tables.TimestampKind {
			names = append(names, name)
		}
	}
	return names
}
