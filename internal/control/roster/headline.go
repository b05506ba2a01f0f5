package roster

import "github.com/rangefeed/rangefeed/proto/pb"

// A Headline differs between two rosters if the attending nodes should hear of the change at once.
// The counts that each move records do not change it, or every move would cost a message to every store.
type Headline struct {
	SetBack        string
	version, gone  uint64
	clusterVersion uint32
	founded        bool
}

// HeadlineOf returns a roster's.
func HeadlineOf(r *pb.RosterRecord) Headline {
	return Headline{SetBack: r.SetBack, version: r.Version, gone: r.Gone, clusterVersion: r.ClusterVersion, founded: r.FirstRange != nil}
}
