package client

import (
	"fmt"

	"github.com/rangefeed/rangefeed/internal/timeline"
)

// TimelineOf names the run of the cluster in which a checkpoint lies, given its history, or returns "" if that
// is none. A restore always begins a new timeline, so no position is lost while fresh ones name the same.
func TimelineOf(history string) string {
	p, err := timeline.Parse(history)
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%x.%x", p.Cluster, p.Timeline)
}
