package horizon

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A consumer that kept another's count moving would keep that one's acknowledgements waiting.
func TestOneFamilysDeletionsMoveNoOthersCount(t *testing.T) {
	r := &pb.HorizonRecord{}
	for i := range 2 * deletionCounters {
		Delete(r, fmt.Sprint("hostile.", i))
	}
	for i := range 8 * deletionCounters {
		if name := fmt.Sprint("team", i); Deletions(r, name) != 0 {
			t.Fatalf("the count of %s has moved", name)
		}
	}
}

func TestCountsOfDeletionsNeverFallAndAreBounded(t *testing.T) {
	r, seen := &pb.HorizonRecord{}, map[string]uint64{}
	for range 2 {
		for i := range 8 * deletionCounters {
			name := fmt.Sprint("team", i)
			before := Deletions(r, name)
			Delete(r, name)
			after := Deletions(r, name)
			if before < seen[name] || after <= before {
				t.Fatalf("the count of %s was %d, then %d, and after a deletion %d", name, seen[name], before, after)
			}
			seen[name] = after
		}
	}
	if len(r.Deletions) > 2*deletionCounters {
		t.Errorf("the record has %d counts", len(r.Deletions))
	}
}
