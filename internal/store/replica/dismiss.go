package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/store/logstore"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A reprieve keeps a dismissed replica whose log has a split that it does not know
// to be committed. If it is, this disk may be one of only two that hold the new
// ranges, and they have dismissed nobody. Control is asked what became of their keys.
type reprieve struct {
	goneBelow uint64
	at        logstore.Position
	rangeIDs  []uint64
	keys      [][]byte // Those not yet accounted for.
}

// dismiss destroys r, at once unless it needs a reprieve.
func (h *Host) dismiss(r *replica, goneBelow uint64) {
	if r.gone {
		return
	}
	switch at, split := h.pendingSplit(r); {
	case split == nil:
		h.destroy(r, goneBelow)
	case r.reprieve != nil && r.reprieve.at == at:
		r.reprieve.goneBelow = max(r.reprieve.goneBelow, goneBelow)
	default:
		r.reprieve, r.doubtAt = &reprieve{goneBelow, at, split.RangeIds, split.Keys}, h.clock.Now
	}
}

// pendingSplit returns the split that r has yet to apply, or nil. If a leader has
// one, only a successor can have committed it, and that took two other disks.
func (h *Host) pendingSplit(r *replica) (logstore.Position, *pb.Split) {
	for _, e := range r.log.After(r.applied) {
		if r.leader == nil && e.GetType() == raftpb.EntryNormal && len(e.Data) > 0 && e.Data[0] == entryCommand {
			var c pb.RangeCommand
			if h.must(proto.Unmarshal(e.Data[1:], &c)); len(c.Split.GetKeys()) > 0 {
				return logstore.Position{Term: e.GetTerm(), Index: e.GetIndex()}, c.Split
			}
		}
	}
	return logstore.Position{}, nil
}

// learnBirth applies the split that made a range, if that is still to be done here. A
// new range that needs this store for a quorum is one that control has never heard of.
func (h *Host) learnBirth(born *pb.Range) {
	if parent := h.holding(born.Start); parent != nil {
		if at, split := h.pendingSplit(parent); slices.Contains(split.GetRangeIds(), born.Id) {
			h.learnCommit(parent, at.Index, at.Term)
		}
	}
}

// reviewReprieve takes a range that once existed. No two proposals share a range id,
// so a new range proves the split. Any other successor shows that its keys are safe.
func (h *Host) reviewReprieve(r *replica, known *pb.Range) {
	stay := r.reprieve
	if slices.Contains(stay.rangeIDs, known.Id) {
		h.learnCommit(r, stay.at.Index, stay.at.Term)
	} else if known.Version > r.desc.Version || known.Id == r.rangeID && known.ConfVersion > r.desc.ConfVersion {
		stay.keys = slices.DeleteFunc(stay.keys, known.Span().Contains)
	}
	if h.dismiss(r, stay.goneBelow); !r.gone && len(r.reprieve.keys) == 0 {
		h.destroy(r, stay.goneBelow)
	}
}
