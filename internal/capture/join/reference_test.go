package join

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A reference says where the join's position must be. It works that out anew at each step.
type reference struct {
	batches []sequence.Batch
	stamped []hole
	// parts has what the log's head or the frontier was when each came.
	parts              map[sequence.Serial]timestamp.TS
	head, frontier     timestamp.TS
	position, shadowed timestamp.TS
	// expired says that a part waited too long for the Core to keep it, which may then be behind.
	expired bool
	blindTo timestamp.TS
}

func (ref *reference) takeParts(store uint64, f *pb.PartsFrame) {
	for i := range f.Sizes {
		ref.parts[sequence.Serial{Store: store, Incarnation: f.Incarnation, Number: f.First + uint64(i)}] = max(ref.head, ref.frontier)
	}
}

func (ref *reference) takeBatch(b sequence.Batch) {
	if b.Fence <= ref.head {
		return
	}
	if b.After != ref.head {
		ref.blindTo = max(ref.blindTo, b.After.Add(sequence.MaxGuardLife))
	}
	if !b.Complete {
		ref.blindTo = max(ref.blindTo, b.Fence.Add(sequence.MaxGuardLife))
	}
	for commit, serials := range b.Stamps() {
		for _, serial := range serials {
			ref.stamped = append(ref.stamped, hole{commit, serial})
		}
	}
	ref.batches, ref.head = append(ref.batches, b), b.Fence
}

// arrived notes a change that is so far beyond the log that the join does not keep it.
func (ref *reference) arrived(ts timestamp.TS) {
	if ts > ref.head.Add(MaxLead) {
		ref.blindTo = max(ref.blindTo, ts)
	}
}

// advance returns the greater of the position and the frontier.
func (ref *reference) advance(f Frontier, shadow bool) timestamp.TS {
	ref.frontier = f.Checkpoint()
	if !shadow {
		ref.blindTo = max(ref.blindTo, ref.shadowed)
	}
	ref.batches = slices.DeleteFunc(ref.batches, func(b sequence.Batch) bool {
		return len(b.Guards) == 0 || b.Fence.Add(sequence.MaxGuardLife) <= ref.frontier
	})
	limit := min(ref.head, ref.frontier.Add(MaxLead))
	for _, b := range ref.batches {
		for _, g := range b.Guards {
			if resolved := f.Resolved(g.Span); resolved < b.Fence.Add(g.Life) {
				limit = min(limit, max(b.Fence, resolved))
			}
		}
	}
	ref.stamped = slices.DeleteFunc(ref.stamped, func(h hole) bool { return h.commit <= ref.frontier })
	for _, h := range ref.stamped {
		if heardAt, heard := ref.parts[h.part]; !heard {
			limit = min(limit, h.commit-1)
		} else if heardAt.Add(partLife) < max(ref.head, ref.frontier) {
			ref.expired = true
		}
	}
	if ref.frontier >= max(ref.blindTo, f.Unvouched().Add(sequence.MaxGuardLife)) && limit > max(ref.position, ref.frontier) {
		if ref.position = limit; shadow {
			ref.shadowed = limit
		}
	}
	return max(ref.position, ref.frontier)
}
