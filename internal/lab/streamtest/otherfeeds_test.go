package streamtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/capture/subscriber"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The rig checks order and completeness at every frame, so each test here has
// only to produce its interleaving, and to require that the checkpoint recovers.

func (r *rig) fill(rounds int, keys ...string) {
	for range rounds {
		for _, key := range keys {
			r.put(key)
		}
	}
}

// holdScan starts a capture from 0, and holds the first scan of the first store.
func (r *rig) holdScan() *capture {
	r.t.Helper()
	c := r.capture(shard{}, 0)
	if c.wires[0].drain(); !r.beginScan(r.stores[0]) {
		r.t.Fatal("no scan began")
	}
	return c
}

func TestWatermarksDoNotOvertakeAHeldScanWhoseRangeIsMergedAway(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{})
	r.split("m")
	r.fill(3, "x")
	c := r.holdScan()
	for range 3 {
		r.put("x")
		r.watermarks()
		c.wires[0].drain()
	}
	r.merge("a")
	r.watermarks()
	if c.wires[0].drain(); c.resolved("x") != 0 || c.resolved("a") == 0 {
		t.Fatalf("a is at %d and x at %d; want only x held", c.resolved("a"), c.resolved("x"))
	}
	r.catchUp(c)
}

func TestACancelledScanSendsNothingAndSparesItsSuccessor(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{})
	r.fill(3, "a")
	c := r.holdScan()
	r.elect(r.at("a"), r.stores[0])
	c.wires[0].drain()
	r.beginScan(r.stores[0])
	r.finishScan(1)
	r.watermarks()
	c.wires[0].drain()
	r.finishScan(0)
	r.put("a")
	if r.catchUp(c); c.count != 4 {
		t.Fatalf("%d changes arrived, want 4", c.count)
	}
}

func TestCuttingFramesKeepsTheWatermarkBehindItsChanges(t *testing.T) {
	for frameBytes := 1; frameBytes < 100; frameBytes++ {
		r := newRig(t, 1, publisher.Limits{FrameBytes: frameBytes})
		c := r.capture(shard{}, 0)
		r.settle()
		r.fill(2, "a", "b")
		r.watermarks()
		r.fill(1, "a")
		r.catchUp(c)
	}
}

func TestADroppedFrameIsNoticedEvenIfOnlyWatermarksFollow(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{})
	c := r.capture(shard{}, 0)
	r.settle()
	w := c.wires[0]
	r.put("a")
	w.session.Next()
	r.watermarks()
	if _, err := c.core.Check(1, w.session.Next()); err == nil {
		t.Fatal("the frame after a gap was accepted")
	}
	w.connect()
	r.catchUp(c)
}

func TestALateSecondaryFinishedAfterASplitIsDelivered(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{})
	c := r.capture(shard{}, 0)
	late := r.lock("x")
	r.put("a")
	r.watermarks()
	r.settle()
	r.split("m")
	r.put("x")
	if r.catchUp(c); c.last["x"] != late {
		t.Fatalf("x arrived at %d, want %d", c.last["x"], late)
	}
}

func TestASecondaryFinishedBelowTheStartIsLeftOut(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{})
	r.lock("x")
	c := r.capture(shard{}, r.next())
	r.watermarks()
	r.settle()
	r.put("x")
	if r.catchUp(c); c.count != 0 {
		t.Fatalf("%d changes arrived from below the start", c.count)
	}
}

func TestABreakInMidScanMarksNothingUnscannedAsDone(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{StepBytes: 100})
	r.split("m")
	r.fill(10, "a", "b")
	c := r.holdScan()
	r.finishScan(0)
	r.watermarks()
	if c.wires[0].drain(); c.count == 0 || c.resolved("x") == 0 || c.resolved("a") != 0 {
		t.Fatalf("after one step: %d changes, a at %d, x at %d", c.count, c.resolved("a"), c.resolved("x"))
	}
	c.wires[0].connect()
	r.catchUp(c)
}

func TestVersionsWrittenDuringACatchUpComeInOrderAndOnce(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{StepBytes: 200})
	r.fill(30, "a", "b", "c")
	c := r.holdScan()
	for more := true; more; more = r.beginScan(r.stores[0]) {
		r.fill(1, "a", "b", "c")
		r.finishScan(0)
		c.wires[0].drain()
	}
	if r.catchUp(c); c.count != 3*len(r.history["a"]) {
		t.Fatalf("%d changes arrived, want %d", c.count, 3*len(r.history["a"]))
	}
}

func TestALongCatchUpAdvancesInSlices(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{Slice: 10 * time.Millisecond})
	r.fill(40, "a", "b")
	r.watermarks()
	c := r.holdScan()
	r.finishScan(0)
	if c.wires[0].drain(); c.core.Checkpoint() == 0 || c.count > 20 {
		t.Fatalf("the first slice had %d changes and reached %d", c.count, c.core.Checkpoint())
	}
	c.wires[0].connect()
	if r.catchUp(c); c.count != 80 {
		t.Fatalf("%d changes arrived, want 80: the finished slice was lost", c.count)
	}
}

func TestACatchUpBegunBeforeItsStoresFirstWatermarkStillTakesFewSlices(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{Slice: time.Millisecond})
	r.fill(40, "a", "b")
	c := r.capture(shard{}, 0)
	c.wires[0].drain()
	r.watermarks()
	if r.catchUp(c); r.total().Slices == 0 || r.total().Slices > 8 {
		t.Fatalf("it took %d slices", r.total().Slices)
	}
}

func TestSplitsAndMergesUnderOneLeaderCauseNoScan(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{})
	c := r.capture(shard{}, 0)
	r.settle()
	for _, key := range keys {
		r.put(key)
		r.split(key)
	}
	for range keys {
		r.put("b")
		r.merge("\x00")
	}
	if r.catchUp(c); r.total().Scans != 0 || r.total().Subscriptions != 1 {
		t.Fatalf("%+v, want one subscription and no scan", r.total())
	}
}

func TestADeposedLeadersClaimNeitherMovesNorHoldsItsSpan(t *testing.T) {
	r := newRig(t, 2, publisher.Limits{})
	c := r.capture(shard{}, 0)
	r.catchUp(c)
	r.elect(r.at("a"), r.stores[1])
	r.put("a")
	r.watermark(r.stores[0])
	c.wires[0].drain()
	c.wires[1].drain()
	c.wires[0].connect() // Its old claim arrives again, after the new one.
	r.catchUp(c)
}

func TestASpanIsSubscribedAgainWhenItsRangeAndStreamFailTogether(t *testing.T) {
	r := newRig(t, 2, publisher.Limits{})
	c := r.capture(shard{}, 0)
	r.catchUp(c)
	r.elect(r.at("a"), r.stores[1])
	r.stores[0].wake()
	r.put("a")
	c.wires[1].send(false)
	c.wires[1].receive()
	c.wires[0].connect()
	c.wires[1].connect()
	r.catchUp(c)
}

func TestTooOldGetsThroughAFullStream(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{BufferBytes: 100})
	c := r.capture(shard{}, 0)
	r.settle()
	r.fill(20, "a")
	r.collect(r.now)
	r.watermarks()
	if r.settle(); c.tooOld == nil || c.tooOld.Horizon != r.horizon || c.core.Checkpoint() != 0 {
		t.Fatalf("error %v and checkpoint %d, want a refusal at 0", c.tooOld, c.core.Checkpoint())
	}
}

func TestEachStepOfAScanChecksTheHorizon(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{StepBytes: 100})
	r.fill(10, "a", "b")
	c := r.holdScan()
	r.collect(r.now)
	if r.settle(); c.tooOld == nil {
		t.Fatal("the scan went on below the horizon")
	}
}

func TestADeleteJustAboveTheHorizonIsDelivered(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{})
	r.put("a")
	deleted := r.write("a", nil)
	r.collect(deleted - 1)
	at, below := r.capture(shard{}, deleted-1), r.capture(shard{}, deleted-2)
	if r.catchUp(at); at.last["a"] != deleted || below.tooOld == nil {
		t.Fatalf("at the horizon a arrived at %d, want %d; below it the error is %v", at.last["a"], deleted, below.tooOld)
	}
}

func TestAPausedSubscriberCostsAFixedAmountAndHoldsUpNoOther(t *testing.T) {
	const bufferBytes, stepBytes = 2000, 200
	r := newRig(t, 1, publisher.Limits{BufferBytes: bufferBytes, StepBytes: stepBytes, Scans: 1})
	r.split("m")
	r.fill(100, "a")
	paused := r.holdScan()
	other := r.capture(shard{}, 0)
	for _, key := range keys {
		r.split(key)
		r.fill(30, "x", "y", key)
		r.catchUp(other, paused)
	}
	for range 1000 {
		r.watermarks()
	}
	frames, size := 0, 0
	for w := paused.wires[0]; w.send(false); frames++ {
		size += len(w.frames[frames].GetChanges())
	}
	if size > 2*bufferBytes+3*stepBytes || frames > 20 {
		t.Fatalf("%d frames with %d bytes waited for the paused subscriber", frames, size)
	}
	r.catchUp(paused)
}

func TestUnreadEventsEndTheStream(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{BufferEvents: 10})
	c := r.capture(shard{}, 0)
	for range 10 {
		r.elect(r.at("a"), r.stores[0])
	}
	if err := c.wires[0].session.Err(); !errors.Is(err, publisher.ErrNotReading) {
		t.Fatalf("got %v", err)
	}
	r.catchUp(c)
}

func TestPressureDropsTheRangeAheadBeforeTheLaggard(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{BufferBytes: 200})
	r.split("m")
	c := r.capture(shard{}, 0)
	r.lock("x")
	r.watermarks()
	r.settle()
	r.fill(20, "a")
	r.fill(3, "x")
	mark := r.watermark(r.stores[0])
	if c.wires[0].drain(); c.resolved("x") != mark || c.resolved("a") == mark {
		t.Fatalf("x is at %d and a at %d; want only x at %d", c.resolved("x"), c.resolved("a"), mark)
	}
	r.catchUp(c)
}

func TestResumingThousandsOfRangesRunsFewScansAndSkipsIdleRanges(t *testing.T) {
	const ranges, written = 3000, 1000
	r := newRig(t, 1, publisher.Limits{})
	var cuts []string
	for i := range ranges {
		cuts = append(cuts, fmt.Sprintf("k%04d", i))
	}
	r.split(cuts...)
	r.fill(1, cuts[:written]...)
	c := r.holdScan()
	if r.beginScan(r.stores[0]); r.beginScan(r.stores[0]) {
		t.Fatal("a third scan began while two were running")
	}
	r.catchUp(c)
	if got := r.total(); c.count != written || got.Unscanned != ranges+1-written || got.Scans > written/50 {
		t.Fatalf("%d changes and %+v", c.count, got)
	}
}

func TestAChangeBelowItsWatermarkStopsTheSubscriber(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{})
	c := r.capture(shard{}, 0)
	r.catchUp(c)
	r.stores[0].core.Commit(1, change.Change{TS: c.core.Checkpoint(), Key: []byte("a")})
	_, err := c.core.Check(1, c.wires[0].session.Next())
	if broken, ok := errors.AsType[*subscriber.BrokenPromiseError](err); !ok || broken.Status.Range != 1 {
		t.Fatalf("got %v", err)
	}
}

func TestWhatHoldsTheCheckpointIsNamed(t *testing.T) {
	r := newRig(t, 2, publisher.Limits{})
	r.split("m")
	r.elect(r.at("x"), r.stores[1])
	r.heal()
	c := r.capture(shard{}, 0)
	want := func(cause pb.Cause) {
		t.Helper()
		if got := c.core.Oldest(span.Span{Start: []byte("m")}, c.clock); got.Range != 2 || got.Store != 2 || got.Cause != cause ||
			cause == pb.Cause_CAUSE_LOCK && got.Txn != r.locks["x"] {
			t.Fatalf("held by %+v, want range 2 on store 2 for %s", got, cause)
		}
	}
	c.core.Name(&pb.RangeState{Range: r.at("x").Range, Leader: 2})
	want(pb.Cause_CAUSE_NO_QUORUM)
	r.put("x")
	c.wires[1].drain()
	want(pb.Cause_CAUSE_CATCHING_UP)
	r.settle()
	r.lock("x")
	r.watermarks()
	r.settle()
	want(pb.Cause_CAUSE_LOCK)
	r.put("x")
	r.catchUp(c)

	c.clock = c.clock.Add(time.Second)
	want(pb.Cause_CAUSE_NO_QUORUM) // Its leader has gone silent.
	c.wires[1].send(true)
	c.wires[1].receive()
	want(pb.Cause_CAUSE_STALLED)
	c.core.Disconnect(2)
	want(pb.Cause_CAUSE_NO_QUORUM)
}

func TestASplitThatMovesTheParentOutOfTheShardKeepsTheOtherParts(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{})
	c := r.capture(shard{span: span.Span{Start: []byte("m")}}, 0)
	r.catchUp(c)
	r.split("c")
	r.put("x")
	r.catchUp(c)
}

func TestAMergeWithARangeSubscribedLaterKeepsAnOlderLocksCommit(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{})
	r.split("m")
	c := r.capture(shard{}, 0)
	r.lock("x")
	r.settle()
	r.watermarks()
	r.settle()
	r.elect(r.at("a"), r.stores[0]) // The left half starts again, above the lock.
	r.settle()
	r.merge("a")
	r.put("x")
	r.catchUp(c)
}

func TestAWatermarkIsNeverReadAfterALaterEvent(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{})
	session := r.capture(shard{}, 0).wires[0].session
	r.settle()
	for _, key := range keys { // More than get a frame each.
		r.watermarks()
		r.split(key)
	}
	for splits := 0; session.Pending(); {
		f := session.Next()
		if splits += len(f.GetEvents()) / 2; f.GetWatermark() != nil {
			marked := int(f.GetWatermark().GetTs() >> timestamp.LogicalBits)
			if splits >= marked {
				t.Fatalf("watermark %d comes after split %d", marked, splits)
			}
		}
	}
}
