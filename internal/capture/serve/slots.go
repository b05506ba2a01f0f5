package serve

import (
	"encoding/base64"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func slotsOf(p *httpapi.Params) *pb.FeedSlots {
	text, given := p.String("slots")
	if !given {
		return nil
	}
	slots := &pb.FeedSlots{}
	if encoded, err := base64.RawURLEncoding.DecodeString(text); err != nil || proto.Unmarshal(encoded, slots) != nil {
		p.Fail("slots must be those of a group's assignment, whole")
	}
	return slots
}

// A slotFilter keeps a worker's part of its group's feed. It is the last step before the reader, so the sums before
// it are those of all the group's keys. Its histories then hold for any slots, whichever worker they go to.
type slotFilter struct {
	part *pb.KeyPart
	done [pb.GroupSlots]timestamp.TS // Max for another worker's.
	sum  change.Sum                  // Of the changes kept since the last checkpoint.

	rows, changes, before change.Block
}

func newSlotFilter(slots *pb.FeedSlots) *slotFilter {
	if slots == nil {
		return nil
	}
	f := &slotFilter{part: slots.GetKeyPart()}
	for i := range f.done {
		f.done[i] = timestamp.Max
	}
	for _, slot := range slots.GetSlots() {
		f.done[slot.GetIndex()] = timestamp.TS(slot.GetDone())
	}
	return f
}

// forCursor lets a cursor leave out other workers' changes at once.
func (f *slotFilter) forCursor() *cursor.Slots {
	if f == nil {
		return nil
	}
	slots := &cursor.Slots{Part: f.part}
	for i, done := range f.done {
		if done != timestamp.Max {
			slots.Mask |= 1 << i
		}
	}
	return slots
}

// apply changes b, and its checkpoint in place. The blocks are valid until the next call.
func (f *slotFilter) apply(b *client.Batch) {
	if f == nil {
		return
	}
	f.rows, f.changes, f.before = emptied(f.rows), emptied(f.changes), emptied(f.before)
	for r := range b.Rows.Records() {
		if f.done[f.part.SlotOf(r.Key())] == 0 {
			f.rows = f.rows.AppendRecord(r)
		}
	}
	for r := range b.Changes.Records() {
		var previous change.Record
		if len(b.Before) > 0 {
			previous, b.Before = b.Before.Cut()
		}
		if r.TS() > f.done[f.part.SlotOf(r.Key())] {
			f.sum.Add(r)
			if f.changes = f.changes.AppendRecord(r); previous != nil {
				f.before = f.before.AppendRecord(previous)
			}
		}
	}
	if len(b.Rows) > 0 && len(f.rows) == 0 && b.Progress == nil {
		// The reader must see that the snapshot advances, or it would leave a node that has only others' rows for a while.
		b.Progress = &client.Progress{After: b.Rows.Last().Key()}
	}
	if b.Rows, b.Changes, b.Before = f.rows, f.changes, f.before; b.Checkpoint != nil {
		b.Checkpoint.Sum, f.sum = f.sum, change.Sum{}
	}
}

// emptied lets go of the memory that one large batch has taken.
func emptied(b change.Block) change.Block {
	if cap(b) > largeMessageBytes {
		return nil
	}
	return b[:0]
}
