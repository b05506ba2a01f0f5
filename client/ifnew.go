package client

import "github.com/rangefeed/rangefeed/proto/pb"

// A Beginning is where a consumer begins if the cluster does not know its name. See [Options.IfNew].
type Beginning string

const (
	// BeginWithSnapshot first reads every live key, as Options.Snapshot does. A consumer that is
	// restarted before it has acknowledged the snapshot gets the rows again.
	BeginWithSnapshot Beginning = pb.IfNewSnapshot
	// BeginWithRolling is BeginWithSnapshot for large data, as Options.Rolling is.
	BeginWithRolling Beginning = pb.IfNewRolling
	// BeginNow leaves out all that has been committed so far. A restored cluster refuses it, since it may have lost the name.
	BeginNow Beginning = pb.IfNewNow
)

// BeginAfter begins with the changes strictly above ts.
func BeginAfter(ts Timestamp) Beginning { return Beginning(ts.String()) }
