package opensearch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// scrollDocuments are read at a time, unless they turn out too large for one answer.
const scrollDocuments = 2000

type object = map[string]any

// fieldMapping returns the mapping of a typed column. A decimal is exact in the
// document, and indexed as a double, which tells apart any two of up to 15 digits.
func fieldMapping(t tables.Type) object {
	switch t.Kind {
	case tables.TextKind: // As OpenSearch maps a string by itself.
		return object{"type": "text", "fields": object{"keyword": object{"type": "keyword", "ignore_above": 256}}}
	case tables.BigintKind:
		return object{"type": "long"}
	case tables.DoubleKind, tables.DecimalKind:
		return object{"type": "double"}
	case tables.BooleanKind:
		return object{"type": "boolean"}
	case tables.TimestampKind, tables.DateKind:
		return object{"type": "date"}
	default:
		return object{"type": "object", "enabled": false}
	}
}

func (d *Destination) findAlias(ctx context.Context, t *tables.Table) error {
	return d.call(ctx, http.MethodGet, storage(t)+"/_alias/"+url.PathEscape(t.Index), nil, nil)
}

// setUp prepares a table's index for a partition whose progress, if it has any, does not know the table.
func (d *Destination) setUp(ctx context.Context, s sink.Session, t *tables.Table, before sink.Progress) error {
	if err := d.createIndex(ctx, s, t); err != nil {
		return err
	}
	err := d.checkUnused(ctx, s, t)
	if err == nil {
		return d.checkIndex(ctx, t, before) // Another partition may have made it from an older file.
	}
	// Another copy of this partition may have begun since we looked.
	stored, _, again := d.readProgress(ctx, s)
	if again != nil {
		return again
	}
	if stored.Owner != before.Owner || stored.Tables[t.Name] != "" {
		return errors.New("another copy of this sink has just started")
	}
	return err
}

// createIndex leaves the mapping of whole values to OpenSearch, or to the user's index template.
func (d *Destination) createIndex(ctx context.Context, s sink.Session, t *tables.Table) error {
	if err := d.findAlias(ctx, t); status(err) != http.StatusNotFound {
		return err
	}
	fields := object{
		"key":          object{"type": "keyword"},
		"key_base64":   object{"type": "keyword"},
		"value_base64": object{"type": "binary"},
		"ts":           object{"type": "long"},
		"deleted":      object{"type": "boolean"},
		"rangefeed":    object{"type": "object", "enabled": false},
	}
	for _, c := range t.Columns {
		fields[c.Name] = fieldMapping(c.Type)
	}
	body, _ := json.Marshal(object{
		"aliases":  object{t.Index: object{"filter": object{"term": object{"deleted": false}}}},
		"mappings": object{"_meta": object{"rangefeed_sink": s.Name}, "properties": fields},
	})
	err := d.call(ctx, http.MethodPut, storage(t), body, nil)
	if status(err) != http.StatusBadRequest {
		return err
	}
	// Another partition may have been quicker. An index without the alias is not this sink's.
	if again := d.findAlias(ctx, t); status(again) != http.StatusNotFound {
		return again
	}
	return sink.Fatal(fmt.Errorf("create the index %s%s with the alias %[1]s; choose a name that is free: %[3]w", t.Index, StorageSuffix, err))
}

// checkUnused refuses an index that is another sink's, or has documents of this partition.
func (d *Destination) checkUnused(ctx context.Context, s sink.Session, t *tables.Table) error {
	refuse := func(finding string) error {
		return sink.Fatal(fmt.Errorf("the index %s%s %s; a snapshot cannot say which of its documents were deleted, so they could stay for ever: "+
			"leave it as it is, and load a new one", t.Index, StorageSuffix, finding))
	}
	var indexes map[string]struct {
		Mappings struct {
			Meta struct {
				Sink string `json:"rangefeed_sink"`
			} `json:"_meta"`
		}
	}
	if err := d.call(ctx, http.MethodGet, storage(t)+"/_mapping", nil, &indexes); err != nil {
		return err
	}
	if owner := indexes[t.Index+StorageSuffix].Mappings.Meta.Sink; owner != "" && owner != s.Name {
		return refuse(fmt.Sprintf("is kept by the sink %q", owner))
	}
	return d.scroll(ctx, t, []string{"key", "key_base64"}, func(id string, doc document) error {
		slot, isProgress := strings.CutPrefix(id, progressPrefix)
		switch {
		case isProgress && !strings.HasPrefix(slot, s.Name+"."):
			return refuse(fmt.Sprintf("is kept by the sink %q", slot))
		case !isProgress && s.Partition.Contains(doc.change(t.Value).Key):
			return refuse(fmt.Sprintf("has documents such as %q, and no progress for them", id))
		}
		return nil
	})
}

// checkIndex makes sure that a table's index is still there, and maps its new columns.
func (d *Destination) checkIndex(ctx context.Context, t *tables.Table, stored sink.Progress) error {
	err := d.findAlias(ctx, t)
	if status(err) == http.StatusNotFound {
		return sink.Fatal(fmt.Errorf("the index %s%s, or its alias %[1]s, is gone, though the sink's progress says that it is loaded; "+
			"start the sink with --resend %[3]s to load it again", t.Index, StorageSuffix, t.Name))
	}
	changed := t.ChangedSince(stored.Columns)
	if err != nil || len(changed) == 0 {
		return err
	}
	fields := object{}
	for _, i := range changed {
		fields[t.Columns[i].Name] = fieldMapping(t.Columns[i].Type)
	}
	body, _ := json.Marshal(object{"properties": fields})
	err = d.call(ctx, http.MethodPut, storage(t)+"/_mapping", body, nil)
	if status(err) == http.StatusBadRequest {
		return sink.Fatal(fmt.Errorf("map the new columns of %s; a field cannot change its type, so give the column a new name: %w", t.Index, err))
	}
	return err
}

// Backfill implements sink.Backfiller. It writes each document again under its own version,
// for a dropped column too, which would otherwise stay in only those that have not changed.
func (w *writer) Backfill(ctx context.Context, filled tables.Definitions, _ func() error) error {
	for _, t := range w.d.set.Tables {
		if len(t.ChangedSince(filled)) == 0 && !w.d.set.Definitions().Lacks(filled, t.Name) {
			continue
		}
		// This stays on, because the copy before may still be writing documents without the column.
		w.mu.Lock()
		w.encoder.overwrite = true
		w.mu.Unlock()
		// A document with a misfit is reported, and gets the columns that do fit.
		encode := func(e *encoder, dst []byte, c client.Change) (_ []byte, misfit error) {
			e.row, misfit = t.Row(e.row, c.Key, c.Value, c.Delete)
			return e.appendRow(dst, t, c), misfit
		}
		err := w.d.scroll(ctx, t, true, func(_ string, doc document) error {
			c := doc.change(t.Value)
			if c.Key == nil || c.Delete || !w.session.Partition.Contains(c.Key) || w.d.set.Lookup(c.Key) != t {
				return nil
			}
			return w.enqueue([]client.Change{c}, encode)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// scroll visits every document that a table's index has by now, with the fields that source selects.
func (d *Destination) scroll(ctx context.Context, t *tables.Table, source any, visit func(id string, doc document) error) error {
	if err := d.call(ctx, http.MethodPost, storage(t)+"/_refresh", nil, nil); err != nil {
		return err
	}
	for size := scrollDocuments; ; size /= 10 {
		err := d.scrollBy(ctx, t, object{"size": size, "sort": []string{"_doc"}, "_source": source}, visit)
		if !errors.Is(err, errAnswerTooLarge) || size < 10 {
			return err
		}
	}
}

func (d *Destination) scrollBy(ctx context.Context, t *tables.Table, request object, visit func(id string, doc document) error) error {
	const keepAlive = "5m"
	var id string
	defer func() { // If this fails, OpenSearch drops the scroll by itself.
		body, _ := json.Marshal(object{"scroll_id": id})
		_ = d.call(ctx, http.MethodDelete, "/_search/scroll", body, nil)
	}()
	path := storage(t) + "/_search?allow_partial_search_results=false&scroll=" + keepAlive
	for {
		var page struct {
			ID     string               `json:"_scroll_id"`
			Shards struct{ Failed int } `json:"_shards"`
			Hits   struct {
				Hits []struct {
					ID     string   `json:"_id"`
					Source document `json:"_source"`
				}
			}
		}
		body, _ := json.Marshal(request)
		if err := d.call(ctx, http.MethodPost, path, body, &page); err != nil {
			return err
		}
		id = page.ID
		if page.Shards.Failed > 0 {
			return fmt.Errorf("%d shards of %s could not be read", page.Shards.Failed, t.Index)
		}
		if len(page.Hits.Hits) == 0 {
			return nil
		}
		for _, hit := range page.Hits.Hits {
			if err := visit(hit.ID, hit.Source); err != nil {
				return err
			}
		}
		path, request = "/_search/scroll", object{"scroll": keepAlive, "scroll_id": id}
	}
}
