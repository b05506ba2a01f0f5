package control_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const week = 7 * 24 * time.Hour

// A wallClock is that of every control node.
type wallClock struct{ offset atomic.Int64 }

func (w *wallClock) set(offset time.Duration) { w.offset.Store(int64(offset)) }
func (w *wallClock) now() time.Time           { return time.Now().Add(time.Duration(w.offset.Load())) }

func (f *fixture) restartControl(meanwhile func()) {
	for _, n := range f.Nodes {
		check(f.t, n.Stop())
	}
	meanwhile()
	for _, n := range f.Nodes {
		n.Start()
	}
}

// checkLead fails unless timestamps are that far ahead of real time, to within a minute.
func (f *fixture) checkLead(want time.Duration) {
	f.t.Helper()
	if lead := time.Until(must(f.stores[0].Link.Timestamp(bounded(f.t)))(f.t).Time()); (lead - want).Abs() > time.Minute {
		f.t.Fatalf("timestamps are %s ahead, want %s", lead, want)
	}
}

// checkNothingIsCollected gives the oracle time to raise the horizon, and fails if it has.
func (f *fixture) checkNothingIsCollected() {
	f.t.Helper()
	until := must(f.stores[0].Link.Timestamp(bounded(f.t)))(f.t).Add(2500 * time.Millisecond)
	f.await(func(s *client.ClusterStatus) error {
		if s.Horizon != 0 || slices.ContainsFunc(s.Consumers, func(c adminapi.Consumer) bool { return c.Expires < s.Now }) {
			f.t.Fatalf("the horizon is %s, and the consumers are %+v", s.Horizon, s.Consumers)
		}
		if s.Resolved < until {
			return fmt.Errorf("the ranges are resolved to %s", s.Resolved)
		}
		return nil
	})
}

func TestALeapOfEveryClockIsNotFollowedUntilItIsConfirmedAndAgesNothing(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			var wall wallClock
			f := start(t, nodes, 3, control.Config{Clock: wall.now})
			ctx, link := bounded(t), f.stores[0].Link
			held := must(link.Timestamp(ctx))(t)
			must(link.Ack(ctx, "billing", held, nil))(t)
			wall.set(week)
			f.await(func(s *client.ClusterStatus) error {
				if offset := time.Duration(s.ClockOffsetSeconds) * time.Second; (offset - week).Abs() > time.Minute {
					return fmt.Errorf("status says that the clocks are %s ahead", offset)
				}
				return nil
			})
			f.checkNothingIsCollected()
			f.checkLead(0)
			if nodes > 1 {
				oracle := f.Nodes[slices.Index(f.Addresses(), must(f.admin.Status(ctx))(t).Oracle)]
				check(t, oracle.Stop())
				f.checkLead(0)
				oracle.Start()
				oracle.Status()
			}

			conflict(t, f.admin.ConfirmClock(ctx, time.Now()), "correct whichever is wrong")
			f.checkLead(0)
			check(t, f.admin.ConfirmClock(ctx, wall.now()))
			f.checkLead(week)
			f.checkNothingIsCollected()
			conflict(t, second(f.admin.GC(ctx, held)), "within the retention")
			conflict(t, second(f.admin.GC(ctx, held+1)), `consumer "billing"`)
		})
	}
}

func TestAfterALongOutageControlWaitsUntilItsClocksAreCorrectedOrConfirmed(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			var wall wallClock
			f := start(t, nodes, 3, control.Config{Clock: wall.now, GCTTL: 10 * time.Minute, MaxHold: 20 * time.Minute})
			ctx, link := bounded(t), f.stores[0].Link
			must(link.Ack(ctx, "billing", must(link.Timestamp(ctx))(t), nil))(t)

			f.restartControl(func() { wall.set(52 * week) })
			refuses(t, f.Nodes[0], "rangefeed clock confirm")
			wall.set(0)
			f.checkLead(0)

			f.restartControl(func() { wall.set(50 * time.Minute) })
			f.checkLead(50 * time.Minute)
			f.checkNothingIsCollected()

			f.restartControl(func() { wall.set(week) })
			for _, n := range f.Nodes {
				refuses(t, n, "rangefeed clock confirm")
			}
			if nodes > 1 { // The client must not pass over the nodes that are up, because they are not ready.
				check(t, f.Nodes[nodes-1].Stop())
			}
			controltest.Eventually(t, func() error { return f.admin.ConfirmClock(ctx, wall.now()) })
			f.checkLead(week)
			f.checkNothingIsCollected()
		})
	}
}

func TestASecondRestartOnClocksThatHaveLeaptFurtherIsNotBelieved(t *testing.T) {
	var wall wallClock
	f := start(t, 1, 3, control.Config{Clock: wall.now})
	f.restartControl(func() { wall.set(50 * time.Minute) })
	f.checkLead(50 * time.Minute)
	f.restartControl(func() { wall.set(100 * time.Minute) })
	refuses(t, f.Nodes[0], "rangefeed clock confirm")
	wall.set(0)
	f.checkLead(50 * time.Minute)
}

// startCapture simulates a capture node that keeps up. Without one, a hold does not age.
func (f *fixture) startCapture(link *uplink.Link) {
	ctx := f.t.Context()
	var wg sync.WaitGroup
	f.t.Cleanup(wg.Wait)
	wg.Go(func() {
		for sleep.For(ctx, 100*time.Millisecond) {
			if now, err := link.Timestamp(ctx); err == nil {
				link.Reporter().SetCapture(&pb.CaptureState{Info: &pb.CaptureInfo{Address: "127.0.0.1:1"}, Checkpoint: uint64(now)})
			}
		}
	})
}

func TestHistoryAgesAgainAfterALeap(t *testing.T) {
	var wall wallClock
	f := start(t, 1, 3, control.Config{Clock: wall.now, GCTTL: 2 * time.Second, MaxHold: 3 * time.Second})
	ctx, link := bounded(t), f.stores[0].Link
	f.startCapture(f.Link())
	must(link.Ack(ctx, "gone", must(link.Timestamp(ctx))(t), nil))(t)
	wall.set(week)
	check(t, f.admin.ConfirmClock(ctx, wall.now()))
	leapt := timestamp.At(wall.now())
	f.await(func(s *client.ClusterStatus) error {
		if s.Horizon < leapt {
			return fmt.Errorf("the horizon is %s, and the leap ended at %s", s.Horizon, leapt)
		}
		return nil
	})
}

func TestNoStoreJoinsAClusterThatWasFoundedFarInTheFuture(t *testing.T) {
	t.Parallel()
	var wall wallClock
	wall.set(week)
	c := controltest.Start(t, controltest.Options{Config: control.Config{Clock: wall.now}})
	wall.set(0)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := c.Link().Join(ctx, &pb.JoinRequest{Address: "127.0.0.1:1"}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a store's attempt to join ended with %v", err)
	}
	conflict(t, c.Admin().ConfirmClock(bounded(t), wall.now()), "cannot go back")
}

func TestAClusterThatWasFoundedInThePastCatchesUpWhenItsClockIsConfirmed(t *testing.T) {
	var wall wallClock
	wall.set(-52 * week)
	f := start(t, 1, 3, control.Config{Clock: wall.now})
	wall.set(0)
	check(t, f.admin.ConfirmClock(bounded(t), wall.now()))
	f.checkLead(0)
	f.checkNothingIsCollected()
}

// An oracle that is running does not follow its clocks when they are corrected by much.
func TestAnOracleThatWaitsForATimestampCountsAsNoneAndGoesOnOnceItsClocksAreConfirmed(t *testing.T) {
	t.Parallel()
	var wall wallClock
	n, ctx := controltest.Start(t, controltest.Options{Config: control.Config{Clock: wall.now}}).Nodes[0], bounded(t)
	before := n.Status()
	heard := before.Now.Add(week)
	conn := must(controltest.Dial(n.Address))(t)
	defer conn.Close()
	measures := func(value string) error {
		resp := must(http.Get("http://" + n.Address + "/metrics"))(t)
		defer resp.Body.Close()
		page := string(must(io.ReadAll(resp.Body))(t))
		for _, metric := range []string{"rangefeed_control_oracle ", `rangefeed_node_ready{role="control"} `} {
			if !strings.Contains(page, "\n"+metric+value+"\n") {
				return fmt.Errorf("%sis not %s", metric, value)
			}
		}
		return nil
	}
	controltest.Eventually(t, func() error {
		memory := &pb.Memory{ClusterId: before.ClusterID, Timestamp: uint64(heard)}
		if _, err := pb.NewControlClient(conn).Join(ctx, &pb.JoinRequest{Build: pb.NewBuild(version.Supported()), Address: "127.0.0.1:1", Token: 1, Memory: memory}); err == nil {
			t.Fatal("a node that is ahead of the oracle has joined")
		}
		return measures("0")
	})
	wall.set(week)
	refuses(t, n, "rangefeed clock confirm")
	controltest.Eventually(t, func() error { return n.Admin().ConfirmClock(ctx, wall.now()) })
	if now := n.Status().Now; now <= heard {
		t.Fatalf("timestamp %s came after %s", now, heard)
	}
	controltest.Eventually(t, func() error { return measures("1") })
}

// Confirming the clocks once more would not help, so the answer must say what the oracle is waiting for.
func TestAConfirmationThatFallsShortOfAnAwaitedTimestampSaysSo(t *testing.T) {
	t.Parallel()
	n, ctx := controltest.Start(t, controltest.Options{}).Nodes[0], bounded(t)
	before := n.Status()
	conn := must(controltest.Dial(n.Address))(t)
	defer conn.Close()
	admin, awaited := n.Admin(), before.Now.Add(week)
	controltest.Eventually(t, func() error {
		memory := &pb.Memory{ClusterId: before.ClusterID, Timestamp: uint64(awaited)}
		if _, err := pb.NewControlClient(conn).Join(ctx, &pb.JoinRequest{Build: pb.NewBuild(version.Supported()), Address: "127.0.0.1:1", Token: 1, Memory: memory}); err == nil {
			t.Fatal("a node that is ahead of the oracle has joined")
		}
		err := admin.ConfirmClock(ctx, time.Now())
		if refusal, ok := errors.AsType[*client.AdminError](err); !ok || refusal.Status != http.StatusConflict || !strings.Contains(refusal.Message, awaited.Time().Format(time.RFC3339)) {
			return fmt.Errorf("the confirmation ends with %w", err)
		}
		return nil
	})
}
