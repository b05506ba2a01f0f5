package sink

import (
	"context"
	"fmt"

	"github.com/rangefeed/rangefeed/client"
)

// checkPositions fails unless the cluster holds the positions of all partitions, with p as this one's, and records
// that in p.
//
// A restore may lose one partition's position and not another's. If the other went on, the destination would mix two
// histories, and show a state that neither had. So it would if one partition were given another cluster. Within one
// timeline no position is lost, so each is checked only once.
func (s *partitions) checkPositions(ctx context.Context, p Progress) (Progress, error) {
	if s.cfg.Keys.Partition.Of == 1 {
		return p, nil
	}
	brief, end := s.patience.begin(ctx)
	defer end()
	current, err := s.currentTimeline(brief)
	if err != nil && brief.Err() == nil {
		return p, err
	}
	if err != nil || current != s.timeline {
		return p, errNewTimeline
	}
	if timelineOf(p.History) != current {
		err := s.source.checkPosition(ctx, p.Checkpoint, p.History)
		if last := s.stored.Load(); isBelowHorizon(err, p.Checkpoint) && (last == nil || !last.Loading && last.Checkpoint == p.Checkpoint) {
			return p, nil // This commit has nothing from the feed, which will say so if anything is still to be read.
		} else if err != nil {
			return p, Fatal(err)
		}
	}
	p.Timeline, p.AllHeld = current, s.slowest(p.Checkpoint)
	for i := range s.cfg.Keys.Partition.Of {
		if other, begun := s.siblings[i]; begun && other.timeline != current {
			if err := s.source.checkPosition(ctx, other.checkpoint, other.history); err != nil {
				return p, Fatal(fmt.Errorf("check the position of partition %d in this destination: %w", i, err))
			}
			other.timeline = current
			s.siblings[i], s.metOtherTimeline = other, true
		}
	}
	return p, nil
}

// slowest returns the least of this partition's checkpoint and those that were last read of the others.
func (s *partitions) slowest(own client.Timestamp) client.Timestamp {
	for i := range s.cfg.Keys.Partition.Of {
		if i != s.cfg.Keys.Partition.Index {
			own = min(own, s.siblings[i].checkpoint)
		}
	}
	return own
}

// finish follows the last commit. If the partitions end in different timelines, readers need AllHeld. Of two
// partitions that finish together, neither has seen the other's last position, but after this at least one has.
func (s *partitions) finish(ctx context.Context, w Writer, p Progress, commit commitFunc) error {
	if !s.metOtherTimeline {
		return nil
	}
	err := w.CheckSiblings(ctx)
	if err == nil && s.slowest(p.Checkpoint) > p.AllHeld {
		_, err = commit(ctx, w, p)
	}
	return err
}

// currentTimeline returns the cluster's timeline, or "" if the sink has only one partition, and so nothing to compare.
func (s *partitions) currentTimeline(ctx context.Context) (string, error) {
	if s.cfg.Keys.Partition.Of == 1 {
		return "", nil
	}
	now, err := s.source.freshPosition(ctx)
	return timelineOf(now.history), err
}
