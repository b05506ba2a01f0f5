package control_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A fixture is control with simulated stores, on three racks.
type fixture struct {
	*controltest.Cluster
	t      *testing.T
	admin  *client.Admin
	world  *controltest.Stores
	stores []*controltest.Store
}

func start(t *testing.T, nodes, stores int, cfg control.Config) *fixture {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{Nodes: nodes, Config: cfg})
	f := &fixture{Cluster: c, t: t, admin: c.Admin(), world: c.Stores()}
	f.stores = f.world.Add(stores, 3)
	must(f.admin.WaitReady(bounded(t), stores, 0))(t)
	return f
}

func keys(n int) (all [][]byte) {
	for i := range n {
		all = append(all, fmt.Appendf(nil, "k%06d", i))
	}
	return all
}

func (f *fixture) await(want func(*client.ClusterStatus) error) {
	f.t.Helper()
	controltest.Eventually(f.t, func() error {
		status, err := f.admin.Status(f.t.Context())
		if err != nil {
			return err
		}
		return want(status)
	})
}

func (f *fixture) awaitStore(id uint64, want func(client.StoreStatus) bool) {
	f.t.Helper()
	f.await(func(s *client.ClusterStatus) error {
		if i := slices.IndexFunc(s.Stores, func(s client.StoreStatus) bool { return s.ID == id }); !want(s.Stores[i]) || !s.Ready {
			return fmt.Errorf("store %d is not as expected: %+v", id, s)
		}
		return nil
	})
}

// checkRacks fails unless every range has three voters on three racks, and nothing else.
func (f *fixture) checkRacks() {
	f.t.Helper()
	rack := map[uint64]string{}
	for _, s := range must(f.admin.Status(bounded(f.t)))(f.t).Stores {
		rack[s.ID] = s.Rack
	}
	controltest.Eventually(f.t, func() error {
		for _, r := range must(f.admin.Ranges(f.t.Context(), nil, nil))(f.t) {
			if v := r.Voters; len(v) != 3 || len(r.Learners) > 0 || rack[v[0]] == rack[v[1]] || rack[v[1]] == rack[v[2]] || rack[v[0]] == rack[v[2]] {
				return fmt.Errorf("range %+v is not on three racks", r)
			}
		}
		return nil
	})
}

func conflict(t *testing.T, err error, why string) {
	t.Helper()
	if refusal, ok := errors.AsType[*client.AdminError](err); !ok || refusal.Status != http.StatusConflict || !strings.Contains(refusal.Message, why) {
		t.Errorf("got %v, want a 409 with %q", err, why)
	}
}

func second[T any](_ T, err error) error { return err }

func TestEveryNodeTakesAdminCallsAndShowsTheirEffect(t *testing.T) {
	f := start(t, 3, 6, control.Config{})
	ctx := bounded(t)
	for i, n := range f.Nodes {
		admin, key := n.Admin(), []byte{0xff, byte(i), 1}
		check(t, admin.Split(ctx, []byte{0xff, byte(i), 2}, key, key))
		before := must(admin.Ranges(ctx, key, nil))(t)[0]
		if !slices.Equal(before.Start, key) || !before.Pinned {
			t.Fatalf("after a split at %q, the range is %+v", key, before)
		}
		moved := must(admin.Move(ctx, key, 0, 0))(t)
		if slices.Contains(moved.Voters, before.Leader) || len(moved.Voters) != 3 {
			t.Errorf("moving the leader's replica of %+v gave %+v", before, moved)
		}
		if got := must(admin.Transfer(ctx, key, 0))(t); got.Leader == moved.Leader || got.Leader == 0 {
			t.Errorf("a transfer from %d gave %+v", moved.Leader, got)
		}
		if got := must(admin.Merge(ctx, key))(t); len(got.End) != 0 || n.Status().Ranges != i+2 {
			t.Errorf("merging with the last range gave %+v", got)
		}
	}
	f.checkRacks()
}

func TestRangesThatWerePlacedByHandStayUnderANewOracle(t *testing.T) {
	f := start(t, 1, 3, control.Config{Placement: placement.Config{SettleTime: 100 * time.Millisecond}})
	ctx, all, chosen := bounded(t), append(keys(11), []byte("a")), f.stores[0].ID
	check(t, f.admin.Split(ctx, keys(11)...))
	for _, key := range all {
		must(f.admin.Transfer(ctx, key, f.stores[1].ID))(t)
		must(f.admin.Transfer(ctx, key, chosen))(t)
	}
	f.restartControl(func() {})
	must(f.admin.WaitReady(ctx, len(f.stores), 0))(t)
	time.Sleep(4 * time.Second)
	for _, r := range must(f.admin.Ranges(ctx, nil, nil))(t) {
		if r.Leader != chosen {
			t.Errorf("the range at %q was given to store %d, and is led by store %d", r.Start, chosen, r.Leader)
		}
	}
}

func TestTheHalfOfARangeThatWasPlacedByHandStaysThoughTheOracleChangesAsItSplits(t *testing.T) {
	f := start(t, 1, 3, control.Config{Placement: placement.Config{SettleTime: 100 * time.Millisecond}})
	ctx, all, chosen, middle := bounded(t), append(keys(11), []byte("a")), f.stores[0].ID, []byte("m")
	check(t, f.admin.Split(ctx, keys(11)...))
	for _, key := range all {
		must(f.admin.Transfer(ctx, key, f.stores[1].ID))(t)
		must(f.admin.Transfer(ctx, key, chosen))(t)
	}
	f.world.HalveSilently(middle)
	f.await(func(s *client.ClusterStatus) error {
		if s.Ranges <= len(all) {
			return errors.New("the range has not split")
		}
		return nil
	})
	f.restartControl(func() {})
	must(f.admin.WaitReady(ctx, len(f.stores), 0))(t)
	time.Sleep(4 * time.Second)
	if half := must(f.admin.Ranges(ctx, middle, nil))(t)[0]; half.Leader != chosen {
		t.Errorf("the range was given to store %d, and its new half is led by store %d", chosen, half.Leader)
	}
}

func TestImpossibleRequestsAre409WithTheReason(t *testing.T) {
	f := start(t, 1, 4, control.Config{})
	ctx, key := bounded(t), []byte("a")
	r := must(f.admin.Ranges(ctx, nil, nil))(t)[0]
	spare := 1 + 2 + 3 + 4 - r.Voters[0] - r.Voters[1] - r.Voters[2]
	conflict(t, second(f.admin.Merge(ctx, key)), "is the last")
	conflict(t, second(f.admin.Move(ctx, key, spare, 0)), "has no replica on")
	conflict(t, second(f.admin.Move(ctx, key, r.Voters[0], r.Voters[1])), "already has a replica")
	conflict(t, second(f.admin.Move(ctx, key, 0, 99)), "there is no store 99")
	conflict(t, second(f.admin.Move(ctx, key, f.stores[1].ID, spare)), "two replicas on rack")
	conflict(t, second(f.admin.Move(ctx, key, f.stores[1].ID, 0)), "no store is eligible")
	conflict(t, second(f.admin.Transfer(ctx, key, spare)), "has no replica on")
	conflict(t, f.admin.RemoveStore(ctx, r.Leader), "may still hold replicas")
	must(f.admin.Transfer(ctx, key, f.stores[1].ID))(t) // Or control might believe that the next one already leads.
	f.stores[2].Kill()
	conflict(t, second(f.admin.Transfer(ctx, key, f.stores[2].ID)), "is down")
	conflict(t, f.admin.DrainStore(ctx, spare), "add a store first")
}

func TestBadInputIsA4xxThatNamesIt(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	many := strings.Repeat(`"k",`, 10_000)
	for request, want := range map[string]string{
		`GET /v1/status?verbose=1 `:                                            "verbose",
		`POST /v1/status `:                                                     "takes GET",
		`POST /v1/ranges/split {}`:                                             "keys",
		`POST /v1/ranges/split {"keys":[]}`:                                    "keys",
		`POST /v1/ranges/split {"keys":[""]}`:                                  "keys",
		`POST /v1/ranges/split {"keys":[` + many + `"k"]}`:                     "keys",
		`POST /v1/ranges/split {"keys":["` + strings.Repeat("k", 4097) + `"]}`: "keys",
		`POST /v1/ranges/split {"keys":["a"],"scatter":"yes"}`:                 "scatter",
		`POST /v1/ranges/merge {"key":"a","to":1}`:                             "to",
		`POST /v1/ranges/move {"key":"a","to":0}`:                              "to",
		`POST /v1/ranges/transfer {"key":"a","from":1}`:                        "from",
		`POST /v1/gc {"force":true}`:                                           "horizon",
		`POST /v1/gc {"horizon":"soon"}`:                                       "horizon",
		`GET /v1/audit?from=9&until=8 `:                                        "until",
		`GET /v1/audit?from=0&until=2999-01-01T00:00:00Z `:                     "until",
		`GET /v1/audit?from=1&until=2&prefix=a&start=a `:                       "prefix",
		`POST /v1/transactions/abort {"txn":"1","key":""}`:                     "key",
		`POST /v1/stores/drain {"store":"one"}`:                                "store",
	} {
		parts := strings.SplitN(request, " ", 3)
		resp := must(http.DefaultClient.Do(must(http.NewRequest(parts[0], "http://"+f.Nodes[0].Address+parts[1], strings.NewReader(parts[2])))(t)))(t)
		if refusal := httpapi.ReadError(resp); resp.StatusCode/100 != 4 || !strings.Contains(refusal.Message, want) {
			t.Errorf("%.60s: got %d %v, want a 4xx that names %q", request, resp.StatusCode, refusal, want)
		}
		resp.Body.Close()
	}
}

func TestScatterEvensOutStoresAndASecondOneMovesLittle(t *testing.T) {
	f := start(t, 1, 9, control.Config{})
	ctx := bounded(t)
	check(t, f.admin.SplitAndScatter(ctx, keys(2999)...))
	status := must(f.admin.Status(ctx))(t)
	for _, s := range status.Stores {
		if status.Ranges != 3000 || s.Replicas < 950 || s.Replicas > 1050 || s.Leaders < 300 || s.Leaders > 366 {
			t.Errorf("of %d ranges, store %d has %d replicas and %d leaders", status.Ranges, s.ID, s.Replicas, s.Leaders)
		}
	}
	f.checkRacks()
	before := f.world.Steps()
	check(t, f.admin.SplitAndScatter(ctx, keys(2999)...))
	if steps := f.world.Steps() - before; steps > 300 {
		t.Errorf("scattering even ranges again took %d steps", steps)
	}
}

// reshapeAtOnce has twelve workers make random requests on the same few keys, and
// fails the test for each one that is not carried out.
func reshapeAtOnce(t *testing.T, all [][]byte, admins ...*client.Admin) {
	ctx := bounded(t)
	var wg sync.WaitGroup
	for worker := range 12 {
		admin, random := admins[worker%len(admins)], rand.New(rand.NewPCG(1, uint64(worker)))
		wg.Go(func() {
			for range 25 {
				var err error
				switch key := all[random.IntN(len(all))]; random.IntN(6) {
				case 0:
					if _, err = admin.Merge(ctx, key); err != nil && strings.Contains(err.Error(), "is the last") {
						err = nil
					}
				case 1:
					_, err = admin.Move(ctx, key, 0, 0)
				case 2:
					_, err = admin.Transfer(ctx, key, 0)
				case 3:
					err = admin.SplitAndScatter(ctx, key)
				default:
					err = admin.Split(ctx, key)
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	wg.Wait()
}

func TestConcurrentRequestsOnFewRangesAllTakeEffect(t *testing.T) {
	f := start(t, 3, 6, control.Config{Placement: placement.Config{SettleTime: 50 * time.Millisecond}})
	reshapeAtOnce(t, keys(12), f.Nodes[0].Admin(), f.Nodes[1].Admin(), f.Nodes[2].Admin())
	f.checkRacks()
}

func TestALostStoreIsReplacedThroughAnOracleFailover(t *testing.T) {
	f := start(t, 3, 6, control.Config{Placement: placement.Config{RepairAfter: time.Second, SettleTime: 300 * time.Millisecond}})
	ctx := bounded(t)
	check(t, f.admin.SplitAndScatter(ctx, keys(300)...))
	oracle := must(f.admin.Status(ctx))(t).Oracle
	lost := f.stores[0]
	lost.Kill()
	f.await(func(s *client.ClusterStatus) error {
		if s.UnderReplicated == 0 || s.Ready {
			return fmt.Errorf("with a store down, the status is %+v", s)
		}
		return nil
	})
	for before := f.world.Steps(); f.world.Steps() == before; {
		time.Sleep(time.Millisecond)
	}
	check(t, f.Nodes[slices.Index(f.Addresses(), oracle)].Stop())
	f.awaitStore(lost.ID, func(s client.StoreStatus) bool { return s.Replicas == 0 })
	f.checkRacks()
	check(t, f.admin.RemoveStore(ctx, lost.ID))
	controltest.Eventually(t, func() error {
		if view, _ := f.stores[1].Link.View(); !view.Gone.Has(lost.ID) {
			return errors.New("the stores were not told that the id is gone")
		}
		return nil
	})
}

func TestLeadersLeaveSlowAndStoppingStoresAndReplicasADrainingOne(t *testing.T) {
	f := start(t, 1, 6, control.Config{})
	ctx := bounded(t)
	check(t, f.admin.SplitAndScatter(ctx, keys(60)...))
	f.stores[0].SetStats(&pb.StoreStats{SyncDelayMicros: 500_000})
	f.stores[1].SetStats(&pb.StoreStats{Stopping: true})
	check(t, f.admin.DrainStore(ctx, f.stores[2].ID))
	f.awaitStore(f.stores[0].ID, func(s client.StoreStatus) bool { return s.State == "slow" && s.Leaders == 0 })
	f.awaitStore(f.stores[1].ID, func(s client.StoreStatus) bool { return s.State == "stopping" && s.Leaders == 0 })
	f.awaitStore(f.stores[2].ID, func(s client.StoreStatus) bool { return s.State == "draining" && s.Replicas == 0 })
	conflict(t, f.admin.RemoveStore(ctx, f.stores[2].ID), "stop it first")
}

func TestOnlyTheStoreThatItsPeersFindSlowIsOrderedToEvacuate(t *testing.T) {
	f := start(t, 3, 3, control.Config{})
	check(t, f.admin.SplitAndScatter(bounded(t), keys(30)...))
	slow := f.stores[0]
	for _, s := range f.stores {
		stats := &pb.StoreStats{}
		for _, peer := range f.stores {
			if peer != s {
				stats.Peers = append(stats.Peers, &pb.PeerStats{StoreId: peer.ID, Slow: peer == slow || s == slow})
			}
		}
		s.SetStats(stats)
	}
	f.awaitStore(slow.ID, func(s client.StoreStatus) bool { return s.State == "slow" && s.Leaders == 0 })
	for _, s := range f.stores {
		if orders := s.Evacuations(); (orders > 0) != (s == slow) {
			t.Errorf("store %d had %d orders, and store %d is slow", s.ID, orders, slow.ID)
		}
	}
}

// Replicas that have not heard that joint consensus has ended still need the outgoing voter,
// so its store must not look drained, or be retired, until that learner has been removed.
func TestAStoreIsNotEmptyWhileItHoldsADemotedVoter(t *testing.T) {
	f := start(t, 1, 3, control.Config{Placement: placement.Config{SettleTime: time.Hour}})
	ctx := bounded(t)
	leads := must(f.admin.Ranges(ctx, nil, nil))(t)[0].Leader
	i := slices.IndexFunc(f.stores, func(s *controltest.Store) bool { return s.ID == leads })
	// In any other rack than the leaving store's, two voters would share one, and control would undo the move at once.
	leader, staying, leaving, joining := f.stores[i], f.stores[(i+1)%3], f.stores[(i+2)%3], f.world.AddTo(fmt.Sprint("r", (i+2)%3))
	order := func(step *pb.StepRequest) {
		// A stale step is answered with the range as it is.
		step.Range = must(leader.Step(ctx, &pb.StepRequest{Range: &pb.Range{Id: 1}}))(t).Ranges[0].Range
		must(leader.Step(ctx, step))(t)
	}
	order(&pb.StepRequest{Step: &pb.StepRequest_AddLearner{AddLearner: joining.ID}})
	order(&pb.StepRequest{Step: &pb.StepRequest_EnterJoint{EnterJoint: &pb.Stores{Ids: []uint64{leader.ID, staying.ID, joining.ID}}}})
	order(&pb.StepRequest{Step: &pb.StepRequest_LeaveJoint{LeaveJoint: true}})
	controltest.Eventually(t, func() error {
		if r := must(f.admin.Ranges(ctx, nil, nil))(t)[0]; !slices.Contains(r.Learners, leaving.ID) {
			return fmt.Errorf("control has not heard of the demotion: %+v", r)
		}
		return nil
	})
	conflict(t, f.admin.RemoveStore(ctx, leaving.ID), "may still hold replicas")
	f.awaitStore(leaving.ID, func(s client.StoreStatus) bool { return s.Replicas == 1 })

	order(&pb.StepRequest{Step: &pb.StepRequest_RemoveLearner{RemoveLearner: leaving.ID}})
	f.awaitStore(leaving.ID, func(s client.StoreStatus) bool { return s.Replicas == 0 })
}

func TestStatusCountsTheRacksWithAnActiveStoreThatIsUp(t *testing.T) {
	f := start(t, 1, 7, control.Config{}) // Store i is in rack i mod 3.
	expect := func(racks, up int) {
		t.Helper()
		f.await(func(s *client.ClusterStatus) error {
			if stores := slices.DeleteFunc(s.Stores, func(s client.StoreStatus) bool { return !s.Up }); s.Racks != racks || len(stores) != up {
				return fmt.Errorf("%d racks and %d stores are up, want %d and %d", s.Racks, len(stores), racks, up)
			}
			return nil
		})
	}
	expect(3, 7)
	f.stores[1].Kill()
	expect(3, 6)
	check(t, f.admin.DrainStore(bounded(t), f.stores[4].ID))
	expect(2, 6)
	check(t, f.admin.UndrainStore(bounded(t), f.stores[4].ID))
	expect(3, 6)
	f.stores[4].Kill()
	expect(2, 5)

	resp := must(http.Get("http://" + f.Nodes[0].Address + "/v1/status"))(t)
	defer resp.Body.Close()
	var fields map[string]any
	if check(t, json.NewDecoder(resp.Body).Decode(&fields)); fields["racks"] != 2.0 {
		t.Errorf("the field racks is %v, want 2", fields["racks"])
	}
}

func TestALeadThatAnOperatorGivesToASlowStoreStaysUnlessItIsStillBehind(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	ctx, key, store := bounded(t), []byte("a"), f.stores[0]
	evacuated := func(s client.StoreStatus) bool { return s.State == "slow" && s.Leaders == 0 }
	store.SetStats(&pb.StoreStats{SyncDelayMicros: 500_000})
	f.awaitStore(store.ID, evacuated)
	must(f.admin.Transfer(ctx, key, store.ID))(t)
	f.awaitStore(store.ID, evacuated)

	store.SetStats(&pb.StoreStats{})
	must(f.admin.Transfer(ctx, key, store.ID))(t)
	for range 10 {
		time.Sleep(100 * time.Millisecond) // The planner has a turn.
		if r := must(f.admin.Ranges(ctx, nil, nil))(t)[0]; r.Leader != store.ID {
			t.Fatalf("the lead was taken from store %d again: %+v", store.ID, r)
		}
	}
}

func TestTheHorizonObeysRetentionHoldsAndTheResolvedTimestamp(t *testing.T) {
	f := start(t, 3, 3, control.Config{})
	ctx, link := bounded(t), f.stores[0].Link
	held := must(link.Timestamp(ctx))(t)
	must(link.Ack(ctx, "billing", held, nil))(t)
	now := must(link.Timestamp(ctx))(t)
	conflict(t, second(f.admin.GC(ctx, held)), "within the retention")
	conflict(t, second(f.admin.GC(ctx, now)), `consumer "billing"`)
	conflict(t, second(f.admin.ForceGC(ctx, now.Add(time.Hour))), "resolved timestamp")
	if got := f.Nodes[0].Status().Horizon; got != 0 {
		t.Fatalf("a young cluster's horizon is %s", got)
	}
	for i, n := range f.Nodes {
		to := must(link.Timestamp(ctx))(t)
		must(n.Admin().ForceGC(ctx, to))(t)
		if shown, checked := f.Nodes[(i+1)%3].Status().Horizon, must(link.Horizon(ctx))(t); shown != to || checked != to {
			t.Errorf("after raising the horizon to %s, status shows %s and a link reads %s", to, shown, checked)
		}
		if got := must(n.Admin().GC(ctx, held))(t); got != to {
			t.Errorf("asking for a lower horizon gave %s", got)
		}
	}
	if _, ok := errors.AsType[*timestamp.TooOldError](second(link.Ack(ctx, "late", now, nil))); !ok {
		t.Error("a hold was placed below the horizon")
	}
	if _, ok := errors.AsType[*uplink.RefusedError](second(link.Ack(ctx, "early", now.Add(time.Hour), nil))); !ok {
		t.Error("a hold was placed ahead of the oracle")
	}
	f.world.SetLaggard(&pb.Laggard{Start: []byte("a"), End: []byte("b"), Cause: pb.Cause_CAUSE_LOCK})
	conflict(t, second(f.admin.ForceGC(ctx, must(link.Timestamp(ctx))(t))), "resolved timestamp")
}

// tiflow#797: a hold that was acknowledged must never be passed by a horizon that
// was being raised at the same moment, on another node.
func TestAHoldRacingTheHorizonIsEitherRefusedOrObeyed(t *testing.T) {
	f := start(t, 3, 3, control.Config{GCTTL: time.Millisecond})
	ctx, link := bounded(t), f.stores[0].Link
	for round := range 40 {
		held, to := must(link.Timestamp(ctx))(t), timestamp.TS(0)
		f.await(func(s *client.ClusterStatus) error {
			if to = s.Resolved.Add(-2 * time.Millisecond); to <= held {
				return errors.New("not resolved yet")
			}
			return nil
		})
		var wg sync.WaitGroup
		admin := f.Nodes[round%3].Admin()
		wg.Go(func() { _, _ = admin.GC(ctx, to) })
		time.Sleep(time.Duration(round) * 100 * time.Microsecond)
		_, err := link.Ack(ctx, fmt.Sprint("racer", round), held, nil)
		wg.Wait()
		if horizon := must(link.Horizon(ctx))(t); (err == nil) != (horizon <= held) {
			t.Fatalf("a hold at %s got %v, and the horizon is %s", held, err, horizon)
		}
		if err == nil {
			check(t, link.DeleteConsumer(ctx, fmt.Sprint("racer", round), nil))
		}
	}
}

func TestStatusNamesWhatHoldsALateCaptureNode(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	link := f.Link()
	now := must(link.Timestamp(bounded(t)))(t)
	link.Reporter().SetCapture(&pb.CaptureState{
		Info: &pb.CaptureInfo{Address: "127.0.0.1:9", Shard: 1, Shards: 2}, Checkpoint: uint64(now.Add(-time.Minute)),
		HeldBy: &pb.Laggard{RangeId: 88, Cause: pb.Cause_CAUSE_LOCK, Txn: 7}, HeldByStore: 5,
	})
	f.await(func(s *client.ClusterStatus) error {
		view, _ := f.stores[0].Link.View()
		if len(s.Captures) != 1 || len(view.Captures) != 1 || fmt.Sprint(s.Captures[0].Shard, s.Captures[0].HeldBy) != "1/2&{88 5 lock 7}" {
			return fmt.Errorf("status shows %+v, and stores see %v", s.Captures, view.Captures)
		}
		return nil
	})
}

func TestALeaderWithoutAQuorumCountsAsNone(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	for _, cause := range []pb.Cause{pb.Cause_CAUSE_NO_QUORUM, pb.Cause_CAUSE_LOCK} {
		f.world.SetLaggard(&pb.Laggard{RangeId: 1, Cause: cause})
		f.await(func(s *client.ClusterStatus) error {
			if s.Ready != (cause == pb.Cause_CAUSE_LOCK) || s.Ready != (s.Leaderless == 0) || s.Leaderless > 1 {
				return fmt.Errorf("held by %s, the status is %+v", cause, s)
			}
			return nil
		})
	}
}
