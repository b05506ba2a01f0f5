package change

import (
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// QuietInterval is the least time before a checkpoint that covers no change, in a feed of some keys.
	QuietInterval = 200 * time.Millisecond
	// MaxInterval is the most that a feed may ask for. Readers leave a node that has been silent for twice as long.
	MaxInterval = time.Second
)

// A Pacer thins out a feed's checkpoints. The sum of one that it holds back goes into the next.
type Pacer struct {
	// Interval is the least time between two checkpoints, and Quiet that before one which covers no change.
	Interval, Quiet time.Duration
	// The checkpoint at Until is never held back.
	Until timestamp.TS
	// ByKey says that a checkpoint may follow changes above it.
	ByKey bool

	passedAt time.Time
	held     timestamp.TS // 0 unless it may still be handed out.
	sum      Sum
}

// Pass takes the feed's next batch, whose checkpoint is 0 if it has none. It returns the checkpoint that is to end the batch, or 0.
// For a feed that has nothing to say, call it with an empty batch: it then returns the last one that it held back, once that is due.
func (p *Pacer) Pass(now time.Time, changes Block, checkpoint timestamp.TS, sum Sum) (timestamp.TS, Sum) {
	if checkpoint != 0 {
		p.held, p.sum = checkpoint, p.sum.Plus(sum)
	} else if len(changes) > 0 && !p.ByKey {
		p.held = 0
	}
	wait := p.Interval
	if p.sum.Count == 0 {
		wait = max(wait, p.Quiet)
	}
	if p.held == 0 || p.held != p.Until && now.Sub(p.passedAt) < wait {
		return 0, Sum{}
	}
	checkpoint, sum = p.held, p.sum
	p.passedAt, p.held, p.sum = now, 0, Sum{}
	return checkpoint, sum
}
