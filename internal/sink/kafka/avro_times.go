package kafka

import (
	"context"
	"fmt"
	"slices"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// Avro's times are in milliseconds, since Flink takes any number for that. A finer time is refused, and never cut.

const (
	avroMillis, avroMicros = "timestamp-millis", "timestamp-micros"
	microsPerMilli         = 1000
)

// inMillis reports whether an Avro topic has a column as a time in milliseconds.
func (t *topic) inMillis(c *tables.Column) bool {
	return c.Type.Kind == tables.TimestampKind && !slices.Contains(t.form.Micros, c.Name)
}

// toMillis gives a column's value as its Avro topic has it. A time that does not fit is null, as any misfit is in a row from before a change.
func (t *topic) toMillis(c *tables.Column, v tables.Value) (_ tables.Value, fits bool) {
	switch {
	case v.Null || !t.inMillis(c):
		return v, true
	case v.Finer || v.Int%microsPerMilli != 0:
		return tables.Value{Null: true}, false
	}
	return tables.Value{Int: v.Int / microsPerMilli}, true
}

// checkMillis refuses a row that has a time with digits beyond the millisecond.
func (t *topic) checkMillis(key []byte, row []tables.Value) error {
	for i := range t.table.Columns {
		c := &t.table.Columns[i]
		if _, fits := t.toMillis(c, row[i]); !fits {
			return &tables.MisfitError{Table: t.table.Name, Key: key, Field: c.Source(), Column: c.Name, Reason: fmt.Errorf(
				`the time is finer than Avro's milliseconds; to keep every digit, replace the column with "%s_text: text from %s", and start each partition once with --drop %s.%[1]s`,
				c.Name, c.Source(), t.table.Name)}
		}
	}
	return nil
}

// checkFormerUnit refuses to begin a topic in milliseconds if its name has had microseconds, which its subject records.
// Both are a long, so neither the registry nor a reader that goes on converting microseconds would notice.
func (w *writer) checkFormerUnit(ctx context.Context, t *topic) error {
	var times []string
	for i := range t.table.Columns {
		if c := &t.table.Columns[i]; t.inMillis(c) {
			times = append(times, c.Name)
		}
	}
	if len(times) == 0 {
		return nil
	}
	latest, err := w.cfg.Registry.SchemaByVersion(ctx, t.subject(), -1)
	if err != nil && !w.isUnregistered(err) {
		return w.classifyRegistry(fmt.Errorf("read the latest version of the subject %s: %w", t.subject(), err))
	}
	for _, field := range shapeOf(latest.Schema.Schema).Fields {
		if field.meaning() == avroMicros && slices.Contains(times, field.Name) {
			return sink.Fatal(fmt.Errorf("topic %s has had the column %s in microseconds, and its readers would take milliseconds for that; nothing has been changed: %s",
				t.name, field.Name, w.moveRemedy(t.table.Name, t.name)))
		}
	}
	return nil
}
