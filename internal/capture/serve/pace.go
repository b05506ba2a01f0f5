package serve

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/httpapi"
)

const (
	// mergesHeader marks a reader that merges the checkpoints for which it has no time. It is no parameter, since earlier nodes would refuse that.
	mergesHeader = "Rangefeed-Merges-Checkpoints"
	// namedInterval is the default for any other named consumer over HTTP. It may acknowledge each checkpoint, which is a durable write.
	namedInterval = 100 * time.Millisecond
)

func intervalOf(r *http.Request, p *httpapi.Params, named bool) time.Duration {
	text, given := p.String("interval")
	if !given && named && r.Header.Get(mergesHeader) == "" {
		return namedInterval
	}
	interval, err := time.ParseDuration(text)
	if given && err != nil {
		p.Fail("interval must be a duration with its unit, such as 200ms, not %q", text)
	}
	return interval
}

// quiet returns the least time before a checkpoint that covers no change.
func (f *feed) quiet() time.Duration {
	// A reader that merges shards can hand out a change only once every other shard's checkpoint has passed it.
	// A sink closes its periods by its checkpoints, and paces itself.
	if everyKey := f.req.Keys.Whole() && f.req.Partition.Of <= 1; everyKey || f.partial || f.req.sink {
		return 0
	}
	return min(change.QuietInterval, f.cfg.Heartbeat/pulsesPerHeartbeat)
}

// A paced cursor has fewer checkpoints. Its changes wait for nothing.
type paced struct {
	cursor.Cursor
	pacer change.Pacer
}

func (p *paced) Next(ctx context.Context) (cursor.Batch, error) {
	for {
		b, err := p.Cursor.Next(ctx)
		if err != nil && !errors.Is(err, ctx.Err()) {
			return b, err
		}
		if b.Checkpoint, b.Sum = p.pacer.Pass(time.Now(), b.Changes, b.Checkpoint, b.Sum); len(b.Changes) > 0 || b.Checkpoint != 0 {
			return b, nil
		}
		if ctx.Err() != nil {
			return b, ctx.Err()
		}
	}
}
