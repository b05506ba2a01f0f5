package timeline

import (
	"cmp"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Inherit returns the chain of a cluster that was empty, and has been given another's history up to ts. It must be followed by Begin.
//
// The parent's timelines come first. The cluster's own shrink to nothing and lose what was settled, so that the positions
// and the capture logs from when it was empty are refused. A timeline with the given id stands for the time since ts.
func (c Chain) Inherit(parent Chain, ts timestamp.TS, id uint64) Chain {
	own := c.Recent().Unsettle()
	for _, t := range own {
		t.Began, t.Forgot = uint64(ts), 0
	}
	settled := uint64(max(ts, c.Settled()))
	since := &pb.Timeline{Id: id, Began: uint64(ts), Settled: settled, Heard: settled, Mark: c[len(c)-1].Mark}
	return slices.Concat(parent.Recent(), own, Chain{since})
}

// Heritage returns what a cluster passes on to one that is given its history above from, and at or below until.
func (l Lineage) Heritage(from, until timestamp.TS) *pb.Lineage {
	return &pb.Lineage{Ancestors: l.GetAncestors(), Losses: l.Unaccepted(from, until, nil), SinksUnknownUntil: l.GetSinksUnknownUntil(), Forgotten: l.GetForgotten()}
}

// Inherit returns the lineage with a parent's Heritage before its own.
func (l Lineage) Inherit(heritage *pb.Lineage) Lineage {
	next := l.ForgetSinks(timestamp.TS(heritage.GetSinksUnknownUntil())).Forget(heritage.GetForgotten(), 0)
	next.Ancestors, next.Losses = slices.Concat(heritage.GetAncestors(), next.Ancestors), slices.Concat(heritage.GetLosses(), next.Losses)
	return next
}

// ForgetSinks returns the lineage of a cluster that may lack what sinks have reported up to ts.
func (l Lineage) ForgetSinks(ts timestamp.TS) Lineage {
	next := l.clone()
	next.SinksUnknownUntil = max(next.SinksUnknownUntil, uint64(ts))
	return next
}

// SinksUnknown returns up to when the cluster may lack what sinks have reported, or 0. An earlier release neither carried those
// reports nor recorded that, so it is read off the id of the timeline that began with such a restore or promotion.
func (l Lineage) SinksUnknown() timestamp.TS {
	ts := timestamp.TS(l.GetSinksUnknownUntil())
	for _, a := range slices.Backward(l.GetAncestors()) {
		if ts == 0 && a.BackupTs == 0 {
			ts = secondOf(a.NextTimeline)
		}
	}
	return ts
}

// RecoveriesUnknown returns up to when the cluster may have forgotten a loss of ranges, or 0. It drops the old losses
// when it declares another, and does not inherit those from before its backup.
func (l Lineage) RecoveriesUnknown() (ts timestamp.TS) {
	for _, loss := range l.GetLosses() {
		ts = max(ts, timestamp.TS(loss.Until))
	}
	for _, a := range l.GetAncestors() {
		// A switchover passes on every loss since the standby's backup. A restore may not, but declares one of its own.
		ts = max(ts, cmp.Or(timestamp.TS(a.BackupTs), secondOf(a.NextTimeline).Add(time.Second)))
	}
	return ts
}
