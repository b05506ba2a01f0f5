package commitmodel

import "math/bits"

// This file is a model of one key that takes a two-phase lock, the guards of its range, and a capture node that joins the log.
// All other keys are resolved as far as can be, which is the worst case. Changes reach capture only with a watermark.
// A split changes nothing here, since a guard of the whole covers each half. Other locks could only hold the range back.

const (
	// A guard lives for longLife timestamps or for briefLife, and capture is blind for longLife past a gap.
	briefLife, longLife = 1, 2
	// The checkpoint may lead the frontier by maxLead. A position's evidence reaches back as far.
	maxLead = 2
	// lastTimestamp is the highest that a times can hold, with a guard's life to spare.
	lastTimestamp = 15 - longLife
)

// A times is a set of timestamps.
type times uint16

// between returns the timestamps from from on, and below until.
func between(from, until timestamp) times {
	return times(uint32(1)<<until - uint32(1)<<min(from, until))
}

func (t times) has(ts timestamp) bool { return t>>ts&1 != 0 }

// end returns the end of the last run that begins at or below ts, or zero.
func (t times) end(ts timestamp) timestamp {
	end := timestamp(bits.Len16(uint16(t & between(0, ts+1))))
	for end > 0 && t.has(end) {
		end++
	}
	return end
}

// A leadership is what the key's leader knows.
type leadership struct {
	fence, resolved timestamp
	outran          timestamp // It has resolved the range so far beyond its guards.
	inherited       timestamp // No other leader has announced more.
	gaps, guards    times     // What they cover.
	asked           times     // A guard that is in the log, and on its way here.
	neighbour       times     // The guards of the range that may absorb this one, which do not cover the key.
	// unguarded says that it is of a release without guards, or has given them up.
	unguarded bool
}

type guardsState struct {
	now      timestamp
	complete times // The timestamps that complete batches cover.
	logging  bool
	// While the log has stopped, unnamed says that no store is told so, and bridgeable that a successor would find it complete up to stoppedAt.
	unnamed, bridgeable bool
	stoppedAt           timestamp
	gap                 times // What the latest gap covers as a guard.
	brief               times // The stamps of the guards in the log.
	long                times

	leadership
	lock    timestamp // Its min_commit_ts, or zero.
	missing times     // Its commit, until capture has that.

	started                         bool
	first                           timestamp // Capture reads the log above it.
	frontier, blindTo, checkpointed timestamp
	left                            Faults
}

type guarding struct{ model }

func checkGuards(w World, rule Rule) Result {
	x := guarding{model{World: w, without: rule}}
	first := guardsState{logging: w.Log == LogOn, gap: between(0, longLife), left: w.Faults}
	if first.unguarded = w.Upgrade; !w.LateCapture {
		first.started, first.blindTo = true, longLife
	}
	return explore(first, func(s guardsState, add func(string, guardsState)) {
		move := func(what string, change func(n *guardsState)) {
			n := s
			change(&n)
			n.checkpointed = max(n.checkpointed, x.checkpoint(&n))
			n.forget()
			if s.missing == 0 || n.missing != 0 { // Otherwise capture has got the commit, and the story is over.
				add(what, n)
			}
		}
		x.oracleSteps(&s, move)
		x.leaderSteps(&s, move)
		x.lockSteps(&s, move)
		x.captureSteps(&s, move)
	}, x.judge)
}

// forget clears what can no longer matter, so that fewer states differ.
func (s *guardsState) forget() {
	if s.frontier >= longLife {
		over := between(0, s.frontier-longLife+1)
		s.complete, s.long = s.complete|over, s.long&^over
	}
	s.brief &^= between(0, s.frontier)
	if s.blindTo <= s.frontier {
		s.first, s.blindTo = 0, 0
	}
	if s.inherited <= s.resolved {
		s.inherited = 0
	}
	if s.left.Elections+s.left.Merges == 0 && !s.unguarded {
		s.gaps, s.guards, s.gap = 0, s.gaps|s.guards, s.gap&^between(0, s.resolved)
	}
	s.guards &^= between(0, s.resolved)
	if s.missing != 0 { // No guard matters to a leader without locks.
		s.gap, s.leadership = 0, leadership{fence: s.fence, resolved: s.resolved, outran: s.outran}
	}
}

type guardMover func(what string, change func(n *guardsState))

// tick hands out a timestamp, and returns it.
func (s *guardsState) tick() timestamp {
	if s.now++; s.logging {
		s.complete |= 1 << s.now
	} else if !s.unnamed {
		s.gap |= between(s.now, s.now+longLife)
	}
	return s.now
}

func (s *guardsState) stop(unnamed, bridgeable bool) {
	s.left.Gaps--
	if s.logging, s.unnamed, s.bridgeable = false, unnamed, bridgeable; bridgeable {
		s.stoppedAt = s.now
	}
	if !unnamed {
		s.gap = between(s.now, s.now+longLife)
	}
}

func (x *guarding) oracleSteps(s *guardsState, move guardMover) {
	if s.now == timestamp(x.Timestamps) {
		return
	}
	move("a timestamp passes", func(n *guardsState) { n.tick() })
	switch {
	case s.logging && s.left.Gaps > 0:
		move("the oracle is replaced by one that begins in a gap", func(n *guardsState) { n.stop(false, !x.follows(BridgeSpansOneChange)) })
		move("the log stops", func(n *guardsState) { n.stop(x.follows(GapAwaitsItsRecord), true) })
	case s.bridgeable:
		move("the log's stop is synced", func(n *guardsState) {
			n.gap, n.unnamed, n.bridgeable, n.stoppedAt = between(s.stoppedAt, s.now+longLife), false, false, 0
		})
		move("a successor finds the log complete, and goes on with it", func(n *guardsState) {
			n.complete |= between(s.stoppedAt+1, s.now+1)
			n.logging, n.unnamed, n.bridgeable, n.stoppedAt = true, false, false, 0
		})
	case !s.logging && (!s.unguarded || !x.follows(LogAwaitsAllStores)):
		move("the log begins", func(n *guardsState) {
			if n.tick(); !x.follows(GapIsNeverBridged) {
				n.complete |= between(1, n.now+1)
			}
			n.logging = true
		})
	}
	if !s.logging {
		return
	}
	if s.asked == 0 && x.Brief {
		move("a brief guard is logged", func(n *guardsState) {
			n.brief |= 1 << n.tick()
			n.asked = between(n.now, n.now+briefLife)
		})
	}
	if s.asked == 0 {
		move("a long guard is logged", func(n *guardsState) {
			n.long |= 1 << n.tick()
			n.asked = between(n.now, n.now+longLife)
		})
	}
	if s.left.Merges > 0 && !x.follows(MergeLosesGuards) {
		move("the neighbour gets a guard", func(n *guardsState) { n.neighbour = between(n.tick(), n.now+longLife) })
	}
}

func (x *guarding) leaderSteps(s *guardsState, move guardMover) {
	move("the leader hears a fence", func(n *guardsState) { n.fence = s.now })
	move("the leader hears a fence, and the latest gap", func(n *guardsState) {
		n.fence, n.gaps = s.now, s.gaps|s.gap
		if !x.follows(GuardsNeverStop) {
			n.unguarded = !s.logging
		}
	})
	if s.asked != 0 {
		move("the leader hears its guard", func(n *guardsState) {
			n.guards, n.asked, n.fence = s.guards|s.asked, 0, max(s.fence, timestamp(bits.TrailingZeros16(uint16(s.asked))))
		})
	}
	if s.unguarded {
		move("the store is upgraded", func(n *guardsState) { x.succeed(n, 0) })
	}
	if s.left.Elections > 0 {
		move("another store is elected", func(n *guardsState) {
			n.left.Elections--
			x.succeed(n, 0)
			n.unguarded = s.unguarded
		})
	}
	if s.left.Merges > 0 {
		move("the neighbour absorbs the range", func(n *guardsState) {
			n.left.Merges--
			x.succeed(n, s.neighbour)
		})
	}
	move("the leader resolves the range", x.resolve)
}

// succeed begins a leadership with some guards. Its store may have heard of the same gaps.
func (x *guarding) succeed(s *guardsState, guards times) {
	s.leadership = leadership{fence: s.fence, gaps: s.gaps, guards: guards}
	if guards != 0 {
		s.fence = s.now
	}
	if x.follows(NewLeaderAssumesFence) {
		s.inherited = s.fence
	}
}

func (x *guarding) resolve(s *guardsState) {
	if s.lock == 0 {
		s.resolved = s.fence
		return
	}
	s.resolved = max(s.resolved, min(s.fence, s.lock-1))
	begun := max(s.lock-1, s.resolved)
	if !x.follows(RenewalAwaitsPush) {
		begun = s.fence
	}
	if s.resolved >= (s.gaps|s.guards).end(begun) && !s.unguarded && x.follows(OutrunGuardBlinds) {
		s.outran = s.resolved
	}
}

func (x *guarding) lockSteps(s *guardsState, move guardMover) {
	if s.missing != 0 {
		return
	}
	if s.lock == 0 {
		guarded := max(s.resolved, s.inherited) < (s.gaps | s.guards).end(s.fence)
		if guarded || s.unguarded || !x.follows(LockNeedsGuard) {
			move("the key is locked", func(n *guardsState) { n.lock = s.fence + 1 })
		}
		return
	}
	if s.lock <= s.fence {
		move("the lock is pushed", func(n *guardsState) { n.lock++ })
	}
	if s.lock <= s.now { // A higher timestamp is a push and then a commit.
		move("the lock commits", func(n *guardsState) {
			if n.lock = 0; s.lock > s.frontier || !x.LateCapture { // Otherwise it lies before capture's start.
				n.missing = 1 << s.lock
			}
		})
	}
}

// announce sends capture a watermark.
func (x *guarding) announce(s *guardsState) {
	if s.outran != 0 {
		s.blindTo = max(s.blindTo, s.outran+longLife)
	}
	if s.frontier = max(s.frontier, s.resolved); x.follows(WatermarkFollowsChanges) {
		s.missing = 0
	}
	s.missing &^= between(0, s.resolved+1)
}

// leap moves the frontier on no leader's word that all its changes so far have been sent.
func (s *guardsState) leap(to timestamp, blinds bool) {
	if s.frontier, s.missing = to, s.missing&^between(0, to+1); blinds {
		s.blindTo = max(s.blindTo, to+longLife)
	}
}

func (x *guarding) captureSteps(s *guardsState, move guardMover) {
	switch {
	case !s.started:
		for first := range s.now + 1 {
			move("capture starts", func(n *guardsState) {
				n.started, n.first, n.blindTo = true, first, first+longLife
				n.leap(s.now, x.follows(StartBlinds))
			})
		}
	default:
		move("capture gets a watermark", x.announce)
		for to := s.frontier + 1; to <= s.resolved && x.Slices; to++ {
			move("capture catches up by one slice", func(n *guardsState) { n.leap(to, x.follows(ProgressBlinds)) })
		}
	}
}

// checkpoint returns the furthest that capture may go, however much of the log it has read.
func (x *guarding) checkpoint(s *guardsState) timestamp {
	best, limit, blindTo := s.frontier, never, s.blindTo
	if x.follows(LeadIsBounded) {
		limit = s.frontier + maxLead
	}
	for ts := s.first + 1; ts <= s.now && s.started; ts++ {
		if s.brief.has(ts) && s.frontier < ts+briefLife || s.long.has(ts) && s.frontier < ts+longLife {
			limit = min(limit, ts)
		}
		if !s.complete.has(ts) && x.follows(GapBlinds) {
			blindTo = max(blindTo, ts+longLife)
		} else if s.frontier >= blindTo {
			best = max(best, min(ts, limit))
		}
	}
	return best
}

func (x *guarding) judge(s guardsState, r *Result) Promise {
	switch {
	case s.missing&between(0, s.checkpointed+1) != 0:
		return CheckpointComplete
	case s.checkpointed > s.frontier+maxLead: // A disaster may lose any stamp above the frontier.
		return LossIsNoticed
	case s.checkpointed > s.frontier && s.missing != 0:
		r.Committed++
	case s.checkpointed > s.frontier:
		r.Aborted++
	}
	return ""
}
