package commitmodel

import (
	"fmt"
	"slices"
)

// This file is a second, coarser model, of several blind transactions that all lock the same keys at once. It has
// many entries in flight, but no fences, elections or failover. A broken session or a merge stands for all that seals a part.

const maxSharers = 3

// A stage is how far one transaction has come at one key.
type stage uint8

const (
	unsent      stage = iota
	awaitsStamp       // It is locked, and has voted.
	hasStamp
	inDoubt
	hasOutcome // It has been dropped, or has recovered.
	done
)

// A sharer is one transaction's part at one key.
type sharer struct {
	stage stage
	// at is its stamp or its outcome. Zero is a rollback.
	at timestamp
	// place is that of its entry among those in flight, from 1. A voidable entry may have no effect.
	place    uint8
	voidable bool
	denied   uint8 // A bit for each other key.
	// lowered says that a merge has given it the bound of a lock which had been split off, and knows no outcome.
	lowered bool
}

type sharedState struct {
	parts [maxParts][maxSharers]sharer
	// answers are the oracle's, by transaction. heard is the latest stamp that each key's store has received.
	answers [maxSharers]record
	heard   [maxParts]timestamp
	issued  timestamp
	newest  [maxParts]timestamp // Each key's latest version.
	left    Faults
}

type sharing struct {
	model
	Result
	seen map[sharedState]bool
}

func checkSharing(w World, rule Rule) Result {
	x := sharing{model: model{World: w, without: rule}, seen: map[sharedState]bool{}}
	x.visit(sharedState{left: w.Faults})
	x.States = len(x.seen)
	slices.Reverse(x.Trace)
	return x.Result
}

// A mover tries one step on a copy of the state. It is optional if no lock may depend on it to end.
type mover func(what string, optional bool, change func(n *sharedState, own *sharer))

func (x *sharing) visit(s sharedState) {
	if x.seen[s] {
		return
	}
	x.seen[s] = true
	rests := true
	for key := range x.Parts {
		for txn := range x.Sharers {
			move := func(what string, optional bool, change func(*sharedState, *sharer)) {
				if x.Broken != "" {
					return
				}
				n := s
				if change(&n, &n.parts[key][txn]); x.Broken == "" {
					rests = rests && (optional || n == s)
					x.visit(n)
				}
				if x.Broken != "" {
					x.Trace = append(x.Trace, fmt.Sprintf("part %c of transaction %d %s", 'A'+key, txn, what))
				}
			}
			x.votingSteps(&s, key, txn, move)
			x.endingSteps(&s, key, txn, move)
			mergingSteps(&s, key, txn, move)
		}
	}
	if rests && x.Broken == "" {
		x.judge(&s)
	}
}

func (x *sharing) votingSteps(s *sharedState, key, txn int, move mover) {
	own, answer := s.parts[key][txn], s.answers[txn]
	unlocked := func(at [maxSharers]sharer) bool { return at[txn].stage == unsent }
	switch {
	case own.stage == unsent:
		move("is locked, and votes", true, func(_ *sharedState, own *sharer) { own.stage = awaitsStamp })
	case own.stage != awaitsStamp:
	case answer.status == absent:
		move("has its votes dropped", false, func(n *sharedState, _ *sharer) { n.answers[txn] = rollback })
		if !slices.ContainsFunc(s.parts[:x.Parts], unlocked) {
			move("has its votes stamped", false, func(n *sharedState, _ *sharer) {
				n.issued++
				n.answers[txn] = record{committed, n.issued}
			})
		}
	case answer == rollback:
		move("hears of the drop", false, func(_ *sharedState, own *sharer) { own.stage = hasOutcome })
	case !s.lowerStampOnItsWay(key, answer.at) || !x.follows(StampsAscend):
		move("receives its stamp", false, func(n *sharedState, own *sharer) {
			own.stage, own.at, n.heard[key] = hasStamp, answer.at, max(n.heard[key], answer.at)
		})
	}
	if own.stage == awaitsStamp && s.left.Breaks > 0 {
		move("loses its session", true, func(n *sharedState, _ *sharer) {
			n.left.Breaks--
			for i, other := range n.parts[key] {
				if other.stage == awaitsStamp {
					n.parts[key][i].stage = inDoubt
				}
			}
		})
	}
}

func (s *sharedState) lowerStampOnItsWay(key int, stamp timestamp) bool {
	for txn, answer := range s.answers {
		if s.parts[key][txn].stage == awaitsStamp && answer.status == committed && answer.at < stamp {
			return true
		}
	}
	return false
}

func (x *sharing) endingSteps(s *sharedState, key, txn int, move mover) {
	switch own := s.parts[key][txn]; {
	case own.place == 1:
		move("applies its entry", false, func(n *sharedState, own *sharer) {
			if n.takeEntry(key, own); own.at != 0 && own.at < n.newest[key] {
				x.Broken = KeyOrder
			}
			own.stage, n.newest[key] = done, max(n.newest[key], own.at)
		})
		if own.voidable {
			move("has its entry voided", true, func(n *sharedState, own *sharer) { n.takeEntry(key, own) })
		}
	case own.place != 0:
	case own.stage == inDoubt:
		for other := range x.Parts {
			move(fmt.Sprintf("asks part %c", 'A'+other), false, func(n *sharedState, own *sharer) { x.askSharer(n, own, other, txn) })
		}
	case (own.stage == hasStamp || own.stage == hasOutcome) && x.mayPropose(s, key, txn):
		last := slices.MaxFunc(s.parts[key][:], func(a, b sharer) int { return int(a.place) - int(b.place) }).place
		move("proposes its outcome", false, func(_ *sharedState, own *sharer) { own.place = last + 1 })
		if s.left.Split {
			move("proposes its outcome behind a split", true, func(n *sharedState, own *sharer) {
				own.place, own.voidable, n.left.Split = last+1, true, false
			})
		}
	}
}

// mergingSteps has a key's range take back the half that it had split off. That waits for the entries in flight, and seals all parts.
func mergingSteps(s *sharedState, key, txn int, move mover) {
	inFlight := func(p sharer) bool { return p.place != 0 }
	if own := s.parts[key][txn]; s.left.Freezes == 0 || own.stage == unsent || own.stage == done || slices.ContainsFunc(s.parts[key][:], inFlight) {
		return
	}
	move("gets its other lock back in a merge", true, func(n *sharedState, own *sharer) {
		n.left.Freezes--
		for i, p := range n.parts[key] {
			if p.stage == awaitsStamp || p.stage == hasStamp {
				n.parts[key][i] = sharer{stage: inDoubt}
			}
		}
		own.lowered = own.stage == hasOutcome
	})
}

// takeEntry removes the first of a key's entries in flight.
func (s *sharedState) takeEntry(key int, first *sharer) {
	first.voidable = false
	for i := range s.parts[key] {
		s.parts[key][i].place = max(s.parts[key][i].place, 1) - 1
	}
}

// mayPropose reports false while another sharer of the key might commit lower, and later in the log.
func (x *sharing) mayPropose(s *sharedState, key, txn int) bool {
	commit := s.parts[key][txn].at
	return commit == 0 || !x.follows(SharersCommitInOrder) || !slices.ContainsFunc(s.parts[key][:], func(other sharer) bool {
		switch other.stage {
		case awaitsStamp:
			return s.heard[key] < commit && s.lowerStampOnItsWay(key, commit) // Otherwise a fence would pass the commit.
		case inDoubt:
			return true
		case hasStamp, hasOutcome:
			aheadInLog := other.place != 0 && (!other.voidable || !x.follows(VoidableCommitIsAwaited))
			mayBeLower := other.at < commit || other.lowered && !x.follows(DecidedSharerHasItsStamp) && other.at != commit
			return other.at != 0 && mayBeLower && !aheadInLog
		}
		return false
	})
}

// askSharer has a part that is in doubt ask its transaction's part at a key. Its own answers like any other.
func (x *sharing) askSharer(s *sharedState, own *sharer, key, txn int) {
	switch asked := &s.parts[key][txn]; {
	case asked.stage >= hasOutcome && asked.at != 0:
		*own = sharer{stage: hasOutcome, at: asked.at}
		return
	case asked.stage == hasStamp && (asked.place != 0 || !x.follows(QuestionSealsWaitingStamp)):
		return
	case asked.stage == unsent:
		asked.stage, s.answers[txn] = done, rollback
	case asked.stage < inDoubt:
		*asked = sharer{stage: inDoubt}
	}
	if own.denied |= 1 << key; own.denied == 1<<x.Parts-1 {
		*own = sharer{stage: hasOutcome}
	}
}

// judge checks a state that is at rest.
func (x *sharing) judge(s *sharedState) {
	commits := 0
	for txn := range x.Sharers {
		for key := range x.Parts {
			switch p := s.parts[key][txn]; {
			case p.stage != unsent && p.stage != done:
				x.Broken = LocksEnd
			case p.at != s.parts[0][txn].at && x.Broken == "":
				x.Broken = Atomic
			}
		}
		commits += int(min(s.parts[0][txn].at, 1))
	}
	switch commits {
	case 0:
		x.Aborted++
	case x.Sharers:
		x.BothCommitted++
	default:
		x.Committed++
	}
}
