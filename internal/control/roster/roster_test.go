package roster

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// join also checks that a second copy of the request changes nothing.
func join(t *testing.T, r *pb.RosterRecord, req *pb.JoinRequest, known Known) *pb.JoinResponse {
	t.Helper()
	resp, err := Join(r, req, known)
	once := proto.CloneOf(r)
	if again, _ := Join(r, req, known); err != nil || !proto.Equal(resp, again) || !proto.Equal(r, once) {
		t.Fatalf("joining twice gave %v, then %v (%v)", resp, again, err)
	}
	return resp
}

func TestAnOldDiskRejoinsUnderANewIDAndTheOldOneNeverReturnsOnceItIsGone(t *testing.T) {
	r := &pb.RosterRecord{}
	join(t, r, &pb.JoinRequest{Address: "a", Token: 1}, Known{})
	if got := join(t, r, &pb.JoinRequest{StoreId: 1, Address: "a", Counter: 10, Token: 2}, Known{}); got.Incarnation != 2 {
		t.Fatalf("a restart got %v", got)
	}
	for _, c := range [][2]uint64{{9, 0}, {19, 20}} {
		if got := join(t, r, &pb.JoinRequest{StoreId: 1, Address: "a", Counter: c[0], Token: 3}, Known{Counter: c[1]}); got.Wipe == "" || Find(r, 1).Gone() {
			t.Fatalf("an old disk got %v, and its entry is %v", got, Find(r, 1))
		}
	}
	if got := join(t, r, &pb.JoinRequest{PreviousId: 1, Address: "a", Token: 4}, Known{}); got.StoreId != 2 || Find(r, 1).Reachable() || !Find(r, 1).Lost {
		t.Fatalf("after the wipe it got %v, and the old entry is %v", got, Find(r, 1))
	}
	if SetState(r, 1, pb.StoreInfo_STATE_GONE); Find(r, 1).Lost {
		t.Fatal("a replica that is out of date would not wait for it")
	}
	if got := join(t, r, &pb.JoinRequest{StoreId: 1, Address: "b", Counter: 99, Token: 5}, Known{}); got.Wipe == "" {
		t.Errorf("a gone id got %v", got)
	}
	if _, err := Join(r, &pb.JoinRequest{StoreId: 3}, Known{}); err == nil {
		t.Error("an id that was never given was admitted")
	}
}

func TestTheLatestDiskMayReturnAfterAnOldOneWasRefused(t *testing.T) {
	r := &pb.RosterRecord{}
	join(t, r, &pb.JoinRequest{Address: "a", Counter: 10, Token: 1}, Known{})
	if join(t, r, &pb.JoinRequest{PreviousId: 1, Address: "b", Token: 2}, Known{}); Find(r, 1).Reachable() {
		t.Errorf("the replicas of %v will not be replaced", Find(r, 1))
	}
	if got := join(t, r, &pb.JoinRequest{StoreId: 1, Address: "a", Counter: 9, Token: 3}, Known{}); got.Wipe == "" {
		t.Errorf("the old disk got %v", got)
	}
	if got := join(t, r, &pb.JoinRequest{StoreId: 1, Address: "a", Counter: 10, Token: 4}, Known{}); got.Wipe != "" || !Find(r, 1).Reachable() || Find(r, 1).Lost {
		t.Errorf("the latest disk got %v", got)
	}
}

func TestAStoreWhoseAddressWasTakenKeepsItsData(t *testing.T) {
	r := &pb.RosterRecord{}
	join(t, r, &pb.JoinRequest{Address: "a", Token: 1}, Known{})
	version := r.Version
	join(t, r, &pb.JoinRequest{Address: "a", Token: 2}, Known{})
	if Find(r, 1).Reachable() || len(Since(r, version)) != 2 {
		t.Fatalf("two stores share an address: %v", r)
	}
	if got := join(t, r, &pb.JoinRequest{StoreId: 1, Address: "b", Token: 3}, Known{}); got.Wipe != "" || !Find(r, 1).Reachable() {
		t.Errorf("on another address it got %v", got)
	}
}

func TestOnlyAnEmptyDiskMakesTheStoreAtItsAddressLost(t *testing.T) {
	r := &pb.RosterRecord{}
	join(t, r, &pb.JoinRequest{Address: "a", Token: 1}, Known{})
	join(t, r, &pb.JoinRequest{Address: "b", Token: 2}, Known{})
	if join(t, r, &pb.JoinRequest{StoreId: 1, Address: "b", Token: 3}, Known{}); Find(r, 2).Reachable() || Find(r, 2).Lost {
		t.Fatalf("after two stores have begun to swap addresses, the second is %v", Find(r, 2))
	}
	if join(t, r, &pb.JoinRequest{Address: "b", Token: 4}, Known{}); !Find(r, 1).Lost {
		t.Errorf("after its directory was wiped, the first is %v", Find(r, 1))
	}
}

func TestACopyOfALiveStoreDoesNotRetireIt(t *testing.T) {
	r := &pb.RosterRecord{}
	join(t, r, &pb.JoinRequest{Address: "a", Token: 1}, Known{})
	if join(t, r, &pb.JoinRequest{PreviousId: 1, Address: "b", Token: 2}, Known{PreviousUp: true}); !Find(r, 1).Reachable() {
		t.Errorf("the original is %v", Find(r, 1))
	}
}

func TestCountersNeverFall(t *testing.T) {
	r := &pb.CountersRecord{}
	RaiseCounters(r, map[uint64]uint64{3: 9}, nil)
	RaiseCounters(r, map[uint64]uint64{1: 2, 3: 4}, nil)
	if got := [4]uint64{r.Counters[1], r.Counters[2], r.Counters[3], r.Counters[4]}; got != [4]uint64{2, 0, 9, 0} {
		t.Errorf("got %v", got)
	}
}

func TestAStoreThatIsGoneTakesNoRoomAndStaysGone(t *testing.T) {
	r, counters := &pb.RosterRecord{}, &pb.CountersRecord{}
	join(t, r, &pb.JoinRequest{Address: "stays", Token: 1}, Known{})
	const last = 40_000
	for id := uint64(2); id <= last; id++ {
		if got, err := Join(r, &pb.JoinRequest{Address: "replaced", Token: id}, Known{}); got.GetStoreId() != id {
			t.Fatalf("disk %d got %v, %v", id, got, err)
		}
		RaiseCounters(counters, map[uint64]uint64{1: id, id: 1}, Gone(r))
		SetState(r, id, pb.StoreInfo_STATE_GONE)
	}
	if size := proto.Size(r) + proto.Size(counters); size > 40<<10 {
		t.Errorf("the records take %d bytes", size)
	}
	for id, gone := range map[uint64]bool{0: false, 1: false, 2: true, last: true, last + 1: false} {
		if Find(r, id).Gone() != gone || Gone(r).Has(id) != gone {
			t.Errorf("store %d is %v, and the gone ones are %v", id, Find(r, id), Gone(r))
		}
	}
	if got := join(t, r, &pb.JoinRequest{StoreId: 2, Address: "replaced", Token: last + 1}, Known{}); got.Wipe == "" {
		t.Errorf("a gone id got %v", got)
	}
	join(t, r, &pb.JoinRequest{Address: "replaced", Token: last + 2}, Known{})
	late := &pb.JoinRequest{Address: "replaced", Token: last}
	if _, err := Join(r, late, Known{}); err == nil || Predecessor(r, late) != 0 || !Find(r, last+1).Reachable() {
		t.Errorf("after a late copy of a gone store's request (%v), its successor is %v", err, Find(r, last+1))
	}
}

func TestAFullRosterFitsOneWriteAndLetsItsStoresRestart(t *testing.T) {
	const etcdLimit = 1536 << 10
	r := &pb.RosterRecord{Version: math.MaxUint64 / 2, Gone: math.MaxUint32 / 2, GoneTokens: make([]uint64, maxGoneTokens)}
	request := func(i int) *pb.JoinRequest {
		return &pb.JoinRequest{Address: fmt.Sprintf("%0256d", i), Rack: strings.Repeat("r", 256), Token: math.MaxUint64 - uint64(i)}
	}
	var err error
	for err == nil {
		_, err = Join(r, request(len(r.Stores)), Known{})
	}
	if len(r.Stores) < 2000 {
		t.Errorf("only %d stores fit: %v", len(r.Stores), err)
	}
	for i, e := range r.Stores {
		req := request(i)
		req.StoreId, req.Counter, req.Token, e.Info.Incarnation = e.Info.Id, math.MaxUint64, req.Token-1<<32, math.MaxUint64/2
		if got, err := Join(r, req, Known{}); err != nil || got.Wipe != "" {
			t.Fatalf("a restart got %v, %v", got, err)
		}
		if err := Record(r, []*pb.Count{{Store: e.Info.Id, Incarnation: e.Info.Incarnation}}); err != nil {
			t.Fatal(err)
		}
	}
	if size := proto.Size(r); size > etcdLimit-64<<10 {
		t.Errorf("the record takes %d bytes", size)
	}
}

func TestARecordedCountBindsLaterJoinsAndNoneThatCameFirst(t *testing.T) {
	r := &pb.RosterRecord{}
	join := func(req *pb.JoinRequest) *pb.JoinResponse {
		resp, err := Join(r, req, Known{})
		if err != nil {
			t.Fatal(err)
		}
		return resp
	}
	join(&pb.JoinRequest{Address: "a:1", Token: 1})
	if err := Record(r, []*pb.Count{{Store: 1, Incarnation: 1, Synced: 10}}); err != nil {
		t.Fatal(err)
	}
	if join(&pb.JoinRequest{StoreId: 1, Address: "a:1", Token: 2, Counter: 9, LastIncarnation: 1}).Wipe == "" {
		t.Error("a disk from before the record was admitted")
	}
	if wipe := join(&pb.JoinRequest{StoreId: 1, Address: "a:1", Token: 3, Counter: 10, LastIncarnation: 1}).Wipe; wipe != "" {
		t.Error(wipe)
	}
	if Record(r, []*pb.Count{{Store: 1, Incarnation: 1, Synced: 20}}) == nil {
		t.Error("a count was recorded for a disk that has been admitted with less")
	}
}

func TestARecordRefusesTheDisksOfEarlierStartsWhateverTheirCounts(t *testing.T) {
	r := &pb.RosterRecord{}
	admits := func(store, token, count, lastIncarnation uint64) bool {
		resp, err := Join(r, &pb.JoinRequest{StoreId: store, Address: "a:1", Token: token, Counter: count, LastIncarnation: lastIncarnation}, Known{})
		return err == nil && resp.Wipe == ""
	}
	if !admits(0, 1, 0, 0) || !admits(1, 2, 5, 1) || Record(r, []*pb.Count{{Store: 1, Incarnation: 2, Synced: 10}}) != nil {
		t.Fatal("the store was to start twice, and have its count recorded")
	}
	if admits(1, 3, 100, 1) {
		t.Error("a disk that the second start never had was admitted")
	}
	if !admits(1, 4, 10, 2) || !admits(1, 5, 10, 2) {
		t.Error("the right disk was refused, perhaps after a start that failed before it wrote anything")
	}
}

// A build from before the field has the same format and protocol, and its disks name no start.
func TestADiskThatNamesNoStartIsJudgedByItsCount(t *testing.T) {
	r := &pb.RosterRecord{}
	join(t, r, &pb.JoinRequest{Address: "a", Token: 1}, Known{})
	if err := Record(r, []*pb.Count{{Store: 1, Incarnation: 1, Synced: 10}}); err != nil {
		t.Fatal(err)
	}
	if join(t, r, &pb.JoinRequest{StoreId: 1, Address: "a", Token: 2, Counter: 9}, Known{}).Wipe == "" {
		t.Error("a disk from before the record was admitted")
	}
	if wipe := join(t, r, &pb.JoinRequest{StoreId: 1, Address: "a", Token: 3, Counter: 10}, Known{}).Wipe; wipe != "" {
		t.Error(wipe)
	}
}

// The same requests come if a peer's backup has replaced the first store's disk, and if the second store has
// merely got its address, with an old disk. The first must then go on being waited for, as a witness.
func TestADiskOfAPeerAtAStoresAddressDoesNotMakeThatStoreLost(t *testing.T) {
	for _, known := range []Known{{}, {PreviousUp: true}} {
		r := &pb.RosterRecord{}
		join(t, r, &pb.JoinRequest{Address: "a", Token: 1}, Known{})
		join(t, r, &pb.JoinRequest{Address: "b", Token: 2}, Known{})
		if join(t, r, &pb.JoinRequest{PreviousId: 2, Address: "a", Token: 3}, known); Find(r, 1).Reachable() || Find(r, 1).Lost {
			t.Errorf("with %+v, the first store is %v", known, Find(r, 1))
		}
	}
}

// A machine's store has been replaced once, and then the same old backup is put back again.
func TestADiskOfAMachinesEarlierStoreMakesItsPresentOneLost(t *testing.T) {
	for _, gone := range []bool{false, true} {
		r := &pb.RosterRecord{}
		join(t, r, &pb.JoinRequest{Address: "a", Token: 1}, Known{})
		join(t, r, &pb.JoinRequest{PreviousId: 1, Address: "a", Token: 2}, Known{})
		if gone {
			SetState(r, 1, pb.StoreInfo_STATE_GONE)
		}
		again := &pb.JoinRequest{PreviousId: 1, Address: "a", Token: 3}
		if id := Predecessor(r, again); id != 2 {
			t.Errorf("with gone=%v, it follows store %d", gone, id)
		}
		if join(t, r, again, Known{}); !Find(r, 2).Lost {
			t.Errorf("with gone=%v, the second store is %v", gone, Find(r, 2))
		}
	}
}
