package pb

import "github.com/rangefeed/rangefeed/internal/version"

// NewBuild describes this binary, as one that supports the given cluster versions.
func NewBuild(supports version.Range) *Build {
	return &Build{Release: version.Release(), OldestVersion: uint32(supports.Oldest), NewestVersion: uint32(supports.Newest)}
}

// Supports returns the cluster versions in which the binary can run.
func (b *Build) Supports() version.Range {
	return version.Range{Oldest: version.Cluster(b.GetOldestVersion()), Newest: version.Cluster(b.GetNewestVersion())}
}
