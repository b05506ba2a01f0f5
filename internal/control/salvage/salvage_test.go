package salvage

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// desc takes a range's keys as "start-end".
func desc(id, version uint64, keys string, stores ...uint64) *pb.Range {
	start, end, _ := strings.Cut(keys, "-")
	r := &pb.Range{Id: id, Version: version, ConfVersion: 1, Start: []byte(start), End: []byte(end)}
	for _, store := range stores {
		r.Voters = append(r.Voters, pb.ReplicaID(1, store))
	}
	return r
}

func on(store uint64, r *pb.Range, changes ...func(*pb.HeldReplica)) *pb.HeldReplica {
	held := &pb.HeldReplica{RangeId: r.Id, Id: pb.ReplicaID(1, store), Range: r, Applied: r.Version}
	for _, change := range changes {
		change(held)
	}
	return held
}

func leading(r *pb.HeldReplica) { r.Leads = true }
func ahead(r *pb.HeldReplica)   { r.Applied += 100 }
func empty(r *pb.HeldReplica)   { r.Range = nil }

// Stores 7, 8 and 9 are lost.
var remaining = []uint64{1, 2, 3, 4, 5}

func TestAPlanTakesEachKeyFromItsLatestReplica(t *testing.T) {
	stranded, sound := desc(1, 1, "-", 1, 8, 9), desc(1, 1, "-", 1, 2, 9)
	left, middle := desc(1, 2, "-m", 1, 2, 9), desc(2, 2, "g-m", 2, 3, 4)
	joint := desc(1, 1, "-", 1, 2, 9, 7, 8)
	joint.ConfVersion, joint.Outgoing, joint.Incoming = 2, joint.Voters[:2], joint.Voters[3:]
	moving := func(r *pb.HeldReplica) { r.ProposedJoint = joint }
	absorbing := func(r *pb.HeldReplica) { r.Absorbs = 3 }
	for name, c := range map[string]struct {
		replicas []*pb.HeldReplica
		want     string
	}{
		"two of three are left":           {[]*pb.HeldReplica{on(1, sound), on(2, sound)}, ""},
		"the second has yet to be filled": {[]*pb.HeldReplica{on(1, sound), on(2, sound, empty)}, ""},
		"a move ends amid the survey":     {[]*pb.HeldReplica{on(1, sound, leading)}, ""},
		"one is left":                     {[]*pb.HeldReplica{on(1, stranded)}, "-:1"},
		"it has yet to miss the others":   {[]*pb.HeldReplica{on(1, stranded, leading)}, "-:1"},
		"none is left":                    {nil, "-:0"},
		"a learner is ahead":              {[]*pb.HeldReplica{on(1, stranded), on(2, stranded, ahead)}, "-:2 drop:1"},
		"the range had left store 2":      {[]*pb.HeldReplica{on(1, sound)}, "-:1"},
		"it may have moved to lost ones":  {[]*pb.HeldReplica{on(1, sound, moving), on(2, sound)}, "-:2 drop:1"},
		"a part has split off and lives":  {[]*pb.HeldReplica{on(1, stranded), on(2, middle), on(3, middle)}, "-g:1 m-:1"},
		"a part has a later survivor":     {[]*pb.HeldReplica{on(1, stranded, ahead), on(2, desc(2, 2, "m-", 2, 8, 9))}, "-m:1 m-:2"},
		"a split has yet to reach store1": {[]*pb.HeldReplica{on(1, sound), on(2, left)}, "m-:1 wait"},
		"a merge has yet to":              {[]*pb.HeldReplica{on(1, left, absorbing), on(2, left), on(1, desc(3, 2, "m-", 1, 2, 9))}, "m-:1 wait"},
	} {
		var got []string
		plan := Find(remaining, c.replicas)
		for _, gap := range plan.Gaps {
			got = append(got, fmt.Sprintf("%s-%s:%d", gap.Start, gap.End, pb.StoreOf(gap.Source.GetId())))
		}
		for _, r := range plan.Outdated {
			got = append(got, fmt.Sprint("drop:", pb.StoreOf(r.Id)))
		}
		if plan.Obstacle != nil {
			got = append(got, "wait")
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: %q, want %q", name, got, c.want)
		}
	}
}

func TestNewRangesBeginAtTheirSourceAndSpanRacks(t *testing.T) {
	middle := desc(2, 7, "g-m", 2, 3, 4)
	plan := Find(remaining, []*pb.HeldReplica{on(1, desc(1, 1, "-", 1, 8, 9)), on(2, middle), on(3, middle)})
	if plan.Obstacle != nil {
		t.Fatal(plan.Obstacle)
	}
	_, create := plan.Orders([]Store{{2, "a", false, ""}, {3, "b", true, ""}, {4, "b", false, ""}, {5, "c", false, ""}, {1, "a", true, ""}}, 10, 0)
	if len(create) != 1 || len(create[1]) != 1 || len(create[1][0].Ranges) != 2 {
		t.Fatalf("one replica must become two ranges in one step, and the orders are %v", create)
	}
	for i, r := range create[1][0].Ranges {
		if r.Id != uint64(10+i) || r.Version <= middle.Version || !slices.Equal(r.Voters, desc(0, 0, "-", 1, 4, 5).Voters) {
			t.Errorf("a new range is %v", r)
		}
	}
}
