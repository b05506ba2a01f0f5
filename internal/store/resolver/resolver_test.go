package resolver

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/support"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const interval = 20 * time.Millisecond

// A store has three peers, which echo each probe at once unless they are silent.
type store struct {
	*Resolver
	applier txn.Applier
	links   [3]support.Link
	silent  [3]bool
	probe   support.Probe
	now     time.Duration
	ranges  uint64
}

func newStore() *store {
	s := &store{Resolver: New(), applier: txn.Applier{Engine: engine.NewMemory()}}
	s.probe.Fence = timestamp.TS(0).Add(time.Hour)
	return s
}

func (s *store) supportedBy(peer int) support.Quorum {
	return support.NewQuorum([]*support.Link{&s.links[peer]}, 3)
}

func (s *store) add(peer int) *Range {
	s.ranges++
	r := &Range{Range: &pb.Range{Id: s.ranges}, Locks: &txn.Table{}}
	s.Add(r, s.supportedBy(peer), 0)
	return r
}

func (s *store) round() (*pb.Watermark, Work) {
	s.now += interval
	s.probe = support.Probe{Round: s.probe.Round + 1, Fence: s.probe.Fence.Add(interval)}
	for i := range s.links {
		if !s.silent[i] {
			s.links[i].Echoed = s.probe
		}
	}
	return s.Advance(s.probe, s.now)
}

// rounds returns the last watermark, and all the work.
func (s *store) rounds(d time.Duration) (w *pb.Watermark, all Work) {
	for range d / interval {
		var work Work
		w, work = s.round()
		all = Work{append(all.Asks, work.Asks...), append(all.Finishes, work.Finishes...)}
	}
	return w, all
}

func (s *store) apply(r *Range, c txn.Command) {
	s.Watch(r)
	if e := c.Eval(&txn.Range{Table: r.Locks, Applier: &s.applier, Fence: s.probe.Fence}).Effects; e != nil {
		_ = s.applier.Apply(r.Locks, e, s.now, func(change.Change) {}) // It fails only if a read does.
	}
}

func (s *store) lock(r *Range, start timestamp.TS) {
	s.apply(r, txn.Prewrite(&kvrpcpb.PrewriteRequest{
		StartVersion: uint64(start), PrimaryLock: []byte("p"), LockTtl: 1 << 40, Mutations: []*kvrpcpb.Mutation{{Key: fmt.Append(nil, start)}},
	}))
}

func (s *store) unlock(r *Range, start timestamp.TS) {
	s.apply(r, txn.Resolve(&kvrpcpb.ResolveLockRequest{StartVersion: uint64(start)}))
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
			w, _ := s.round()
			for _, x := range twins {
				limit := s.links[x.peer].Echoed.Fence
				for _, h := range x.Locks.Holders() {
					limit = min(limit, h.MinCommit-1)
				}
				if !x.Frozen {
					x.resolved = max(x.resolved, limit)
				}
				got := promised(w, x.Range)
				if got > x.resolved || got < x.promise || got < x.resolved.Add(-farBehind) {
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
	w, _ := s.rounds(time.Second)
	var causes []string
	for _, l := range w.Laggards {
		causes = append(causes, fmt.Sprint(l.RangeId, " ", l.Cause, " ", l.Txn))
	}
	slices.Sort(causes)
	if want := []string{"1001 CAUSE_NO_QUORUM 0", "1002 CAUSE_MERGING 0", "1003 CAUSE_LOCK 7"}; !slices.Equal(causes, want) {
		t.Errorf("the laggards are %v, want %v", causes, want)
	}
	if timestamp.TS(w.Ts) != s.probe.Fence || len(s.watched) != 3 || !s.Confirmed(s.probe) {
		t.Errorf("the watermark is %s behind, with %d ranges watched", s.probe.Fence.Sub(timestamp.TS(w.Ts)), len(s.watched))
	}
}

func TestAnOldTransactionIsAskedAboutOnceAndFinishedInEachRange(t *testing.T) {
	for _, committed := range []bool{true, false} {
		s := newStore()
		a, b := s.add(0), s.add(0)
		s.lock(a, 7)
		s.lock(b, 7)
		if _, work := s.rounds(askAfter - interval); work.Asks != nil {
			t.Fatalf("a young lock was asked about: %v", work)
		}
		s.rounds(time.Second)
		_, work := s.rounds(askEvery)
		if len(work.Asks) != 1 {
			t.Fatalf("asked %v", work.Asks)
		}
		pushed := s.probe.Fence
		s.Answer(work.Asks[0], txn.Status{MinCommit: pushed})
		w, work := s.rounds(askEvery)
		if promised(w, a) != pushed-1 || promised(w, b) != pushed-1 || len(work.Asks) != 1 {
			t.Fatalf("after a push to %d: %v, %v", pushed, w, work)
		}

		// A rollback gives no bound: the locks must go first.
		fate, want := txn.Status{Final: true}, pushed-1
		if committed {
			fate.MinCommit, want = pushed+5, pushed+4
		}
		s.Answer(work.Asks[0], fate)
		w, work = s.round()
		if promised(w, a) != want || !slices.Equal(work.Finishes, []Finish{{1, 7, "p", fate.MinCommit}, {2, 7, "p", fate.MinCommit}}) {
			t.Fatalf("after %+v: %v, %v", fate, w, work)
		}
		s.unlock(a, 7)
		if _, work = s.rounds(finishEvery + interval); !slices.Equal(work.Finishes, []Finish{{2, 7, "p", fate.MinCommit}}) {
			t.Fatalf("a finish that failed was followed by %v", work)
		}
		s.unlock(b, 7)
		if w, _ = s.round(); promised(w, b) != s.probe.Fence || len(s.pusher.txns) > 0 {
			t.Fatalf("with the locks gone: %v, and %d transactions remembered", w, len(s.pusher.txns))
		}
	}
}

func TestQuestionsAreBoundedAndEveryLockGetsItsTurn(t *testing.T) {
	const locks = 3*maxAsks + 10
	s := newStore()
	r := s.add(0)
	for i := range timestamp.TS(locks) {
		s.lock(r, i+1)
	}
	asks, worst := 0, time.Duration(0)
	for s.now < 2*time.Second {
		w, work := s.round()
		if len(work.Asks) > maxAsks {
			t.Fatalf("a batch has %d questions", len(work.Asks))
		}
		asks, worst = asks+len(work.Asks), max(worst, s.probe.Fence.Sub(promised(w, r)))
		for _, ask := range work.Asks {
			s.Answer(ask, txn.Status{MinCommit: ask.Fence + 1})
		}
	}
	if asks > int(s.now/pausePerAsk)+maxAsks || worst > 400*time.Millisecond {
		t.Fatalf("%d questions in %s, and the range was up to %s behind", asks, s.now, worst)
	}
}

func TestALateAnswerUndoesNothing(t *testing.T) {
	s := newStore()
	r := s.add(0)
	s.lock(r, 7)
	_, work := s.rounds(time.Second)
	s.Answer(work.Asks[0], txn.Status{Final: true})
	s.Answer(work.Asks[0], txn.Status{MinCommit: s.probe.Fence})
	if _, work := s.round(); !slices.Equal(work.Finishes, []Finish{{1, 7, "p", 0}}) {
		t.Fatalf("a rollback was followed by %v", work)
	}
	s.unlock(r, 7)
	s.round()
	if s.Answer(work.Asks[0], txn.Status{Final: true}); len(s.pusher.txns) > 0 {
		t.Fatal("a transaction without locks is remembered")
	}
}

func TestLocksWhosePrimariesAreDownDoNotCrowdOutTheOthers(t *testing.T) {
	s := newStore()
	stuck, other := s.add(0), s.add(0)
	for i := range timestamp.TS(2 * maxAsks) {
		s.lock(stuck, i+100)
	}
	s.rounds(time.Second)
	s.lock(other, 7)
	for s.now < 3*time.Second {
		w, work := s.round()
		if i := slices.IndexFunc(work.Asks, func(ask txn.Ask) bool { return ask.Start == 7 }); i >= 0 {
			s.Answer(work.Asks[i], txn.Status{MinCommit: s.probe.Fence})
		}
		if lag := s.probe.Fence.Sub(promised(w, other)); lag > 2*farBehind {
			t.Fatalf("the range whose lock can be pushed is %s behind", lag)
		}
	}
}

func TestAnOverloadIsAskedAboutLittleAndAnOrphanInItStillIs(t *testing.T) {
	const perRound, life = 300, 6 // Rounds.
	s := newStore()
	busy, orphaned := s.add(0), s.add(0)
	s.lock(orphaned, 1)
	for round := range timestamp.TS(200) {
		for i := range timestamp.TS(perRound) {
			if s.lock(busy, 2+round*perRound+i); round >= life {
				s.unlock(busy, 2+(round-life)*perRound+i)
			}
		}
		w, work := s.round()
		for _, ask := range work.Asks {
			s.Answer(ask, txn.Status{MinCommit: s.probe.Fence})
		}
		if lag := s.probe.Fence.Sub(promised(w, orphaned)); round > 100 && (len(work.Asks) > maxAsks/8 || lag > farBehind) {
			t.Fatalf("round %d had %d questions, and the orphan's range is %s behind", round, len(work.Asks), lag)
		}
	}
}
