package publisher

import (
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	maxEventsPerFrame = 1024
	// With this many frames waiting, a watermark is not worth another.
	maxFramesForWatermarks = 16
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

	liveBytes, scannedBytes, events int
}

type frame struct {
	pb.StreamFrame
	scannedBytes int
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
	o.frames = append(o.frames, &frame{})
	return o.frames[len(o.frames)-1]
}

func (o *outbox) change(c change.Change) {
	f := o.open()
	before := len(f.Changes)
	if f.Changes == nil {
		f.Changes = make([]byte, 0, min(o.lastBytes+o.lastBytes/4, o.frameBytes))
	}
	f.Changes = change.Block(f.Changes).Append(c)
	o.liveBytes += len(f.Changes) - before
}

// scanned takes over b. It has an account of its own, so that a catch-up cannot
// push live ranges out, nor they starve it.
func (o *outbox) scanned(b change.Block) {
	if len(b) == 0 {
		return
	}
	f := o.open()
	if len(f.Changes) == 0 {
		f.Changes = b
	} else {
		f.Changes = append(f.Changes, b...)
	}
	f.scannedBytes += len(b)
	o.scannedBytes += len(b)
}

func (o *outbox) event(e *pb.StreamEvent) {
	f := o.open()
	if f.Watermark != nil && len(o.frames) < maxFramesForWatermarks {
		f = o.begin()
	}
	// A watermark must not be read after an event that it came before.
	f.Watermark, f.Events = nil, append(f.Events, e)
	o.events++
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
	return f.Watermark != nil || len(f.Events) > 0 || f.scannedBytes > 0 || len(f.Changes) >= o.frameBytes
}

func (o *outbox) next() *pb.StreamFrame {
	f := &frame{}
	if len(o.frames) > 0 {
		f, o.frames[0] = o.frames[0], nil
		o.frames = o.frames[1:]
	}
	o.lastBytes = len(f.Changes) - f.scannedBytes
	o.liveBytes -= o.lastBytes
	o.scannedBytes -= f.scannedBytes
	o.events -= len(f.Events)
	o.sequence++
	f.Sequence = o.sequence
	return &f.StreamFrame
}
