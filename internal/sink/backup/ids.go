package backup

import (
	"cmp"
	"context"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/change"
)

// addIDs gives a segment the transactions' ids that the log lacks, and the sinks' lengths. They are in no feed, so the cluster is asked for them.
// If it does not answer, the changes are saved all the same, and the next segment has the ids. Only partition 0 keeps any.
func (w *writer) addIDs(ctx context.Context, s *archive.Segment) error {
	until := client.Timestamp(s.Until)
	if s.Ids = (&archive.IDs{From: uint64(w.idsUntil), Until: uint64(w.idsUntil)}); w.slot.Partition != 0 || until <= w.idsUntil {
		return nil
	}
	ids, open := &archive.IDs{From: s.Ids.From, Until: s.Until}, &archive.Builder{}
	var stored error
	lengths, unread := w.feed.ReadIDs(ctx, w.idsUntil, until, func(key []byte, commit client.Timestamp) error {
		w.scratch = w.scratch[:0].Append(change.Change{TS: commit, Key: key})
		if open.Add(w.scratch.First()); open.RawBytes() >= archive.FileBytes {
			stored, open = w.to.WriteIDs(ctx, w.slot, w.number, open, ids), &archive.Builder{}
		}
		return stored
	})
	if stored != nil || ctx.Err() != nil {
		return cmp.Or(stored, ctx.Err())
	} else if unread != nil {
		w.warnings.Do(func() {
			w.log.Warn("the log goes on without the transactions' ids for now, and will add them", "because", unread)
		})
		return nil
	}
	s.Ids, s.Lengths = ids, lengths
	return w.to.WriteIDs(ctx, w.slot, w.number, open, ids)
}
