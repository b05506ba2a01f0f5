package subscriber

import (
	"sync"

	"github.com/rangefeed/rangefeed/internal/capture/join"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sequence"
)

// One part in inboxShare of the join's memory may wait in its inbox.
const inboxShare = 8

// An inbox takes the join's input without waiting for its work. Hundreds of streams would otherwise queue for
// one lock while a batch is joined, and hold up the frontier with them. See journal/the-join.md.
type inbox struct {
	mu sync.Mutex
	input
	maxBytes int
}

type input struct {
	frames   []*join.Frame
	batches  []*sequence.Batch
	arrivals []change.Block
	bytes    int
}

// put has add append something of a size, and reports whether the inbox is then full.
func (in *inbox) put(bytes int, add func(*input)) (full bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	add(&in.input)
	in.bytes += bytes
	return in.bytes > in.maxBytes
}

// drainInto gives the core all that waits. Parts come first, so that their decisions find them.
func (in *inbox) drainInto(c *join.Core) error {
	in.mu.Lock()
	taken := in.input
	in.input = input{}
	in.mu.Unlock()
	for _, f := range taken.frames {
		c.Parts(f)
	}
	for _, b := range taken.batches {
		c.Batch(b)
	}
	return arrive(c, taken.arrivals)
}

// drainArrivalsInto leaves the rest, and still counts the arrivals' bytes until that is drained too.
func (in *inbox) drainArrivalsInto(c *join.Core) error {
	in.mu.Lock()
	taken := in.arrivals
	in.arrivals = nil
	in.mu.Unlock()
	return arrive(c, taken)
}

func arrive(c *join.Core, arrivals []change.Block) error {
	for _, changes := range arrivals {
		if err := c.Arrived(changes); err != nil {
			return err
		}
	}
	return nil
}

func (in *inbox) discard() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.input = input{}
}
