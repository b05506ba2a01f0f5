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

// ReplaceDigests returns a checkpoint's history with each of its digests replaced, always in the same order. A consumer can
// thus encrypt them, if those who read its stored position must not be able to confirm a guess at a recent value.
// It must put them back before it resumes. Anything that has no digests is returned as it is.
func ReplaceDigests(history string, replace func(digest uint64) uint64) string {
	p, err := timeline.Parse(history)
	if err != nil || p.Keys == "" {
		return history
	}
	p.Older.Sum.Digest, p.Newer.Sum.Digest = replace(p.Older.Sum.Digest), replace(p.Newer.Sum.Digest)
	return p.String()
}
