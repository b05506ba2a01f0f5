package roster

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAnAddressIsNotReturnedIfEitherStoreHasChanged(t *testing.T) {
	for name, meanwhile := range map[string]func(*pb.RosterRecord){
		"":                      func(*pb.RosterRecord) {},
		"the owner is given up": func(r *pb.RosterRecord) { Lose(r, 1) },
		"the other restarts":    func(r *pb.RosterRecord) { start(r, r.Stores[1], &pb.JoinRequest{Address: "a:1"}) },
	} {
		r := &pb.RosterRecord{}
		for id := range uint64(2) {
			r.Stores = append(r.Stores, &pb.RosterRecord_Entry{Info: &pb.StoreInfo{Id: id + 1}})
			start(r, r.Stores[id], &pb.JoinRequest{Address: "a:1"})
		}
		owner, other := proto.CloneOf(Find(r, 1)), proto.CloneOf(Find(r, 2))
		meanwhile(r)
		ReturnAddress(r, owner, other)
		if returned := name == ""; Find(r, 1).Reachable() != returned || Find(r, 2).Reachable() == returned || Find(r, 2).Lost || Find(r, 1).Incarnation != 1 {
			t.Errorf("%q: the stores are %v", name, r.Stores)
		}
	}
}
