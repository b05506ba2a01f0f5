package engine

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// maxGarbageRatio is the share of the values that are kept apart which may be garbage before Pebble rewrites their files.
	maxGarbageRatio = 0.2
	// With less room, less may be. A full store takes no values, so it has the time to rewrite much for a little.
	shortGarbageRatio, fullGarbageRatio = 0.03, 0.001

	// futileRewritePause follows a rewrite that has freed nothing. Once an ingestion has cut a table, Pebble only
	// estimates which of its values are live. With no pause it would rewrite a file that has no garbage without end.
	futileRewritePause = time.Minute
)

func (e *Pebble) rewriteEnded(info pebble.BlobFileRewriteInfo) {
	// One that began before the last cut table was rewritten says nothing of the next.
	if info.Err == nil && info.Output.ValueSize >= info.Input.ValueSize && !within(&e.uncutAt, info.TotalDuration) {
		e.futileAt.Store(new(time.Now()))
	}
}

// garbageRatio returns the share of garbage that is allowed now.
func (e *Pebble) garbageRatio() float64 {
	switch free, reserve := e.space(); {
	case within(&e.futileAt, futileRewritePause):
		return 1
	case free < reserve || e.Cramped():
		return fullGarbageRatio
	case free < 2*reserve:
		return shortGarbageRatio
	}
	return maxGarbageRatio
}

// rewriteIfStricter returns the present ratio. Pebble looks at that only after a flush or a compaction, and a full store may have neither.
func (e *Pebble) rewriteIfStricter(last float64) float64 {
	ratio := e.garbageRatio()
	if ratio < last {
		_, err := e.db.AsyncFlush()
		e.must(err)
	}
	return ratio
}
