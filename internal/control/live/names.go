package live

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/frontier"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// maxNames, and maxNameKeyBytes for their bounds, limit what Names returns.
const (
	maxNames        = 2048
	maxNameKeyBytes = 512 << 10
)

// Names returns ranges that followers say have no leader, in key order and with no overlap.
// A follower may be out of date, so nothing may be decided by them: they are only to be shown.
// It adds those of the stranded ranges that nobody has reported since, and that have no store up to speak for them.
func (s *State) Names(stranded ...*pb.Range) (names []*pb.RangeName) {
	ranges, up := s.leaderless()
	for _, r := range s.unreported(stranded) {
		if !slices.ContainsFunc(r.Voters, func(id uint64) bool { return up[pb.StoreOf(id)] }) {
			ranges = append(ranges, r)
		}
	}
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

// Unled returns the ranges that followers say have no leader, and of whose keys no leader has told, in key order.
// Like Names, they are only to be shown.
func (s *State) Unled() []*pb.Range {
	ranges, _ := s.leaderless()
	return latest(slices.DeleteFunc(ranges, func(r *pb.Range) bool {
		if !wellFormed(r) {
			return true
		}
		known, _ := s.List(r.Span(), 1)
		return len(known) > 0
	}))
}

// Leader returns the store that is heard to lead a key's range with a quorum, or 0, and how far the key is resolved.
func (s *State) Leader(key []byte) (store uint64, resolved timestamp.TS) {
	var st frontier.Status
	if s.Frontier(func(f *frontier.Frontier) { st = f.At(key) }); !st.Following || st.Cause.Unled() || !s.Up(st.Store) {
		return 0, 0
	}
	return st.Store, st.Resolved
}

// Stranded returns some ranges whose stores are all down, in key order. It keeps those of the earlier ones that are unknown here.
// Stores may go down together with control, so as far as there is room it adds one range for each other set of three.
func (s *State) Stranded(earlier []*pb.Range) []*pb.Range {
	const maxRanges, maxKeyBytes = 256, 64 << 10
	down := map[uint64]bool{}
	s.mu.Lock()
	for id, st := range s.stores {
		if !st.up {
			down[id] = true
		}
	}
	s.mu.Unlock()
	ranges := s.unreported(earlier)
	s.Directory(func(d *directory.Directory) {
		for _, id := range slices.Sorted(maps.Keys(down)) {
			for _, r := range d.Store(id).Ranges {
				if len(ranges) >= maxRanges {
					return
				}
				if pb.StoreOf(r.Voters[0]) == id && r.VotersThat(func(id uint64) bool { return !down[id] }) == 0 {
					ranges = append(ranges, r.Range)
				}
			}
		}
		ranges = append(ranges, samples(d, ranges, earlier, maxRanges-len(ranges))...)
	})
	keyBytes := 0
	return latest(slices.DeleteFunc(ranges, func(r *pb.Range) bool {
		keyBytes += len(r.Start) + len(r.End)
		return keyBytes > maxKeyBytes
	}))
}

// samples returns a range for each of up to limit copysets that have none among the listed. It prefers the earlier ones, so that the list seldom changes.
func samples(d *directory.Directory, listed, earlier []*pb.Range, limit int) (ranges []*pb.Range) {
	has := map[directory.Copyset]bool{}
	isFirst := func(r *directory.Range) bool {
		if r == nil {
			return false
		}
		c, three := r.Copyset()
		first := three && !has[c]
		has[c] = true
		return first
	}
	for _, r := range listed {
		isFirst(d.ByID(r.Id))
	}
	for _, old := range earlier {
		if r := d.ByID(old.Id); len(ranges) < limit && isFirst(r) {
			ranges = append(ranges, r.Range)
		}
	}
	for _, c := range d.Copysets() {
		for _, r := range d.Store(c[0]).Ranges {
			if has[c] || len(ranges) >= limit {
				break
			}
			if isFirst(r) {
				ranges = append(ranges, r.Range)
			}
		}
	}
	return ranges
}

func (s *State) unreported(ranges []*pb.Range) []*pb.Range {
	return slices.DeleteFunc(slices.Clone(ranges), func(r *pb.Range) bool { return s.Locate(r.Start) != nil })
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
