package kafka

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// An Avro record has only the id of its schema. So each partition of the sink records the schemas of the records that it
// commits. Nothing is written unless the registry still has all partitions' schemas, and they agree with this tables file.

// A usedSchema is one under which a topic has records.
type usedSchema struct {
	ID     int    `json:"id"`
	Digest string `json:"digest"` // Of its rowShape.
}

// A rowShape is what differs between the schemas of envelopes. Unlike their text, it is the same however a registry spells it.
type rowShape struct {
	Name   string
	Fields []shapeField
}

type shapeField struct {
	Name string
	Type [2]any // Null, and the column's type.
}

// shapeOf gives no fields for a schema that is not an envelope's.
func shapeOf(schema string) rowShape {
	var envelope struct {
		Namespace, Name string
		Fields          [1]struct{ Type [2]json.RawMessage }
	}
	var row rowShape
	if json.Unmarshal([]byte(schema), &envelope) != nil || json.Unmarshal(envelope.Fields[0].Type[1], &row) != nil {
		return rowShape{}
	}
	row.Name = strings.TrimPrefix(envelope.Namespace+"."+envelope.Name, ".")
	return row
}

func (s rowShape) digest() string {
	text, _ := json.Marshal(s)
	return sink.Hex(xxhash.Sum64(text))
}

// meaning says how a field's bytes are read. A decimal's precision plays no part in that.
func (f shapeField) meaning() string {
	switch logical, ok := f.Type[1].(object); {
	case !ok:
		return fmt.Sprint(f.Type[1])
	case logical["scale"] == nil:
		return fmt.Sprint(logical["logicalType"])
	default:
		return fmt.Sprint("a decimal of scale ", logical["scale"])
	}
}

// checkReadableAs fails if a column has another meaning in a second shape. Registries let a scale change, and a reader
// with the other schema would then be out by a power of ten.
func (s rowShape) checkReadableAs(other rowShape) error {
	for _, was := range s.Fields {
		if i := slices.IndexFunc(other.Fields, func(f shapeField) bool { return f.Name == was.Name }); i >= 0 && other.Fields[i].meaning() != was.meaning() {
			return fmt.Errorf("the column %s as %s, which Avro cannot read as %s", was.Name, was.meaning(), other.Fields[i].meaning())
		}
	}
	return nil
}

// hasUnrecordedSchemas reports whether a topic may have records from a release that did not record their schemas.
func (p progressRecord) hasUnrecordedSchemas(t *topic) bool {
	return p.Schemas == nil && p.has(t) && (!p.Unanswered(t.table.Name) || hasBegunRows(p.Progress, t.table))
}

// checkSchemas fails unless readers can read one partition's records together with those that this writer would add.
func (w *writer) checkSchemas(ctx context.Context, p progressRecord) error {
	f, ok := w.format.(*avroFormat)
	if !ok {
		return nil
	}
	for _, t := range w.topics {
		if p.hasUnrecordedSchemas(t) {
			for _, c := range t.table.Columns {
				if was, had := p.Columns.TypeOf(t.table.Name, c.Name); had && (was.Kind != c.Type.Kind || was.Scale != c.Type.Scale) {
					return w.unreadable(t, fmt.Errorf("the column %s as %s, which Avro cannot read as %s", c.Name, was, c.Type))
				}
			}
			// That release registered a schema before it stored any progress.
			if _, err := w.cfg.Registry.SchemaByVersion(ctx, t.subject(), -1); statusOf(err) == http.StatusNotFound {
				return w.lostSchema(t, "the subject "+t.subject())
			} else if err != nil {
				return classifyRegistry(fmt.Errorf("read the latest version of the subject %s: %w", t.subject(), err))
			}
		}
		for i, used := range p.Schemas[t.id] {
			if f.checked[used] {
				continue
			}
			found, err := w.cfg.Registry.SchemaByID(ctx, used.ID)
			switch shape := shapeOf(found.Schema); {
			case err != nil && statusOf(err) != http.StatusNotFound:
				return classifyRegistry(fmt.Errorf("read schema %d from the registry: %w", used.ID, err))
			case err != nil && i < len(p.Schemas[t.id])-1: // An old version may be deleted once its records have expired.
			case shape.digest() != used.Digest:
				return w.lostSchema(t, fmt.Sprint("schema ", used.ID))
			default:
				if err := shape.checkReadableAs(shapeOf(avroSchema(t.table))); err != nil {
					return w.unreadable(t, err)
				}
			}
			f.checked[used] = true
		}
	}
	return nil
}

func (t *topic) subject() string { return t.name + "-value" }

func (w *writer) lostSchema(t *topic, which string) error {
	return sink.Fatal(fmt.Errorf("topic %s has records of %s, which the registry has lost or replaced, so readers would fail or misread them; nothing has been changed: "+
		"check --schema-registry, or restore the registry with its ids, or %s", t.name, which, w.reloadRemedy(t.table)))
}

func (w *writer) unreadable(t *topic, column error) error {
	return sink.Fatal(fmt.Errorf("topic %s has %w; nothing has been changed: undo the edit, and give the new definition a new name, or %s", t.name, column, w.reloadRemedy(t.table)))
}

// resumeSchemas takes over what the stored progress has recorded. An earlier release's records count as of today's schema, which agrees with them.
func (w *writer) resumeSchemas(stored progressRecord) {
	f, ok := w.format.(*avroFormat)
	if !ok {
		return
	}
	w.schemas = map[string][]usedSchema{}
	for _, t := range w.topics {
		w.schemas[t.id], f.sent[t] = stored.Schemas[t.id], stored.hasUnrecordedSchemas(t)
	}
}

// noteSchemas records the schemas of the records that have been sent, and reports whether any is new.
func (w *writer) noteSchemas() (added bool) {
	f, ok := w.format.(*avroFormat)
	if !ok {
		return false
	}
	for _, t := range w.topics {
		if current := f.schemas[t.table.Position]; f.sent[t] && !slices.Contains(w.schemas[t.id], current) {
			w.schemas[t.id], added = append(w.schemas[t.id], current), true
		}
	}
	return added
}

// register learns the id of each table's schema, which the registry adds as a version if it is new. It is given the progress of all partitions.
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
	f.schemas = make([]usedSchema, len(w.topics))
	for _, t := range w.topics {
		subject, schema := t.subject(), avroSchema(t.table)
		id, err := w.cfg.Registry.RegisterSchema(ctx, subject, sr.Schema{Schema: schema}, -1, -1)
		if err != nil {
			err = fmt.Errorf("register the schema of table %s under the subject %s: %w", t.table.Name, subject, err)
		}
		hasRecords := func(p progressRecord) bool { return len(p.Schemas[t.id]) > 0 || p.hasUnrecordedSchemas(t) }
		switch conflict := statusOf(err) == http.StatusConflict; {
		case conflict && slices.ContainsFunc(all, hasRecords):
			return sink.Fatal(fmt.Errorf("%w; undo the edit of the tables file", err))
		case conflict: // The sink cannot know who else uses the registry, so it deletes nothing there.
			return sink.Fatal(fmt.Errorf("%w; this sink has committed no record to topic %s, so unless that subject serves other records too, "+
				"delete it (DELETE /subjects/%s at the registry) and start the sink again; otherwise give the column a new name, or choose another topic", err, t.name, subject))
		case err != nil:
			return classifyRegistry(err)
		}
		// A schema that is registered again keeps its old version, and many readers take the latest.
		latest, err := w.cfg.Registry.SchemaByVersion(ctx, subject, -1)
		if err != nil {
			return classifyRegistry(fmt.Errorf("read the latest version of the subject %s: %w", subject, err))
		}
		shape := shapeOf(schema)
		if err := shapeOf(latest.Schema.Schema).checkReadableAs(shape); err != nil {
			return sink.Fatal(fmt.Errorf("the latest version of the subject %s has %w; if this tables file is an old one, start the sink with the newest; "+
				"otherwise delete that version (DELETE /subjects/%[1]s/versions/%[3]d at the registry), or the subject if no record uses it", subject, err, latest.Version))
		}
		f.schemas[t.table.Position] = usedSchema{id, shape.digest()}
		f.checked[f.schemas[t.table.Position]] = true
	}
	return nil
}

// statusOf returns the status with which the registry has refused a request, or 0.
func statusOf(err error) int {
	if refusal, ok := errors.AsType[*sr.ResponseError](err); ok {
		return refusal.StatusCode
	}
	return 0
}

// classifyRegistry makes fatal the registry's refusals that need a person.
func classifyRegistry(err error) error {
	status := statusOf(err)
	if status == 0 || status >= http.StatusInternalServerError || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout {
		return err
	}
	return sink.Fatal(fmt.Errorf("%w; check the path, user and password of --schema-registry, which answers %d", err, status))
}
