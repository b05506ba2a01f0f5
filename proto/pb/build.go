package pb

import (
	"fmt"

	"github.com/rangefeed/rangefeed/internal/version"
)

// NewBuild describes this binary, as one that supports the given cluster versions.
func NewBuild(supports version.Range) *Build {
	return &Build{Release: version.Release(), OldestVersion: uint32(supports.Oldest), NewestVersion: uint32(supports.Newest)}
}

// Supports returns the cluster versions in which the binary can run.
func (b *Build) Supports() version.Range {
	return version.Range{Oldest: version.Cluster(b.GetOldestVersion()), Newest: version.Cluster(b.GetNewestVersion())}
}

// CheckUpgrade returns an error unless the named node, which runs this binary, could go on in cluster version v.
func (b *Build) CheckUpgrade(node string, v version.Cluster) error {
	if b.Supports().Newest < v {
		return fmt.Errorf("%s does not support cluster version %d yet: restart it with the new release", node, v)
	}
	return nil
}
