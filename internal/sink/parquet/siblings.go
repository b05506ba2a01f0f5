package parquet

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// A lastRead is another partition's last manifest, as the sink's own checks were given it.
type lastRead struct {
	number uint64
	Manifest
}

// checkSiblings returns what it has read of each other partition.
func (d *Destination) checkSiblings(ctx context.Context, s sink.Session) (map[uint32]lastRead, error) {
	all := map[uint32]lastRead{}
	for i := range s.Partition.Of {
		if i == s.Partition.Index {
			continue
		}
		sibling := s
		sibling.Partition.Index = i
		number, theirs, err := d.readLast(ctx, sibling.Slot())
		if err == nil {
			err = s.CheckSibling(i, theirs.Progress)
		}
		if err != nil {
			return nil, err
		}
		all[i] = lastRead{number, theirs}
	}
	return all, nil
}

// CheckSiblings implements sink.Writer.
func (w *writer) CheckSiblings(ctx context.Context) (err error) {
	w.siblings, err = w.checkSiblings(ctx, w.session)
	return err
}

// mayCommitLate reports whether a partition could be paused before a commit of changes from another timeline than this.
// One without a manifest cannot, since its first has no changes.
func (r lastRead) mayCommitLate(timeline string) bool {
	return r.number > 0 && r.Progress.Timeline != timeline && r.Fence != timeline
}

// fenceSiblings comes before a commit in some timeline, which has been found to hold the positions that were read. It takes the next
// number of each partition that may be about to store what a restore has lost. That one is still the owner, and only connects again.
func (w *writer) fenceSiblings(ctx context.Context, timeline string) error {
	for i, last := range w.siblings {
		if !last.mayCommitLate(timeline) {
			continue
		}
		sibling := &writer{Destination: w.Destination, session: w.session, number: last.number + 1}
		sibling.session.Partition.Index = i
		fence := Manifest{
			ID: rand.Text(), Follows: last.ID, From: last.Progress.Checkpoint, Digest: sink.Hex(0),
			Files: []File{}, Tables: last.Tables, Progress: last.Progress, Fence: timeline,
		}
		err := sibling.publish(ctx, last.number, last.Manifest)
		if err == nil {
			err = sibling.decide(ctx, fence)
		}
		if err == nil {
			err = sibling.publish(ctx, sibling.number, fence)
		}
		now := lastRead{sibling.number, fence}
		if errors.Is(err, fs.ErrExist) { // It has gone on, or another has fenced it.
			now.number, now.Manifest, err = w.readLast(ctx, sibling.session.Slot())
			if err == nil && now.mayCommitLate(timeline) {
				err = errors.New("it has just made one")
			}
		}
		if err != nil {
			return fmt.Errorf("end any commit that partition %d began before the cluster restarted: %w", i, err)
		}
		w.siblings[i] = now
	}
	return nil
}
