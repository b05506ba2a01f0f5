package cursor

import (
	"fmt"
	"slices"

	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// From minSharers cursors of the same keys on, the router copies their changes out of the log, once for all of them.
	minSharers = 4
	// A chunk ends with the frame that brings it to chunkRefs, or to a batch of copies.
	chunkRefs = log.MaxRefs / 4
	// A stream keeps log.MaxRefs for each of up to maxCountedSharers of its cursors, and half a batch of copies for each of them all.
	maxCountedSharers = 32
)

// A stream is what the router has found for the cursors of one filter, and not all of them have taken.
type stream struct {
	key     string
	filter  log.Filter
	slots   *Slots // Those of any of its cursors, which all divide the keys alike.
	inboxes []*inbox
	chunks  []*chunk // Oldest first. Only the last may grow.
	dropped int      // How many there were before those.
	// These say that it is on the router's lists of those names.
	grown, woken bool
}

// A chunk has the changes of some whole frames. What has been added to its slices is never overwritten, so cursors read them with no lock.
type chunk struct {
	log.Picked // Next and Through are set once it has ended.
	copies
	copying bool
}

// copies are the changes that some refs name, and each one's slot if the cursors are a group's. They may be left out.
type copies struct {
	changes change.Block
	slots   []uint8
}

// A place is how far a cursor has taken its stream.
type place struct{ chunk, refs, bytes int }

// streamKey is the same for the requests that can share a stream.
func streamKey(req Request) string {
	key := fmt.Sprint(req.Partition)
	for _, sp := range req.Keys.Spans() {
		key += fmt.Sprintf(" %q %q", sp.Start, sp.End)
	}
	if req.Slots != nil {
		key += req.Slots.rule()
	}
	return key
}

func (s *stream) last() *chunk { return s.chunks[len(s.chunks)-1] }

func (s *stream) end() place {
	return place{s.dropped + len(s.chunks) - 1, len(s.last().Refs), len(s.last().changes)}
}

func (s *stream) add(record change.Record, ref log.Ref, batchBytes int) {
	c := s.last()
	if len(c.Refs) == 0 {
		c.copying = len(s.inboxes) >= minSharers
	}
	if c.Refs = append(c.Refs, ref); record.Size() > batchBytes { // Each cursor reads it from the log when it can send it.
		c.copies, c.copying = copies{}, false
	}
	if !c.copying {
		return
	}
	if c.changes = c.changes.AppendRecord(record); s.slots != nil {
		c.slots = append(c.slots, uint8(s.slots.Part.SlotOf(record.Key())))
	}
}

// endFrame may begin a new chunk. It then returns the inboxes that have fallen too far behind, which must be ended.
func (s *stream) endFrame(next log.Offset, through change.Position, batchBytes int) (behind []*inbox) {
	full := s.last()
	if len(full.Refs) < chunkRefs && len(full.changes) < batchBytes {
		return nil
	}
	full.Next, full.Through = next, through
	s.chunks = append(s.chunks, &chunk{})
	if full.copying {
		s.last().Refs, s.last().changes = make([]log.Ref, 0, len(full.Refs)*5/4), make(change.Block, 0, len(full.changes)*5/4)
	}
	needed := s.end().chunk
	for _, in := range s.inboxes {
		needed = min(needed, in.taken.chunk)
	}
	refs, bytes := min(len(s.inboxes), maxCountedSharers)*log.MaxRefs, len(s.inboxes)*batchBytes/2
	for i, c := range slices.Backward(s.chunks[:len(s.chunks)-1]) {
		if bytes < 0 {
			c.copies = copies{}
		}
		if refs < 0 {
			needed = max(needed, s.dropped+i+1)
			break
		}
		refs, bytes = refs-len(c.Refs), bytes-cap(c.changes)
	}
	s.chunks, s.dropped = slices.Delete(s.chunks, 0, needed-s.dropped), needed
	for _, in := range s.inboxes {
		if in.taken.chunk < needed {
			behind = append(behind, in)
		}
	}
	return behind
}

// take returns the rest of the chunk at a place, and moves that on. Unless more is set, the caller must say where the stretch ends.
func (s *stream) take(at *place) (p log.Picked, of copies, more bool) {
	c := s.chunks[at.chunk-s.dropped]
	p = c.Picked
	if p.Refs = slices.Clip(p.Refs[at.refs:]); len(c.changes) > 0 {
		of = copies{c.changes[at.bytes:], c.slots[min(at.refs, len(c.slots)):]}
	}
	if more = c != s.last(); more {
		*at = place{chunk: at.chunk + 1}
	} else {
		*at = s.end()
	}
	return p, of, more
}

// skip passes the changes of some first refs.
func (c *copies) skip(refs []log.Ref) {
	if len(c.changes) == 0 {
		return
	}
	for _, ref := range refs {
		c.changes = c.changes[ref.Bytes:]
	}
	c.slots = c.slots[min(len(refs), len(c.slots)):]
}

// first is log.Fetch, and copies nothing.
func (c *copies) first(refs []log.Ref, maxBytes int) (_ change.Block, sum change.Sum) {
	size := 0
	for _, ref := range refs {
		if size+int(ref.Bytes) > maxBytes {
			break
		}
		size, sum = size+int(ref.Bytes), sum.Plus(change.Sum{Count: 1, Digest: ref.Digest})
	}
	return c.changes[:size:size], sum
}

// ofSlots appends those of the first refs' changes that are in some slots. It does not look at the others.
func (c *copies) ofSlots(out change.Block, refs []log.Ref, mask uint64) change.Block {
	rest := c.changes
	for i, ref := range refs {
		if mask>>c.slots[i]&1 != 0 {
			out = append(out, rest[:ref.Bytes]...)
		}
		rest = rest[ref.Bytes:]
	}
	return out
}

// Slots are a worker's part of a consumer group's keys.
type Slots struct {
	Part *pb.KeyPart
	Mask uint64
}

// rule is the same for all that divide the keys alike.
func (s *Slots) rule() string {
	return fmt.Sprintf(" by %d %q", s.Part.GetParts(), s.Part.GetSeparator())
}

// keep appends the changes that are in the slots. They may lie in out's memory.
func (s *Slots) keep(out, changes change.Block) change.Block {
	for r := range changes.Records() {
		if s.Mask>>s.Part.SlotOf(r.Key())&1 != 0 {
			out = out.AppendRecord(r)
		}
	}
	return out
}
