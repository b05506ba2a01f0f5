package sink

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// vouchTimeout is how long a commit waits for a cluster that may be down. It holds the destination's locks meanwhile.
const vouchTimeout = 10 * time.Second

// errNewTimeline ends a connection to the destination, so that the next one reads the other partitions' positions afresh.
var errNewTimeline = errors.New("the cluster has restarted or does not answer")

// A sibling is another partition's position, as this copy last read it.
type sibling struct {
	checkpoint client.Timestamp
	history    string
	timeline   string // The last in which the cluster is known to have held the position.
}

// noteSibling keeps another partition's position for vouch.
func (r *runner) noteSibling(partition uint32, theirs Progress) {
	if partition == r.cfg.Keys.Partition.Index {
		return
	}
	r.family.note(partition, theirs)
	if theirs.Version == 0 {
		delete(r.siblings, partition)
	} else if r.siblings[partition].history != theirs.History {
		r.siblings[partition] = sibling{theirs.Checkpoint, theirs.History, theirs.Timeline}
	}
}

// vouch fails unless the cluster holds the positions of all partitions, with p as this one's, and records that in p.
//
// A restore may lose one partition's position and not another's. If that one went on, the destination would
// have parts of two histories, and what is complete in both would be a state that neither had. The
// same goes for a partition that is given another cluster. Within one timeline no position is lost, so each is checked only once.
func (r *runner) vouch(ctx context.Context, p Progress) (Progress, error) {
	if r.cfg.Keys.Partition.Of == 1 {
		return p, nil
	}
	brief, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	current, err := r.currentTimeline(brief)
	if err != nil && brief.Err() == nil {
		return p, err
	}
	if err != nil || current != r.timeline {
		return p, errNewTimeline
	}
	if client.TimelineOf(p.History) != current {
		err := r.present(ctx, p.Checkpoint, p.History)
		if last := r.stored.Load(); isBelowHorizon(err, p.Checkpoint) && (last == nil || !last.Loading && last.Checkpoint == p.Checkpoint) {
			return p, nil // This commit has nothing from the feed, which will say so if anything is still to be read.
		} else if err != nil {
			return p, Fatal(err)
		}
	}
	p.Timeline, p.AllHeld = current, r.slowest(p.Checkpoint)
	for i := range r.cfg.Keys.Partition.Of {
		if s, begun := r.siblings[i]; begun && s.timeline != current {
			if err := r.present(ctx, s.checkpoint, s.history); err != nil {
				return p, Fatal(fmt.Errorf("check the position of partition %d in this destination: %w", i, err))
			}
			s.timeline = current
			r.siblings[i], r.metOtherTimeline = s, true
		}
	}
	return p, nil
}

// slowest returns the least of this partition's checkpoint and those that were last read of the others.
func (r *runner) slowest(own client.Timestamp) client.Timestamp {
	for i := range r.cfg.Keys.Partition.Of {
		if i != r.cfg.Keys.Partition.Index {
			own = min(own, r.siblings[i].checkpoint)
		}
	}
	return own
}

// vouchOnceMore follows the last commit. Readers need AllHeld if the partitions end in different timelines, and
// of two that finish together neither has seen the other's last position. Afterwards, at least one of them does.
func (r *runner) vouchOnceMore(ctx context.Context, w Writer, p Progress) error {
	if !r.metOtherTimeline {
		return nil
	}
	err := w.CheckSiblings(ctx)
	if err == nil && r.slowest(p.Checkpoint) > p.AllHeld {
		_, err = r.commit(ctx, w, p)
	}
	return err
}

// currentTimeline is for comparing partitions. A sink with only one has no use for the answer, and gets "".
func (r *runner) currentTimeline(ctx context.Context) (string, error) {
	if r.cfg.Keys.Partition.Of == 1 {
		return "", nil
	}
	now, err := r.freshPosition(ctx)
	return client.TimelineOf(now.history), err
}

// freshPosition is in the current timeline. The feed's own names an earlier one for as long as it is catching up.
func (r *runner) freshPosition(ctx context.Context) (position, error) {
	now, err := r.feed.Now(ctx)
	if err != nil {
		return position{}, Fatal(err)
	}
	trial, err := r.read(ctx, client.Options{From: &now, Until: &now, Keys: r.cfg.Keys})
	if err != nil {
		return position{}, Fatal(err)
	}
	trial.Close()
	return position{now, trial.History()}, nil
}
