package opensearch

import (
	"context"
	"fmt"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// checkSiblings shows the sink the other partitions' progress, and returns it. One that has stored none in this timeline may be paused before it sends
// documents, or a checkpoint, that a restore has lost. So it loses its aliases first, and what it has written by then is all there is to check.
func (d *Destination) checkSiblings(ctx context.Context, s sink.Session) (all []progressRecord, _ error) {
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
				return nil, err
			}
			if err := d.fenceSibling(ctx, sibling); err != nil {
				return nil, fmt.Errorf("end any writes that partition %d began before the cluster restarted: %w", i, err)
			}
			d.fenced.Store(i, s.Timeline)
			theirs, _, err = d.readProgress(ctx, sibling)
		}
		if err == nil {
			err = s.CheckSibling(i, theirs.Progress)
		}
		if err != nil {
			return nil, err
		}
		all = append(all, theirs)
	}
	return all, nil
}

// checkSiblingsShards refuses an index that has lost writes of another partition. This one's would use the same sequence numbers again, and so hide
// the loss from that one. It comes after the others' progress was read. They can tell another index, or another history of a shard, by themselves.
func (d *Destination) checkSiblingsShards(ctx context.Context, t *tables.Table, now indexState, siblings []progressRecord, home bool) error {
	for _, theirs := range siblings {
		was := theirs.index(t)
		for i := range min(len(was.shards), len(now.shards)) {
			if had, has := was.shards[i], now.shards[i]; was.identity != now.identity || had.History != has.History || has.last >= had.Safe {
				continue
			}
			if err := d.confirmPrimaries(ctx, t, now.shards); err != nil {
				return err
			}
			remedy := "delete it, and start each partition once with --resend " + t.Name + " to load it again"
			if home {
				remedy = "delete all of this sink's indexes and start it as a new one"
			}
			return sink.Fatal(fmt.Errorf("the index %s%s has a shard that was set back, and has lost documents of another partition; %s", t.Index, StorageSuffix, remedy))
		}
	}
	return nil
}

// fenceSibling removes another partition's aliases. That stores nothing, so its owner only connects again.
func (d *Destination) fenceSibling(ctx context.Context, sibling sink.Session) error {
	var all []object
	for _, t := range d.set.Tables {
		evictions, _, err := d.listAliases(ctx, sibling, t, "")
		if err != nil {
			return err
		}
		all = append(all, evictions...)
	}
	return d.changeAliases(ctx, all)
}
