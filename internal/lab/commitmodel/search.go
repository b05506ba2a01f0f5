package commitmodel

import (
	"fmt"
	"hash/maphash"
	"slices"
)

// A Result is what a search found. A search stops at the first broken promise.
type Result struct {
	States int
	// These count the states at rest in which part A has committed, has not, and has committed beside the rival.
	// With sharers, they count those in which some, none and all have committed.
	// With batches, they count those in which the log has ended with some and with none. With guards, they count
	// those in which the checkpoint leads the frontier, with and without a commit that capture lacks.
	Committed, Aborted, BothCommitted int

	Broken Promise  // Empty if every promise held.
	Trace  []string // The steps that break it.
}

// Check visits every state of w, with all rules in force. It panics if w is outside the model's bounds.
//
// It remembers states by a 64-bit hash, so among ten million states
// the chance that it mistakes one for another is about three in a million.
func Check(w World) Result { return CheckWithout(w, noRule) }

// CheckWithout is like [Check], for a protocol that lacks one rule.
func CheckWithout(w World, rule Rule) Result {
	switch {
	case w.Batches > 0:
		return checkCopies(w, rule)
	case w.Guarded && w.Timestamps <= lastTimestamp:
		return checkGuards(w, rule)
	}
	if w.Parts < 1 || w.Parts > maxParts || w.Sharers > maxSharers || max(w.Fenced, w.RivalKeys) > w.Parts || timestamp(w.Timestamps) >= never/2 {
		panic(fmt.Sprintf("commitmodel: the world %+v is out of bounds", w))
	}
	if w.Sharers > 0 {
		return checkSharing(w, rule)
	}
	x := search{model: model{World: w, without: rule}, seed: maphash.MakeSeed(), seen: map[uint64]struct{}{}}
	s := x.initial()
	x.visit(&s)
	x.States = len(x.seen)
	slices.Reverse(x.Trace)
	return x.Result
}

type search struct {
	model
	Result
	seed maphash.Seed
	seen map[uint64]struct{}
}

// visit searches depth first from s. No step undoes another, so every run comes to rest:
// it reaches a state from which only faults and clients could move it.
func (x *search) visit(s *state) {
	hash := maphash.Comparable(x.seed, *s)
	if _, ok := x.seen[hash]; ok {
		return
	}
	x.seen[hash] = struct{}{}

	from, rests := len(x.next), true
	x.steps(s)
	steps := x.next[from:]
	for i := range steps {
		n := &steps[i]
		if x.Broken = x.observe(&n.state); x.Broken == "" {
			x.forget(&n.state)
			rests = rests && (n.optional || n.state == *s)
			x.visit(&n.state)
		}
		if x.Broken != "" {
			x.Trace = append(x.Trace, n.event.String())
			return
		}
	}
	x.next = x.next[:from]
	if rests {
		x.Broken = x.atRest(s)
		x.count(&s.ranges[0])
	}
}

func (r *Result) count(a *keyRange) {
	if a.outcome.status != committed {
		r.Aborted++
		return
	}
	r.Committed++
	if a.log.rival.status == committed {
		r.BothCommitted++
	}
}
