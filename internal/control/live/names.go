package live

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// maxNames, and maxNameKeyBytes for their bounds, limit what Names returns.
const (
	maxNames        = 2048
	maxNameKeyBytes = 512 << 10
)

// Names returns ranges that followers say have no leader, in key order and with no overlap.
// A follower may be out of date, so nothing may be decided by them: they are only to be shown.
func (s *State) Names() (names []*pb.RangeName) {
	ranges, up := s.leaderless()
	ranges = slices.DeleteFunc(ranges, func(r *pb.Range) bool { return !wellFormed(r) || len(r.Voters) == 0 || s.superseded(r) })
	keyBytes := 0
	for _, r := range latest(ranges) {
		if keyBytes += len(r.Start) + len(r.End); keyBytes > maxNameKeyBytes || len(names) == maxNames {
			break
		}
		down := slices.IndexFunc(r.Voters, func(id uint64) bool { return !up[pb.StoreOf(id)] })
		names = append(names, &pb.RangeName{RangeId: r.Id, Start: r.Start, End: r.End, Store: pb.StoreOf(r.Voters[max(down, 0)])})
	}
	return names
}

// leaderless returns what the stores that are up have listed, and those stores.
func (s *State) leaderless() (ranges []*pb.Range, up map[uint64]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	up = map[uint64]bool{}
	for id, st := range s.stores {
		if st.up {
			ranges, up[id] = append(ranges, st.stats.GetLeaderless()...), true
		}
	}
	return ranges, up
}

// superseded reports whether a leader has shown that r has since been split or merged. Either
// leaves a later range at its first key.
func (s *State) superseded(r *pb.Range) (is bool) {
	s.Directory(func(d *directory.Directory) {
		known := d.Locate(r.Start)
		is = known != nil && known.Version > r.Version
	})
	return is
}

// latest puts ranges in key order, and keeps only the later of any two that overlap.
func latest(ranges []*pb.Range) (kept []*pb.Range) {
	slices.SortFunc(ranges, func(a, b *pb.Range) int { return bytes.Compare(a.Start, b.Start) })
	for _, r := range ranges {
		switch last := len(kept) - 1; {
		case last < 0 || !kept[last].Span().Overlaps(r.Span()):
			kept = append(kept, r)
		case cmp.Or(cmp.Compare(r.Version, kept[last].Version), cmp.Compare(r.ConfVersion, kept[last].ConfVersion)) > 0:
			kept[last] = r
		}
	}
	return kept
}
