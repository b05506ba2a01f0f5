package sequence

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A loggedWorld also plays the log. Its batches become durable at once, unless it is slow.
type loggedWorld struct {
	*world
	terms              Terms
	slow               bool
	batches, published []*Batch
	durable            uint64
	stretches          [][2]timestamp.TS // Where each began, and ended.
	serial             uint64
}

func newLoggedWorld(t *testing.T, stores int) *loggedWorld {
	w := &loggedWorld{world: newWorld(t, stores), terms: Terms{Timeline: 1, Logs: true, Complete: true}}
	w.q.Log = w
	for i, s := range w.stores {
		s.Store, s.Incarnation = uint64(i+1), 7
	}
	return w
}

func (w *loggedWorld) Terms() Terms          { return w.terms }
func (w *loggedWorld) End(last timestamp.TS) { w.stretches[len(w.stretches)-1][1] = last }
func (w *loggedWorld) Publish(b *Batch)      { w.published = append(w.published, b) }

func (w *loggedWorld) Begin() timestamp.TS {
	after, _ := w.Take(1)
	w.stretches = append(w.stretches, [2]timestamp.TS{after})
	return after
}

func (w *loggedWorld) Append(b *Batch) uint64 {
	w.batches = append(w.batches, b)
	return uint64(len(w.batches))
}

func (w *loggedWorld) Durable() uint64 {
	if !w.slow {
		w.durable = uint64(len(w.batches))
	}
	return w.durable
}

func (w *loggedWorld) Ask(names []Name, then func([]Verdict)) {
	verdicts := make([]Verdict, len(names))
	for _, b := range w.batches[:w.durable] {
		b.Find(0, timestamp.Max, func(n Name) bool { return slices.Contains(names, n) }, func(n Name, commit timestamp.TS) {
			verdicts[slices.Index(names, n)].Commit = commit
		})
	}
	then(verdicts)
}

func (w *loggedWorld) voteLogged(store int, p Part) {
	w.serial++
	w.stores[store].Vote(Vote{Part: p, Mark: w.stores[store].Mark(), Serial: w.serial}, p, w.now)
}

// ask returns where the verdict will be.
func (w *loggedWorld) ask(store int, p Part) *[]Verdict {
	verdicts := new([]Verdict)
	w.stores[store].Ask(p.Name, func(v Verdict) { *verdicts = append(*verdicts, v) })
	return verdicts
}

func (w *loggedWorld) expectVerdict(got *[]Verdict, want ...Verdict) {
	w.t.Helper()
	if !slices.Equal(*got, want) {
		w.t.Fatalf("the verdicts are %v, want %v", *got, want)
	}
}

func TestNobodyHearsOfALoggedStampOrALaterFenceBeforeItsBatchIsDurable(t *testing.T) {
	w := newLoggedWorld(t, 3)
	w.slow = true
	w.voteLogged(0, part(1, 0, 2))
	w.voteLogged(1, part(1, 1, 2))
	var guard timestamp.TS
	w.stores[2].Guard(Guard{span.Key([]byte("a")), time.Second}, func(stamp timestamp.TS) { guard = stamp })
	w.run(5 * time.Millisecond)
	verdict := w.ask(2, part(1, 0, 2))
	for range 100 { // Long enough for a session that hears nothing to be given up.
		w.run(20 * time.Millisecond)
		if slices.ContainsFunc(w.stores, func(s *store) bool { return s.Silent(w.now) || s.heard != 0 || len(s.answers) > 0 }) {
			t.Fatal("a store has given up its session, or has heard of a stamp or a fence")
		}
	}
	if w.expectVerdict(verdict); guard != 0 || len(w.published) > 0 {
		t.Fatalf("the guard has the stamp %d, and capture has %d batches", guard, len(w.published))
	}

	w.slow = false
	w.run(5 * time.Millisecond) // A store takes one message in each millisecond.
	w.expect(1, part(1, 1, 2), "stamped")
	stamp, first := w.stores[0].answers[part(1, 0, 2)], w.published[0]
	w.expectVerdict(verdict, Verdict{Commit: stamp})
	for commit, parts := range first.Stamps() {
		if commit != stamp || !slices.Equal(parts, []Serial{{1, 7, 1}, {2, 7, 2}}) {
			t.Errorf("capture is told of %v at %d, and the stores of %d", parts, commit, stamp)
		}
	}
	if guard != first.Fence || len(first.Guards) != 1 {
		t.Errorf("the guard has the stamp %d, and its batch is %+v", guard, first)
	}
}

func TestATransactionThatHasBeenAskedAboutIsNeverStamped(t *testing.T) {
	w := newLoggedWorld(t, 2)
	w.voteLogged(0, part(1, 0, 2))
	w.run(5 * time.Millisecond)
	open, unheard, future := w.ask(1, part(1, 1, 2)), w.ask(1, part(2, 0, 1)), w.ask(1, part(w.last+1<<20, 0, 1))
	w.run(10 * time.Millisecond)
	w.expectVerdict(open, Verdict{})
	w.expectVerdict(unheard, Verdict{})
	w.expectVerdict(future, Verdict{Later: true}) // A later epoch may be the one to stamp it.
	w.expect(0, part(1, 0, 2), "dropped")

	for i := range 3 { // By then the bar itself has been forgotten.
		w.now += barLife + time.Second
		w.ask(0, part(timestamp.TS(10+i), 0, 1))
		w.run(10 * time.Millisecond)
	}
	w.voteLogged(1, part(2, 0, 1))
	w.voteLogged(1, part(20, 0, 1))
	w.run(10 * time.Millisecond)
	w.expect(1, part(2, 0, 1), "dropped")
	w.expect(1, part(20, 0, 1), "stamped")
}

func TestTheTermsAndTheVotesMustAgreeOnWhetherATransactionIsLogged(t *testing.T) {
	for name, c := range map[string]struct {
		terms  Terms
		logged [2]bool
		want   string
	}{
		"logged":                {Terms{Logs: true, Floor: 4}, [2]bool{true, true}, "stamped"},
		"mixed":                 {Terms{Logs: true}, [2]bool{true, false}, "dropped"},
		"mixed the other way":   {Terms{Logs: true}, [2]bool{false, true}, "dropped"},
		"with no log":           {Terms{}, [2]bool{true, true}, "dropped"},
		"of an earlier epoch":   {Terms{Logs: true, Floor: 5}, [2]bool{true, true}, "dropped"},
		"unlogged in a gap":     {Terms{Logs: true, Floor: 5}, [2]bool{}, "stamped"},
		"unlogged if complete":  {Terms{Logs: true, Complete: true}, [2]bool{}, "dropped"},
		"beyond the final time": {Terms{Logs: true, Final: 9}, [2]bool{true, true}, "dropped"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newLoggedWorld(t, 2)
			w.terms = c.terms
			w.voteLogged(0, part(9, 0, 1))
			w.run(5 * time.Millisecond)
			for i, logged := range c.logged {
				if logged {
					w.voteLogged(i, part(5, i, 2))
				} else {
					w.vote(i, part(5, i, 2))
				}
			}
			verdict := w.ask(0, part(6, 0, 1))
			w.run(10 * time.Millisecond)
			w.expect(0, part(5, 0, 2), c.want)
			w.expect(1, part(5, 1, 2), c.want)
			w.expectVerdict(verdict, Verdict{})
		})
	}
}

func TestCompleteBatchesFollowOneAnotherWithinAStretchAndNeverBeyondIt(t *testing.T) {
	w := newLoggedWorld(t, 1)
	start := timestamp.TS(0)
	commit := func() {
		start++
		w.voteLogged(0, part(start, 0, 1))
		w.run(100 * time.Millisecond)
		w.expect(0, part(start, 0, 1), "stamped")
	}
	commit()
	w.run(maxIdle)
	guard := timestamp.Max
	w.stores[0].Guard(Guard{Life: time.Second}, func(stamp timestamp.TS) { guard = stamp })
	if w.run(10 * time.Millisecond); guard != 0 || w.step() != 0 {
		t.Fatalf("an idle oracle has stamped a guard with %d, or goes on with its steps", guard)
	}
	commit()
	w.terms.Timeline++
	commit()
	commit()
	w.terms.Complete = false
	commit()

	var covered [][2]timestamp.TS
	for i, b := range w.published {
		if n := len(covered); b.Complete && n > 0 && covered[n-1][1] == b.After && w.published[i-1].Timeline == b.Timeline {
			covered[n-1][1] = b.Fence
		} else if b.Complete {
			covered = append(covered, [2]timestamp.TS{b.After, b.Fence})
		}
	}
	if !slices.Equal(covered, w.stretches) || len(covered) < 3 {
		t.Errorf("the batches cover %v, and the stores were told of %v", covered, w.stretches)
	}
	var logged []string
	for _, b := range w.batches {
		logged = append(logged, map[bool]string{false: "commit", true: "end"}[b.Empty()])
	}
	// A batch is logged for each commit. An empty one is logged only to end a stretch.
	if want := []string{"commit", "end", "commit", "commit", "commit", "commit"}; !slices.Equal(logged, want) {
		t.Errorf("the log has the batches %v, want %v", logged, want)
	}
}

func TestAQuestionThatASessionLeavesUnansweredIsPutAgainInTheNext(t *testing.T) {
	w := newLoggedWorld(t, 1)
	s, verdicts := w.stores[0], make([]*[]Verdict, 3*maxErrands)
	for i := range verdicts {
		verdicts[i] = w.ask(0, part(timestamp.TS(i+1), 0, 1))
	}
	for w.flush(0); !s.Silent(w.now); w.now += 20 * time.Millisecond {
		if w.now > 2*time.Hour {
			t.Fatal("the store never gives up an oracle that owes it only verdicts")
		}
	}
	s.Close()
	s.ups = nil
	s.Open(w.now)
	w.run(50 * time.Millisecond)
	for _, v := range verdicts {
		w.expectVerdict(v, Verdict{})
	}
}

func TestALongGuardIsWidened(t *testing.T) {
	for _, end := range [][]byte{bytes.Repeat([]byte("b"), 4096), bytes.Repeat([]byte{0xff}, 4096), []byte("b"), nil} {
		asked := span.Span{Start: bytes.Repeat([]byte("a"), 4096), End: end}
		if got := (Guard{Span: asked}).widened().Span; !got.Covers(asked) || len(got.Start)+len(got.End) > 2*maxGuardKeyBytes {
			t.Errorf("a guard that ends at %.8q became %s", end, got)
		}
	}
}

func TestABatchGivesBackItsStampsAndTakesFewBytesForEach(t *testing.T) {
	const stores, stamps = 400, 6250 // One batch of Harborline's load.
	dice, b, next := rand.New(rand.NewPCG(1, 2)), &Batch{After: 1 << 58, Fence: 1<<58 + 1<<30}, map[uint64]uint64{}
	var commits []timestamp.TS
	var want [][]Serial
	for i, commit := 0, b.After; i < stamps; i++ {
		parts := make([]Serial, 2)
		if commit++; i%1000 == 0 {
			commit, parts = commit+1<<20, make([]Serial, 1+i%(MaxParts+1))
		}
		for j := range parts {
			store := 1 + dice.Uint64N(stores)
			next[store]++
			if parts[j] = (Serial{store, 3, 1<<32 + next[store] - dice.Uint64N(8)}); dice.IntN(200) == 0 {
				parts[j] = []Serial{{store + uint64(len(recentSerials{})), 3, 5}, {store, 4, 1}}[dice.IntN(2)]
			}
		}
		b.Add(Name{Start: commit - 1, Digest: [16]byte{byte(i), byte(i >> 8), 15: 1}}, commit, parts)
		commits, want = append(commits, commit), append(want, parts)
	}
	sent := b.ForCapture(true)
	got, err := BatchOf(sent)
	if err != nil || proto.Size(sent) > 16*stamps {
		t.Fatalf("capture is sent %d bytes for %d stamps: %v", proto.Size(sent), stamps, err)
	}
	i := 0
	for commit, parts := range got.Stamps() {
		if commit != commits[i] || !slices.Equal(parts, want[i]) {
			t.Fatalf("%v at %d came back as %v at %d", want[i], commits[i], parts, commit)
		}
		i++
	}
	var found timestamp.TS
	tag := Name{Start: commits[7] - 1, Digest: [16]byte{7, 15: 1}}.Tag()
	if got.Find(0, 0, func(n Name) bool { return n == tag }, func(_ Name, commit timestamp.TS) { found = commit }); i != stamps || found != commits[7] {
		t.Errorf("%d stamps came back, and a tag leads to %d, want %d", i, found, commits[7])
	}
}

func FuzzBatch(f *testing.F) {
	b := &Batch{Timeline: 3, After: 10, Fence: 20, Complete: true, Guards: []Guard{{span.Key([]byte("k")), time.Second}}}
	b.Add(Name{Start: 1}, 11, []Serial{{1, 2, 3}})
	b.Add(Name{Start: 2}, 19, []Serial{{400, 1, 1 << 40}, {5, 6, 7}})
	seed, _ := proto.Marshal(b.Proto())
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var p pb.DecisionBatch
		if proto.Unmarshal(data, &p) != nil {
			return
		}
		b, err := BatchOf(&p)
		if err != nil {
			return
		}
		last := b.After
		for commit, parts := range b.Stamps() {
			if commit <= last || commit > b.Fence || len(parts) == 0 {
				t.Fatalf("%d parts at %d follow %d in a batch up to %d", len(parts), commit, last, b.Fence)
			}
			last = commit
		}
		b.Find(0, timestamp.Max, func(Name) bool { return true }, func(Name, timestamp.TS) {})
		if again, err := BatchOf(b.Proto()); err != nil || !reflect.DeepEqual(again, b) {
			t.Fatalf("%+v came back as %+v and %v", b, again, err)
		}
	})
}
