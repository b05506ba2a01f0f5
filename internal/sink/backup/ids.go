package backup

import (
	"cmp"
	"context"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/change"
)

// writeIDs stores the ids of the transactions up to until that the log lacks. They are in no feed, so the stores are asked for them.
// If those do not answer, the changes are saved all the same, and the next segment has the ids. Only partition 0 keeps any.
func (w *writer) writeIDs(ctx context.Context, until client.Timestamp) (*archive.IDs, error) {
	none := &archive.IDs{From: uint64(w.idsUntil), Until: uint64(w.idsUntil)}
	if w.slot.Partition != 0 || until <= w.idsUntil {
		return none, nil
	}
	ids, open := &archive.IDs{From: none.From, Until: uint64(until)}, &archive.Builder{}
	var stored error
	unread := w.feed.ReadIDs(ctx, w.idsUntil, until, func(key []byte, commit client.Timestamp) error {
		w.scratch = w.scratch[:0].Append(change.Change{TS: commit, Key: key})
		if open.Add(w.scratch.First()); open.RawBytes() >= archive.FileBytes {
			stored, open = w.to.WriteIDs(ctx, w.slot, w.number, open, ids), &archive.Builder{}
		}
		return stored
	})
	if stored != nil || ctx.Err() != nil {
		return nil, cmp.Or(stored, ctx.Err())
	} else if unread != nil {
		w.warnings.Do(func() {
			w.log.Warn("the log goes on without the transactions' ids for now, and will add them", "because", unread)
		})
		return none, nil
	}
	return ids, w.to.WriteIDs(ctx, w.slot, w.number, open, ids)
}
