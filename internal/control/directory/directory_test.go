package directory

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// history returns every state that random splits, merges, moves and elections go
// through, and the ranges that they end with.
func history(random *rand.Rand) (reports, final []*pb.RangeState) {
	voters := func(conf uint64) (ids []uint64) {
		for _, store := range random.Perm(6)[:3] {
			ids = append(ids, pb.ReplicaID(conf, uint64(store+1)))
		}
		return ids
	}
	elect := func(s *pb.RangeState) { s.Leader, s.Term = pb.StoreOf(s.Range.Voters[random.IntN(3)]), s.Term+1 }
	final = []*pb.RangeState{{Range: &pb.Range{Id: 1, Version: 1, Voters: voters(0)}}}
	elect(final[0])
	reports = slices.Clone(final)
	for id := uint64(2); id < 200; id++ {
		i := random.IntN(len(final))
		s := proto.CloneOf(final[i])
		switch key := []byte{byte(random.IntN(40))}; random.IntN(5) {
		case 0:
			elect(s)
		case 1:
			s.Range.ConfVersion++
			s.Range.Voters = voters(s.Range.ConfVersion)
			elect(s)
		case 2:
			if i+1 < len(final) {
				s.Range.End, s.Range.Version = final[i+1].Range.End, max(s.Range.Version, final[i+1].Range.Version)+1
				final = slices.Delete(final, i+1, i+2)
			}
		default:
			if s.Range.Span().Contains(key) && !bytes.Equal(key, s.Range.Start) {
				s.Range.Version++
				right := proto.CloneOf(s)
				s.Range.End, right.Range.Start, right.Range.Id = key, key, id
				final, reports = slices.Insert(final, i+1, right), append(reports, right)
			}
		}
		final[i], reports = s, append(reports, s)
	}
	return reports, final
}

// checkTotals recomputes from the ranges all that the directory keeps up to date.
func checkTotals(t *testing.T, d *Directory) {
	t.Helper()
	ranges := slices.Collect(d.Overlapping(span.Span{}))
	tiled := len(ranges) > 0 && len(ranges[0].Start) == 0 && len(ranges[len(ranges)-1].End) == 0
	for i := 1; i < len(ranges); i++ {
		if ranges[i-1].Span().Overlaps(ranges[i].Span()) {
			t.Fatalf("%v overlaps %v", ranges[i-1].Range, ranges[i].Range)
		}
		meets := bytes.Equal(ranges[i-1].End, ranges[i].Start)
		if tiled = tiled && meets; meets != (d.EndingAt(ranges[i].Start) == ranges[i-1]) {
			t.Fatalf("the range before %v is wrong", ranges[i].Range)
		}
	}
	if tiled != (d.Leaderless() == 0) || d.Len() != len(ranges) {
		t.Fatalf("tiled is %v, with %d of %d ranges leaderless", tiled, d.Leaderless(), d.Len())
	}
	for id := uint64(1); id <= 6; id++ {
		held := slices.DeleteFunc(slices.Clone(ranges), func(r *Range) bool { return !r.VoterOn(id) })
		led := slices.DeleteFunc(slices.Clone(ranges), func(r *Range) bool { return r.Leader != id })
		got := slices.SortedFunc(slices.Values(d.Store(id).Ranges), func(a, b *Range) int { return bytes.Compare(a.Start, b.Start) })
		if !slices.Equal(got, held) || d.Store(id).Leaders != len(led) {
			t.Fatalf("store %d has %d ranges and %d leaders, want %d and %d", id, len(got), d.Store(id).Leaders, len(held), len(led))
		}
	}
}

func TestReportsInAnyOrderEndAtTheTruth(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		reports, final := history(random)
		reports = append(reports, reports...)
		random.Shuffle(len(reports), func(i, j int) { reports[i], reports[j] = reports[j], reports[i] })
		d := New()
		for _, s := range reports {
			d.Report(s, time.Time{})
			checkTotals(t, d)
		}
		if got, _ := d.List(span.Span{}, 1000); !slices.EqualFunc(got, final, func(a, b *pb.RangeState) bool { return proto.Equal(a, b) }) {
			t.Fatalf("seed %d: got %v, want %v", seed, got, final)
		}
	}
}

func TestALateAnswerDoesNotReviveALeaderThatHasSteppedDown(t *testing.T) {
	d := New()
	s := &pb.RangeState{Range: &pb.Range{Id: 1, Voters: []uint64{1, 2, 3}}, Leader: 1, Term: 4}
	d.Report(s, time.Time{})
	d.Drop(2, 1)
	if d.Leaderless() != 0 {
		t.Error("a follower's word removed the leader")
	}
	d.Drop(1, 1)
	if d.Learn(s, time.Time{}); d.Leaderless() != 1 {
		t.Error("hearsay overrode the leader's own word")
	}
}

func TestReplicationCountsAnUnknownKeyAsLost(t *testing.T) {
	d := New()
	add := func(id uint64, start, end string, voters ...uint64) {
		d.Report(&pb.RangeState{Range: &pb.Range{Id: id, Version: 1, Start: []byte(start), End: []byte(end), Voters: voters}}, time.Time{})
	}
	expect := func(start, end string, wantQuorum, wantFull bool) {
		t.Helper()
		quorum, full := d.Replication(span.Span{Start: []byte(start), End: []byte(end)}, func(store uint64) bool { return store <= 3 })
		if quorum != wantQuorum || full != wantFull {
			t.Errorf("from %q to %q: quorum is %t, and full is %t", start, end, quorum, full)
		}
	}
	expect("", "", false, false)
	add(2, "b", "c", 1, 2, 3)
	add(4, "d", "e", 1, 2, 4)
	expect("b", "c", true, true)
	expect("", "c", false, false)
	expect("b", "d", false, false)
	expect("b", "e", false, false)
	add(1, "", "b", 1, 2, 3)
	add(3, "c", "d", 1, 2, 3)
	expect("", "d", true, true)
	expect("", "e", true, false)
	expect("", "", false, false)
	add(5, "e", "", 1, 4, 5)
	expect("", "", false, false)
	d.Report(&pb.RangeState{Range: &pb.Range{Id: 1, Version: 2, End: []byte("b"), Voters: []uint64{1, 2, 3}, Learners: []uint64{4}}}, time.Time{})
	expect("", "b", true, false) // The learner may be an outgoing voter, whose vote the others still need.
}
