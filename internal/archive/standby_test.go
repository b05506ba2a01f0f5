package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// wantTail reads a tail to its end, and compares the timestamps of its changes, and then its obstacle.
func (r *rig) wantTail(tail *Tail, want, obstacle string) {
	r.Helper()
	var changes []timestamp.TS
	for {
		s, err := tail.Next(r.Context(), timestamp.Max)
		must(r, err)
		for _, f := range s.Files {
			block, err := r.ReadChanges(r.Context(), f.ArchiveChanges)
			must(r, err)
			for c := range block.Records() {
				if f.From < c.TS() && c.TS() <= f.Until {
					changes = append(changes, c.TS())
				}
			}
		}
		if s.Until == s.From {
			if slices.Sort(changes); fmt.Sprint(changes) != want || !strings.Contains(fmt.Sprint(s.Obstacle), obstacle) {
				r.Errorf("the tail has %v and then %v, want %s and %s", changes, s.Obstacle, want, obstacle)
			}
			return
		}
	}
}

func TestATailGivesEachChangeOnceAndWaitsForTheSlowestPartition(t *testing.T) {
	t.Parallel()
	r := newRig(t, 7)
	tail := r.Tail(7, 10)
	r.wantTail(tail, "[]", "nil")
	r.log("log", 0, 2, 2, 4, 6, 12, 15)
	r.log("log", 1, 2, 3, 11)
	r.wantTail(tail, "[11 11]", "nil")
	r.log("log", 1, 2, 11, 13, 16)
	r.wantTail(tail, "[12 12 13 13 14 14 15 15]", "nil")
	r.log("next", 0, 1, 13, 17)
	tail.LookAgain()
	r.wantTail(tail, "[16 17]", "nil")
}

func TestATailStopsAtAFaultAheadOfItAndIgnoresOneBehind(t *testing.T) {
	t.Parallel()
	for problem, spoil := range map[string]func(string) error{
		"is missing": os.Remove,
		"is damaged": func(path string) error { return os.WriteFile(path, nil, 0o600) },
	} {
		r := newRig(t, 7)
		r.log("log", 0, 1, 0, 1, 2, 3, 4, 5)
		must(t, spoil(filepath.Join(r.dir, Slot{"log", 0}.segmentPath(3))))
		r.wantTail(r.Tail(7, 0), "[1 2]", "003 "+problem)
		r.wantTail(r.Tail(7, 2), "[]", "003 "+problem)
		r.wantTail(r.Tail(7, 3), "[4 5]", "nil")
	}
	r := newRig(t, 7)
	r.log("log", 0, 1, 5, 6)
	r.wantTail(r.Tail(7, 4), "[]", "lacks the changes from 4")
	r.cluster++
	r.log("log", 0, 1, 6, 7)
	r.wantTail(r.Tail(7, 5), "[6]", "is foreign")
	r.cluster--
	r.log("next", 0, 1, 5, 8)
	r.wantTail(r.Tail(7, 5), "[6 7 8]", "nil")
}

func TestPruningKeepsWhatAStandbyNeedsUntilItIsForgotten(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, 7), t.Context()
	r.backUp(10)
	r.backUp(14)
	r.log("log", 0, 1, 9, 10, 11, 12, 13, 14, 15)
	prune := func(wantHeld int) {
		t.Helper()
		p, err := r.PlanPruning(ctx, Retention{Backups: 1, Since: timestamp.Max})
		if must(t, err, r.Prune(ctx, p, noMeter{})); len(p.HeldBy) != wantHeld {
			t.Errorf("pruning is held by %v", p.HeldBy)
		}
	}
	must(t, r.NoteStandby(ctx, &pb.ArchiveStandby{Cluster: 8, Backup: 10}, 99))
	prune(1)
	_, _, _, err := r.restore(11)
	must(t, err, r.NoteStandby(ctx, &pb.ArchiveStandby{Cluster: 8, Backup: 10, Proven: 12, Reached: 15}, 100))
	prune(1)
	r.wantTail(r.Tail(7, 11), "[]", "lacks")
	r.wantTail(r.Tail(7, 12), "[13 14 15]", "nil")
	must(t, r.ForgetStandby(ctx, 8))
	prune(0)
	r.wantTail(r.Tail(7, 12), "[]", "lacks")
}

func TestOnlyOneClusterGetsToWriteAfterADemotion(t *testing.T) {
	t.Parallel()
	for range 20 {
		r, ctx, demotion := newRig(t, 7), t.Context(), &pb.ArchiveOrigin{Cluster: 7, Ts: 10}
		steps, err := r.BeginDemotion(ctx)
		must(t, err, r.CompleteDemotion(ctx, demotion))
		claims := []func() error{
			func() error { return r.UndoDemotion(ctx, &pb.Demotion{Final: 10, Steps: steps}, steps, nil) },
			func() error { return r.Promote(ctx, 8, demotion, steps, nil) },
			func() error { return r.Promote(ctx, 9, demotion, steps, nil) },
		}
		var racers sync.WaitGroup
		won := make([]bool, len(claims))
		for i, claim := range claims {
			racers.Go(func() { won[i] = claim() == nil })
		}
		racers.Wait()
		if strings.Count(fmt.Sprint(won), "true") != 1 {
			t.Fatalf("of an undoing and two promotions, these have succeeded: %v", won)
		}
		_ = r.CompleteDemotion(ctx, demotion) // A second `demote` may be that slow.
		for i, claim := range claims {
			if err := claim(); won[i] != (err == nil) {
				t.Fatalf("after %v, repeating claim %d gives %v", won, i, err)
			}
		}
	}
}

func TestAnEmptyDirectoryCannotAllowADemotionToBeUndone(t *testing.T) {
	t.Parallel()
	if err := newRig(t, 7).UndoDemotion(t.Context(), &pb.Demotion{Final: 10, Steps: 1}, 1, nil); !IsFinal(err) {
		t.Errorf("got %v", err)
	}
	r := newRig(t, 7)
	for range 2 { // The first attempt must not leave the step that the second looks for.
		if _, err := r.BeginUndo(t.Context(), &pb.Demotion{Final: 10, Steps: 1}); !IsFinal(err) {
			t.Errorf("got %v", err)
		}
	}
}

func TestAnUndoingNeedsAFreshAnswerFromEveryStandbyThatEverFollowed(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, 7), t.Context()
	r.backUp(5)
	steps, err := r.BeginDemotion(ctx)
	must(t, err, r.CompleteDemotion(ctx, &pb.ArchiveOrigin{Cluster: 7, Ts: 10}))
	d := &pb.Demotion{Final: 10, Steps: steps}
	asked, err := r.BeginUndo(ctx, d)
	must(t, err)
	answer := func(standby, step uint64) {
		must(t, r.NoteStandby(ctx, &pb.ArchiveStandby{Cluster: standby, Answered: step}, timestamp.TS(step)))
	}
	wantSilent := func(want string, notPromoted ...uint64) {
		t.Helper()
		err := r.UndoDemotion(ctx, d, asked, notPromoted)
		if silent, _ := errors.AsType[SilentStandbys](err); silent.IDs() != want {
			t.Fatalf("got %v, want no answer from %s", err, want)
		}
	}
	answer(8, asked-1)
	answer(9, asked-1)
	wantSilent("8,9")
	wantSilent("8", 9)
	answer(8, asked)
	must(t, r.ForgetStandby(ctx, 9))
	p, err := r.PlanPruning(ctx, Retention{Backups: 1, Since: timestamp.Max})
	must(t, err, r.Prune(ctx, p, noMeter{}))
	wantSilent("9")
	if h, err := r.Handover(ctx); err != nil || h.Demotion == nil {
		t.Fatalf("a refused undoing has left %+v, %v", h, err)
	}
	must(t, r.UndoDemotion(ctx, d, asked, []uint64{9}))

	// The command was killed before it opened the cluster, so a standby may have been promoted since.
	asked, err = r.BeginUndo(ctx, d)
	must(t, err)
	wantSilent("8", 9)
}

func TestAPromotionNeedsAFreshAnswerFromEveryOtherStandby(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, 7), t.Context()
	r.backUp(5)
	asked, err := r.BeginPromotion(ctx, 8, nil)
	must(t, err)
	for standby, answered := range map[uint64]uint64{8: 0, 9: asked - 1, 10: asked} {
		must(t, r.NoteStandby(ctx, &pb.ArchiveStandby{Cluster: standby, Answered: answered}, 1))
	}
	err = r.Promote(ctx, 8, nil, asked, nil)
	if silent, _ := errors.AsType[SilentStandbys](err); silent.IDs() != "9" {
		t.Fatalf("got %v, want no answer from 9", err)
	}
	if h, err := r.Handover(ctx); err != nil || h.Promoted != 0 {
		t.Fatalf("a refused promotion has left %+v, %v", h, err)
	}
	must(t, r.Promote(ctx, 8, nil, asked, []uint64{9}))
	if err := r.Promote(ctx, 10, nil, asked, nil); !IsFinal(err) {
		t.Errorf("after a recorded promotion, another gets %v", err)
	}
}

func TestPruningStopsForAStandbyThatHasBegunSinceItsPlan(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, 7), t.Context()
	r.backUp(10)
	r.backUp(14)
	r.log("log", 0, 1, 9, 10, 11, 12, 13, 14, 15)
	keep := Retention{Backups: 1, Since: timestamp.Max}
	p, err := r.PlanPruning(ctx, keep)
	must(t, err, r.NoteStandby(ctx, &pb.ArchiveStandby{Cluster: 8, Backup: 10}, 99))
	if r.Prune(ctx, p, noMeter{}) == nil {
		t.Error("the stale plan was carried out")
	}
	p, err = r.PlanPruning(ctx, keep)
	must(t, err, r.Prune(ctx, p, noMeter{}))
	_, _, _, err = r.restore(11)
	must(t, err)
}
