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

// A destination cannot show that it has only some of a sink's partitions, but the cluster knows each that has stored progress.
// So a partition must find every one of those in its own destination. It looks before it stores its first progress, and again once
// that is stored and reported, before any data. Of two that begin together, at least one then sees the other.

// A partition may have begun since the last look, and Kafka shows a commit a moment after it has confirmed it.
// So one that is missing is looked for maxMisses times more, after a pause that grows by missPause.
const (
	maxMisses = 3
	missPause = 500 * time.Millisecond
)

// errNewSibling ends a connection to the destination, so that the next one reads the other partitions' progress afresh.
var errNewSibling = errors.New("another partition has begun")

// errSiblingDiffers does so too. The other partition may have taken a new id in this destination, or in a copy of it.
var errSiblingDiffers = errors.New("the name of another partition has just passed to a new id")

// A family is what a copy knows of its sink's other partitions.
type family struct {
	found  map[uint32]Progress // Those that this connection has read.
	missed map[uint32]int      // How many connections have not found one that the cluster knows.
	// isNew says that this copy begins its partition, and met that it has seen the others since it stored its progress.
	isNew, met bool
	// differs is the refusal of a new partition that would begin otherwise than one that is there.
	differs error
	// dropped is what this partition's progress had dropped as it was read. doubtfulDrops are the tables to drop of which some partition has records.
	dropped, doubtfulDrops []string
}

func (f *family) note(partition uint32, theirs Progress) {
	if f.found == nil {
		f.found = map[uint32]Progress{}
	}
	f.found[partition] = theirs
}

// noteBeginning keeps what meetFamily says if this partition turns out to be new.
func (r *runner) noteBeginning(partition uint32, theirs Progress) {
	if recorded := theirs.Version == ProgressVersion && theirs.TakenOver == nil; !recorded || partition == r.cfg.Keys.Partition.Index {
		return
	}
	if had := len(theirs.Unloaded) == 0; had != r.cfg.Snapshot {
		r.family.differs = fmt.Errorf("partition %d was begun with --snapshot=%t, so the destination would have the earlier rows of only some keys; "+
			"begin this one likewise, or load a new destination", partition, had)
	}
}

// checkSnapshots refuses to go on while a partition lacks the snapshot that another began with. Both may have stored their progress before either was refused.
func (r *runner) checkSnapshots(own Progress) error {
	own.Unloaded = except(own.Unloaded, r.cfg.Resend)
	all := map[uint32]Progress{r.cfg.Keys.Partition.Index: own}
	maps.Copy(all, r.family.found)
	if !slices.ContainsFunc(slices.Collect(maps.Values(all)), func(p Progress) bool { return p.Snapshotted }) {
		return nil
	}
	for _, i := range slices.Sorted(maps.Keys(all)) {
		if i != r.cfg.Keys.Partition.Index && len(r.cfg.Resend) > 0 {
			continue // Of two that lack it, one must be mended first.
		}
		if lacking := all[i].Unloaded; len(lacking) > 0 {
			return fmt.Errorf("partition %d was begun without a snapshot and another with one, so the destination has the earlier rows of only some keys; "+
				"give partition %[1]d --resend %s, or load a new destination", i, strings.Join(lacking, " --resend "))
		}
	}
	return nil
}

// joinFamily follows a copy's first commit.
func (r *runner) joinFamily(ctx context.Context, w Writer) error {
	if r.family.met || r.cfg.Keys.Partition.Of == 1 {
		return nil
	}
	if err := r.reporter.holdName(ctx); err != nil {
		return Fatal(err)
	}
	if r.family.isNew {
		if err := w.CheckSiblings(ctx); err != nil {
			return err
		}
	}
	err := r.meetFamily(ctx)
	r.family.met = err == nil
	return err
}

// meetFamily fails if the cluster knows a partition of this sink that is not in this destination.
func (r *runner) meetFamily(ctx context.Context) error {
	f := &r.family
	if f.isNew && !f.met && f.differs != nil {
		return Fatal(f.differs)
	}
	for i := range r.cfg.Keys.Partition.Of {
		if i == r.cfg.Keys.Partition.Index {
			continue
		}
		name := fmt.Sprintf("%s.%d", r.cfg.Name, i)
		if !r.reporter.isAnothers(ctx, name, f.found[i]) {
			continue
		}
		if f.missed[i] == maxMisses {
			return Fatal(fmt.Errorf("the cluster knows partition %d of this sink, but its progress is not in this destination, which would have only some of the keys; "+
				"give all partitions the same destination and tables file, or if that one is retired or went to the wrong place, release its name with `rangefeed consumer delete %s`", i, name))
		}
		if f.missed == nil {
			f.missed = map[uint32]int{}
		}
		wait(ctx, time.Duration(f.missed[i])*missPause, nil)
		f.missed[i]++
		return errNewSibling
	}
	clear(f.missed)
	return ctx.Err()
}

// siblingsFor returns what the cluster must know of the other partitions, if a name is to pass to p's new id.
func (r *runner) siblingsFor(p Progress) (siblings []client.SinkReport) {
	for i := range r.cfg.Keys.Partition.Of {
		if p.Formerly != "" && i != r.cfg.Keys.Partition.Index {
			siblings = append(siblings, questionOf(fmt.Sprintf("%s.%d", r.cfg.Name, i), r.family.found[i]))
		}
	}
	return siblings
}

// putOffDrop reports whether checkDrops will judge the drop of a table that has records, once all partitions have been read.
func (r *runner) putOffDrop(table string) bool {
	if r.needs.SharedSchema || r.cfg.Keys.Partition.Of == 1 {
		return false
	}
	if !slices.Contains(r.family.doubtfulDrops, table) {
		r.family.doubtfulDrops = append(r.family.doubtfulDrops, table)
	}
	return true
}

// checkDrops lets a table that has records go only if some partition has dropped it. That one found
// none, and cannot take it back, so no file would start the sink again if the others could not follow.
func (r *runner) checkDrops() error {
	dropped := slices.Clone(r.family.dropped)
	if own := r.stored.Load(); own != nil {
		dropped = append(dropped, own.Dropped...)
	}
	for _, theirs := range r.family.found {
		dropped = append(dropped, theirs.Dropped...)
	}
	if kept := except(r.family.doubtfulDrops, dropped); len(kept) > 0 {
		return Fatal(fmt.Errorf("the destination has the table %s, which this sink lacks and would leave stale; %s; otherwise put it back; %s", kept[0], olderFile, DropRemedy(kept[0])))
	}
	return nil
}
