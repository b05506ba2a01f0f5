package timeline

import (
	"fmt"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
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
	Horizon, Now timestamp.TS
}

// CheckCluster returns a *DivergedError unless p is from the cluster with that id.
func (p Position) CheckCluster(id uint64) error {
	if p.Cluster == id {
		return nil
	}
	return &DivergedError{fmt.Sprintf("the position is from cluster %d, and this is cluster %d", p.Cluster, id)}
}

// Judge returns a *DivergedError if the cluster does not hold everything up to p.
// If only the stores can tell, it returns the window that they must count again,
// for [Position.Confirm]. If it returns neither, p is accepted.
//
// It refuses a position only on proof that something was lost. That p lies beyond the
// end of its timeline is no proof: a capture node that cannot reach control goes on
// naming the last timeline that it heard of.
func (c Cluster) Judge(p Position) (*Window, error) {
	if err := p.CheckCluster(c.ID); err != nil {
		return nil, err
	}
	chain := c.Timelines
	var settled, ended timestamp.TS
	switch i := chain.index(p.Timeline); {
	case i < 0 && len(chain) == MaxTimelines && uint64(p.TS) <= chain[0].Began:
		// The timeline has been dropped from the chain, so only the evidence is left to check.
		settled, ended = p.Settled, timestamp.TS(chain[0].Began)
	case i < 0:
		return nil, setBack("the position is from a timeline that its disks have no record of")
	case i == len(chain)-1:
		return nil, nil
	default:
		settled, ended = timestamp.TS(chain[i].Settled), timestamp.TS(chain[i+1].Began)
	}
	if p.TS <= settled {
		return nil, nil
	}
	if p.Settled > settled || p.Mark > ended || p.TS > c.Now {
		// Control once recorded more than it has now.
		return nil, setBack("its disks are from about %s, and the position is from %s", clock(ended.Add(-time.Second)), clock(p.TS))
	}
	return p.windowToCheck(settled, c.Horizon), nil
}

// windowToCheck returns the shorter of p's windows if that covers every change above
// settled, and otherwise the longer. The stores cannot count a window that begins below
// the horizon. If both do, or if p has no evidence, it returns nil.
func (p Position) windowToCheck(settled, horizon timestamp.TS) *Window {
	switch {
	case p.Keys == "" || p.Newer.From < horizon:
		return nil
	case p.Newer.From <= settled || p.Older.From < horizon:
		return &p.Newer
	default:
		return &p.Older
	}
}

// Confirm compares a window that Judge returned with what the stores hold in it.
func (p Position) Confirm(w Window, held change.Sum) error {
	if held == w.Sum {
		return nil
	}
	return setBack("from %s to %s the feed had %d changes with digest %016x, and the stores now hold %d with digest %016x",
		clock(w.From), clock(p.TS), w.Sum.Count, w.Sum.Digest, held.Count, held.Digest)
}
