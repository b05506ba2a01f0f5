package placement

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A world runs a Planner against stores that do at once what they are told.
type world struct {
	t       testing.TB
	now     time.Time
	dir     *directory.Directory
	planner *Planner
	stores  []Store
	// What has been done, and what else was asked for.
	moves, transfers int
	asked            []*Task
}

// newWorld returns stores in racks of the given sizes, with n ranges scattered over them.
func newWorld(t testing.TB, n int, racks ...int) *world {
	w := &world{t: t, now: time.Unix(1e9, 0), dir: directory.New()}
	w.planner = New(Config{}, w.dir)
	for rack, size := range racks {
		w.add(size, fmt.Sprint(rack))
	}
	w.now = w.now.Add(time.Minute)
	w.dir.Report(&pb.RangeState{Range: FirstRange(w.now, w.stores), Leader: 1, Term: 1}, w.now)
	w.planner.Observe(w.now, w.stores)
	cut := Cut{Range: w.dir.ByID(1), Starts: [][]byte{nil}}
	for i := 1; i < n; i++ {
		cut.Starts = append(cut.Starts, fmt.Appendf(nil, "%07d", i))
	}
	id := 0
	for _, chunk := range w.planner.Scatter([]Cut{cut})[0] {
		for i, start := range chunk.Starts {
			id++
			r := &pb.Range{Id: uint64(id), Start: start, Version: 2, ConfVersion: 1, Pinned: true}
			if id < n {
				r.End = cut.Starts[id]
			}
			for _, store := range chunk.Voters {
				r.Voters = append(r.Voters, pb.ReplicaID(1, store))
			}
			w.dir.Report(&pb.RangeState{Range: r, Leader: chunk.Leaders[i], Term: 2}, w.now)
		}
	}
	return w
}

func (w *world) add(n int, rack string) {
	for range n {
		w.stores = append(w.stores, Store{StoreInfo: &pb.StoreInfo{Id: uint64(len(w.stores) + 1), Rack: rack}, Up: true, Since: w.now})
	}
}

func (w *world) up(id uint64) bool { return w.stores[id-1].Up }

// set brings stores up or down, and has the survivors elect leaders.
func (w *world) set(up bool, ids ...uint64) {
	for _, id := range ids {
		w.stores[id-1].Up, w.stores[id-1].Since = up, w.now
	}
	for _, r := range slices.Collect(w.dir.Overlapping(span.Span{})) {
		for _, voter := range r.Voters {
			if !w.up(r.Leader) && w.up(pb.StoreOf(voter)) {
				w.change(r, func(s *pb.RangeState) { s.Leader, s.Term = pb.StoreOf(voter), s.Term+1 })
			}
		}
	}
}

func (w *world) change(r *directory.Range, f func(*pb.RangeState)) {
	s := proto.CloneOf(r.State())
	f(s)
	w.dir.Report(s, w.now)
}

func (w *world) step(r *directory.Range, step *pb.StepRequest) {
	neededBefore := w.neededRacks(r)
	w.change(r, func(s *pb.RangeState) {
		if to := step.GetTransfer(); to != 0 {
			s.Leader, s.Term = to, s.Term+1
			w.transfers++
		} else if s.Range = s.Range.AfterStep(step); s.Range == nil {
			w.t.Fatalf("step %v does not fit %v", step.Step, r.Range)
		}
		if step.GetAddLearner() != 0 {
			w.moves++
		}
	})
	if len(r.OldVoters()) != 3 || len(r.NewVoters()) != 3 || !r.VoterOn(r.Leader) || !w.up(r.Leader) || !r.QuorumOn(w.up) {
		w.t.Fatalf("step %v left %v, led by %d", step.Step, r.Range, r.Leader)
	}
	if needed := w.neededRacks(r); neededBefore == nil && needed != nil && LayoutOf(w.stores).RacksUp() >= 3 {
		w.t.Fatalf("step %v left %v without a quorum outside the racks %v", step.Step, r.Range, needed)
	}
}

// neededRacks returns those without which r's other voters are no quorum. Every commit is
// on a quorum, so a rack that is not needed is never the only one to hold a commit either.
func (w *world) neededRacks(r *directory.Range) (needed []string) {
	for _, voter := range r.Voters {
		rack := w.stores[pb.StoreOf(voter)-1].Rack
		if !r.QuorumOn(func(id uint64) bool { return w.stores[id-1].Rack != rack }) {
			needed = append(needed, rack)
		}
	}
	return needed
}

func (w *world) carryOut(t *Task) {
	for _, own := range t.Ranges {
		r := w.dir.ByID(own.Id)
		for step := NextStep(r, t.Goal, w.up); step != nil; step = NextStep(r, t.Goal, w.up) {
			w.step(r, step)
		}
	}
}

// tick plans once, and returns the number of tasks.
func (w *world) tick() int {
	w.now = w.now.Add(time.Second)
	w.planner.Observe(w.now, w.stores)
	tasks := append(w.planner.Upkeep(), w.planner.Balance()...)
	for id := range w.planner.stores {
		if moves, _ := Repair.limits(); w.planner.stores[id].moves > moves+1 {
			w.t.Fatalf("store %d is in %d moves at once", id, w.planner.stores[id].moves)
		}
	}
	for _, t := range tasks {
		if t.Goal == (Goal{}) || len(t.Ranges) == 2 {
			w.asked = append(w.asked, t)
		}
		w.carryOut(t)
		w.planner.End(t, nil)
	}
	return len(tasks)
}

// settle plans until nothing has been done for a minute.
func (w *world) settle() {
	w.t.Helper()
	w.moves, w.transfers = 0, 0
	for quiet, ticks := 0, 0; quiet < 60; quiet, ticks = quiet+1, ticks+1 {
		if w.tick() > 0 {
			quiet = 0
		}
		if ticks == 5000 {
			w.t.Fatalf("still busy after %d moves and %d transfers", w.moves, w.transfers)
		}
	}
}

// check fails unless every range is whole and on that many racks, no store has too
// many peers, and the stores that are up are within percent of the mean.
func (w *world) check(racks, percent int) {
	w.t.Helper()
	for r := range w.dir.Overlapping(span.Span{}) {
		on := map[string]bool{}
		for _, voter := range r.Voters {
			on[w.stores[pb.StoreOf(voter)-1].Rack] = true
		}
		if r.VotersThat(w.up) != 3 || len(r.Replicas()) != 3 || len(on) != racks {
			w.t.Fatalf("range %v is not whole, or not on %d racks", r.Range, racks)
		}
	}
	var replicas, leaders, peers spread
	counts := w.dir.Peers()
	for _, s := range w.stores {
		if held := w.dir.Store(s.Id); s.Up {
			replicas.add(len(held.Ranges))
			leaders.add(held.Leaders)
			peers.add(counts[s.Id])
		}
	}
	w.t.Logf("after %d moves and %d transfers: %d-%d replicas, %d-%d leaders, %d-%d peers",
		w.moves, w.transfers, replicas.least, replicas.most, leaders.least, leaders.most, peers.least, peers.most)
	for _, s := range []spread{replicas, leaders} {
		if mean := s.sum / s.n; max(s.most-mean, mean-s.least) > 1+mean*percent/100 || peers.most > MaxPeers {
			w.t.Errorf("the stores are uneven, or have too many peers")
		}
	}
}

func TestALargeClusterKeepsItsPeersBoundedThroughLossAndGrowth(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12_000, slices.Repeat([]int{8}, 12)...)
	w.check(3, 15)
	w.settle()
	w.check(3, 10)

	rack, lost := []uint64{1, 2, 3, 4, 5, 6, 7, 8}, 0
	for _, id := range rack {
		lost += len(w.dir.Store(id).Ranges)
	}
	w.set(false, rack...)
	w.settle()
	if w.check(3, 15); w.moves > 2*lost {
		t.Errorf("replacing %d replicas took %d moves", lost, w.moves)
	}
	w.set(true, rack...)
	w.add(8, "new")
	w.settle()
	w.check(3, 15)

}

// The world checks after every step that the range has not come to depend on one rack.
func TestNoRepairDrainMoveOrMergeDependsOnOneRackAt400Stores(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30_000, slices.Repeat([]int{8}, 50)...)
	w.settle()
	moved := func(what string) {
		if w.moves == 0 {
			t.Errorf("%s moved nothing, so nothing was tested", what)
		}
	}
	for _, id := range []uint64{1, 77, 200, 333} {
		w.set(false, id)
		w.settle()
		moved("a lost store")
	}
	w.set(false, 9, 10, 11, 12, 13, 14, 15, 16)
	w.settle()
	moved("a lost rack")
	w.add(8, "new")
	w.settle()
	moved("a new rack")
	w.stores[49].StoreInfo = &pb.StoreInfo{Id: 50, Rack: w.stores[49].Rack, State: pb.StoreInfo_STATE_DRAINING}
	w.settle()
	moved("a drain")

	all, random := slices.Collect(w.dir.Overlapping(span.Span{})), rand.New(rand.NewPCG(1, 1))
	for what, choose := range map[string]func(i int) (*Task, error){
		"merging": func(i int) (*Task, error) { return w.planner.Merge(all[i], all[i+1]) },
		"moving":  func(i int) (*Task, error) { return w.planner.Move(all[i], 0, 1+random.Uint64N(400)) },
	} {
		w.moves = 0
		for range 4000 {
			if task, err := choose(random.IntN(len(all) - 1)); err == nil {
				w.carryOut(task)
			}
		}
		moved(what)
	}
}

func TestAMergeDoesNotFollowANeighbourThatSharesARack(t *testing.T) {
	w := newWorld(t, 2, 2, 2, 2)
	left, right := w.dir.ByID(1), w.dir.ByID(2)
	w.change(left, func(s *pb.RangeState) {
		s.Range.Voters = []uint64{pb.ReplicaID(1, 1), pb.ReplicaID(1, 2), pb.ReplicaID(1, 3)}
		s.Range.ConfVersion, s.Leader, s.Term = 2, 1, 3
	})
	w.planner.Observe(w.now, w.stores)
	task, err := w.planner.Merge(left, right)
	if err != nil {
		t.Fatal(err)
	}
	if w.carryOut(task); w.neededRacks(left) != nil {
		t.Errorf("the ranges meet on %v", task.Goal.Voters)
	}
}

// The rack of an outgoing voter is not free for its successor: an incoming voter is already there.
func TestAMoveOfAnOutgoingVoterDoesNotPutTwoReplicasInItsRack(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 3)
	r := w.dir.ByID(1)
	w.change(r, func(s *pb.RangeState) {
		s.Range.Voters = []uint64{pb.ReplicaID(1, 1), pb.ReplicaID(1, 4), pb.ReplicaID(1, 7)}
		s.Range.ConfVersion, s.Leader, s.Term = 2, 7, 3
	})
	for !r.Joint() {
		w.step(r, NextStep(r, Goal{Voters: directory.NewCopyset(2, 5, 7)}, w.up))
	}
	w.planner.Observe(w.now, w.stores)
	for to := range uint64(10) {
		if task, err := w.planner.Move(r, 1, to); err == nil && !w.planner.plan.valid(task.Goal.Voters) {
			t.Errorf("a move from store 1 to %d would end on %v", to, task.Goal.Voters)
		}
	}
}

func TestAPlannerThatStartsBeforeTheReportsArriveKeepsTheCopysetsInUse(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6000, slices.Repeat([]int{8}, 6)...)
	w.set(false, 1, 2, 3) // So that the plan is not the one that an empty directory gives.
	w.settle()
	reports, _ := w.dir.List(span.Span{}, 6000)
	w.dir = directory.New()
	w.planner = New(Config{}, w.dir)
	for some := range slices.Chunk(reports, 2000) {
		w.tick()
		for _, s := range some {
			w.dir.Report(s, w.now)
		}
	}
	if w.settle(); w.moves > 6000/50 {
		t.Errorf("a restart of control cost %d moves", w.moves)
	}
}

func TestBalanceEndsHoweverUnevenTheRacks(t *testing.T) {
	t.Parallel()
	for _, racks := range [][]int{{1, 1, 1}, {1, 1, 5}, {2, 3, 4}, {1, 1, 1, 1}, {2, 6, 12, 3}} {
		w := newWorld(t, 500, racks...)
		w.add(1, "2")
		w.settle()
		w.check(3, 1000)
		if got := len(w.dir.Store(uint64(len(w.stores))).Ranges); got < 500/(racks[2]+1)/2 {
			t.Errorf("with racks of %v, a new store got %d replicas", racks, got)
		}
	}
}

func TestAShortOutageMovesNoReplica(t *testing.T) {
	w := newWorld(t, 900, 3, 3, 3)
	w.settle()
	w.set(false, 1, 2, 3)
	for range DefaultRepairAfter/time.Second - 1 {
		w.tick()
	}
	moves := w.moves
	w.set(true, 1, 2, 3)
	if w.settle(); moves+w.moves > 9 {
		t.Errorf("it cost %d moves", moves+w.moves)
	}
	w.check(3, 10)
}

func TestThreeRacksShareWhileOneIsLostAndPartWhenItReturns(t *testing.T) {
	w := newWorld(t, 300, 2, 2, 2)
	w.set(false, 1, 2)
	w.settle()
	w.check(2, 10)
	w.set(true, 1, 2)
	w.settle()
	w.check(3, 10)
}

// A split leaves one half in the middle of its parent's move, and a busy range may keep splitting.
func TestAHalfDoneMoveOutOfASharedRackDoesNotWaitForItsRangeToSettle(t *testing.T) {
	for steps := 1; steps <= 2; steps++ {
		w := newWorld(t, 1, 2, 2, 2)
		r := w.dir.ByID(1)
		w.change(r, func(s *pb.RangeState) {
			s.Range.Voters = []uint64{pb.ReplicaID(1, 1), pb.ReplicaID(1, 2), pb.ReplicaID(1, 3)}
			s.Range.ConfVersion, s.Leader, s.Term = 2, 1, 3
		})
		for range steps {
			w.step(r, NextStep(r, Goal{Voters: directory.NewCopyset(1, 3, 5)}, w.up))
		}
		if w.tick(); w.neededRacks(r) != nil {
			t.Errorf("after %d steps of its move and one turn of the planner, %v needs the racks %v", steps, r.Range, w.neededRacks(r))
		}
	}
}

func TestAMoveCutShortAtAnyStepIsTidiedUp(t *testing.T) {
	for steps := 1; steps <= 4; steps++ {
		for _, targetDies := range []bool{false, true} {
			w := newWorld(t, 1, 2, 2, 2)
			r := w.dir.ByID(1)
			w.planner.Observe(w.now, w.stores)
			task, err := w.planner.Move(r, 0, 0)
			if err != nil {
				t.Fatal(err)
			}
			target := NextStep(r, task.Goal, w.up).GetAddLearner()
			for range steps {
				w.step(r, NextStep(r, task.Goal, w.up))
			}
			w.set(!targetDies, target)
			w.settle()
			w.check(3, 100)
		}
	}
}

// A split in the middle of a move leaves one half with the move half done. The
// operator's request still succeeds, on the other half.
func TestAMoveLeftHalfDoneByARequestThatSucceededIsTidiedUpSoon(t *testing.T) {
	for steps := 1; steps <= 4; steps++ {
		w := newWorld(t, 1, 2, 2, 2)
		r := w.dir.ByID(1)
		w.planner.Observe(w.now, w.stores)
		task, err := w.planner.Move(r, 0, 0)
		if err != nil || !w.planner.Begin(task) {
			t.Fatal("the move did not begin: ", err)
		}
		for range steps {
			w.step(r, NextStep(r, task.Goal, w.up))
		}
		w.planner.End(task, nil)
		for range 2 * DefaultSettleTime / time.Second {
			w.tick()
		}
		w.check(3, 100)
	}
}

func TestARangeStaysWhereAnOperatorPutItThoughALearnerIsRemoved(t *testing.T) {
	w := newWorld(t, 1, 20, 20, 20)
	r := w.dir.ByID(1)
	w.planner.Observe(w.now, w.stores)
	var task *Task
	for to := uint64(1); task == nil || w.planner.plan.has[task.Goal.Voters]; to++ {
		if to > uint64(len(w.stores)) {
			t.Fatal("no move takes the range off the plan")
		}
		task, _ = w.planner.Move(r, 0, to) // Most are refused, for their racks.
	}
	w.planner.Begin(task)
	for step := NextStep(r, task.Goal, w.up); step != nil; step = NextStep(r, task.Goal, w.up) {
		w.step(r, step)
	}
	w.planner.End(task, nil)
	stranger := uint64(1)
	for r.VoterOn(stranger) {
		stranger++
	}
	w.step(r, &pb.StepRequest{Step: &pb.StepRequest_AddLearner{AddLearner: stranger}})
	w.settle()
	if now, _ := r.Copyset(); now != task.Goal.Voters || len(r.Learners) > 0 {
		t.Fatalf("the range was put on %v, and is now %v", task.Goal.Voters, r.Range)
	}
}

func TestOnlyLargeOrLastinglyHotRangesSplit(t *testing.T) {
	w := newWorld(t, 4, 1, 1, 1)
	w.change(w.dir.ByID(1), func(s *pb.RangeState) { s.Bytes = DefaultMaxRangeBytes + 1 })
	for _, id := range []uint64{2, 3} {
		w.change(w.dir.ByID(id), func(s *pb.RangeState) { s.RequestsPerSecond = DefaultMaxRangeRate })
	}
	w.tick()
	w.change(w.dir.ByID(3), func(s *pb.RangeState) { s.RequestsPerSecond = 0 })
	for range 30 {
		w.tick()
	}
	got := map[uint64]Reason{}
	for _, task := range w.asked {
		got[task.Ranges[0].Id] = task.Reason
	}
	if fmt.Sprint(got) != "map[1:split_by_size 2:split_by_load]" {
		t.Errorf("asked for %v", got)
	}
}

func TestOnlySmallUnpinnedRangesMergeAndOnlyAfterLongQuiet(t *testing.T) {
	w := newWorld(t, 8, 1, 1, 1)
	for _, id := range []uint64{2, 4, 6} {
		w.change(w.dir.ByID(id), func(s *pb.RangeState) { s.Range.Pinned, s.Range.ConfVersion = false, 2 })
	}
	w.change(w.dir.ByID(3), func(s *pb.RangeState) { s.Bytes = DefaultMaxRangeBytes / 2 })
	for i := range DefaultMergeAfter/time.Second + 30 {
		w.change(w.dir.ByID(5), func(s *pb.RangeState) { s.RequestsPerSecond = map[bool]uint32{true: 100}[i == 100] })
		if w.tick(); len(w.asked) > 0 && i < DefaultMergeAfter/time.Second-1 {
			t.Fatalf("merged after %d seconds", i)
		}
	}
	if len(w.asked) == 0 || slices.ContainsFunc(w.asked, func(task *Task) bool { return task.Ranges[1].Id != 2 }) {
		t.Errorf("asked for %d merges, want only that of ranges 1 and 2", len(w.asked))
	}
}

func TestABusyStoreShedsLoadWithoutChurn(t *testing.T) {
	w := newWorld(t, 30, 1, 1, 1)
	for _, r := range w.dir.Store(1).Ranges {
		if r.Leader == 1 {
			w.change(r, func(s *pb.RangeState) { s.RequestsPerSecond = 1000 })
		}
	}
	w.settle()
	if w.check(3, 10); w.dir.Store(1).Rate > 5000 || w.transfers > 20 {
		t.Errorf("after %d transfers, store 1 serves %d of 10,000 requests a second", w.transfers, w.dir.Store(1).Rate)
	}
}

// hear gives the judge every store's stats, as control does.
func hear(j *Judge, now time.Time, stats map[uint64]*pb.StoreStats) {
	j.Observe(now, stats)
	for _, s := range stats {
		for _, peer := range s.Peers {
			if peer.Slow {
				j.Accuse(peer.StoreId, func(id uint64) *pb.StoreStats { return stats[id] }, now)
			}
		}
	}
}

func TestOnlyAStoreFarBehindItsPeersIsSlow(t *testing.T) {
	for name, c := range map[string]struct {
		syncMillis [3]uint64
		accuses    [3][]uint64
		seconds    int
		want       [3]bool
	}{
		"a slow disk":                  {syncMillis: [3]uint64{2, 300, 2}, seconds: 3, want: [3]bool{1: true}},
		"a slow link":                  {accuses: [3][]uint64{{3}, {3}}, want: [3]bool{2: true}},
		"a slow link between two":      {accuses: [3][]uint64{{2}, {1}}, seconds: 60},
		"a store that blames the rest": {accuses: [3][]uint64{{3}, {3}, {1, 2}}, seconds: 60, want: [3]bool{2: true}},
		"a short stall":                {syncMillis: [3]uint64{2, 900, 2}, seconds: 1},
		"a busy machine":               {syncMillis: [3]uint64{200, 600, 300}, seconds: 60},
		"a small delay":                {syncMillis: [3]uint64{1, 60, 1}, seconds: 60},
	} {
		stats := map[uint64]*pb.StoreStats{}
		for i := range uint64(3) {
			s := &pb.StoreStats{SyncDelayMicros: 1000 * c.syncMillis[i]}
			for _, peer := range []uint64{(i+1)%3 + 1, (i+2)%3 + 1} {
				s.Peers = append(s.Peers, &pb.PeerStats{StoreId: peer, Slow: slices.Contains(c.accuses[i], peer)})
			}
			stats[i+1] = s
		}
		var j Judge
		for second := range c.seconds + 1 {
			hear(&j, time.Unix(int64(second), 0), stats)
		}
		if got := [3]bool{j.Slow(1), j.Slow(2), j.Slow(3)}; got != c.want {
			t.Errorf("%s: slow is %v, want %v", name, got, c.want)
		}
		if why := j.Why(1) + j.Why(2) + j.Why(3); (why == "") != (c.want == [3]bool{}) || strings.Contains(why, "disk took 300ms") != (name == "a slow disk") {
			t.Errorf("%s: the reason is %q", name, why)
		}
	}
}

// accusing returns the stats of nine stores that are all peers.
func accusing(accuses func(store, peer uint64) bool) map[uint64]*pb.StoreStats {
	stats := map[uint64]*pb.StoreStats{}
	for id := uint64(1); id <= 9; id++ {
		stats[id] = &pb.StoreStats{}
		for peer := uint64(1); peer <= 9; peer++ {
			if peer != id {
				stats[id].Peers = append(stats[id].Peers, &pb.PeerStats{StoreId: peer, Slow: accuses(id, peer)})
			}
		}
	}
	return stats
}

func slowStores(j *Judge) []uint64 {
	return slices.DeleteFunc([]uint64{1, 2, 3, 4, 5, 6, 7, 8, 9}, func(id uint64) bool { return !j.Slow(id) })
}

func TestTheWordOfAStoreThatIsCutOffDoesNotMakeItsPeersSlow(t *testing.T) {
	stats := map[uint64]*pb.StoreStats{}
	for id := uint64(1); id <= 9; id++ {
		stats[id] = &pb.StoreStats{}
		for peer := uint64(1); peer <= 3; peer++ {
			if id <= 3 && peer != id {
				stats[id].Peers = append(stats[id].Peers, &pb.PeerStats{StoreId: peer, Suspected: id == 3 || peer == 3})
			}
		}
	}
	var j Judge
	for second := range int64(5) {
		j.Observe(time.Unix(second, 0), stats)
	}
	if got := [3]bool{j.Slow(1), j.Slow(2), j.Slow(3)}; got != [3]bool{2: true} {
		t.Errorf("with store 3 cut off, slow is %v", got)
	}
}

func TestAStoreIsSlowOnlyIfNoSoundCaptureNodeOfAShardHearsIt(t *testing.T) {
	hears := func(shard uint32, stores ...uint64) *pb.CaptureState {
		return &pb.CaptureState{Info: &pb.CaptureInfo{Shard: shard, Shards: 2}, HeardStores: stores}
	}
	for name, c := range map[string]struct {
		captures []*pb.CaptureState
		seconds  int64
		want     []uint64
	}{
		"no capture node":                 {nil, 60, nil},
		"none hears it":                   {[]*pb.CaptureState{hears(0, 1, 2), hears(0, 1, 2)}, 3, []uint64{3}},
		"none hears it for a moment":      {[]*pb.CaptureState{hears(0, 1, 2), hears(0, 1, 2)}, 1, nil},
		"another of the shard hears all":  {[]*pb.CaptureState{hears(0, 1, 2), hears(0, 1, 2, 3)}, 60, nil},
		"each node lacks another store":   {[]*pb.CaptureState{hears(0, 1, 2), hears(0, 2, 3)}, 60, []uint64{3}},
		"only another shard hears it":     {[]*pb.CaptureState{hears(0, 1, 2), hears(1, 1, 2, 3)}, 3, []uint64{3}},
		"the capture node is cut off":     {[]*pb.CaptureState{hears(0), hears(1, 1)}, 60, nil},
		"it hears stores that are not up": {[]*pb.CaptureState{hears(0, 1, 4, 5)}, 60, nil},
	} {
		var j Judge
		for second := range c.seconds + 1 {
			j.Observe(time.Unix(second, 0), map[uint64]*pb.StoreStats{1: {}, 2: {}, 3: {}}, c.captures...)
		}
		if got := slowStores(&j); !slices.Equal(got, c.want) {
			t.Errorf("%s: slow are %v, want %v", name, got, c.want)
		}
	}
}

func TestTheWordOfASlowStoreDoesNotMakeItsPeersSlow(t *testing.T) {
	var j Judge
	for second := range int64(5) {
		hear(&j, time.Unix(second, 0), accusing(func(store, peer uint64) bool { return store == 3 || peer == 3 }))
	}
	if got := slowStores(&j); !slices.Equal(got, []uint64{3}) {
		t.Errorf("with store 3 behind a slow link, slow are %v", got)
	}
}

func TestAThirdOfTheStoresAtMostAreSlow(t *testing.T) {
	var j Judge
	for second := range int64(100) {
		if hear(&j, time.Unix(second, 0), accusing(func(_, _ uint64) bool { return true })); len(slowStores(&j)) > 3 {
			t.Fatalf("slow are %v", slowStores(&j))
		}
	}
}

func TestAStoreThatKeepsStutteringStaysSlowAndOneThatStopsDoesNot(t *testing.T) {
	for period, want := range map[int64]bool{10: true, 1000: false} {
		var j Judge
		for second := range int64(120) {
			hear(&j, time.Unix(second, 0), accusing(func(_, peer uint64) bool { return peer == 1 && second%period == 0 }))
			if j.Slow(1) != (want || second < 30) || j.Slow(2) {
				t.Fatalf("accused every %d seconds, slow are %v after %d", period, slowStores(&j), second)
			}
		}
	}
}

// evacuate obeys the planner's orders, and returns how many leaders moved.
func (w *world) evacuate() (moved int) {
	for _, id := range w.planner.Evacuations() {
		for _, r := range slices.Clone(w.dir.Store(id).Ranges) {
			if i := slices.IndexFunc(r.Voters, func(v uint64) bool { return !w.stores[pb.StoreOf(v)-1].Slow }); r.Leader == id && i >= 0 {
				w.step(r, &pb.StepRequest{Step: &pb.StepRequest_Transfer{Transfer: pb.StoreOf(r.Voters[i])}})
				moved++
			}
		}
	}
	return moved
}

func TestBalanceAndEvacuationsShareOneBudgetHoweverOftenStoresTurnSlow(t *testing.T) {
	t.Parallel()
	const ranges, stores = 12_000, 30
	const budget = ranges / stores
	w := newWorld(t, ranges, 10, 10, 10)
	w.settle()
	w.transfers = 0
	var totals []int
	evacuated := 0
	for second := range 600 {
		// For two minutes in three, other stores are slow every second.
		for i := range w.stores {
			w.stores[i].Slow = second%180 < 120 && (i+second)%10 == 0
			w.stores[i].SlowSince = map[bool]time.Time{true: w.now.Add(-lastingSpell)}[w.stores[i].Slow]
		}
		w.tick()
		evacuated += w.evacuate()
		totals = append(totals, w.transfers)
	}
	if evacuated < 5*budget || w.transfers-evacuated < budget {
		t.Errorf("of %d moves, %d were evacuations, so too little was tested", w.transfers, evacuated)
	}
	// An evacuation is never cut short, so the last one may overdraw the budget by up to a store's worth.
	for from := range totals {
		for to := from; to < len(totals); to++ {
			refilled := int(budget * time.Duration(to-from) * time.Second / refillTime)
			if moved := totals[to] - totals[from]; moved > 2*budget+refilled {
				t.Fatalf("%d leaders moved from second %d to %d, on a budget of %d", moved, from, to, budget)
			}
		}
	}
}

func TestBalanceLeavesEnoughOfTheBudgetToEvacuateAStoreAtOnce(t *testing.T) {
	w := newWorld(t, 3000, 2, 2, 2)
	w.settle()
	w.set(false, 1)
	w.set(true, 1)
	w.transfers = 0
	for range 20 {
		w.tick()
	}
	w.stores[3].Slow, w.stores[3].SlowSince = true, w.now
	if w.tick(); w.transfers == 0 || w.evacuate() == 0 || w.dir.Store(4).Leaders > 0 {
		t.Errorf("after %d transfers, the slow store leads %d ranges", w.transfers, w.dir.Store(4).Leaders)
	}
}

func TestATaskThatWouldGiveALeadToASlowStoreIsOutdated(t *testing.T) {
	w := newWorld(t, 30, 1, 1, 1)
	r := w.dir.ByID(1)
	to := r.Leader%3 + 1
	lead, split := NewTask(Balance, Goal{Leader: to}, r), NewTask(SplitBySize, Goal{}, r)
	for _, slow := range []bool{false, true} {
		w.stores[to-1].Slow = slow
		if w.planner.Observe(w.now, w.stores); w.planner.Outdated(lead) != slow || w.planner.Outdated(split) {
			t.Errorf("with slow=%v, outdated are the transfer: %v, and a split: %v", slow, w.planner.Outdated(lead), w.planner.Outdated(split))
		}
	}
}

func TestBriefStallsLeaveTheBudgetToTheMachineThatIsReallySick(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12_000, slices.Repeat([]int{8}, 38)...)
	w.settle()
	sick, sickSince := w.stores[len(w.stores)-2:], w.now.Add(time.Minute)
	for second := 0; w.now.Before(sickSince.Add(2 * lastingSpell)); second++ {
		for i := range w.stores {
			w.stores[i].SlowSince = map[bool]time.Time{true: w.now}[(i+second)%10 == 0 && i < 100]
			w.stores[i].Slow = !w.stores[i].SlowSince.IsZero()
		}
		for i := range sick {
			if !w.now.Before(sickSince) {
				sick[i].Slow, sick[i].SlowSince = true, sickSince
			}
		}
		w.tick()
		w.evacuate()
	}
	for _, s := range sick {
		if i := slices.IndexFunc(w.dir.Store(s.Id).Ranges, func(r *directory.Range) bool { return r.Leader == s.Id }); i >= 0 {
			t.Errorf("store %d still leads", s.Id)
		}
	}
}

// A store's report can name a store that has only just joined, before the planner has been told of it.
func TestNoRequestPanicsOverAVoterOnAStoreThatThePlannerDoesNotKnow(t *testing.T) {
	w := newWorld(t, 2, 2, 2, 2)
	r := w.dir.ByID(1)
	w.change(r, func(s *pb.RangeState) {
		s.Range.ConfVersion++
		s.Range.Voters[slices.IndexFunc(s.Range.Voters, func(id uint64) bool { return pb.StoreOf(id) != s.Leader })] = pb.ReplicaID(2, 7)
	})
	w.planner.Observe(w.now.Add(time.Minute), w.stores)
	for to := range uint64(8) {
		_, _ = w.planner.Move(r, 0, to)
		_, _ = w.planner.Transfer(r, to)
	}
	_, _ = w.planner.Merge(r, w.dir.ByID(2))
	w.planner.Scatter([]Cut{{Range: r, Starts: [][]byte{nil}}})
	w.planner.Upkeep()
	w.planner.Balance()
}

func TestAMoveForBalanceIsOutdatedOnceAVoterThatWouldStayIsLost(t *testing.T) {
	w := newWorld(t, 1, 1, 1, 1)
	w.add(1, "2")
	move := NewTask(Balance, Goal{Voters: directory.NewCopyset(1, 2, 4)}, w.dir.ByID(1))
	w.set(false, 2)
	for _, down := range []time.Duration{0, DefaultRepairAfter} {
		if w.planner.Observe(w.now.Add(down), w.stores); w.planner.Outdated(move) != (down > 0) {
			t.Errorf("with a voter down for %s, the move is outdated: %v", down, w.planner.Outdated(move))
		}
	}
}

func TestAMoveIsDoneThoughTheStoreThatWasToLeadHasGoneDown(t *testing.T) {
	voters := []uint64{pb.ReplicaID(1, 1), pb.ReplicaID(1, 2), pb.ReplicaID(1, 3)}
	r := &directory.Range{Range: &pb.Range{Id: 1, Voters: voters}, Leader: 1}
	up := func(store uint64) bool { return store != 2 }
	if step := NextStep(r, Goal{Voters: directory.NewCopyset(1, 2, 3), Leader: 2}, up); step != nil {
		t.Errorf("the move goes on with %v", step)
	}
	if step := NextStep(r, Goal{Leader: 2}, up); step.GetTransfer() != 2 {
		t.Errorf("a transfer that was asked for counts as done: %v", step)
	}
}

func TestAVoterThatWasReplacedComesBackOnlyAsANewReplica(t *testing.T) {
	r := &directory.Range{Leader: 1, Range: &pb.Range{
		ConfVersion: 4, Voters: []uint64{pb.ReplicaID(1, 1), pb.ReplicaID(1, 3), pb.ReplicaID(2, 4)}, Learners: []uint64{pb.ReplicaID(1, 2)},
	}}
	for range 5 { // It removes, adds, enters, leaves and removes.
		step := NextStep(r, Goal{Voters: directory.Copyset{1, 2, 3}}, func(uint64) bool { return true })
		if r.Range = r.AfterStep(step); r.Range == nil {
			t.Fatalf("%v does not fit the range", step)
		}
	}
	if len(r.Learners) > 0 || !slices.Contains(r.Voters, pb.ReplicaID(6, 2)) {
		t.Fatalf("it has become %v", r.Range)
	}
}

func TestATaskThatFailsDoesNotEndTheRestOfARangeThatWasPlacedByHand(t *testing.T) {
	w := newWorld(t, 12, 1, 1, 1)
	all := slices.Collect(w.dir.Overlapping(span.Span{}))
	w.tick()
	for _, r := range all {
		task, err := w.planner.Transfer(r, 1)
		if err != nil || !w.planner.Begin(task) {
			t.Fatal("the transfer did not begin: ", err)
		}
		w.carryOut(task)
		w.planner.End(task, nil)
		split := NewTask(SplitByLoad, Goal{}, r)
		w.planner.Begin(split)
		w.planner.End(split, errors.New("no key would halve the range"))
	}
	if w.settle(); w.transfers > 0 {
		t.Errorf("%d leads were taken away within a minute", w.transfers)
	}
	if w.change(all[0], func(s *pb.RangeState) { s.Bytes = 2 * DefaultMaxRangeBytes }); w.tick() != 1 {
		t.Error("the failure still keeps a range from urgent work")
	}
	w.change(all[0], func(s *pb.RangeState) { s.Bytes = 0 })
	w.now = w.now.Add(RequestedRest)
	w.settle()
	w.check(3, 25)
}
