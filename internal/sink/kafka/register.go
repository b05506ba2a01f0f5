package kafka

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// A registry holds later schemas to those that it has, and the sink cannot know who else uses one, so it deletes none.
// A schema that may still be corrected is therefore not registered until its first records are about to be committed.

// register learns the id of each table's schema, unless that can wait. It is given the progress of all partitions, with this one's last.
func (w *writer) register(ctx context.Context, all []progressRecord) error {
	f, ok := w.format.(*avroFormat)
	if !ok {
		return nil
	}
	for _, p := range all {
		if err := w.checkSchemas(ctx, p); err != nil {
			return err
		}
	}
	count := len(w.tables.Tables)
	f.schemas, f.unconfirmed, f.seen = make([]usedSchema, count), make([]bool, count), make([]time.Time, count)
	own := all[len(all)-1]
	for _, t := range w.topics {
		if !hasRecords(all, t) {
			if err := w.checkFormerUnit(ctx, t); err != nil {
				return err
			}
		}
		isNew := (!own.has(t) || own.Unanswered(t.table.Name)) && !hasRecords(all, t)
		if (isNew || own.has(t) && awaitsColumns(own.Progress, t)) && w.wouldRegister(ctx, t) {
			continue
		}
		if err := w.registerSchema(ctx, f, t, all); err != nil {
			return err
		}
	}
	return nil
}

// awaitsColumns reports whether p has yet to take on a table's new columns, or to send its rows with them.
func awaitsColumns(p sink.Progress, t *topic) bool {
	return len(t.table.ChangedSince(p.Columns)) > 0 ||
		slices.ContainsFunc(p.Loads, func(l sink.Load) bool { return len(l.Adds) > 0 && slices.Contains(l.Tables, t.table.Name) })
}

func hasRecords(all []progressRecord, t *topic) bool {
	return slices.ContainsFunc(all, func(p progressRecord) bool { return len(p.Schemas[t.id]) > 0 || p.hasUnrecordedSchemas(t) })
}

// wouldRegister reports whether the registry says that it has no objection to a topic's schema. It may hold that to every version.
func (w *writer) wouldRegister(ctx context.Context, t *topic) bool {
	versions, err := w.cfg.Registry.SubjectVersions(ctx, t.subject())
	if refusal, ok := errors.AsType[*sr.ResponseError](err); ok {
		return refusal.ErrorCode == sr.ErrSubjectNotFound.Code || refusal.ErrorCode == sr.ErrVersionNotFound.Code
	}
	return err == nil && !slices.ContainsFunc(versions, func(version int) bool {
		verdict, err := w.cfg.Registry.CheckCompatibility(ctx, t.subject(), version, sr.Schema{Schema: avroSchema(t)})
		return err != nil || !verdict.Is
	})
}

// registerSchema has the registry add a topic's schema as a version, if it is new.
func (w *writer) registerSchema(ctx context.Context, f *avroFormat, t *topic, all []progressRecord) error {
	subject, schema := t.subject(), avroSchema(t)
	id, err := w.addVersion(ctx, subject, schema)
	if err != nil {
		err = fmt.Errorf("register the schema of table %s under the subject %s: %w", t.table.Name, subject, err)
	}
	switch conflict := statusOf(err) == http.StatusConflict; {
	case conflict && hasRecords(all, t):
		return sink.Fatal(fmt.Errorf("%w; undo the edit of the tables file", err))
	case conflict:
		return sink.Fatal(fmt.Errorf("%w; this sink has committed no record to topic %s, so unless the topic has some by now, or that subject serves other records too, "+
			"delete it (DELETE /subjects/%s at the registry) and start the sink again; otherwise give the column a new name, or choose another topic", err, t.name, subject))
	case err != nil:
		return w.classifyRegistry(err)
	}
	// A schema that is registered again keeps its old version, and many readers take the latest.
	latest, err := w.cfg.Registry.SchemaByVersion(ctx, subject, -1)
	if err != nil {
		return w.classifyRegistry(fmt.Errorf("read the latest version of the subject %s: %w", subject, err))
	}
	shape := shapeOf(schema)
	if err := shapeOf(latest.Schema.Schema).checkReadableAs(shape); err != nil {
		return sink.Fatal(fmt.Errorf("the latest version of the subject %s has %w; if this tables file is an old one, start the sink with the newest; "+
			"otherwise delete that version (DELETE /subjects/%[1]s/versions/%[3]d at the registry), or the subject if no record uses it", subject, err, latest.Version))
	}
	f.schemas[t.table.Position] = usedSchema{id, shape.digest()}
	f.checked[f.schemas[t.table.Position]] = true
	return nil
}

// addVersion tries again after a conflict, which is also Apicurio's answer while another partition is adding the same schema.
func (w *writer) addVersion(ctx context.Context, subject, schema string) (id int, err error) {
	const firstPause, lastPause = 100 * time.Millisecond, time.Second
	for pause := firstPause; ; pause *= 2 {
		if id, err = w.cfg.Registry.RegisterSchema(ctx, subject, sr.Schema{Schema: schema}, -1, -1); statusOf(err) != http.StatusConflict || pause > lastPause {
			return id, err
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// registerLate registers the schemas of the topics that have records, or whose tables are complete in p. It sends the records that have waited for that.
func (w *writer) registerLate(ctx context.Context, p sink.Progress, produce func(*kgo.Record)) error {
	f, ok := w.format.(*avroFormat)
	if !ok {
		return nil
	}
	for _, t := range w.topics {
		if f.schemas[t.table.Position].registered() || !f.sent[t] && (p.Unanswered(t.table.Name) || awaitsColumns(p, t)) {
			continue
		}
		siblings, err := w.readSiblings(ctx, kadm.NewClient(w.producer))
		if err == nil {
			err = w.registerSchema(ctx, f, t, append(siblings, progressRecord{Schemas: w.schemas}))
		}
		if err != nil {
			return classify(err)
		}
	}
	for _, r := range f.held {
		binary.BigEndian.PutUint32(r.Value[1:], uint32(f.schemas[w.byName[r.Topic].table.Position].ID))
		produce(r)
	}
	f.held, f.heldBytes = nil, 0
	return nil
}

// holdsTooMuch reports whether more records wait for their schemas than the producer would buffer.
func (w *writer) holdsTooMuch() bool {
	f, ok := w.format.(*avroFormat)
	return ok && f.heldBytes > maxBufferedBytes
}
