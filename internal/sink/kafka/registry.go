package kafka

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/sr"
	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// An Avro record has only the id of its schema. So each partition of the sink records the schemas of the records that it
// commits. Nothing is written unless the registry still has all partitions' schemas, and they agree with this tables file.

const (
	maxRegistryRequests = 8
	// lookGap spaces a whole sink's looks at schemas that committed records already have. A hosted registry allows all its clients 75 reads a second.
	lookGap = 100 * time.Millisecond
	// newestLookGap does the same for the look that each commit has, and so spaces the commits of a sink with many partitions.
	newestLookGap = 25 * time.Millisecond
	// idleLookGap spaces the looks at the schema of a table that has had no record since the last.
	idleLookGap = 10 * time.Second
	// registryPatience rides out a change of the registry's logins or of its proxy.
	registryPatience = 5 * time.Minute
)

// A usedSchema is one under which a topic has records.
type usedSchema struct {
	ID     int    `json:"id"`
	Digest string `json:"digest"` // Of its rowShape.
}

func (u usedSchema) registered() bool { return u.Digest != "" }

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
			// That release registered a schema before it stored any progress.
			if _, err := w.cfg.Registry.SchemaByVersion(ctx, t.subject(), -1); w.isUnregistered(err) {
				return w.lostSchema(t, "the subject "+t.subject())
			} else if err != nil {
				return w.classifyRegistry(fmt.Errorf("read the latest version of the subject %s: %w", t.subject(), err))
			}
		}
		for i, used := range p.Schemas[t.id] {
			if f.checked[used] {
				continue
			}
			found, err := w.cfg.Registry.SchemaByID(ctx, used.ID)
			switch shape := shapeOf(found.Schema); {
			case err != nil && !w.isUnregistered(err):
				return w.classifyRegistry(fmt.Errorf("read schema %d from the registry: %w", used.ID, err))
			case err != nil && !t.keepsAll && i < len(p.Schemas[t.id])-1: // An old version may be deleted once its records have expired.
			case shape.digest() != used.Digest:
				return w.lostSchema(t, fmt.Sprint("schema ", used.ID))
			default:
				if err := shape.checkReadableAs(shapeOf(avroSchema(t))); err != nil {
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

// dueSchemas returns the topics whose schemas a commit must find in the registry: each that is getting its first records,
// and as many of the others as the quota allows, longest unseen first. Those have committed records with the same ids already.
func (w *writer) dueSchemas(f *avroFormat, now time.Time) (due []*topic) {
	var others []*topic
	for _, t := range w.topics {
		switch i := t.table.Position; {
		case !f.schemas[i].registered():
		case f.unconfirmed[i] && !slices.Contains(w.schemas[t.id], f.schemas[i]):
			due = append(due, t)
		case f.unconfirmed[i] || now.Sub(f.seen[i]) >= idleLookGap:
			others = append(others, t)
		}
	}
	slices.SortStableFunc(others, func(a, b *topic) int { return f.seen[a.table.Position].Compare(f.seen[b.table.Position]) })
	last, gap := slices.MaxFunc(f.seen, time.Time.Compare), lookGap*time.Duration(max(w.session.Partition.Of, 2))
	allowed := int(min(max(now.Sub(last)/gap, 0), maxRegistryRequests))
	return append(due, others[:min(allowed, len(others))]...)
}

// witnesses returns the topics whose schemas show, before a commit with records, that the registry has not been replaced or set back.
// Only such a registry gives an id to another schema, which readers would misread. It has then lost the highest id, so one look is enough.
// But an id that is new to this connection may be that registry's own, and proves nothing about the others.
func (w *writer) witnesses(f *avroFormat) []*topic {
	if !slices.Contains(f.unconfirmed, true) {
		return nil
	}
	id := func(t *topic) int { return f.schemas[t.table.Position].ID }
	all := slices.DeleteFunc(slices.Clone(w.topics), func(t *topic) bool { return !f.schemas[t.table.Position].registered() })
	if len(all) != f.witnessed {
		f.witnessed = len(all)
		return all
	}
	return []*topic{slices.MaxFunc(all, func(a, b *topic) int { return id(a) - id(b) })}
}

// stillHasSchemas comes before each commit. If it fails, the next connection finds out whether any committed record has lost its schema.
func (w *writer) stillHasSchemas(ctx context.Context) error {
	f, ok := w.format.(*avroFormat)
	if !ok {
		return nil
	}
	var looks errgroup.Group
	looks.SetLimit(maxRegistryRequests)
	witnesses := w.witnesses(f)
	if len(witnesses) > 0 {
		select {
		case <-time.After(newestLookGap*time.Duration(w.session.Partition.Of) - time.Since(f.witnessedAt)):
			f.witnessedAt = time.Now()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	now := time.Now()
	due := w.dueSchemas(f, now)
	for _, t := range due {
		f.unconfirmed[t.table.Position], f.seen[t.table.Position] = false, now
	}
	due = append(due, slices.DeleteFunc(witnesses, func(t *topic) bool { return slices.Contains(due, t) })...)
	for _, t := range due {
		used := f.schemas[t.table.Position]
		looks.Go(func() error {
			found, err := w.cfg.Registry.SchemaByID(ctx, used.ID)
			if err != nil {
				return fmt.Errorf("read schema %d from the registry: %w", used.ID, err)
			} else if shapeOf(found.Schema).digest() != used.Digest {
				return fmt.Errorf("the registry no longer has schema %d of topic %s", used.ID, t.name)
			}
			return nil
		})
	}
	err := looks.Wait()
	if err == nil && len(due) > 0 {
		w.registryRefusals.End()
	}
	return err
}

// isUnregistered reports whether the registry lacks what it was asked for. Once its address has proved right, a 404 without a code is a proxy's.
func (w *writer) isUnregistered(err error) bool {
	refusal, ok := errors.AsType[*sr.ResponseError](err)
	return ok && refusal.StatusCode == http.StatusNotFound && (refusal.ErrorCode != 0 || !w.session.Returning)
}

// statusOf returns the status with which the registry has refused a request, or 0.
func statusOf(err error) int {
	if refusal, ok := errors.AsType[*sr.ResponseError](err); ok {
		return refusal.StatusCode
	}
	return 0
}

// classifyRegistry makes fatal the registry's refusals that need a person.
func (w *writer) classifyRegistry(err error) error {
	if errors.Is(err, http.ErrSchemeMismatch) {
		return sink.Fatal(fmt.Errorf("%w; check --schema-registry", err))
	}
	status := statusOf(err)
	if status == 0 || status >= http.StatusInternalServerError || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout {
		return err
	}
	if w.session.Returning && w.registryRefusals.Continue() < registryPatience {
		return fmt.Errorf("%w; the registry answers %d", err, status)
	}
	switch status {
	case http.StatusRequestEntityTooLarge:
		return sink.Fatal(fmt.Errorf("%w; raise the limit that the registry or its proxy has on the size of a request, or give the table fewer columns", err))
	case http.StatusUnprocessableEntity:
		return sink.Fatal(fmt.Errorf("%w; check that the registry and the subject have the mode READWRITE, and room for a schema of this size", err))
	}
	return sink.Fatal(fmt.Errorf("%w; check the path, user and password of --schema-registry, which answers %d, or whether it wants --schema-registry-token or --schema-registry-cert", err, status))
}
