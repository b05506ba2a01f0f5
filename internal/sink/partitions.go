package sink

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// A partition may have begun since the last look, and Kafka shows a commit a moment after it has confirmed it. So a
// missing partition is looked for maxMisses times more, after a pause that grows by missPause.
const (
	maxMisses = 3
	missPause = 500 * time.Millisecond
)

// Each of these ends a connection, so that the next one reads the other partitions' progress afresh.
var (
	errNewTimeline    = errors.New("the cluster has restarted or does not answer")
	errNewSibling     = errors.New("another partition has begun")
	errSiblingDiffers = errors.New("the name of another partition has just passed to a new id")
)

// partitions keeps this partition consistent with the sink's others, its siblings. All must write to one destination,
// from one history of the cluster, and with one tables file.
type partitions struct {
	*job
	source   *source
	reporter *reporter
	stored   *lastStored
	owner    *ownership
	loads    *loads

	// These are what the current connection has read.
	timeline      string              // The cluster's, from before the siblings were read.
	found         map[uint32]Progress // The siblings' progress.
	dropped       []string            // What this partition's progress had dropped.
	doubtfulDrops []string            // The tables to drop of which some partition has records.

	// These outlast a connection.
	siblings         map[uint32]sibling
	firstSchemas     []Schema       // Those that the siblings had when this instance started.
	missed           map[uint32]int // How many connections have not found a sibling that the cluster knows.
	isNew            bool           // Whether this instance begins its partition.
	met              bool           // Whether it has seen all siblings since it stored its progress.
	metOtherTimeline bool           // Whether a sibling's position has been of an earlier timeline.
	correctsSecret   bool           // Whether its progress had another secret's fingerprint.
	differs          error          // Set if a sibling began with another --snapshot. It counts only if isNew.
}

// A sibling is another partition's position, as this instance last read it.
type sibling struct {
	checkpoint client.Timestamp
	history    string
	timeline   string // The last in which the cluster is known to have held the position.
}

// connecting comes before each connection reads the destination.
func (s *partitions) connecting(ctx context.Context) (err error) {
	s.found, s.doubtfulDrops = map[uint32]Progress{}, nil
	s.timeline, err = s.currentTimeline(ctx)
	return err
}

// noteOwn is given this partition's progress as a connection has found it.
func (s *partitions) noteOwn(p Progress) {
	if p.Version == 0 {
		s.isNew = true
	} else if !s.owner.claimed { // The answer to its first commit may have been lost.
		s.isNew = s.isNew && p.Owner == s.owner.id
	}
}

// noteSibling keeps another partition's progress and position.
func (s *partitions) noteSibling(partition uint32, theirs Progress) {
	if partition == s.cfg.Keys.Partition.Index {
		return
	}
	s.found[partition] = theirs
	if theirs.Version == 0 {
		delete(s.siblings, partition)
	} else if s.siblings[partition].history != theirs.History {
		s.siblings[partition] = sibling{theirs.Checkpoint, theirs.History, theirs.Timeline}
	}
}

// others returns the siblings' progress, as this connection has last read it.
func (s *partitions) others() []Progress { return slices.Collect(maps.Values(s.found)) }

// with returns the progress of every partition, given this one's.
func (s *partitions) with(own Progress) map[uint32]Progress {
	all := map[uint32]Progress{s.cfg.Keys.Partition.Index: own}
	maps.Copy(all, s.found)
	return all
}

// noteBeginning keeps the error that checkAllPresent returns if this partition turns out to be new.
func (s *partitions) noteBeginning(partition uint32, theirs Progress) {
	if recorded := theirs.Version == ProgressVersion && theirs.TakenOver == nil; !recorded || partition == s.cfg.Keys.Partition.Index {
		return
	}
	if had := len(theirs.Unloaded) == 0; had != s.cfg.Snapshot {
		s.differs = fmt.Errorf("partition %d was begun with --snapshot=%t, so the destination would have the earlier rows of only some keys; "+
			"begin this one likewise, or load a new destination", partition, had)
	}
}

// checkSnapshots refuses to go on while a partition lacks the snapshot that another began with. Both may have stored their progress before either was refused.
func (s *partitions) checkSnapshots(own Progress) error {
	own.Unloaded = except(own.Unloaded, s.cfg.Resend)
	all := s.with(own)
	if !slices.ContainsFunc(slices.Collect(maps.Values(all)), func(p Progress) bool { return p.Snapshotted }) {
		return nil
	}
	for _, i := range slices.Sorted(maps.Keys(all)) {
		if i != s.cfg.Keys.Partition.Index && len(s.cfg.Resend) > 0 {
			continue // Of two that lack it, one must be mended first.
		}
		if lacking := all[i].Unloaded; len(lacking) > 0 {
			return fmt.Errorf("partition %d was begun without a snapshot and another with one, so the destination has the earlier rows of only some keys; "+
				"give partition %[1]d --resend %s, or load a new destination", i, strings.Join(lacking, " --resend "))
		}
	}
	return nil
}

// join follows an instance's first commit. It reports the partition to the cluster, and looks for the siblings again.
func (s *partitions) join(ctx context.Context, w Writer) error {
	if s.met || s.cfg.Keys.Partition.Of == 1 {
		return nil
	}
	if err := s.reporter.holdName(ctx); err != nil {
		return Fatal(err)
	}
	if s.isNew {
		if err := w.CheckSiblings(ctx); err != nil {
			return err
		}
	}
	err := s.checkAllPresent(ctx)
	s.met = err == nil
	return err
}

// checkAllPresent fails if the cluster knows a partition of this sink that is not in this destination.
//
// A destination cannot show that it has only some partitions, but the cluster knows each that has stored progress. A
// partition checks before it stores its first progress, and again once that is stored and reported, before any data.
// So of two that begin together, at least one sees the other.
func (s *partitions) checkAllPresent(ctx context.Context) error {
	if s.isNew && !s.met && s.differs != nil {
		return Fatal(s.differs)
	}
	for i := range s.cfg.Keys.Partition.Of {
		if i == s.cfg.Keys.Partition.Index {
			continue
		}
		name := fmt.Sprintf("%s.%d", s.cfg.Name, i)
		if !s.reporter.isAnothers(ctx, name, s.found[i]) {
			continue
		}
		if s.missed[i] == maxMisses {
			return Fatal(fmt.Errorf("the cluster knows partition %d of this sink, but its progress is not in this destination, which would have only some of the keys; "+
				"give all partitions the same destination and tables file, or if that one is retired or went to the wrong place, release its name with `rangefeed consumer delete %s`", i, name))
		}
		wait(ctx, time.Duration(s.missed[i])*missPause, nil)
		s.missed[i]++
		return errNewSibling
	}
	clear(s.missed)
	return ctx.Err()
}

// siblingsFor returns what the cluster must know of the other partitions, if a name is to pass to p's new id.
func (s *partitions) siblingsFor(p Progress) (siblings []client.SinkReport) {
	for i := range s.cfg.Keys.Partition.Of {
		if p.Formerly != "" && i != s.cfg.Keys.Partition.Index {
			siblings = append(siblings, questionOf(fmt.Sprintf("%s.%d", s.cfg.Name, i), s.found[i]))
		}
	}
	return siblings
}
