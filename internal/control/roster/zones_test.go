package roster

import (
	"errors"
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestNoStoreEndsTheSpreadingOverZonesByLackingOne(t *testing.T) {
	t.Parallel()
	r, token := &pb.RosterRecord{}, uint64(0)
	join := func(id uint64, address int, zone string) error {
		token++
		_, err := Join(r, &pb.JoinRequest{StoreId: id, Address: fmt.Sprint("store:", address), Zone: zone, Token: token}, Known{})
		return err
	}
	if err := errors.Join(join(0, 1, "a"), join(0, 2, ""), join(0, 3, "b"), join(0, 4, ""), join(0, 4, "c"), join(2, 2, "c")); err != nil {
		t.Fatalf("while the cluster is being relabelled: %v", err)
	}
	if err := join(0, 6, ""); !errors.Is(err, ErrNoZone) {
		t.Errorf("a new store without a zone: %v", err)
	}
	if err := join(4, 7, ""); !errors.Is(err, ErrNoZone) {
		t.Errorf("a displaced store that never had a zone: %v", err)
	}
	if err := join(1, 1, ""); err != nil || Find(r, 1).Zone != "a" {
		t.Errorf("after a restart without its flag, store 1 is %v: %v", Find(r, 1), err)
	}
}
