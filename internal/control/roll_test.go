package control_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestTheRangesAreNotReadyUntilTheyHaveSpreadOverAThirdRack(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{})
	f := &fixture{Cluster: c, t: t, admin: c.Admin(), world: c.Stores()}
	f.world.StepTime = 100 * time.Millisecond
	f.world.Add(3, 2)
	ctx := bounded(t)
	must(f.admin.WaitReady(ctx, 3, 0))(t)
	check(t, f.admin.Split(ctx, keys(3)...))
	third := f.world.AddTo("r2")
	must(f.admin.WaitReady(ctx, 4, 0))(t)
	for _, r := range must(f.admin.Ranges(ctx, nil, nil))(t) {
		if !slices.Contains(r.Voters, third.ID) {
			t.Errorf("status says ready with three racks up, while %+v has no replica in the third", r)
		}
	}
}

func TestADamagedStoreKeepsTheRangesFromBeingReady(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	f.stores[0].SetStats(&pb.StoreStats{Damaged: true})
	if s := f.Nodes[0].Status(); s.Ready {
		t.Errorf("the status is %+v", s)
	}
	f.await(func(s *client.ClusterStatus) error {
		if !slices.Equal(s.Damaged, []uint64{f.stores[0].ID}) {
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})
}

// Control goes on listing the leader that a range has had until that one says otherwise, or another does.
func TestARangeThatNoLeaderHasLookedAtIsNotReady(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	f.world.HideFromRolls()
	f.await(func(s *client.ClusterStatus) error {
		if s.Ready {
			t.Fatalf("the status is %+v", s)
		}
		if s.Leaderless == 0 { // A store that answers late is named instead.
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})
}

// awaitWhy waits until some control node's status names the one at an address, and gives a reason.
func awaitWhy(t *testing.T, c *controltest.Cluster, address, why string) {
	t.Helper()
	asked := 0
	admins := []*client.Admin{c.Nodes[0].Admin(), c.Nodes[1].Admin(), c.Nodes[2].Admin()}
	controltest.Eventually(t, func() error {
		asked++
		s, err := admins[asked%len(admins)].Status(t.Context())
		if err != nil {
			return err
		}
		for _, n := range s.Controls {
			if n.Address == address && !n.Up && strings.Contains(n.Why, why) {
				return nil
			}
		}
		return fmt.Errorf("the control nodes are %+v", s.Controls)
	})
}

func TestStatusNamesAControlNodeWithAWrongAddress(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{Nodes: 3})
	for why, address := range map[string]string{"does not find it": controltest.FreeAddresses(t, 1)[0], "same --advertise": c.Nodes[0].Address} {
		check(t, c.Nodes[1].Stop())
		c.Nodes[1].Advertise = address
		c.Nodes[1].Start()
		awaitWhy(t, c, address, why)
	}
}

func TestStatusNamesAnotherControlNodeThatCannotDialAStore(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{Nodes: 3})
	store, cutOff := c.Stores().Add(3, 3)[0], c.Nodes[2]
	for _, n := range c.Nodes[:2] {
		must(n.Admin().WaitReady(bounded(t), 3, 0))(t) // So it has a connection.
	}
	check(t, cutOff.Stop())
	store.RefuseDials()
	cutOff.Start()
	asked := c.Nodes[0].Admin()
	controltest.Eventually(t, func() error {
		s, err := asked.Status(t.Context())
		if err != nil {
			return err
		}
		for _, n := range s.Controls {
			if n.Address == cutOff.Address && !n.Up && strings.Contains(n.Why, fmt.Sprint("no answer from store ", store.ID)) {
				return nil
			}
		}
		return fmt.Errorf("the control nodes are %+v", s.Controls)
	})
}

func TestAStoreThatTheOracleDoesNotHearIsNamedAndItsRangesAreFound(t *testing.T) {
	f := start(t, 3, 3, control.Config{})
	link, oracle := f.Link(), f.Nodes[0].Status().Oracle
	must(link.Timestamp(bounded(t)))(t)
	others := slices.DeleteFunc(f.Addresses(), func(address string) bool { return address == oracle })
	unheard := controltest.NewStores(t, others).AddTo("r0")
	awaitWhy(t, f.Cluster, oracle, fmt.Sprint("does not hear store ", unheard.ID))

	voters := []uint64{pb.ReplicaID(1, 1), pb.ReplicaID(1, 2), pb.ReplicaID(2, unheard.ID)}
	unheard.Link.Reporter().SetRange(&pb.RangeState{Range: &pb.Range{Id: 1, Version: 9, ConfVersion: 9, Voters: voters}, Leader: unheard.ID, Term: 9})
	controltest.Eventually(t, func() error {
		found, err := link.Locate(t.Context(), []byte("k"))
		if err == nil && (len(found) != 1 || found[0].Leader != unheard.ID) {
			return fmt.Errorf("the key is said to be in %v", found)
		}
		return err
	})
}

// Alerts take the least count of all control nodes.
func TestANodeThatWaitsExportsNoCountOfRangesInTrouble(t *testing.T) {
	t.Parallel()
	n := controltest.New(t, controltest.Options{Nodes: 3}).Nodes[0]
	n.Start()
	resp := must(http.Get("http://" + n.Address + "/metrics"))(t)
	defer resp.Body.Close()
	text := string(must(io.ReadAll(resp.Body))(t))
	if !strings.Contains(text, "rangefeed_control_ready 0") || strings.Contains(text, "leaderless_ranges") || strings.Contains(text, "under_replicated_ranges") {
		t.Errorf("the metrics are %s", text)
	}
}

// Its feeds work, since the other control nodes pass its calls on.
func TestACaptureNodeThatTheOracleDoesNotHearIsNamedAndHistoryStillAges(t *testing.T) {
	f := start(t, 3, 3, control.Config{GCTTL: time.Second, MaxHold: 3 * time.Second})
	link, oracle := f.stores[0].Link, f.Nodes[0].Status().Oracle
	f.startCapture(f.LinkTo(slices.DeleteFunc(f.Addresses(), func(address string) bool { return address == oracle })))
	held := must(link.Timestamp(bounded(t)))(t)
	must(link.Ack(bounded(t), "gone", held, nil))(t)
	f.await(func(s *client.ClusterStatus) error {
		if s.Horizon <= held {
			return fmt.Errorf("the horizon stays at %s", s.Horizon)
		}
		return nil
	})
	awaitWhy(t, f.Cluster, oracle, "does not hear capture node 127.0.0.1:1")
}

func TestStoresThatAreDamagedOrIsolatedShowInTheMetrics(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	a, b, c := f.stores[0], f.stores[1], f.stores[2]
	a.SetStats(&pb.StoreStats{Peers: []*pb.PeerStats{{StoreId: b.ID, Suspected: true}, {StoreId: c.ID, Suspected: true}}})
	b.SetStats(&pb.StoreStats{Peers: []*pb.PeerStats{{StoreId: a.ID, Suspected: true}, {StoreId: c.ID}}, Damaged: true})
	c.SetStats(&pb.StoreStats{Peers: []*pb.PeerStats{{StoreId: a.ID, Suspected: true}, {StoreId: b.ID}}})
	controltest.Eventually(t, func() error {
		resp := must(http.Get("http://" + f.Nodes[0].Address + "/metrics"))(t)
		defer resp.Body.Close()
		text := string(must(io.ReadAll(resp.Body))(t))
		const line = "rangefeed_control_store_%s{store=\"%d\"} %d\n"
		for _, want := range []string{
			fmt.Sprintf(line, "isolated", a.ID, 1), fmt.Sprintf(line, "isolated", b.ID, 0),
			fmt.Sprintf(line, "damaged", a.ID, 0), fmt.Sprintf(line, "damaged", b.ID, 1),
		} {
			if !strings.Contains(text, want) {
				return fmt.Errorf("the metrics lack %s", want)
			}
		}
		return nil
	})
}

func TestAReplicaThatIsBehindOnlyForAMomentLeavesTheClusterReady(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	check(t, f.admin.Split(bounded(t), keys(60)...))
	must(f.admin.WaitReady(bounded(t), 3, 0))(t)
	ranges, rolls := must(f.admin.Ranges(bounded(t), nil, nil))(t), map[uint64]int{}
	// Two ranges take turns, so that no single roll call finds all of them whole.
	f.world.LagInRolls(func(r *pb.Range) bool {
		rolls[r.Id]++
		return r.Id == ranges[rolls[r.Id]%2].ID
	})
	f.await(func(s *client.ClusterStatus) error {
		if !s.Ready {
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})
	f.world.LagInRolls(func(r *pb.Range) bool { return r.Id == ranges[0].ID })
	f.await(func(s *client.ClusterStatus) error {
		if s.Ready {
			t.Fatalf("with a replica that stays behind, the status is %+v", s)
		} else if s.Behind != 1 {
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})
}
