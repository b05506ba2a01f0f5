package timeline

import (
	"fmt"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A DivergedError says how a cluster knows that it does not hold everything up
// to a position.
type DivergedError struct{ Reason string }

func (e *DivergedError) Error() string { return e.Reason }

func setBack(format string, args ...any) error {
	return &DivergedError{"this cluster was restored to an earlier state: " + fmt.Sprintf(format, args...)}
}

func clock(ts timestamp.TS) string { return ts.Time().Format(time.RFC3339Nano) }

// A Cluster is what a position is judged against. Its fields must be read after the
// position was presented. Otherwise a timeline that has just begun would look foreign.
type Cluster struct {
	ID           uint64
	Timelines    Chain
	Lineage      Lineage
	Horizon, Now timestamp.TS
}

// CheckOrigin returns a *DivergedError unless p is from this cluster, or from a timeline that it has inherited from an ancestor.
func (c Cluster) CheckOrigin(p Position) error {
	switch {
	case p.Cluster == c.ID:
	case !c.Lineage.DescendsFrom(p.Cluster):
		return &DivergedError{fmt.Sprintf("the position is from cluster %d, and this is cluster %d", p.Cluster, c.ID)}
	case !c.Timelines.Has(p.Timeline) && !c.Timelines.mayHaveForgotten(p.TS), !c.Timelines.Continues(p.Timeline, p.Mark):
		return setBack("the position is from cluster %d, and lies after the backup that cluster %d was restored from", p.Cluster, c.ID)
	}
	return nil
}

// An UncheckedError refuses a position that the cluster may or may not hold.
type UncheckedError struct {
	Reason  string
	Horizon timestamp.TS
}

func (e *UncheckedError) Error() string { return e.Reason }

// Judge returns a *DivergedError if the cluster does not hold everything up to p, and a
// *timestamp.TooOldError or an *UncheckedError if it is too late to tell.
// If only the stores can tell, it returns the window that they must count again,
// for [Cluster.Confirm]. If it returns neither, p is accepted.
//
// It calls a position diverged only on proof that something was lost. That p lies beyond the
// end of its timeline is no proof: a capture node goes on naming the last timeline that it
// heard of, up to [Chain.Ceiling].
func (c Cluster) Judge(p Position) (*Window, error) {
	if err := c.CheckOrigin(p); err != nil {
		return nil, err
	}
	chain, loose := c.Timelines, p.inLooseEnd()
	i := chain.index(p.Timeline)
	forgotten := i < 0 && chain.mayHaveForgotten(p.TS)
	switch {
	case forgotten && p.TS < c.Horizon:
		return nil, &timestamp.TooOldError{TS: p.TS, Horizon: c.Horizon}
	case forgotten:
		return nil, &UncheckedError{fmt.Sprintf("the cluster has restarted more than %d times, and has forgotten the shortest runs between", MaxTimelines-1), c.Horizon}
	case i < 0:
		return nil, setBack("the position is from a timeline that its disks have no record of")
	case loose && (i == len(chain)-1 || uint64(p.TS) <= chain[i].Settled):
		return c.judgeFromCopy(p)
	case i == len(chain)-1:
		return nil, nil
	case loose:
		p.Mark = p.TS
	}
	switch settled, ended := timestamp.TS(chain[i].Settled), timestamp.TS(chain[i+1].Began); {
	case p.TS <= settled:
		return nil, nil
	case p.Settled > settled && c.acceptedCopySince(p.TS):
		return nil, &UncheckedError{"a store's copy has been accepted, and it may lack commits up to the position that only its original and the lost store had", c.Horizon}
	case p.Settled > settled || p.Mark > ended || p.TS > c.Now:
		// Control once recorded more than it has now.
		return nil, setBack("its disks are from about %s, and the position is from %s", clock(ended.Add(-time.Second)), clock(p.TS))
	case p.Keys == "":
		// It is the start of a feed that was given no history, and has had no row or checkpoint yet.
		return nil, nil
	case p.TS < c.Horizon:
		return nil, &timestamp.TooOldError{TS: p.TS, Horizon: c.Horizon}
	case c.Lineage.Excuses(p.TS):
		// The stores are known to lack changes, and no feed goes on from here until it has accepted that.
		return nil, nil
	case !loose && c.copyMayLackBelow(p): // A loose one was read from the stores again once its timeline had ended.
		return nil, &UncheckedError{"a store's copy has been accepted, and the position is from a feed that began too long after the last commits that the copy is sure to have", c.Horizon}
	case p.Newer.From <= settled:
		return &p.Newer, nil // The shorter one covers every change above settled.
	}
	return &p.Older, nil
}

func (c Cluster) acceptedCopySince(ts timestamp.TS) bool {
	return slices.ContainsFunc(c.Lineage.GetLosses(), func(loss *pb.Loss) bool { return loss.OfCopy && uint64(ts) < loss.Until })
}

// copyMayLackBelow reports whether a store's copy that was accepted after p may lack changes from before p's evidence begins.
// The copy's ranges had stopped before the timeline in which it was accepted began, so a position in that one is of other keys.
func (c Cluster) copyMayLackBelow(p Position) bool {
	return slices.ContainsFunc(c.Timelines.Starts(), func(start *pb.TimelineStart) bool {
		return start.Settled < uint64(p.Older.From) && uint64(p.TS) < start.Began && c.Timelines.After(p.Timeline) != start.Id &&
			slices.ContainsFunc(c.Lineage.GetLosses(), func(loss *pb.Loss) bool { return loss.OfCopy && loss.Id == LossID(start.Id) })
	})
}

// judgeFromCopy is for a position that was not settled where it was handed out, in a timeline that has gone on here.
// This cluster may hold more below it than its consumer was sent.
func (c Cluster) judgeFromCopy(p Position) (*Window, error) {
	switch {
	case p.Keys == "":
		return nil, nil
	case p.TS < c.Horizon:
		return nil, &timestamp.TooOldError{TS: p.TS, Horizon: c.Horizon}
	case p.Older.From > p.Settled:
		return nil, &DivergedError{"the position is from a restored copy of this cluster, which may have lacked changes below it"}
	}
	return &p.Older, nil
}

// Confirm compares a window that Judge returned with what the stores hold in it, below the
// horizon too. The cluster's fields must be read after the stores have counted.
func (c Cluster) Confirm(p Position, w Window, held change.Sum) error {
	switch {
	case held == w.Sum:
		return nil
	case p.TS < c.Horizon:
		return &timestamp.TooOldError{TS: p.TS, Horizon: c.Horizon}
	case w.From < c.Timelines.collectable(c.Horizon):
		return &UncheckedError{fmt.Sprintf("the changes since %s would show it, and some may have been collected", clock(w.From)), c.Horizon}
	}
	return setBack("from %s to %s the feed had %d changes with digest %016x, and the stores now hold %d with digest %016x",
		clock(w.From), clock(p.TS), w.Sum.Count, w.Sum.Digest, held.Count, held.Digest)
}
