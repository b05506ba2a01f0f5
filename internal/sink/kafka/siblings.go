package kafka

import (
	"context"
	"fmt"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

// readSibling returns another partition's progress. One that has written none in this timeline may be paused
// before a commit from a history that a restore has lost. So a writer that can commit ends that one's transaction first.
// A sibling with no progress at all is left alone, since its first commit has no changes.
func (w *writer) readSibling(ctx context.Context, admin *kadm.Client, partition uint32) (progressRecord, error) {
	// Uncommitted, or a sibling that is paused in a transaction would hold this one up.
	last, err := w.readProgress(ctx, admin, kgo.ReadUncommitted(), partition)
	if err != nil || w.producer == nil || last.Version == 0 || last.Timeline == w.session.Timeline {
		return last, err
	}
	// Once is enough, since the sibling meets this timeline as it connects again. More could keep two from ever committing.
	if timeline, _ := w.fenced.Load(partition); timeline != w.session.Timeline {
		if err := w.fenceSibling(ctx, admin, partition); err != nil {
			return last, fmt.Errorf("end any transaction that partition %d began before the cluster restarted: %w", partition, err)
		}
		w.fenced.Store(partition, w.session.Timeline)
	}
	return w.readProgress(ctx, admin, kgo.ReadCommitted(), partition)
}

// fenceSibling takes another partition's transactional id as a new copy of it would, but stores nothing, so its owner only connects again.
func (w *writer) fenceSibling(ctx context.Context, admin *kadm.Client, partition uint32) error {
	s := w.session
	s.Partition.Index = partition
	sibling := w.newWriter(s)
	sibling.topics, sibling.sides, sibling.byName = w.topics, w.sides, w.byName
	defer sibling.Close()
	return sibling.takeID(ctx, admin)
}
