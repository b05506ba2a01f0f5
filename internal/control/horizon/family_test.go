package horizon

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestOneFamilyOfNamesCannotTakeEveryHold(t *testing.T) {
	r := &pb.HorizonRecord{}
	for i := range MaxHolds {
		if _, _, err := Ack(r, fmt.Sprint("greedy.", i), 1); (err == nil) != (i < maxFamilyHolds) {
			t.Fatalf("name %d: %v", i, err)
		}
	}
	for _, name := range []string{"greedy.0", "greedy2", "greed.1"} {
		if _, ok, err := Ack(r, name, 2); !ok {
			t.Errorf("%s: %v", name, err)
		}
	}
}
