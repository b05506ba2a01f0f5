package engine

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// maxGarbageRatio is the share of the values that are kept apart which may be garbage before Pebble rewrites their files.
	maxGarbageRatio = 0.2

	// futileRewritePause follows a rewrite that has freed nothing. Once an ingestion has cut a table, Pebble only
	// estimates which of its values are live. With no pause it would rewrite a file that has no garbage without end.
	futileRewritePause = time.Minute
)

func (e *Pebble) rewriteEnded(info pebble.BlobFileRewriteInfo) {
	if info.Err == nil && info.Output.ValueSize >= info.Input.ValueSize {
		e.futileAt.Store(new(time.Now()))
	}
}

// garbageRatio returns the share of garbage that is allowed now.
func (e *Pebble) garbageRatio() float64 {
	if at := e.futileAt.Load(); at != nil && time.Since(*at) < futileRewritePause {
		return 1
	}
	return maxGarbageRatio
}
