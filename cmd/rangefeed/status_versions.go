package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"
)

// shownNodesPerBuild is how many of the nodes that run one binary status names without --all.
const shownNodesPerBuild = 3

// writeVersions shows the cluster version, and which nodes run which release if they differ.
func (v statusView) writeVersions(w io.Writer) {
	v.writeBuilds(w)
	if newest, pending := v.Upgrade(); newest > v.ClusterVersion && len(pending) == 0 {
		fmt.Fprintf(w, "\tall support version %d: run `rangefeed upgrade finalize` once you no longer need a way back\n", newest)
	}
}

func (v statusView) writeBuilds(w io.Writer) {
	switch len(v.Builds) {
	case 0: // The cluster is from before cluster versions.
		return
	case 1:
		fmt.Fprintf(w, "version\t%d, and every node runs %s\n", v.ClusterVersion, v.Builds[0].Release)
		return
	}
	fmt.Fprintf(w, "version\t%d, and the nodes run %d releases\n", v.ClusterVersion, len(v.Builds))
	for _, b := range v.Builds {
		nodes := strings.Join(b.Nodes, ", ")
		if more := len(b.Nodes) - shownNodesPerBuild; more > 0 && !v.all {
			nodes = fmt.Sprintf("%s and %d more", strings.Join(b.Nodes[:shownNodesPerBuild], ", "), more)
		}
		fmt.Fprintf(w, "\t%s, which supports up to version %d: %s\n", cmp.Or(b.Release, "an earlier release"), b.NewestVersion, nodes)
	}
}
