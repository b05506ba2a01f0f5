package directory

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestTeamsSayWhatAWalkOverAllRangesWould(t *testing.T) {
	t.Parallel()
	random, d, mirror := rand.New(rand.NewPCG(1, 1)), New(), New()
	up := func(store uint64) bool { return store > 1 }
	for version := range uint64(3000) {
		i := random.Uint64N(40)
		r := &pb.Range{Id: 1 + i, Start: []byte{byte(i)}, End: []byte{byte(i + 1)}, Version: 1, ConfVersion: 1 + version/2}
		for n, store := range random.Perm(6)[:3+random.IntN(3)] {
			if id := pb.ReplicaID(1, uint64(store+1)); n < 3 || random.IntN(2) == 0 {
				r.Voters = append(r.Voters, id)
			} else {
				r.Learners = append(r.Learners, id)
			}
		}
		if old := d.ByID(r.Id); old != nil && random.IntN(2) == 0 {
			r = old.Range
		}
		d.Report(&pb.RangeState{Range: r, Term: 1 + version, Leader: pb.StoreOf(r.Voters[random.IntN(3)])}, time.Time{})
		d.Drop(1+random.Uint64N(6), 1+random.Uint64N(40))
		mirror.Mirror(d.TakeChanges())

		want, short := map[string]int{}, 0
		for r := range d.Overlapping(span.Span{}) {
			var stores []uint64
			for _, voter := range r.Voters {
				stores = append(stores, pb.StoreOf(voter))
			}
			if want[fmt.Sprint(r.Leader, slices.Sorted(slices.Values(stores)))]++; !r.Replicated(up) {
				short++
			}
		}
		for _, d := range []*Directory{d, mirror} {
			got := map[string]int{}
			for team := range d.Teams() {
				got[fmt.Sprint(team.Leader, slices.Sorted(slices.Values(team.Stores)))] += team.Ranges
			}
			if !maps.Equal(got, want) || d.UnderReplicated(up) != short {
				t.Fatalf("the teams are %v with %d ranges short, want %v and %d", got, d.UnderReplicated(up), want, short)
			}
		}
	}
}
