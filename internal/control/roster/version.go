package roster

import (
	"fmt"

	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// ClusterVersion returns the active version, under control nodes that support the given ones.
// A cluster that was stopped in an older version than they support goes on in their oldest.
func ClusterVersion(r *pb.RosterRecord, control version.Range) version.Cluster {
	return max(version.Cluster(r.ClusterVersion), control.Oldest)
}

// VersionAtJoin returns the version to record when a store joins, or an error if the
// store does not support it. The first store of a new cluster gives it control's newest.
func VersionAtJoin(r *pb.RosterRecord, control, store version.Range) (version.Cluster, error) {
	v := ClusterVersion(r, control)
	if LastID(r) == 0 {
		v = control.Newest
	}
	return v, store.Admit("this store", v)
}

// RaiseVersion makes v the active version, if every store that may return last joined with a binary that supports it.
func RaiseVersion(r *pb.RosterRecord, v version.Cluster) error {
	if uint32(v) < r.ClusterVersion {
		return fmt.Errorf("the cluster already has version %d, and only a restore can take it back", r.ClusterVersion)
	}
	if err := CheckBuilds(r, v); err != nil {
		return err
	}
	r.ClusterVersion = uint32(v)
	return nil
}

// CheckBuilds returns an error unless every store that may return last joined with a binary that supports v.
func CheckBuilds(r *pb.RosterRecord, v version.Cluster) error {
	for _, e := range r.Stores {
		if err := e.Info.Build.CheckUpgrade(fmt.Sprintf("store %d at %s", e.Info.Id, e.Info.Address), v); err != nil && !e.Info.Lost {
			return fmt.Errorf("%w, or if it will not return, run `rangefeed store remove %d` once its replicas have been replaced", err, e.Info.Id)
		}
	}
	return nil
}

// buildBytes returns the most that a build adds to a store's entry. Each join calls it for every store, for which proto.Size is too slow.
func buildBytes(b *pb.Build) int {
	const besidesRelease = 18
	if b == nil {
		return 0
	}
	return len(b.Release) + besidesRelease
}
