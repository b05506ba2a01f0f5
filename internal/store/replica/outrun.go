package replica

import (
	"slices"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// countOutrun adds, by store, the voters of a led range that its log no longer reaches. Those are of no use until they have a snapshot.
// A leader that is new at this walk counts none, since it may not yet know how far they are.
func countOutrun(r *replica, byStore map[uint64]uint32) {
	l := r.leader
	if !l.load.walked {
		l.load.walked = true
		return
	}
	if r.shared >= r.log.Base { // That holds for a voter too that has never answered this leader.
		return
	}
	for _, id := range r.desc.Voters {
		if id != r.id && !slices.ContainsFunc(l.followers, func(f follower) bool { return f.id == id && f.match >= r.log.Base }) {
			byStore[pb.StoreOf(id)]++
		}
	}
}
