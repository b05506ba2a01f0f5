package client

import "github.com/rangefeed/rangefeed/proto/pb"

// A Beginning is where a consumer begins if the cluster does not know its name. See [Options.IfNew].
// After a restore or a rebuild of control, only a timestamp serves for a name that may have been lost.
type Beginning string

const (
	// BeginWithSnapshot first reads every live key, as Options.Snapshot does. A consumer that is
	// restarted before it has acknowledged the snapshot gets the rows again.
	BeginWithSnapshot Beginning = pb.IfNewSnapshot
	// BeginWithRolling is BeginWithSnapshot for large data, as Options.Rolling is.
	BeginWithRolling Beginning = pb.IfNewRolling
	// BeginNow leaves out all that has been committed so far.
	BeginNow Beginning = pb.IfNewNow
)

// BeginAfter begins with the changes strictly above ts.
func BeginAfter(ts Timestamp) Beginning { return Beginning(ts.String()) }
