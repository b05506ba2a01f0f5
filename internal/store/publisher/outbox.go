package publisher

import (
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	maxEventsPerFrame = 1024
	// eventBytes is about what an event costs, in the unit of changes.
	eventBytes = 256
	// With this many frames waiting, a watermark is worth another only now and then.
	maxFramesForWatermarks = 16
)

// An origin is where changes in an outbox came from. Each has an account of its
// own, so that none can push the others out or starve them.
type origin int

const (
	live origin = iota
	recalled
	scanned
	replaced // These are previous values.
	origins
)

// An outbox is the frames that wait for a subscriber. The last one is still open.
//
// A frame is read as changes, events, watermark. So adding to it can move a
// change ahead of an event or a watermark, or an event ahead of nothing but a
// later watermark. Neither makes a watermark say too much.
type outbox struct {
	frameBytes int
	closed     bool // Takes nothing more.
	frames     []*frame
	sequence   uint64
	lastBytes  int // The size of the last frame, as a guess at the next.

	bytes  [origins]int
	events int
	// unmarkedBytes have been added since the last watermark that is sure to be sent.
	unmarkedBytes int
}

type frame struct {
	pb.StreamFrame
	bytes [origins]int
}

// open returns the frame to add to.
func (o *outbox) open() *frame {
	if n := len(o.frames); n > 0 && len(o.frames[n-1].Changes) < o.frameBytes && len(o.frames[n-1].Events) < maxEventsPerFrame {
		return o.frames[n-1]
	}
	return o.begin()
}

func (o *outbox) begin() *frame {
	if o.closed {
		return &frame{}
	}
	if n := len(o.frames); n == 0 || o.frames[n-1].Watermark != nil {
		o.unmarkedBytes = 0
	}
	o.frames = append(o.frames, &frame{})
	return o.frames[len(o.frames)-1]
}

func (o *outbox) charge(f *frame, from origin, bytes int) {
	f.bytes[from] += bytes
	o.bytes[from] += bytes
	o.unmarkedBytes += bytes
}

func (o *outbox) change(c change.Change) {
	f := o.open()
	before := len(f.Changes)
	if f.Changes == nil {
		f.Changes = make([]byte, 0, min(o.lastBytes+o.lastBytes/4, o.frameBytes))
	}
	f.Changes = change.Block(f.Changes).Append(c)
	o.charge(f, live, len(f.Changes)-before)
}

// caughtUp takes over b.
func (o *outbox) caughtUp(b change.Block, from origin) {
	if len(b) == 0 {
		return
	}
	f := o.open()
	if len(f.Changes) == 0 {
		f.Changes = b
	} else {
		f.Changes = append(f.Changes, b...)
	}
	o.charge(f, from, len(b))
}

// previous takes over values, and says which are still to come.
func (o *outbox) previous(values change.Block, owed timestamp.TS) {
	f := o.open()
	if len(values) > 0 && f.bytes[replaced] >= o.frameBytes {
		f = o.begin()
	}
	o.charge(f, replaced, len(values))
	if earlier := f.Previous.GetValues(); len(earlier) > 0 {
		values = append(earlier, values...)
	}
	f.Previous = &pb.StreamPrevious{Values: values, Owed: uint64(owed)}
}

// event must not let a watermark be read after an event that it came before. So it
// ends the watermark's frame or, in a long queue, discards the watermark. But it
// leaves one in each frame's worth of the queue. Otherwise a steady flow of events,
// which is just what a long queue causes, would keep every watermark from the subscriber.
func (o *outbox) event(e *pb.StreamEvent) {
	f := o.open()
	if f.Watermark != nil && (len(o.frames) < maxFramesForWatermarks || o.unmarkedBytes >= o.frameBytes) {
		f = o.begin()
	}
	f.Watermark, f.Events = nil, append(f.Events, e)
	o.events++
	o.unmarkedBytes += eventBytes
}

// watermark replaces one that is still waiting, so an idle store's watermarks
// take no room however long nobody reads them.
func (o *outbox) watermark(w *pb.Watermark) {
	if len(o.frames) == 0 {
		o.begin().Watermark = w
		return
	}
	o.frames[len(o.frames)-1].Watermark = w
}

func (o *outbox) due() bool {
	if len(o.frames) != 1 {
		return len(o.frames) > 1
	}
	f := o.frames[0]
	return f.Watermark != nil || f.Previous != nil || len(f.Events) > 0 || len(f.Changes) > f.bytes[live] || len(f.Changes) >= o.frameBytes
}

func (o *outbox) next() *pb.StreamFrame {
	f := &frame{}
	if len(o.frames) > 0 {
		f, o.frames[0] = o.frames[0], nil
		o.frames = o.frames[1:]
	}
	o.lastBytes = f.bytes[live]
	for from, bytes := range f.bytes {
		o.bytes[from] -= bytes
	}
	o.events -= len(f.Events)
	o.sequence++
	f.Sequence = o.sequence
	return &f.StreamFrame
}
