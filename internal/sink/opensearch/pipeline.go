package opensearch

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// An ingest pipeline can keep a change from its key's document, and OpenSearch then still answers with the status of a success.

// dropped is the Result of a document that a pipeline has dropped.
const dropped = "noop"

var errDropped = errors.New("an ingest pipeline of the index has dropped its document, so the index would lack it or keep an older one; " +
	"take the drop out of the pipeline, and filter searches instead")

const movedRemedy = "let the ingest pipelines of the index %s%s keep _index, _id and _routing, delete the documents that they have moved, and start each partition once with --resend %s"

// checkAddress fails if a key's change has gone to another index or id.
func checkAddress(t *tables.Table, key []byte, item outcome) error {
	if index, ok := strings.CutSuffix(item.Index, StorageSuffix); ok && index == t.Index && item.ID == string(DocumentID(key)) {
		return nil
	}
	return sink.Fatal(fmt.Errorf("the document of key %q has been sent on to the id %q in the index %s, where it does not replace the key's other versions; "+movedRemedy,
		key, item.ID, item.Index, t.Index, StorageSuffix, t.Name))
}

// checkRouted fails if one of these changes has gone to another shard, which no answer to a write shows.
// That does not end the sink, since a document that somebody has just deleted looks the same, and the next connection writes it again.
func (w *writer) checkRouted(ctx context.Context, written []client.Change) error {
	if len(written) == 0 {
		return nil
	}
	docs, err := w.readTimes(ctx, written)
	for i, doc := range docs {
		if c := written[i]; !doc.Found || doc.Version < uint64(c.TS) {
			t := w.d.set.Lookup(c.Key)
			return fmt.Errorf("the document of key %q is not in its shard, although the sink has just written it; if this goes on, "+movedRemedy, c.Key, t.Index, StorageSuffix, t.Name)
		}
	}
	return err
}
