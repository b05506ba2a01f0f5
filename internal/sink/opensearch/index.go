package opensearch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

const (
	// scrollDocuments are listed at a time, without their values.
	scrollDocuments = 2000
	// OpenSearch builds a whole answer in its heap, and a value may have 4 MiB. So whole documents are
	// read a few at a time: as many as should come to fetchBytes, by the size of the last ones.
	minFetchDocuments, maxFetchDocuments = 2, 64
	fetchBytes                           = 8 << 20
)

type object = map[string]any

// An indexState tells a table's index from an earlier or later one of its name, and from itself before it was restored or set back.
type indexState struct {
	identity string
	shards   []shard
	// markers is nil until this partition has written them.
	markers []shardMarker
	setBack bool // Whether Open has found that a shard has lost its marker.
	// mayReroute says that it has an ingest pipeline, and other shards to which that could send a document.
	mayReroute bool
	// needsHiding says that neither the sink nor the user has set index.hidden.
	needsHiding bool
}

// continues reports whether the index has all that it had.
func (now indexState) continues(was indexState) bool {
	return now.identity == was.identity && !now.setBack && !lostWrites(was.shards, now.shards)
}

// identify returns an index's state. It refuses one that acknowledges writes before they are durable, which an index can begin to do at any time.
func (d *Destination) identify(ctx context.Context, t *tables.Table) (state indexState, err error) {
	var indexes map[string]struct{ Settings map[string]string }
	err = d.call(ctx, http.MethodGet, storage(t)+"/_settings/index.uuid,index.history.uuid,index.hidden,index.number_of_shards,index.translog.durability,index.*_pipeline?flat_settings=true", nil, &indexes)
	settings := indexes[t.Index+StorageSuffix].Settings
	if strings.EqualFold(settings["index.translog.durability"], "async") {
		return state, sink.Fatal(fmt.Errorf("the index %s%s has index.translog.durability: async, so a crash could lose documents that the sink's progress covers; "+
			"set that to request, in your template too, and start the sink again; if OpenSearch has crashed since the index was loaded, load a new one", t.Index, StorageSuffix))
	}
	if err != nil {
		return state, err
	}
	count, err := strconv.Atoi(settings["index.number_of_shards"])
	if err != nil {
		return state, fmt.Errorf("read the number of shards of the index %s%s: %w", t.Index, StorageSuffix, err)
	}
	state.identity, state.needsHiding = settings["index.uuid"]+"/"+settings["index.history.uuid"], settings["index.hidden"] == ""
	for _, name := range []string{"index.default_pipeline", "index.final_pipeline"} {
		state.mayReroute = state.mayReroute || settings[name] != "" && settings[name] != "_none" && count > 1
	}
	state.shards, err = d.readShards(ctx, t, count)
	return state, err
}

// openIndex returns the state of a table's index, and whether that takes the place of one that was lost.
// It refuses to go on into an index that may lack what the stored progress says that it has.
func (d *Destination) openIndex(ctx context.Context, s sink.Session, t *tables.Table, stored progressRecord, home bool) (state indexState, lost bool, err error) {
	if err := d.checkAlias(ctx, s, t); err != nil {
		return state, false, err
	}
	if stored.Tables[t.Name] == "" {
		state, err = d.setUp(ctx, s, t, stored)
		return state, false, err
	}
	state, err = d.identify(ctx, t)
	if err == nil {
		err = d.findAlias(ctx, t)
	}
	gone, was := status(err) == http.StatusNotFound, stored.index(t)
	if err == nil && state.continues(was) {
		err = d.readMarkers(ctx, s, t, &state, was.markers)
	}
	if err == nil && state.identity == was.identity && !state.continues(was) {
		state, err = d.lookAgain(ctx, s, t, was)
	}
	switch {
	case err != nil && !gone:
		return state, false, err
	case !gone && (state.continues(was) || was.identity == "" || home && len(state.shards) == 1): // One shard is restored as it was at one moment, with the progress in it.
		if err := d.checkSource(ctx, t); err != nil {
			return state, false, err
		}
		return state, false, d.mapFields(ctx, t, unfilled(t, stored)) // Those need a gate first.
	case home && !gone:
		return state, false, sink.Fatal(fmt.Errorf("the index %s%s has been restored or has had a shard set back, and some of its shards may be older than the progress in it; "+
			"delete all of this sink's indexes and start it as a new one", t.Index, StorageSuffix))
	case !slices.Contains(s.Resend, t.Name):
		return state, false, sink.Fatal(fmt.Errorf("the index %s%s that this partition loaded is gone, has lost its alias, or has been replaced or restored, or has a shard that was set back; "+
			"delete it unless the sink has made it anew, and start each partition once with --resend %s to load it again", t.Index, StorageSuffix, t.Name))
	}
	state, err = d.setUp(ctx, s, t, stored)
	return state, true, err
}

// lookAgain returns the state of an index that seems to have been set back. A replica that copies segments answers from its old ones
// for a while after it has become the primary. A refresh, unlike a read, waits until it has caught up with its translog.
func (d *Destination) lookAgain(ctx context.Context, s sink.Session, t *tables.Table, was indexState) (indexState, error) {
	if err := d.refresh(ctx, t); err != nil {
		return indexState{}, err
	}
	state, err := d.identify(ctx, t)
	if err == nil && state.continues(was) {
		err = d.readMarkers(ctx, s, t, &state, was.markers)
	}
	if err == nil && !state.continues(was) {
		err = d.confirmPrimaries(ctx, t, state.shards)
	}
	return state, err
}

// setUp prepares a table's index for a partition that has nothing in it, and returns its state.
func (d *Destination) setUp(ctx context.Context, s sink.Session, t *tables.Table, before progressRecord) (indexState, error) {
	if err := d.createIndex(ctx, s, t); err != nil {
		return indexState{}, err
	}
	state, err := d.identify(ctx, t)
	if err != nil {
		return indexState{}, err
	}
	if err := d.checkSource(ctx, t); err != nil {
		return indexState{}, err
	}
	remedy := "leave it as it is, and load a new one"
	if before.Version != 0 && before.Tables[t.Name] == "" {
		remedy = "if it is this sink's, whose progress has been restored from before the table was added, delete it and start the sink again; otherwise load a new one"
	}
	err = d.checkUnused(ctx, s, t, remedy)
	if err == nil {
		if err := d.setDefaultFields(ctx, t); err != nil {
			return indexState{}, err
		}
		return state, d.mapFields(ctx, t, nil)
	}
	// Another copy of this partition may have begun since we looked.
	stored, _, again := d.readProgress(ctx, s)
	if again != nil {
		return indexState{}, again
	}
	if stored.Owner != before.Owner || stored.Tables[t.Name] != before.Tables[t.Name] {
		return indexState{}, errors.New("another copy of this sink has just started")
	}
	return indexState{}, err
}

// createIndex maps only the field that aliases filter by, since a request's mapping would override the user's index template.
func (d *Destination) createIndex(ctx context.Context, s sink.Session, t *tables.Table) error {
	if err := d.findAlias(ctx, t); status(err) != http.StatusNotFound {
		return err
	}
	if err := d.checkNoIndexHasName(ctx, t); err != nil {
		return err
	}
	gates, err := d.listGates(ctx, t) // Those of an index that has been deleted would answer in its place.
	if err == nil {
		err = d.deleteGates(ctx, gates)
	}
	if err != nil && status(err) != http.StatusNotFound {
		return err
	}
	body, _ := json.Marshal(object{
		"aliases":  object{loadingAlias(t): hidden(object{"filter": json.RawMessage(aliasFilter)})},
		"settings": object{"index.query.parse.allow_unmapped_fields": false},
		"mappings": object{"_meta": object{"rangefeed_sink": s.Name, "rangefeed_declared": true}, "properties": object{"deleted": object{"type": "boolean"}}},
	})
	err = d.call(ctx, http.MethodPut, storage(t), body, nil)
	if status(err) == http.StatusNotFound && !d.opened.Load() {
		return sink.Fatal(fmt.Errorf("create the index %s%s: %w; "+wrongURLRemedy, t.Index, StorageSuffix, err))
	} else if status(err) != http.StatusBadRequest {
		return err
	}
	// Another partition may have been quicker. An index without the alias is not this sink's.
	if again := d.findAlias(ctx, t); status(again) != http.StatusNotFound {
		return again
	}
	return sink.Fatal(fmt.Errorf("create the index %s%s with the alias %[1]s; choose a name that is free, or have your index template map each field that it refers to: %[3]w", t.Index, StorageSuffix, err))
}

// checkUnused refuses an index that is another sink's or has documents of this partition.
func (d *Destination) checkUnused(ctx context.Context, s sink.Session, t *tables.Table, remedy string) error {
	refuse := func(finding string) error {
		return sink.Fatal(fmt.Errorf("the index %s%s %s; a snapshot cannot say which of its documents were deleted, so they could stay for ever: %s",
			t.Index, StorageSuffix, finding, remedy))
	}
	m, err := d.readMapping(ctx, t)
	if err != nil {
		return err
	}
	if owner := m.Owner.Sink; owner != "" && owner != s.Name {
		return refuse(fmt.Sprintf("is kept by the sink %q", owner))
	}
	return d.scroll(ctx, t, object{"_source": []string{"key", "key_base64"}}, func(id string, doc document) error {
		slot, isProgress := strings.CutPrefix(id, progressPrefix)
		switch {
		case isProgress && !strings.HasPrefix(slot, s.Name+"."):
			return refuse(fmt.Sprintf("is kept by the sink %q", slot))
		case !isProgress && !strings.HasPrefix(id, reachedPrefix) && s.Partition.Contains(doc.change(t.Value).Key):
			return refuse(fmt.Sprintf("has documents such as %q, and no progress for them", id))
		}
		return nil
	})
}

// checkSource refuses an index that keeps only parts of its documents. So one that lacks its ts is not the sink's.
func (d *Destination) checkSource(ctx context.Context, t *tables.Table) error {
	m, err := d.readMapping(ctx, t)
	if err != nil {
		return err
	}
	if !m.isIndexedObject() {
		return sink.Fatal(fmt.Errorf("the mapping of the index %s%s is not enabled, so no search would find a row; take that out of your template, and delete the empty index", t.Index, StorageSuffix))
	}
	if len(m.Source) > 0 {
		return sink.Fatal(fmt.Errorf("the mapping of the index %s%s restricts _source, from which the sink reads timestamps and fills in new columns; "+
			"take that out of your template, and delete the index if it is empty or load a new one", t.Index, StorageSuffix))
	}
	return nil
}

// Backfill implements sink.Backfiller. It writes each document again under its own timestamp,
// for a dropped column too, which would otherwise stay in only those that have not changed.
func (w *writer) Backfill(ctx context.Context, filled tables.Definitions, commit func() error) error {
	interrupted := w.rewriting
	w.rewriting = nil
	for _, t := range w.d.set.Tables {
		if len(t.ChangedSince(filled)) > 0 || w.d.set.Definitions().Lacks(filled, t.Name) || slices.Contains(interrupted, t.Name) {
			w.rewriting = append(w.rewriting, t.Name)
		}
	}
	// The list is stored first, so that the next start goes through these tables again, whichever file it has.
	// And only a commit gives a connection the aliases to write through.
	if len(w.rewriting) > 0 || !w.sole {
		if err := commit(); err != nil {
			return err
		}
	}
	if err := w.checkStoredCells(ctx, filled); err != nil { // Only now can no earlier copy write any more.
		return err
	}
	for _, t := range w.d.set.Tables {
		if !slices.Contains(w.rewriting, t.Name) {
			continue
		}
		if err := w.mapGated(ctx, t, filled); err != nil {
			return err
		}
		// A document with a misfit is reported, and gets the columns that do fit.
		encode := func(e *encoder, dst []byte, c client.Change) ([]byte, error) {
			misfit := e.setRow(t, c)
			return e.appendRow(dst, t, c), misfit
		}
		err := w.eachStored(ctx, t, func(c client.Change) error {
			if _, _, err := w.guardChanges(ctx, c); err != nil { // Those of a new json column.
				return err
			}
			return w.enqueue([]client.Change{c}, encode)
		})
		if err != nil {
			return err
		}
	}
	w.rewriting = nil // The next commit has the file that the documents now follow.
	return w.Flush(ctx)
}

// eachStored visits this partition's rows in a table's index.
func (w *writer) eachStored(ctx context.Context, t *tables.Table, visit func(client.Change) error) error {
	return w.d.scrollWhole(ctx, t, object{}, func(_ string, doc document) error {
		c := doc.change(t.Value)
		if c.Key == nil || c.Delete || !w.session.Partition.Contains(c.Key) || w.d.set.Lookup(c.Key) != t {
			return nil
		}
		return visit(c)
	})
}

// Held implements sink.EarlyWriter.
func (w *writer) Held(ctx context.Context, of client.Partition, from, until client.Timestamp, whole bool, visit func(client.Change) error) error {
	search := object{"query": object{"range": object{"ts": object{"gt": from.String(), "lte": until.String()}}}}
	scroll := w.d.scrollWhole
	if !whole {
		scroll, search["_source"] = w.d.scroll, []string{"key", "key_base64", "ts"}
	}
	for _, t := range w.d.set.Tables {
		err := scroll(ctx, t, search, func(_ string, doc document) error {
			c := doc.change(t.Value)
			if c.Key == nil || c.TS <= from || c.TS > until || !of.Contains(c.Key) {
				return nil
			}
			return visit(c)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// scrollWhole is scroll for documents with their values. Each is as new as the search found it, or newer.
func (d *Destination) scrollWhole(ctx context.Context, t *tables.Table, search object, visit func(id string, doc document) error) error {
	var ids []string
	most := minFetchDocuments
	fetch := func() error {
		for len(ids) > 0 {
			some := ids[:min(most, len(ids))]
			size, err := d.fetch(ctx, t, some, "", visit)
			if errors.Is(err, errAnswerTooLarge) && len(some) > minFetchDocuments {
				most = minFetchDocuments
				continue
			} else if err != nil {
				return err
			}
			ids, most = ids[len(some):], max(minFetchDocuments, min(maxFetchDocuments, 2*most, len(some)*fetchBytes/(size+1)))
		}
		return nil
	}
	search["_source"] = false
	err := d.scroll(ctx, t, search, func(id string, _ document) error {
		if ids = append(ids, id); len(ids) < most {
			return nil
		}
		return fetch()
	})
	if err != nil {
		return err
	}
	return fetch()
}

// fetch visits those of some documents that are still there, and returns their size. Only may limit their fields.
func (d *Destination) fetch(ctx context.Context, t *tables.Table, ids []string, only string, visit func(id string, doc document) error) (size int, _ error) {
	var answer struct {
		Docs []struct {
			Found  bool
			Source json.RawMessage `json:"_source"`
			Error  json.RawMessage
		}
	}
	body, _ := json.Marshal(object{"ids": ids})
	if err := d.call(ctx, http.MethodPost, storage(t)+"/_mget?preference=_primary"+only, body, &answer); err != nil {
		return 0, err
	}
	if len(answer.Docs) != len(ids) {
		return 0, fmt.Errorf("OpenSearch answered for %d of %d documents", len(answer.Docs), len(ids))
	}
	for i, found := range answer.Docs {
		if found.Error != nil {
			return 0, fmt.Errorf("read the document %q: %.500s", ids[i], found.Error)
		}
		if !found.Found {
			continue
		}
		var doc document
		if err := json.Unmarshal(found.Source, &doc); err != nil {
			return 0, fmt.Errorf("read the document %q: %w", ids[i], err)
		}
		if err := visit(ids[i], doc); err != nil {
			return 0, err
		}
		size += len(found.Source)
	}
	return size, nil
}

func (d *Destination) refresh(ctx context.Context, t *tables.Table) error {
	var refresh struct {
		Shards struct{ Failed int } `json:"_shards"`
	}
	if err := d.call(ctx, http.MethodPost, storage(t)+"/_refresh", nil, &refresh); err != nil {
		return err
	}
	if refresh.Shards.Failed > 0 { // The status is 200 all the same, and a search would miss their latest documents.
		return fmt.Errorf("%d shards of %s could not be refreshed", refresh.Shards.Failed, t.Index)
	}
	return nil
}

// scroll visits every document that a search finds in a table's index by now. The search must leave their values out.
func (d *Destination) scroll(ctx context.Context, t *tables.Table, search object, visit func(id string, doc document) error) error {
	if err := d.refresh(ctx, t); err != nil {
		return err
	}
	request := object{"size": scrollDocuments, "sort": []string{"_doc"}}
	maps.Copy(request, search)
	return d.scrollBy(ctx, t, request, visit)
}

func (d *Destination) scrollBy(ctx context.Context, t *tables.Table, request object, visit func(id string, doc document) error) error {
	const keepAlive = "5m"
	var id string
	defer func() { // If this fails, OpenSearch drops the scroll by itself.
		body, _ := json.Marshal(object{"scroll_id": id})
		_ = d.call(ctx, http.MethodDelete, "/_search/scroll", body, nil)
	}()
	// A replica that copies segments may still lack what the refresh has brought out.
	path := storage(t) + "/_search?allow_partial_search_results=false&preference=_primary&scroll=" + keepAlive
	for {
		var page struct {
			ID       string               `json:"_scroll_id"`
			TimedOut bool                 `json:"timed_out"`
			Shards   struct{ Failed int } `json:"_shards"`
			Hits     struct {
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
		if page.TimedOut {
			return fmt.Errorf("a search of %s has timed out, and may have left documents out", t.Index)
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
