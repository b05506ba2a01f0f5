package sim

import (
	"slices"
	"time"

	copies "github.com/rangefeed/rangefeed/internal/control/decisions"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// This file aims faults at the end of an oracle's log, and audits the bridges across it.

// RunWithInquests is [RunWithLog] with oracles that are lost just when their logs are hardest to end or to bridge.
func RunWithInquests(seed uint64, logf func(format string, args ...any)) Result {
	w := newLoggingWorld(seed, logf)
	w.startSequencing(0)
	w.twoPhaseOdds, w.maxRanges = pick(w, 2, 10, 50), 6
	return w.play(func() {
		w.switchLog(pb.DecisionLog_MODE_ON)
		w.build()
		w.spawn(func(a *actor) { a.harmWith(w.loseDiskAndOracle, w.replaceAfterStop, w.cutFromLog) })
	}, w.direct)
}

// A lostDisk leaves an office's later batches on its own node alone.
type lostDisk struct {
	// The third node has lagged since it had so many.
	elsewhere uint64
	// The office's own node is away for so long.
	away time.Duration
}

// loseDiskAndOracle has one control node lag, another lose its disk, and the oracle go away, while stamps are on their way to the stores.
func (w *world) loseDiskAndOracle(m *machine) func() {
	old, elsewhere := w.office, w.office.durable
	for _, m := range w.machines {
		m.slowSession = 60 * ms
	}
	w.after(200*ms, func() {
		if w.office == old {
			w.note("log: disks of control lost")
			old.lost = &lostDisk{elsewhere, w.upTo(2 * time.Second)}
			w.replaceOracle(m)
		}
		for _, m := range w.machines {
			m.slowSession = 0
			w.breakSession(m)
		}
	})
	return nil
}

// holdInquest has the real rule say where a segment ends: first without its writer's node, and if need be with it.
func (o *office) holdInquest() {
	const epoch, whole, restarted = 1, 1, 2
	record := &pb.OracleRecord{Segments: []*pb.LogSegment{{Epoch: epoch}}}
	hear := func(head uint64, witnesses ...uint64) {
		found := copies.Inquest{Epoch: epoch + 1, Nodes: 3, Witnesses: witnesses, Heads: copies.Heads{0: head}}.Findings(record)
		if o.inDoubt = found.Open; !o.inDoubt {
			o.batches = o.batches[:found.Ends[0]]
		}
	}
	if hear(min(o.lost.elsewhere, uint64(len(o.batches))), whole, restarted); o.inDoubt {
		o.w.after(o.lost.away, func() { hear(uint64(len(o.batches)), whole, restarted, whole) })
	}
}

// replaceAfterStop switches the log off and on again, out of one capture node's hearing, and then replaces the oracle.
// With slow disks, the batch that ends the first stretch has yet to become durable by then.
func (w *world) replaceAfterStop(m *machine) func() {
	w.note("log: stops before a change of oracle")
	hear := w.cutFromLog(m)
	w.slowLog = pick(w, 0, 2*time.Second)
	w.switchLog(pb.DecisionLog_MODE_OFF)
	w.after(100*ms, func() { w.switchLog(pb.DecisionLog_MODE_ON) })
	w.after(650*ms, func() {
		w.slowLog = 0
		w.replaceOracle(m)
		hear()
	})
	return nil
}

// auditBridge demands that a bridge from this office's log has each of its stamps, and spans no stop of that log.
func (o *office) auditBridge(bridge []*sequence.Batch, after timestamp.TS) {
	if len(bridge) == 0 {
		return
	}
	for _, b := range o.batches {
		switch {
		case b.Fence <= after:
		case !b.Complete:
			object("a bridge is false: it leads on from %d, and spans the batch up to %d, which is not complete", after, b.Fence)
		case !b.Empty() && !slices.Contains(bridge, b):
			object("a bridge is false: it leads on from %d, and lacks the batch up to %d", after, b.Fence)
		}
	}
	for _, i := range o.gaps {
		if gap := o.w.guards[i]; gap.until > after.Add(sequence.MaxGuardLife) {
			object("a bridge is false: it leads on from %d, and spans the gap that was named above %d", after, gap.from)
		}
	}
}
