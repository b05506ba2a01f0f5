package control_test

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/pdconn"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// writersTimestamp asks once, as TiKV's clients do.
func (f *fixture) writersTimestamp() (timestamp.TS, error) {
	f.Nodes[0].Status()
	conn := must(pdconn.Dial(f.Nodes[0].Address, nil))(f.t)
	defer conn.Close()
	stream := must(pdpb.NewPDClient(conn).Tso(bounded(f.t)))(f.t)
	check(f.t, stream.Send(&pdpb.TsoRequest{Count: 1}))
	reply, err := stream.Recv()
	return timestamp.TS(reply.GetTimestamp().GetPhysical()<<timestamp.LogicalBits | reply.GetTimestamp().GetLogical()), err
}

func (f *fixture) writersWait(why string) {
	f.t.Helper()
	if ts, err := f.writersTimestamp(); err == nil || !strings.Contains(err.Error(), why) {
		f.t.Fatalf("a writer gets timestamp %s and error %v, want %q", ts, err, why)
	}
}

func (f *fixture) writersGoOnAbove(lost timestamp.TS) {
	f.t.Helper()
	controltest.Eventually(f.t, func() error {
		ts, err := f.writersTimestamp()
		if err == nil && ts <= lost {
			f.t.Errorf("timestamp %s comes after %s", ts, lost)
		}
		return err
	})
}

// attendWithOldDisk reports for a store that remembers nothing, and has only its clock.
func (f *fixture) attendWithOldDisk(store uint64, clock func() time.Time) {
	conn := must(controltest.Dial(f.Nodes[0].Address))(f.t)
	stream := must(pb.NewControlClient(conn).Attend(f.t.Context()))(f.t)
	go func() {
		defer conn.Close()
		for report := (&pb.Report{Greeting: &pb.Greeting{StoreId: store, Incarnation: 1}}); ; report = new(pb.Report) {
			if report.Clock = uint64(timestamp.At(clock())); stream.Send(report) != nil || !sleep.For(stream.Context(), 100*time.Millisecond) {
				return
			}
		}
	}()
}

func (f *fixture) killStores() {
	for _, s := range f.stores {
		s.Kill()
	}
}

// Nothing on any disk shows that control has run on since the backup. Only the stores' clocks do.
func TestOldDisksWithASlowClockRepeatNoTimestamp(t *testing.T) {
	var wall, right wallClock
	f := start(t, 1, 3, control.Config{Clock: wall.now})
	n := f.Nodes[0]
	f.killStores()
	restore := stopAndBackUp(t, n)
	wall.set(10 * time.Minute)
	right.set(10 * time.Minute)
	n.Start()
	lost := n.Status().Now
	restore()
	wall.set(0)
	n.Start()
	f.writersWait("only 0 of 3 have reported")
	f.attendWithOldDisk(1, right.now)
	f.attendWithOldDisk(2, right.now)
	f.writersWait("their clocks are ahead")
	if status := n.Status(); status.Ready || !strings.Contains(status.WhyNotReady(), "their clocks are ahead") {
		t.Errorf("the status does not say why writers wait: %q", status.WhyNotReady())
	}

	// A writer and a capture node are already waiting when the clocks are confirmed.
	link := f.Link()
	early := must(link.Timestamp(bounded(t)))(t)
	var waiting sync.WaitGroup
	waiting.Go(func() { f.writersGoOnAbove(lost) })
	waiting.Go(func() {
		if now, err := link.Checked(bounded(t), early); now <= lost {
			t.Errorf("a capture node's present is %s, after %s: %v", now, lost, err)
		}
	})
	wall.set(10 * time.Minute)
	err := f.admin.ConfirmClock(bounded(t), right.now())
	waiting.Wait()
	check(t, err)
	controltest.Eventually(t, func() error {
		if view, _ := link.View(); view.Timelines.First() <= lost {
			return errors.New("stores would let a transaction of the lost history commit")
		}
		return nil
	})
}

func TestAColdStartWithMostStoresDownStopsNoRangeThatHasALeader(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	for range 4 {
		f.world.AddTo("").Kill()
	}
	f.world.NeverReport(2)
	f.splitUnrecorded()
	lost := f.Nodes[0].Status().Now
	f.restartControl(func() {})
	f.writersGoOnAbove(lost)
	if f.Nodes[0].Status().Leaderless == 0 {
		t.Error("every range has a leader")
	}
}

func TestAColdStartEndsUnaidedOnceMostStoresClocksAreRight(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	lost := f.Nodes[0].Status().Now
	f.killStores()
	f.restartControl(func() {})
	f.Nodes[0].Status()
	var clocks [3]wallClock
	for i := range clocks {
		clocks[i].set(24 * time.Hour)
		f.attendWithOldDisk(uint64(i+1), clocks[i].now)
	}
	f.writersWait("their clocks are ahead")
	clocks[0].set(0)
	clocks[1].set(0)
	f.writersGoOnAbove(lost)
}

func TestAColdStartDoesNotWaitForDeadStoresThatNoRangeNeeds(t *testing.T) {
	f := start(t, 1, 3, control.Config{})
	for range 4 {
		f.world.AddTo("").Kill()
	}
	lost := f.Nodes[0].Status().Now
	f.restartControl(func() {})
	f.writersGoOnAbove(lost)
}

func TestTheRestartOfOneControlNodeIsNoColdStart(t *testing.T) {
	f := start(t, 3, 3, control.Config{})
	f.killStores()
	lost, err := f.writersTimestamp()
	check(t, errors.Join(err, f.Nodes[0].Stop()))
	f.Nodes[0].Start()
	f.writersGoOnAbove(lost)
}
