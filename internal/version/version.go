// Package version says which formats the nodes of a cluster use, on the network and on disk.
//
// One number, the cluster version, stands for all of those formats. Control keeps the active version.
// A binary supports the newest versions of the two releases before it too, so the nodes of those releases can
// work together. Consumers and writers take no part in this: their protocols only gain fields.
//
// # Invariants
//
//   - A node has synced a version to its directory before it writes or accepts anything of that version.
//   - A directory's version never falls, and a binary refuses a directory that is newer than it supports.
//   - A binary opens the directories of every older version. If it does not support that, the cluster must have been
//     stopped, and goes on in the oldest version that the binary does support.
//   - A call or a connection uses, in both directions, the version that its caller had when it began.
//
// # Changing a format
//
// If Latest has been released, add a constant after it and make that Latest. Write or send the new form only
// if State.Active is at least that constant. Readers tell the forms apart by their bytes, and never
// consult the version, so that all replicas apply an entry alike. Give each new field a row in protocol_test.go.
package version

import (
	"fmt"
	"runtime/debug"
	"sync"
)

// Cluster is a cluster version.
type Cluster uint32

const (
	// None is the version of a directory that is empty, or was last used before there were cluster versions.
	None Cluster = iota
	// First is the first cluster version.
	First
	// Sequenced adds sequenced commits: their locks, signatures and entries, and the stores' sessions with the oracle.
	Sequenced
	// Recorded adds records of facts that earlier versions infer, such as what a cluster has lost or taken over from another.
	Recorded
	// Fourth adds the records that control keeps for a sink, such as its discards.
	Fourth
	// Fifth adds further facts to those records and to others, such as which ledger an order belongs to.
	Fifth

	// Latest is the newest version that this binary supports.
	Latest = Fifth
)

// A Range is the versions from Oldest to Newest, inclusive.
type Range struct {
	Oldest Cluster `json:"oldest"`
	Newest Cluster `json:"newest"`
}

// Supported returns the versions in which this binary can run.
func Supported() Range {
	if poseAs == "previous" {
		return Range{Recorded, Recorded}
	}
	return Range{Recorded, Latest}
}

// poseAs is set by the linker, only for tests of upgrades. They need a build that stands for the oldest release that can run beside this one.
var poseAs string

// Has reports whether v is in the range.
func (r Range) Has(v Cluster) bool { return r.Oldest <= v && v <= r.Newest }

func (r Range) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprintf("cluster version %d", r.Newest)
	}
	return fmt.Sprintf("cluster versions %d to %d", r.Oldest, r.Newest)
}

// Release names this binary as Go recorded it: by its tag, or else by its commit.
// It is "(devel)" for a build without version control information.
func Release() string { return release() }

var release = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
})
