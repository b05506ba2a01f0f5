package resolver

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/support"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const interval, pushAge = 20 * time.Millisecond, 60 * time.Millisecond

// A store has three peers, which echo each probe at once unless they are silent.
type store struct {
	*Resolver
	applier txn.Applier
	links   [3]support.Link
	silent  [3]bool
	probe   support.Probe
	now     time.Duration
	pushAge time.Duration
	ranges  uint64
	// logsAfter is where the log of decisions begins.
	logsAfter timestamp.TS
}

func newStore() *store {
	s := &store{Resolver: New(), pushAge: pushAge, logsAfter: timestamp.Max, applier: txn.Applier{Engine: engine.NewMemory()}}
	s.probe.Fence = timestamp.TS(0).Add(time.Hour)
	return s
}

func (s *store) supportedBy(peer int) support.Quorum {
	return support.Quorum{support.NewMajority([]*support.Link{&s.links[peer]}, 1)}
}

func (s *store) add(peer int) *Range {
	s.ranges++
	r := &Range{Range: &pb.Range{Id: s.ranges}, Locks: &txn.Table{}, InFlight: timestamp.Max}
	s.Add(r, s.supportedBy(peer), 0)
	return r
}

func (s *store) round() *pb.Watermark {
	s.now += interval
	s.probe = support.Probe{Round: s.probe.Round + 1, Fence: s.probe.Fence.Add(interval)}
	s.HearGap(sequence.Gap{End: min(s.probe.Fence, s.logsAfter)}, s.probe.Fence)
	for i := range s.links {
		if !s.silent[i] {
			s.links[i].Vouched = s.probe.Fence
		}
	}
	return s.Advance(s.probe, s.pushAge)
}

// rounds returns the last watermark.
func (s *store) rounds(d time.Duration) (w *pb.Watermark) {
	for range d / interval {
		w = s.round()
	}
	return w
}

func (s *store) apply(r *Range, c txn.Command) {
	s.Watch(r)
	if e := c.Eval(&txn.Range{Table: r.Locks, Applier: &s.applier, Fence: s.probe.Fence}).Effects; e != nil {
		s.applier.Apply(r.Locks, e, s.now, func(change.Change) {})
	}
}

func (s *store) lock(r *Range, start timestamp.TS) {
	s.apply(r, txn.Prewrite(&kvrpcpb.PrewriteRequest{
		StartVersion: uint64(start), PrimaryLock: []byte("p"), LockTtl: 3_600_000, Mutations: []*kvrpcpb.Mutation{{Key: fmt.Append(nil, start)}},
	}))
}

func (s *store) unlock(r *Range, start timestamp.TS) {
	s.apply(r, txn.Rollback(&kvrpcpb.BatchRollbackRequest{StartVersion: uint64(start), Keys: [][]byte{[]byte("p"), fmt.Append(nil, start)}}))
}

func promised(w *pb.Watermark, r *Range) timestamp.TS {
	if i := slices.IndexFunc(w.Laggards, func(l *pb.Laggard) bool { return l.RangeId == r.Range.Id }); i >= 0 {
		return timestamp.TS(w.Laggards[i].Resolved)
	}
	return timestamp.TS(w.Ts)
}

// The twin looks at every range in every round.
func TestWatermarksPromiseNoMoreThanANaiveTwinAndLittleLess(t *testing.T) {
	type twin struct {
		*Range
		peer              int
		resolved, promise timestamp.TS
	}
	for seed := range uint64(100) {
		r, s := rand.New(rand.NewPCG(seed, 0)), newStore()
		twins := []*twin{{Range: s.add(0)}}
		for step := range timestamp.TS(300) {
			i, peer := r.IntN(len(twins)), r.IntN(3)
			switch x := twins[i]; r.IntN(14) {
			case 0:
				twins = append(twins, &twin{Range: s.add(peer), peer: peer})
			case 1:
				if i > 0 {
					s.Remove(x.Range)
					twins = slices.Delete(twins, i, i+1)
				}
			case 2:
				s.silent[peer] = r.IntN(3) == 0
			case 3:
				x.peer = peer
				s.SetQuorum(x.Range, s.supportedBy(peer))
			case 4:
				s.Watch(x.Range)
				x.Frozen = r.IntN(3) == 0
			case 5:
				floor := s.probe.Fence.Add(-time.Duration(r.IntN(400)) * time.Millisecond)
				s.Extend(x.Range, floor)
				x.resolved, x.promise = min(x.resolved, floor), min(x.promise, floor)
			case 6:
				s.lock(x.Range, step+1)
			default:
				if holders := x.Locks.Holders(); len(holders) > 0 {
					s.unlock(x.Range, holders[0].Start)
				}
			}
			w := s.round()
			for _, x := range twins {
				limit := s.links[x.peer].Vouched
				for _, h := range x.Locks.Holders() {
					limit = min(limit, h.MinCommit()-1)
				}
				if !x.Frozen {
					x.resolved = max(x.resolved, limit)
				}
				got := promised(w, x.Range)
				if got > x.resolved || got < x.promise || got < x.resolved.Add(-farFactor*pushAge) {
					t.Fatalf("seed %d, step %d: range %d is promised to %d after %d, and resolved to %d", seed, step, x.Range.Range.Id, got, x.promise, x.resolved)
				}
				x.promise = got
			}
		}
	}
}

func TestOnlyRangesInTroubleAreVisitedAndEachIsNamedWithItsCause(t *testing.T) {
	s := newStore()
	for range 1000 {
		s.add(0)
	}
	s.add(1)
	frozen, locked := s.add(0), s.add(0)
	s.round()
	s.Watch(frozen)
	frozen.Frozen, s.silent[1] = true, true
	s.lock(locked, 7)
	w := s.rounds(time.Second)
	var causes []string
	for _, l := range w.Laggards {
		causes = append(causes, fmt.Sprint(l.RangeId, " ", l.Cause, " ", l.Txn))
	}
	slices.Sort(causes)
	if want := []string{"1001 CAUSE_NO_QUORUM 0", "1002 CAUSE_MERGING 0", "1003 CAUSE_LOCK 7"}; !slices.Equal(causes, want) {
		t.Errorf("the laggards are %v, want %v", causes, want)
	}
	if timestamp.TS(w.Ts) != s.probe.Fence || len(s.watched) != 3 || s.CanRise(s.probe, 0) {
		t.Errorf("the watermark is %s behind, with %d ranges watched", s.probe.Fence.Sub(timestamp.TS(w.Ts)), len(s.watched))
	}

	s.probe = support.Probe{Round: s.probe.Round + 1, Fence: s.probe.Fence.Add(interval)}
	if s.CanRise(s.probe, 0) {
		t.Error("the watermark can rise before any peer has echoed the next fence")
	}
	s.links[0].Vouched = s.probe.Fence
	if !s.CanRise(s.probe, 0) {
		t.Error("the next watermark waits for the laggards")
	}
}

func TestAProposalInFlightHoldsItsRange(t *testing.T) {
	s := newStore()
	r := s.add(0)
	s.round()
	s.Watch(r)
	r.InFlight = s.probe.Fence + 1
	if got := promised(s.rounds(time.Second), r); got != r.InFlight-1 {
		t.Fatalf("the range is promised to %d, with a lock in flight that may commit at %d", got, r.InFlight)
	}
	r.InFlight = timestamp.Max
	if got := promised(s.round(), r); got != s.probe.Fence {
		t.Fatalf("once that has come to nothing, the range is still %s behind", s.probe.Fence.Sub(got))
	}
}

func TestHundredsOfRangesWithoutAQuorumAreLeftOutAFewAtATimeAndTheOthersGoOn(t *testing.T) {
	const stuck = 400
	s := newStore()
	healthy := s.add(0)
	for range stuck {
		s.add(1)
	}
	w := s.round()
	s.silent[1] = true
	for range farFactor*pushAge/interval + stuck/MaxNewLaggards {
		before := len(w.Laggards)
		if w = s.round(); len(w.Laggards) > before+MaxNewLaggards {
			t.Fatalf("the laggards went from %d to %d", before, len(w.Laggards))
		}
		if len(w.Laggards) < stuck && timestamp.TS(w.Ts) > s.links[1].Vouched {
			t.Fatal("the watermark passed ranges that it has not left out")
		}
	}
	if got := promised(w, healthy); got != s.probe.Fence {
		t.Errorf("the healthy range is %s behind", s.probe.Fence.Sub(got))
	}
	s.silent[1] = false
	if w = s.round(); len(w.Laggards) > 0 || timestamp.TS(w.Ts) != s.probe.Fence {
		t.Errorf("with the quorum back, %d ranges lag", len(w.Laggards))
	}
}

func TestALockThatIsOnlyAsOldAsLocksUsuallyGetMakesNoLaggard(t *testing.T) {
	s := newStore()
	s.pushAge = 500 * time.Millisecond
	s.lock(s.add(0), 7)
	if w := s.rounds(2 * s.pushAge); len(w.Laggards) > 0 {
		t.Errorf("the laggards are %v", w.Laggards)
	}
	if w := s.rounds(2 * s.pushAge); len(w.Laggards) != 1 {
		t.Errorf("much later, the laggards are %v", w.Laggards)
	}
}

func TestABusyRangeStopsLaggingOnceItsLocksAreYoungAgain(t *testing.T) {
	const life = 3 // Rounds.
	s := newStore()
	r := s.add(0)
	s.lock(r, 1)
	w := s.rounds(time.Second)
	for start := timestamp.TS(2); start < 20; start++ {
		s.lock(r, start)
		if start > life {
			s.unlock(r, start-life)
		}
		w = s.round()
	}
	if len(w.Laggards) > 0 {
		t.Errorf("the laggards are %v", w.Laggards)
	}
}
