package control_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// --recover stays on the command line throughout, and an older disk of the store is offered after the rebuild.
func TestARebuildWaitsForItsConfirmationAndIsCarriedOutOnce(t *testing.T) {
	t.Parallel()
	n, ctx := controltest.New(t, controltest.Options{}).Nodes[0], t.Context()
	n.Config.Recover = true
	n.Start()
	admin, conn, written := n.Admin(), must(controltest.Dial(n.Address))(t), uint64(timestamp.At(time.Now().Add(-time.Minute)))
	defer conn.Close()
	disk := func(writes uint64) *pb.JoinRequest {
		return &pb.JoinRequest{
			Build: pb.NewBuild(version.Supported()), ClusterId: 7, StoreId: 1, Address: "store:1", Counter: writes, Token: writes,
			Clock: uint64(timestamp.At(time.Now())), DiskMemory: &pb.Memory{ClusterId: 7, Timeline: 1, Mark: written, Settled: written, Timestamp: written},
		}
	}
	recoverFrom := func(writes uint64, confirm bool) {
		t.Helper()
		done := make(chan struct{})
		defer close(done)
		go func() {
			for {
				_, _ = pb.NewControlRecoveryClient(conn).Offer(ctx, &pb.StoreOffer{Join: disk(writes)}) // Control may be starting.
				select {
				case <-done:
					return
				case <-time.After(100 * time.Millisecond):
				}
			}
		}()
		controltest.Eventually(t, func() error {
			_, err := admin.RecoverControl(ctx, client.RecoverOptions{Confirm: confirm})
			return err
		})
	}
	admits := func(writes uint64) bool {
		var resp *pb.JoinResponse
		controltest.Eventually(t, func() (err error) {
			resp, err = pb.NewControlClient(conn).Join(ctx, disk(writes))
			return err
		})
		return resp.Wipe == ""
	}
	waits := func(writes uint64) {
		t.Helper()
		controltest.Eventually(t, func() error {
			resp, err := pb.NewControlClient(conn).Join(ctx, disk(writes))
			if err == nil {
				t.Fatalf("nothing is confirmed, and a store got %v", resp)
			} else if !strings.Contains(err.Error(), "waits to be rebuilt") {
				return errors.Join(errors.New("the store is not told why it waits"), err)
			}
			return nil
		})
	}
	recoverFrom(10, false)
	waits(10)
	restore := stopAndBackUp(t, n)
	n.Start()
	if recoverFrom(10, true); admits(5) || !admits(10) {
		t.Fatal("the rebuild has not admitted exactly the disk that was offered")
	}
	check(t, n.Stop())
	n.Start()
	if recoverFrom(4, true); admits(4) {
		t.Fatal("a second confirmation has admitted an older disk")
	}
	restore()
	n.Start()
	recoverFrom(3, false)
	waits(3)
}
