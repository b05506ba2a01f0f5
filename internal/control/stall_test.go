package control_test

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/version"
)

// moveThroughStall moves the replica that leads key's range, through a node that is not the oracle.
// It calls stall after the first step, with the oracle and the other two nodes.
func moveThroughStall(t *testing.T, c *cluster.Cluster, world *controltest.Stores, key []byte, stall func(oracle *cluster.Node, others []*cluster.Node)) client.RangeStatus {
	ctx, oracle := bounded(t), oracleOf(t, c)
	others := slices.DeleteFunc(slices.Clone(c.Controls), func(n *cluster.Node) bool { return n == oracle })
	admin := must(client.NewAdmin(client.AdminConfig{Control: []string{others[0].Addr()}}))(t)
	defer admin.Close()
	before, answered := world.Steps(), make(chan error, 1)
	var moved client.RangeStatus
	go func() {
		var err error
		moved, err = admin.Move(ctx, key, 0, 0)
		answered <- err
	}()
	for world.Steps() == before && len(answered) == 0 {
		time.Sleep(time.Millisecond)
	}
	stall(oracle, others)
	check(t, <-answered)
	return moved
}

func startWithSlowStores(t *testing.T) (*cluster.Cluster, *controltest.Stores) {
	t.Parallel()
	c := startControls(t)
	world := controltest.NewStores(t, c.ControlAddrs())
	world.StepTime = 100 * time.Millisecond
	world.Add(4, 4)
	must(adminOf(t, c).WaitReady(bounded(t), 4, 0))(t)
	return c, world
}

func TestAMoveWaitsForAnOracleThatStallsAndItsSuccessorLeavesTheRangeThere(t *testing.T) {
	c, world := startWithSlowStores(t)
	ctx, admin, rest := bounded(t), adminOf(t, c), keys(12)
	check(t, admin.Split(ctx, rest...))
	// The balancer may move none of these, and has no reason yet to move the first range.
	placeRest := func(store func(i int) uint64) {
		var wg sync.WaitGroup
		for i, r := range must(admin.Ranges(ctx, rest[0], nil))(t) {
			wg.Go(func() {
				var err error
				if !slices.Contains(r.Voters, store(i)) {
					_, err = admin.Move(ctx, r.Start, r.Voters[i/4], store(i))
				}
				if err == nil {
					_, err = admin.Transfer(ctx, r.Start, store(i))
				}
				if err != nil {
					t.Error(err)
				}
			})
		}
		wg.Wait()
	}
	placeRest(func(i int) uint64 { return uint64(i%4 + 1) })
	moved := moveThroughStall(t, c, world, []byte("a"), func(oracle *cluster.Node, _ []*cluster.Node) {
		oracle.Pause()
		time.Sleep(3 * time.Second)
		oracle.Resume()
	})
	placeRest(func(int) uint64 { return moved.Leader })
	time.Sleep(placement.DefaultSettleTime + 2*time.Second)
	if now := must(admin.Ranges(ctx, nil, nil))(t)[0]; now.Leader != moved.Leader || !slices.Equal(now.Voters, moved.Voters) {
		t.Errorf("the range was moved to %+v, and is now %+v", moved, now)
	}
}

func TestAMoveThatHasTakenEffectWaitsForAQuorumToRecordIt(t *testing.T) {
	c, world := startWithSlowStores(t)
	moveThroughStall(t, c, world, []byte("a"), func(_ *cluster.Node, others []*cluster.Node) {
		for _, n := range others {
			n.Pause()
		}
		time.Sleep(5 * time.Second)
		for _, n := range others {
			n.Resume()
		}
	})
}

func TestAnOperatorsRequestsWaitOutAStallOfControl(t *testing.T) {
	c, _ := startWithSlowStores(t)
	ctx, admin := bounded(t), must(client.NewAdmin(client.AdminConfig{Control: c.ControlAddrs()[:1]}))(t)
	defer admin.Close()
	during := func(stalled []*cluster.Node, d time.Duration, request func() error) error {
		var resumed sync.WaitGroup
		defer resumed.Wait()
		for _, n := range stalled {
			n.Pause()
			resumed.Go(func() {
				time.Sleep(d)
				n.Resume()
			})
		}
		return request()
	}
	check(t, during(c.Controls[1:], 4*time.Second, func() error { return admin.Split(ctx, []byte("m")) }))
	must(adminOf(t, c).WaitReady(ctx, 4, 0))(t)
	// Every control node supports this version, so a whole roll call leaves only the roster to refuse it.
	err := during(c.Controls[2:], 2*time.Second, func() error { return admin.FinalizeUpgrade(ctx, uint32(version.First)) })
	if err == nil || strings.Contains(err.Error(), "out of touch") {
		t.Errorf("going back to the first version gave %v", err)
	}
}
