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

// A Cluster is what a position is judged against. None of it may be older than
// the position, or a timeline that has just begun would look like a foreign one.
type Cluster struct {
	ID           uint64
	Timelines    Chain
	Horizon, Now timestamp.TS
}

// Judge returns a *DivergedError if the cluster does not hold everything up to p.
// If only the stores can tell, it returns the window that they must count again,
// for [Position.Confirm]. If it returns neither, p is good.
func (c Cluster) Judge(p Position) (*Window, error) {
	chain := c.Timelines
	var settled, ended timestamp.TS
	switch i := chain.index(p.Timeline); {
	case p.Cluster != c.ID:
		return nil, &DivergedError{fmt.Sprintf("the position is from cluster %d, and this is cluster %d", p.Cluster, c.ID)}
	case i < 0 && len(chain) == MaxTimelines && uint64(p.TS) <= chain[0].Began:
		settled, ended = p.Settled, timestamp.TS(chain[0].Began)
	case i < 0:
		return nil, setBack("the position is from a run of it that its disks know nothing of")
	case i == len(chain)-1:
		return nil, nil
	default:
		settled, ended = timestamp.TS(chain[i].Settled), timestamp.TS(chain[i+1].Began)
	}
	switch {
	case p.TS <= settled:
		return nil, nil
	case p.Settled > settled, p.TS > c.Now:
		return nil, setBack("its disks are from about %s, and the position is from %s", clock(ended.Add(-time.Second)), clock(p.TS))
	case p.Keys == "":
	case p.Older.From >= c.Horizon && p.Newer.From > settled:
		return &p.Older, nil
	case p.Newer.From >= c.Horizon && (p.Newer.From <= settled || p.TS <= ended):
		return &p.Newer, nil // It is all that is in doubt, or all that has not been collected.
	}
	// With no evidence to check, the oracle's bound decides, which runs a second
	// ahead. It is not used otherwise, because a capture node may go on naming a
	// timeline for a moment after its end, until it hears of the next.
	if p.TS > ended {
		return nil, setBack("it had handed out no timestamp after %s, and the position is from %s", clock(ended), clock(p.TS))
	}
	return nil, nil
}

// Confirm compares a window that Judge returned with what the stores hold in it.
func (p Position) Confirm(w Window, held change.Sum) error {
	if held == w.Sum {
		return nil
	}
	return setBack("from %s to %s the feed had %d changes with digest %016x, and the stores now hold %d with digest %016x",
		clock(w.From), clock(p.TS), w.Sum.Count, w.Sum.Digest, held.Count, held.Digest)
}
