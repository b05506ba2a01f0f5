package control

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/control/live"
	"github.com/rangefeed/rangefeed/internal/control/roster"
	"github.com/rangefeed/rangefeed/internal/version"
)

var errVersionUnsynced = errors.New("this control node is not serving: it has yet to sync the new cluster version")

// clusterVersion returns the active version, as far as this node has applied the records.
func (s *server) clusterVersion() version.Cluster {
	return roster.ClusterVersion(s.roster.Local(), s.node.Version.Supports())
}

// syncVersion brings the node's directory to the recorded version.
func (s *server) syncVersion() error {
	if s.roster.Local().ClusterVersion == 0 {
		return nil // Until the peers have admitted the node, its directory stays as it was.
	}
	return s.node.Version.Raise(s.clusterVersion())
}

// followVersion keeps the node's directory at the recorded version, until ctx ends.
// It returns an error if the disk fails, or if this binary does not support that version.
func (s *server) followVersion(ctx context.Context) error {
	for {
		news := s.nextNews()
		if err := s.syncVersion(); err != nil {
			return err
		}
		select {
		case <-news:
		case <-ctx.Done():
			return nil
		}
	}
}

// describeVersions adds the cluster's version and the nodes' binaries to a status that lists the stores.
func (s *server) describeVersions(status *adminapi.Status, captures []live.Capture) {
	status.ClusterVersion = uint32(s.clusterVersion())
	builds := s.quorum.Builds()
	for _, store := range status.Stores {
		if info := roster.Find(s.roster.Local(), store.ID); info.Reachable() {
			builds[store.Address] = info.Build
		}
	}
	for _, c := range captures {
		builds[c.Info.Address] = c.Build
	}
	for _, address := range slices.Sorted(maps.Keys(builds)) {
		b := builds[address]
		i := slices.IndexFunc(status.Builds, func(shown adminapi.Build) bool {
			return shown.Release == b.GetRelease() && shown.NewestVersion == b.GetNewestVersion()
		})
		if i < 0 {
			i = len(status.Builds)
			status.Builds = append(status.Builds, adminapi.Build{Release: b.GetRelease(), OldestVersion: b.GetOldestVersion(), NewestVersion: b.GetNewestVersion()})
		}
		status.Builds[i].Nodes = append(status.Builds[i].Nodes, address)
	}
}
