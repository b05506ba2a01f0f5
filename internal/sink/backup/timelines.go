package backup

import (
	"context"
	"time"

	"github.com/rangefeed/rangefeed/internal/archive"
)

// timelinesWait bounds the wait for a cluster that may be gone, while the sink holds its last changes.
const timelinesWait = 10 * time.Second

// noteTimelines adds the cluster's restarts to the first segment in a timeline. A restored cluster judges the positions from before them by that.
func (w *writer) noteTimelines(ctx context.Context, timeline uint64, segment *archive.Segment) {
	if timeline == w.timeline {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timelinesWait)
	defer cancel()
	var err error
	if segment.Timelines, err = w.feed.TimelinesUpTo(ctx, timeline); err != nil {
		w.log.Warn("the log goes on without the times of the cluster's restarts, so a restore may refuse positions from before the last", "because", err)
	}
}
