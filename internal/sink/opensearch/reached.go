package opensearch

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// reachedPrefix begins the id of a reachedDocument.
const reachedPrefix = reservedPrefix + "reached:"

// A reachedDocument is in each index that lacks the progress. It has the highest checkpoint
// that a partition has stored since the index was made, and outlasts a restore of the progress.
type reachedDocument struct {
	Record struct {
		Start      client.Timestamp `json:"start"` // Tells the sink from an earlier one that has left the index empty.
		Checkpoint client.Timestamp `json:"checkpoint"`
	} `json:"rangefeed"`
}

// Reached implements sink.EarlyWriter.
func (w *writer) Reached() map[string]client.Timestamp { return w.reached }

func (w *writer) readReached(ctx context.Context, start client.Timestamp) error {
	w.reached = map[string]client.Timestamp{}
	for _, t := range w.d.set.Tables {
		if t == w.progress.home {
			continue
		}
		var doc reachedDocument
		err := w.d.call(ctx, http.MethodGet, storage(t)+"/_source/"+url.PathEscape(reachedPrefix+w.session.Slot())+"?preference=_primary", nil, &doc)
		if err != nil && status(err) != http.StatusNotFound {
			return err
		}
		if doc.Record.Start == start {
			w.reached[t.Name] = doc.Record.Checkpoint
		}
	}
	return nil
}

// writeReached follows the commit of p.
func (w *writer) writeReached(ctx context.Context, p sink.Progress) error {
	var doc reachedDocument
	doc.Record.Start, doc.Record.Checkpoint = p.Start, p.Checkpoint
	source, _ := json.Marshal(doc)
	var body []byte
	var count int
	for _, t := range w.d.set.Tables {
		if t != w.progress.home && p.Tables[t.Name] != "" && w.reached[t.Name] < p.Checkpoint {
			action, _ := json.Marshal(object{"index": object{"_index": w.encoder.aliases[t.Position], "_id": reachedPrefix + w.session.Slot()}})
			body = fmt.Appendf(body, "%s\n%s\n", action, source)
			count++
			w.reached[t.Name] = p.Checkpoint // After an error the writer is only closed.
		}
	}
	if body == nil {
		return nil
	}
	_, err := w.writeOwn(ctx, body, count)
	return err
}

// writeOwn sends a bulk of so many documents whose ids begin with reachedPrefix. It leaves only conflicts to the caller.
func (w *writer) writeOwn(ctx context.Context, body []byte, count int) ([]outcome, error) {
	items, err := w.sendBulk(ctx, body, count, "&pipeline=_none", "_index", "_seq_no", "_primary_term")
	for _, item := range items {
		if item.Result == dropped {
			item.Error = []byte("it was dropped")
		}
		if item.Error != nil && item.Status != http.StatusConflict {
			return nil, fmt.Errorf("note the commit in %s (if a final pipeline rejects that, have it pass over each document whose id begins with %s): %.500s",
				item.Index, reachedPrefix, item.Error)
		}
	}
	return items, err
}
