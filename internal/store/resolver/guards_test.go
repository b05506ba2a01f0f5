package resolver

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// loggedStore returns a store whose last gap is long past, and some of its ranges.
func loggedStore(ranges int) (*store, []*Range) {
	s := newStore()
	s.logsAfter = s.probe.Fence
	var all []*Range
	for i := range ranges {
		r := s.add(0)
		r.Range.Start, r.Range.End = []byte{byte(i + 1)}, []byte{byte(i + 2)}
		all = append(all, r)
	}
	s.rounds(2 * sequence.MaxGuardLife)
	return s, all
}

// grant stamps the guards that are wanted, and returns them.
func (s *store) grant() []Guard {
	wanted := s.TakeGuards()
	for _, g := range wanted {
		s.Stamped(g, s.probe.Fence)
	}
	return wanted
}

func (s *store) mayLock(r *Range) bool { return s.MayLock(r, s.probe.Fence) }

// push raises all of a range's locks to just behind the fence.
func (s *store) push(r *Range) {
	for _, h := range slices.Clone(r.Locks.Holders()) {
		h.Learn(txn.Status{MinCommit: s.probe.Fence.Add(-pushAge)})
	}
}

func TestWithoutALogNoLockWaitsAndNoGuardIsAskedFor(t *testing.T) {
	s := newStore()
	r := s.add(0)
	s.round()
	s.lock(r, 1)
	for i := range 300 {
		if i%100 == 0 { // The oracle has been away.
			s.probe.Fence = s.probe.Fence.Add(5 * time.Second)
		}
		s.push(r)
		hold := r.Locks.Holders()[0].Hold()
		if w := s.round(); promised(w, r) != hold-1 || !s.mayLock(r) || len(s.TakeGuards()) > 0 {
			t.Fatalf("round %d: resolved to %d with a lock at %d, or a guard is needed", i, promised(w, r), hold)
		}
	}
}

func TestAFirstLockWaitsForABriefGuardAndSteadyOnesForNone(t *testing.T) {
	s, ranges := loggedStore(2)
	r := ranges[0]
	if first, again := s.mayLock(r), s.mayLock(r); first || again {
		t.Fatal("a range took a lock with no guard")
	}
	if got := s.grant(); len(got) != 1 || got[0].Life != briefLife || string(got[0].Span.Start) != "\x01" || string(got[0].Span.End) != "\x02" {
		t.Fatalf("asked for %+v, want one brief guard of the range", got)
	}
	asked := 0
	for range 250 {
		if !s.mayLock(r) {
			t.Fatal("a lock waited, although the range takes one in each round")
		}
		s.round()
		asked += len(s.grant())
	}
	if asked > 12 || s.mayLock(ranges[1]) {
		t.Errorf("5 s took %d guards, or those covered another range", asked)
	}
}

func TestALockThatOutrunsItsGuardsHoldsNothingBackAndTheWatermarkSaysSo(t *testing.T) {
	s, ranges := loggedStore(1)
	r := ranges[0]
	s.mayLock(r)
	s.grant()
	end := s.probe.Fence.Add(briefLife)
	s.lock(r, 1)
	follow := func() (resolved, unguarded timestamp.TS) {
		s.push(r)
		w := s.round()
		if hold := r.Locks.Holders()[0].Hold(); promised(w, r) != hold-1 {
			t.Fatalf("the range is resolved to %d, and its lock would allow %d", promised(w, r), hold-1)
		}
		return promised(w, r), timestamp.TS(w.Unguarded)
	}
	for range 50 {
		if resolved, unguarded := follow(); resolved < end && unguarded != 0 || resolved >= end && unguarded != resolved {
			t.Fatalf("the guard ends at %d, and the range is at %d, but the watermark says %d", end, resolved, unguarded)
		}
	}
	s.grant()
	renewed := s.probe.Fence
	for range 200 {
		s.grant()
		if resolved, unguarded := follow(); resolved < renewed && unguarded != resolved || unguarded >= renewed {
			t.Fatalf("the guard was renewed at %d, and the range is at %d, but the watermark says %d", renewed, resolved, unguarded)
		}
	}
}

func TestAStoreThatNeedsManyGuardsKeepsOneOfAllKeysForAsLong(t *testing.T) {
	s, ranges := loggedStore(100)
	for _, r := range ranges {
		s.mayLock(r)
	}
	asked := len(s.grant())
	for i := range 250 {
		if !s.mayLock(ranges[i%len(ranges)]) {
			t.Fatalf("lock %d waited", i)
		}
		s.round()
		asked += len(s.grant())
	}
	if asked > manyRanges+16 {
		t.Errorf("5 s took %d guards", asked)
	}
	for i := range 250 { // Five ranges a second would not have begun it.
		if i%10 == 0 && !s.mayLock(ranges[i/10]) {
			t.Fatalf("lock %d of the sparse ones waited", i/10)
		}
		s.round()
		s.grant()
	}
	for range 5 * longLife / interval {
		s.round()
		s.grant()
	}
	if s.mayLock(ranges[0]) {
		t.Error("the guard of all keys outlived its use")
	}
}

func TestSomeDozenRangesWithSteadyLocksKeepTheirOwnGuardsAndNoLockWaits(t *testing.T) {
	s, ranges := loggedStore(40)
	lockAll := func() (waited bool) {
		for _, r := range ranges {
			waited = !s.mayLock(r) || waited
		}
		return waited
	}
	lockAll()
	s.grant()
	for i := range 10 * longLife / interval {
		if lockAll() {
			t.Fatalf("a lock waited in round %d", i)
		}
		s.round()
		for _, g := range s.grant() {
			if i > 3*longLife/interval && len(g.Span.End) == 0 {
				t.Fatalf("in round %d the store still holds the whole cluster's checkpoint to the frontier", i)
			}
		}
	}
}

func TestASplitKeepsAGuardAndAMergeLosesEvenOneThatIsOnItsWay(t *testing.T) {
	s, ranges := loggedStore(1)
	r := ranges[0]
	s.mayLock(r)
	s.grant()
	child := s.add(0)
	if child.SplitFrom(r); !s.mayLock(child) {
		t.Error("a split lost its guard")
	}
	s.rounds(briefLife)
	s.mayLock(r)
	r.Inherit(s.probe.Fence)
	if len(s.grant()) != 1 || s.mayLock(r) {
		t.Error("a guard from before a merge counted")
	}
}

func TestANewLeaderTakesNoLockUnderAGuardThatItsPredecessorMayHavePassed(t *testing.T) {
	s := newStore()
	s.round()
	r, later := s.add(0), s.probe.Fence.Add(sequence.MaxGuardLife)
	if r.Inherit(later); s.MayLock(r, later) {
		t.Error("it took a lock")
	}
}

// The twin is capture: it keeps every guard and gap, and must never be free to pass a lock.
func TestCaptureIsNeverFreeToPassALock(t *testing.T) {
	for seed := range uint64(50) {
		dice := rand.New(rand.NewPCG(seed, 1))
		s, ranges := loggedStore(1 + dice.IntN(2*manyRanges))
		type logged struct {
			Guard
			stamp timestamp.TS
		}
		var log, late []logged
		for step := range timestamp.TS(1000) {
			switch r := ranges[dice.IntN(len(ranges))]; dice.IntN(4) {
			case 0:
				if s.mayLock(r) {
					s.lock(r, step+1)
				}
			case 1:
				s.push(r)
			case 2:
				for _, h := range slices.Clone(r.Locks.Holders()) {
					s.unlock(r, h.Start)
				}
			}
			for _, g := range s.TakeGuards() {
				late = append(late, logged{g, s.probe.Fence + 1})
			}
			if dice.IntN(8) == 0 {
				for _, g := range late {
					s.Stamped(g.Guard, g.stamp)
				}
				log, late = append(log, late...), nil
			}
			w := s.round()
			for _, r := range ranges {
				holds := func(g logged) bool {
					return g.Span.Contains(r.Range.Start) && g.stamp < r.Locks.Holders()[0].Hold() && promised(w, r) < g.stamp.Add(g.Life)
				}
				if len(r.Locks.Holders()) > 0 && promised(w, r) > timestamp.TS(w.Unguarded) && !slices.ContainsFunc(log, holds) {
					t.Fatalf("seed %d, step %d: range %d is resolved to %d, and no guard holds capture below its lock", seed, step, r.Range.Id, promised(w, r))
				}
			}
		}
	}
}
