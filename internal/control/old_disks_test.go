package control_test

import (
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// stopAndBackUp stops a node, and returns a function that stops it again and puts its disk back.
func stopAndBackUp(t *testing.T, n *controltest.Node) (restore func()) {
	check(t, n.Stop())
	putBack := backUp(t, n)
	return func() {
		check(t, n.Stop())
		putBack()
	}
}

func TestAnOrderToAcceptOldStoresAtALaterTimeIsRefused(t *testing.T) {
	t.Parallel()
	n := controltest.New(t, controltest.Options{}).Nodes[0]
	n.Config.AcceptOldStores = time.Now().Add(61 * time.Minute)
	n.Start()
	if err := n.Stop(); err == nil || !strings.Contains(err.Error(), "takes the present time") {
		t.Errorf("the node has ended with %v, and would have carried out the order in a minute", err)
	}
}

func TestAnOrderToAcceptOldStoresIsNotCarriedOutAgainAfterARestoreOfControl(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "An `--accept-old-stores` that is left on the command line is carried out again if control is restored within the hour") {
		return
	}
	c := controltest.Start(t, controltest.Options{})
	n, ctx := c.Nodes[0], bounded(t)
	joined := must(c.Link().Join(ctx, &pb.JoinRequest{Address: "store:1"}))(t)
	restart := func(writes uint64) *pb.JoinResponse {
		conn := must(controltest.Dial(n.Address))(t)
		defer conn.Close()
		var resp *pb.JoinResponse
		controltest.Eventually(t, func() (err error) {
			resp, err = pb.NewControlClient(conn).Join(ctx, &pb.JoinRequest{StoreId: joined.StoreId, Address: "store:1", Counter: writes, Token: writes})
			return err
		})
		return resp
	}
	restart(10)
	restore := stopAndBackUp(t, n)
	n.Config.AcceptOldStores = time.Now()
	n.Start()
	restart(5)
	restore()
	if n.Start(); restart(4).Wipe == "" {
		t.Error("the restored control has forgotten the stores' counts, and with them all that it had settled")
	}
}

// Nothing on those disks, and no clock, shows that they have run on since the backup.
func TestOldDisksWithASlowClockRepeatNoTimestamp(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "Old disks of control can repeat timestamps") {
		return
	}
	var wall wallClock
	c := controltest.Start(t, controltest.Options{Config: control.Config{Clock: wall.now}})
	n := c.Nodes[0]
	now := func() timestamp.TS { return n.Status().Now }
	now()
	restore := stopAndBackUp(t, n)
	wall.set(10 * time.Minute)
	n.Start()
	latest := now()
	restore()
	wall.set(0)
	if n.Start(); now() <= latest {
		t.Errorf("timestamp %s comes after %s", now(), latest)
	}
}

// Its history was given up because the clocks had been confirmed a month ahead.
func TestAStoreOfAnotherHistoryDoesNotMakeTheOracleWaitForItsTimestamps(t *testing.T) {
	t.Parallel()
	n, ctx := controltest.Start(t, controltest.Options{}).Nodes[0], bounded(t)
	status := n.Status()
	ahead := uint64(status.Now.Add(30 * 24 * time.Hour))
	conn := must(controltest.Dial(n.Address))(t)
	defer conn.Close()
	memory := &pb.Memory{ClusterId: status.ClusterID, Timestamp: ahead, Timeline: 7, Mark: ahead, Settled: ahead}
	_, err := pb.NewControlClient(conn).Join(ctx, &pb.JoinRequest{Address: "store:1", Token: 1, Memory: memory})
	if err == nil || !strings.Contains(err.Error(), "a history that control does not have") {
		t.Fatalf("the store got %v", err)
	}
	check(t, n.Stop())
	n.Start()
	n.Status()
}
