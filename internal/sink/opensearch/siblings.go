package opensearch

import (
	"context"
	"fmt"
	"net/http"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// checkSiblings shows the sink the other partitions' progress. One that has stored none in this timeline may be paused before it sends
// documents, or a checkpoint, that a restore has lost. So it loses its aliases first, and what it has written by then is all there is to check.
func (d *Destination) checkSiblings(ctx context.Context, s sink.Session) error {
	for i := range s.Partition.Of {
		if i == s.Partition.Index {
			continue
		}
		sibling := s
		sibling.Partition.Index = i
		theirs, _, err := d.readProgress(ctx, sibling)
		// Once is enough, since the sibling meets this timeline as it connects again. More could keep two from ever committing.
		if fenced, _ := d.fenced.Load(i); err == nil && theirs.Version != 0 && theirs.Timeline != s.Timeline && fenced != s.Timeline {
			if err := s.CheckSibling(i, theirs.Progress); err != nil { // A copy that is refused disturbs nobody.
				return err
			}
			if err := d.fenceSibling(ctx, sibling); err != nil {
				return fmt.Errorf("end any writes that partition %d began before the cluster restarted: %w", i, err)
			}
			d.fenced.Store(i, s.Timeline)
			theirs, _, err = d.readProgress(ctx, sibling)
		}
		if err == nil {
			err = s.CheckSibling(i, theirs.Progress)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fenceSibling removes another partition's aliases. That stores nothing, so its owner only connects again.
func (d *Destination) fenceSibling(ctx context.Context, sibling sink.Session) error {
	var all []object
	for _, t := range d.set.Tables {
		evictions, _, err := d.listAliases(ctx, sibling, t, "")
		if err != nil && status(err) != http.StatusNotFound {
			return err
		}
		all = append(all, evictions...)
	}
	return d.changeAliases(ctx, all)
}
