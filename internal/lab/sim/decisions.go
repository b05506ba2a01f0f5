package sim

import (
	"math"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// This file models the log of decisions behind the real sequencer. A batch takes a while to become durable,
// and a successor may or may not find one that was not. internal/lab/commitmodel has the log's three copies.

// decisions is the state of a run with a log.
type decisions struct {
	setting *pb.DecisionLog // Nil in other runs.
	offices []*office       // Oldest first.
	slowLog time.Duration
	// unsureUntil is where the latest timeline began, and forgets says that such a beginning may lose the log.
	unsureUntil timestamp.TS
	forgets     bool

	// These are for the audit.
	guards   []loggedGuard
	joined   map[timestamp.TS]bool // The stamps in complete batches.
	unsynced map[timestamp.TS]bool
	// stopping has the stamps of batches that are not complete, and whose gap is yet to be named. Capture is blind there
	// even if the oracle is lost before it names the gap, since no bridge spans such a batch.
	stopping map[timestamp.TS]bool
	denied   map[sequence.Name]bool // By a verdict that was sure.
}

// A loggedGuard is a guard or a gap. It holds capture from from on, until its keys are resolved to until.
type loggedGuard struct {
	keys        span.Span
	from, until timestamp.TS
}

// A segment is one office's share of the log.
type segment struct {
	floor    timestamp.TS
	batches  []*sequence.Batch
	durable  uint64
	syncedAt time.Duration
	ended    bool // No more of its batches become durable, and the rest are gone.
	stopped  bool // Its process has died.
	// lost is set if the only copy of its last batches is away. It is inDoubt while its successors know that.
	lost    *lostDisk
	inDoubt bool
	asked   []func()

	logging bool
	gap     sequence.Gap
	openGap int   // Its place among the guards.
	gaps    []int // Those of all that it has named.

	// follows is the office whose log this one goes on with, if any. Its own batches wait in unpublished until that log has ended.
	follows     *office
	unpublished []*sequence.Batch
}

// RunWithLog is [Run] with a log of decisions that is switched on and off, capture nodes that join it, and nodes that stall.
func RunWithLog(seed uint64, logf func(format string, args ...any)) Result {
	w := newLoggingWorld(seed, logf)
	w.forgets = seed%4 == 0
	w.startSequencing(pick(w, 0, 0, 0, 29, 400))
	// With few two-phase writers the join is mostly ahead, and with many a store takes a guard of all keys.
	w.twoPhaseOdds, w.maxRanges = pick(w, 2, 2, 10, 50), pick(w, 6, 6, 6, 40)
	return w.play(func() {
		w.switchLog(pick(w, pb.DecisionLog_MODE_ON, pb.DecisionLog_MODE_ON, pb.DecisionLog_MODE_SHADOW, pb.DecisionLog_MODE_OFF))
		w.build()
		// Each of the last three makes a gap, which hides for a second whatever is wrong with guards.
		faults := []func(*machine) func(){w.slowDownLog, w.cutFromLog, w.overtakeVotes, w.harmSetting, w.beginTimeline, w.replaceAmidSync}
		w.spawn(func(a *actor) { a.harmWith(faults[:[...]int{6, 3, 6, 2}[seed%4]]...) })
		if w.oneIn(2) {
			w.startStalls()
		}
	}, w.direct)
}

func newLoggingWorld(seed uint64, logf func(format string, args ...any)) *world {
	w := newWorld(seed, logf)
	w.decisions = decisions{setting: &pb.DecisionLog{},
		joined: map[timestamp.TS]bool{}, unsynced: map[timestamp.TS]bool{}, stopping: map[timestamp.TS]bool{}, denied: map[sequence.Name]bool{}}
	return w
}

// switchLog changes the setting. Each node hears of that in its own time.
func (w *world) switchLog(mode pb.DecisionLog_Mode) {
	old, at := w.setting, uint64(w.control.last.Add(w.upTo(500*ms)))
	w.setting = &pb.DecisionLog{Mode: mode, LoggedFrom: old.LoggedFrom, LoggedUntil: old.LoggedUntil}
	switch was, is := old.Mode != pb.DecisionLog_MODE_OFF, mode != pb.DecisionLog_MODE_OFF; {
	case is && !was:
		w.setting.LoggedFrom, w.setting.LoggedUntil = at, 0
	case !is && (was || old.LoggedUntil == 0):
		w.setting.LoggedUntil = at + 1
	}
	w.note("log: switched to " + mode.Name())
}

func (w *world) harmSetting(*machine) func() {
	w.switchLog(pick(w, pb.DecisionLog_MODE_OFF, pb.DecisionLog_MODE_SHADOW, pb.DecisionLog_MODE_ON))
	return func() { w.switchLog(pb.DecisionLog_MODE_ON) }
}

func (w *world) slowDownLog(*machine) func() {
	w.slowLog = w.upTo(pick(w, 30*ms, 400*ms, 2*time.Second)) // Locks then outrun their guards.
	w.note("log: slow disks", w.slowLog)
	return func() { w.slowLog = 0 }
}

// overtakeVotes has a store lose its ranges while its votes are on their way, so that its successors' questions come first.
func (w *world) overtakeVotes(m *machine) func() {
	w.note("log: votes overtaken", m.id)
	m.slowSession = time.Second
	w.after(w.upTo(100*ms), func() { w.harm(pick(w, w.isolate, w.crashOne), m) })
	return func() { m.slowSession = 0 }
}

func (w *world) replaceAmidSync(m *machine) func() {
	w.slowLog = 400 * ms
	w.after(w.upTo(100*ms), func() {
		w.slowLog = 0
		w.replaceOracle(m)
		w.breakSession(m)
		w.after(w.upTo(100*ms), func() { w.harm(w.crashOne, m) }) // Its successors may still be with the old oracle.
	})
	return nil
}

// beginTimeline restarts all control nodes, so that the verdicts on all open transactions are unsure. It may set their disks back too.
// That comes while stamps are on their way to one store, or to all.
func (w *world) beginTimeline(m *machine) func() {
	slowed := pick(w, []*machine{m}, w.machines)
	for _, m := range slowed {
		m.slowSession = 60 * ms
	}
	w.after(200*ms, func() {
		w.restartControl(m)
		for _, m := range slowed {
			m.slowSession = 0
			w.breakSession(m)
		}
	})
	return nil
}

func (w *world) restartControl(m *machine) {
	w.note("log: timelines")
	w.replaceOracle(m)
	w.unsureUntil = w.office.floor
	for _, o := range w.offices[:len(w.offices)-1] {
		if o.stopped = true; w.forgets {
			w.count("log: batches lost", len(o.batches))
			o.batches, o.ended = nil, true
		}
	}
}

// beginSegment follows the making of an office. Until the office has ended its predecessor's segment, that may grow.
func (o *office) beginSegment(floor timestamp.TS) {
	w := o.w
	if w.setting == nil {
		return
	}
	o.sequencer.Log, o.floor = o, floor
	if w.offices = append(w.offices, o); len(w.offices) == 1 {
		o.End(floor)
		return
	}
	old := w.offices[len(w.offices)-2]
	// A real oracle goes by its own copy of the log, which may be behind.
	if o.termsAt(floor).MayComplete() && !w.oneIn(4) {
		o.follows, o.logging = old, true
		o.sequencer.Continue(floor, w.now)
	} else {
		o.End(floor)
	}
	if !old.logging {
		w.guards[old.openGap].until = floor.Add(sequence.MaxGuardLife)
	}
	w.after(w.latency()+w.slowLog, func() {
		if !old.ended {
			kept := int(old.durable) + w.rand.IntN(len(old.batches)-int(old.durable)+1)
			w.count("log: unsynced batches kept", kept-int(old.durable))
			w.count("log: unsynced batches dropped", len(old.batches)-kept)
			if old.batches, old.ended = old.batches[:kept], true; old.lost != nil {
				old.holdInquest()
			}
		}
		for _, later := range w.offices {
			later.answer()
			later.publish()
		}
	})
}

// Terms implements sequence.Log, as do the methods that follow.
func (o *office) Terms() sequence.Terms { return o.termsAt(o.latest()) }

func (o *office) termsAt(now timestamp.TS) sequence.Terms {
	s := o.w.setting
	return sequence.Terms{Logs: true, Floor: o.floor, Complete: s.Mode != pb.DecisionLog_MODE_OFF && uint64(now) > s.LoggedFrom}
}

func (o *office) Begin() timestamp.TS {
	after, ok := o.Take(1)
	if !ok {
		return 0
	}
	o.logging, o.gap.End = true, after
	o.w.guards[o.openGap].until = after.Add(sequence.MaxGuardLife)
	return after
}

func (o *office) End(last timestamp.TS) {
	o.logging, o.gap.After, o.openGap = false, last, len(o.w.guards)
	for _, b := range o.batches { // From now on, the gap must answer for these.
		for stamp := range b.Stamps() {
			delete(o.w.stopping, stamp)
		}
	}
	until := timestamp.Max
	if o.reserved != 0 {
		until = o.reserved.Add(sequence.MaxGuardLife)
	}
	o.w.guards, o.gaps = append(o.w.guards, loggedGuard{from: last, until: until}), append(o.gaps, o.openGap)
}

func (o *office) Append(b *sequence.Batch) uint64 {
	w := o.w
	for _, g := range b.Guards {
		w.guards = append(w.guards, loggedGuard{g.Span, b.Fence, b.Fence.Add(g.Life)})
		w.count(map[bool]string{false: "log: guards of a range", true: "log: guards of all keys"}[len(g.Span.Start)+len(g.Span.End) == 0 && len(w.control.ranges()) > 1], 1)
	}
	for stamp := range b.Stamps() {
		w.joined[stamp], w.unsynced[stamp], w.stopping[stamp] = b.Complete, true, !b.Complete && o.logging
	}
	b.Find(0, timestamp.Max, func(sequence.Name) bool { return true }, func(name sequence.Name, stamp timestamp.TS) {
		if w.stamps[name.Start] = stamp; w.denied[name] && !o.ended {
			object("a verdict is false: %d is stamped %d, after a part was told that it never would be", name.Start, stamp)
		}
		if o.epochOf(name.Start) != o {
			object("a stamp is false: that of %d is in a later segment than any question would look in", name.Start)
		}
	})
	if o.ended {
		return math.MaxUint64
	}
	o.batches = append(o.batches, b)
	number := uint64(len(o.batches))
	o.syncedAt = max(o.syncedAt, w.now+2*w.latency()+w.slowLog)
	w.after(o.syncedAt-w.now, func() {
		if !o.ended {
			for stamp := range b.Stamps() {
				delete(w.unsynced, stamp)
			}
			o.durable = number
			o.step()
		}
	})
	return number
}

func (o *office) Durable() uint64 { return o.durable }

func (o *office) Publish(b *sequence.Batch) {
	o.unpublished = append(o.unpublished, b)
	o.publish()
}

func (o *office) publish() {
	if o.stopped || o.follows != nil && !o.follows.ended {
		return
	}
	for _, b := range o.unpublished {
		for _, c := range o.w.captures {
			c.sendBatch(b, o)
		}
	}
	o.unpublished = nil
}

// bridge returns what a capture node gets when it asks for the batches between two timestamps.
func (o *office) bridge(after, until timestamp.TS) []*sequence.Batch {
	if o.follows == nil || o.follows.inDoubt || until != o.floor || after >= until {
		return nil
	}
	bridge := sequence.Bridge(o.follows.batches, 0, after, until)
	o.follows.auditBridge(bridge, after)
	o.w.count("log: changes of oracle bridged", min(len(bridge), 1))
	for _, b := range bridge {
		if !b.Empty() {
			o.w.count("log: batches in bridges", 1)
		}
	}
	return bridge
}

func (o *office) Ask(names []sequence.Name, then func([]sequence.Verdict)) {
	w, unsureUntil := o.w, o.w.unsureUntil
	o.asked = append(o.asked, func() {
		verdicts := make([]sequence.Verdict, len(names))
		for i, name := range names {
			v := &verdicts[i]
			if v.Later = o.epochOf(name.Start).inDoubt; v.Later {
				w.count("log: verdicts put off", 1)
				continue
			}
			for _, b := range o.epochOf(name.Start).batches {
				b.Find(name.Start, name.Start, func(n sequence.Name) bool { return n == name }, func(_ sequence.Name, stamp timestamp.TS) { v.Commit = stamp })
			}
			v.Unsure = name.Start <= unsureUntil
			w.count("log: verdicts, "+map[bool]string{false: "sure", true: "unsure"}[v.Unsure]+map[bool]string{false: " of none", true: " of a stamp"}[v.Commit != 0], 1)
		}
		then(verdicts)
	})
	w.after(w.latency(), o.answer)
}

// epochOf returns the office in which a transaction began, as far as this one knows. A question looks in no other's segment.
func (o *office) epochOf(start timestamp.TS) *office {
	i := slices.Index(o.w.offices, o)
	for i > 0 && start <= o.w.offices[i].floor {
		i--
	}
	return o.w.offices[i]
}

// auditAnswers demands that no store hears of a stamp before it is durable, and notes the verdicts.
func (s *session) auditAnswers(m *sequence.Down) {
	w := s.p.w
	for _, a := range m.Answers {
		if w.unsynced[a.Commit] {
			object("a stamp is not on disk: store %d is told of %d", s.p.store, a.Commit)
		}
		_, logged := w.joined[a.Commit]
		if a.Commit != 0 && (logged != (s.votes[a.Ticket].Serial != 0) || !logged && w.inCompleteBatch(a.Commit)) {
			object("a stamp is false: %d is in the log, or not, although its vote or its batch says otherwise", a.Commit)
		}
	}
	for i, v := range m.Verdicts {
		name := s.questions[i]
		if !v.Later && name.Start > s.office.latest() {
			object("a verdict is false: an oracle answers for %d, which only a later one can stamp", name.Start)
		}
		w.denied[name] = w.denied[name] || v == sequence.Verdict{}
	}
	s.questions = s.questions[len(m.Verdicts):]
}

func (w *world) inCompleteBatch(ts timestamp.TS) bool {
	return slices.ContainsFunc(w.offices, func(o *office) bool { return o.logging && max(o.gap.End, o.floor) < ts && ts <= o.latest() })
}

// auditLog demands that each transaction whose stamp is still in the log has committed, unless it would have left no version. It follows settle.
func (w *world) auditLog() {
	for _, t := range w.sent {
		record, start := &w.history.Txns[t.slot], timestamp.TS(t.start)
		if w.setting == nil || len(record.Writes) == 0 || record.Outcome == history.Committed || record.Settled == history.Committed {
			continue
		}
		for _, b := range w.office.epochOf(start).batches {
			b.Find(start, start, func(sequence.Name) bool { return true }, func(_ sequence.Name, stamp timestamp.TS) {
				object("a stamp is false: the log has %d for %d, which did not commit", stamp, start)
			})
		}
	}
}

// answer gives the verdicts that are due, once all earlier segments have ended.
func (o *office) answer() {
	earlier := o.w.offices[:slices.Index(o.w.offices, o)]
	if len(o.asked) == 0 || o.stopped || slices.ContainsFunc(earlier, func(e *office) bool { return !e.ended }) {
		return
	}
	for _, give := range o.asked {
		give()
	}
	o.asked = nil
	o.step()
}

func (o *office) latest() timestamp.TS {
	if o.deposed() {
		return o.last
	}
	return o.w.control.last
}

// latestGap returns what goes with a fence that has just been taken.
func (w *world) latestGap() sequence.Gap {
	if w.setting == nil {
		return sequence.Gap{End: w.control.last}
	}
	o := w.office
	if !o.logging {
		o.gap.End = w.control.last
	}
	return o.gap
}

// auditGuard demands that a guard or a gap holds capture below a version which a store had yet to see when it made a promise.
func (p *promise) auditGuard(w *world, key []byte, version timestamp.TS) {
	if w.setting == nil || p.through <= p.unguarded || w.joined[version] || w.stopping[version] {
		return
	}
	for _, g := range slices.Backward(w.guards) {
		if g.from < version && p.through < g.until && g.keys.Contains(key) {
			return
		}
	}
	object("a guard is false: at %s store %d resolved %q to %d, which ends every guard below its later version at %d", p.at, p.store, key, p.through, version)
}
