package join

import (
	"container/list"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// partLife is how long a part waits for its decision. One that is stamped later still is left to the frontier.
	// The oracle waits five seconds for a transaction's last vote, and the first vote may itself be seconds late.
	partLife = 15 * time.Second
	// frameBytes is about what a frame takes beside its parts.
	frameBytes = 200
	// decided marks the end of a part that has been taken.
	decided uint32 = 1 << 31
)

// A Frame is the parts with consecutive serials from one start of one store.
type Frame struct {
	source source
	first  uint64
	// ends has the offset in changes at which each part ends. Most parts have none in a node's shard.
	ends    []uint32
	changes change.Block

	undecided int
	heardAt   timestamp.TS
	queue     *queue
	place     *list.Element
}

// A source is one start of a store.
type source struct{ store, incarnation uint64 }

var errMalformed = errors.New("malformed frame of parts")

// ReadFrame checks what a store has sent, and takes over its memory. It needs no Core, and so no lock.
func ReadFrame(store uint64, m *pb.PartsFrame) (*Frame, error) {
	f := &Frame{source: source{store, m.GetIncarnation()}, first: m.GetFirst(), ends: m.GetSizes(), changes: m.GetChanges(), undecided: len(m.GetSizes())}
	end := 0
	for i, size := range f.ends {
		if int(size) > len(f.changes)-end || f.changes[end:end+int(size)].Check() != nil {
			return nil, errMalformed
		}
		end += int(size)
		f.ends[i] = uint32(end)
	}
	if end != len(f.changes) || uint64(end) >= uint64(decided) || f.next() <= f.first {
		return nil, errMalformed
	}
	return f, nil
}

func (f *Frame) next() uint64 { return f.first + uint64(len(f.ends)) }

// Bytes returns about how much memory the frame holds.
func (f *Frame) Bytes() int { return frameBytes + cap(f.changes) + 4*cap(f.ends) }

// part returns the changes of the part with an index.
func (f *Frame) part(i int) change.Block {
	start := uint32(0)
	if i > 0 {
		start = f.ends[i-1] &^ decided
	}
	return f.changes[start : f.ends[i]&^decided]
}

// thin gives up the changes of the parts that are decided.
func (f *Frame) thin() {
	var kept change.Block
	ends := make([]uint32, len(f.ends))
	for i, end := range f.ends {
		if end&decided == 0 {
			kept = append(kept, f.part(i)...)
		}
		ends[i] = uint32(len(kept)) | end&decided
	}
	f.ends, f.changes = ends, kept
}

// A queue has frames in the order in which they came.
type queue struct {
	frames list.List
	bytes  int
}

func (q *queue) push(f *Frame) {
	f.queue, f.place, q.bytes = q, q.frames.PushBack(f), q.bytes+f.Bytes()
}

func (q *queue) remove(f *Frame) {
	q.frames.Remove(f.place)
	q.bytes -= f.Bytes()
}

func (q *queue) oldest() *Frame { return q.frames.Front().Value.(*Frame) }

// parts holds the frames that have a part without a decision. Serials are dense, so it needs no entry for each part.
type parts struct {
	sources map[source]*[]slot // Each in order of serial.
	// The thinned frames are older than the whole ones.
	whole, thinned *queue
	// shed has, for each store, the last part that was given up for want of memory.
	shed map[uint64]sequence.Serial
}

// A slot repeats its frame's end, so that a search touches no other frame.
type slot struct {
	next  uint64
	frame *Frame
}

// search returns the index of the first slot that ends after a serial. It runs for each part of the whole cluster.
func search(slots []slot, serial uint64) int {
	// Most are in the last few frames, which follow many that are kept for a dropped part.
	const recent = 8
	if from := len(slots) - recent; from > 0 && slots[from].next <= serial {
		return from + search(slots[from:], serial)
	}
	return sort.Search(len(slots), func(i int) bool { return slots[i].next > serial })
}

func newParts() parts {
	return parts{sources: map[source]*[]slot{}, whole: new(queue), thinned: new(queue), shed: map[uint64]sequence.Serial{}}
}

// add leaves out a frame that does not follow its source's last, as from a stream that has been replaced.
func (p *parts) add(f *Frame, now timestamp.TS) {
	frames := p.sources[f.source]
	if frames == nil {
		frames = new([]slot)
		p.sources[f.source] = frames
	} else if f.first < (*frames)[len(*frames)-1].next {
		return
	}
	*frames, f.heardAt = append(*frames, slot{f.next(), f}), now
	p.whole.push(f)
}

func (p *parts) bytes() int { return p.whole.bytes + p.thinned.bytes }

// find returns the frame of a part that has no decision yet.
func (p *parts) find(o sequence.Serial) *Frame {
	frames := p.sources[source{o.Store, o.Incarnation}]
	if frames == nil {
		return nil
	}
	if i := search(*frames, o.Number); i < len(*frames) {
		if f := (*frames)[i].frame; f.first <= o.Number && f.ends[o.Number-f.first]&decided == 0 {
			return f
		}
	}
	return nil
}

func (p *parts) has(o sequence.Serial) bool { return p.find(o) != nil }

// take returns the shard's changes in a part, which has been decided.
func (p *parts) take(o sequence.Serial) (changes change.Block, found bool) {
	f := p.find(o)
	if f == nil {
		return nil, false
	}
	i := int(o.Number - f.first)
	f.ends[i] |= decided
	if f.undecided--; f.undecided == 0 {
		p.drop(f)
	}
	return f.part(i), true
}

func (p *parts) drop(f *Frame) {
	frames := p.sources[f.source]
	i := search(*frames, f.first)
	if *frames = slices.Delete(*frames, i, i+1); len(*frames) == 0 {
		delete(p.sources, f.source)
	}
	f.queue.remove(f)
}

// keepWithin frees memory. Under stress nearly every frame has one slow part, and to lose one that is stamped after all
// stops the join. So the older frames first give up what they no longer need.
func (p *parts) keepWithin(maxBytes int) {
	for p.bytes() > maxBytes {
		if p.thinned.bytes <= maxBytes/2 {
			f := p.whole.oldest()
			p.whole.remove(f)
			f.thin()
			p.thinned.push(f)
			continue
		}
		f := p.thinned.oldest()
		p.shed[f.source.store] = sequence.Serial{Store: f.source.store, Incarnation: f.source.incarnation, Number: f.next() - 1}
		p.drop(f)
	}
}

func (p *parts) wasShed(o sequence.Serial) bool {
	last, found := p.shed[o.Store]
	return found && last.Incarnation == o.Incarnation && o.Number <= last.Number
}

func (p *parts) expire(now timestamp.TS) {
	for _, q := range []*queue{p.thinned, p.whole} {
		for q.frames.Len() > 0 && q.oldest().heardAt.Add(partLife) < now {
			p.drop(q.oldest())
		}
	}
}
