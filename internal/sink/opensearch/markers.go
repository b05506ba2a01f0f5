package opensearch

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// triesPerShard bounds the search for an id in each shard. The odds that it misses a given one are e to the minus this.
const triesPerShard = 64

// A shardMarker is a partition's document in one shard. Only a commit writes it, after the changes that it covers, and only in place of
// the revision that was there. So a shard that has been set back has an earlier one for good, whatever else is written to it.
type shardMarker struct {
	// Number ends its id, and was chosen so that the id belongs to the shard.
	Number int `json:"number"`
	// revision is the last that OpenSearch has confirmed.
	revision
	// found is the one to replace, which may be later. It is not stored, since a sound failover may drop a write that was never confirmed.
	found revision
}

// markerID begins like that of a reachedDocument, which pipelines and earlier builds already pass over.
func markerID(s sink.Session, number int) string {
	return fmt.Sprintf("%s%s:%d", reachedPrefix, s.Slot(), number)
}

// readMarkers gives state the markers that the progress has stored for this very index, unless a shard has lost its own.
func (d *Destination) readMarkers(ctx context.Context, s sink.Session, t *tables.Table, state *indexState, stored []shardMarker) error {
	if len(stored) != len(state.shards) {
		return nil // The progress is from before the first of them.
	}
	// Each is read from the node that confirmPrimaries would vouch for.
	byNode := map[string][]int{}
	for i, shard := range state.shards {
		byNode[shard.node] = append(byNode[shard.node], i)
	}
	markers := slices.Clone(stored)
	for node, shards := range byNode {
		var ids []string
		for _, i := range shards {
			ids = append(ids, markerID(s, stored[i].Number))
		}
		body, _ := json.Marshal(object{"ids": ids})
		var answer struct{ Docs []timedDocument }
		if err := d.call(ctx, http.MethodPost, storage(t)+"/_mget?_source=false&preference=_only_nodes:"+url.QueryEscape(node), body, &answer); err != nil {
			return err
		}
		if len(answer.Docs) != len(ids) {
			return fmt.Errorf("OpenSearch answered for %d of %d documents", len(answer.Docs), len(ids))
		}
		for j, doc := range answer.Docs {
			if doc.Error != nil {
				return fmt.Errorf("read the document %q: %.500s", ids[j], doc.Error)
			}
			markers[shards[j]].found = doc.revision
		}
	}
	state.setBack = slices.ContainsFunc(markers, func(w shardMarker) bool { return w.found.Term < w.Term || w.found.SeqNo < w.SeqNo })
	if !state.setBack {
		state.markers = markers
	}
	return nil
}

// placeMarkers returns a new shardMarker for each of an index's shards.
func (w *writer) placeMarkers(ctx context.Context, t *tables.Table, count int) ([]shardMarker, error) {
	markers := make([]shardMarker, count)
	if count == 1 {
		return markers, nil
	}
	placed := map[int]bool{}
	for number := range triesPerShard * count {
		var answer struct{ Shards [][]routing }
		path := storage(t) + "/_search_shards?filter_path=shards&routing=" + url.QueryEscape(markerID(w.session, number))
		if err := w.d.call(ctx, http.MethodGet, path, nil, &answer); err != nil {
			return nil, fmt.Errorf("ask for the shards of the index %s%s: %w", t.Index, StorageSuffix, err)
		}
		if len(answer.Shards) != 1 || len(answer.Shards[0]) == 0 || answer.Shards[0][0].Shard >= count {
			break
		}
		if i := answer.Shards[0][0].Shard; !placed[i] {
			placed[i], markers[i].Number = true, number
		}
		if len(placed) == count {
			return markers, nil
		}
	}
	return nil, fmt.Errorf("found no id for %d of the shards of the index %s%s", count-len(placed), t.Index, StorageSuffix)
}

// writeMarkers fails if a shard has lost its marker, or may have lost changes that were sent since that was written.
// Files can be put back only while a primary is down, so the latter is ruled out if the primary's term is the same.
func (w *writer) writeMarkers(ctx context.Context) (err error) {
	var body []byte
	var count int
	for _, t := range w.d.set.Tables {
		state := w.indexes[t.Name]
		if state.markers == nil {
			if state.markers, err = w.placeMarkers(ctx, t, len(state.shards)); err != nil {
				return err
			}
			w.indexes[t.Name] = state
		}
		for i, one := range state.markers {
			address := object{"_index": w.encoder.aliases[t.Position], "_id": markerID(w.session, one.Number)}
			if one.found.Term != 0 {
				address["if_seq_no"], address["if_primary_term"] = one.found.SeqNo, one.found.Term
			}
			action, _ := json.Marshal(object{"index": address})
			body = fmt.Appendf(body, `%s`+"\n"+`{"rangefeed":{"shard":%d}}`+"\n", action, i)
			count++
		}
	}
	items, err := w.writeOwn(ctx, body, count)
	if err != nil {
		return err
	}
	for _, t := range w.d.set.Tables {
		markers := w.indexes[t.Name].markers
		for i, item := range items[:len(markers)] {
			switch {
			case item.Status == http.StatusConflict: // The next Open says which.
				return fmt.Errorf("shard %d of the index %s%s has been set back, or another copy of the sink has written to it", i, t.Index, StorageSuffix)
			case w.unmarked && item.Term != markers[i].found.Term:
				return fmt.Errorf("shard %d of the index %s%s has a new primary, so the changes since the last commit are sent again", i, t.Index, StorageSuffix)
			}
			markers[i].revision, markers[i].found = item.revision, item.revision
		}
		items = items[len(markers):]
	}
	w.unmarked = false
	return nil
}
