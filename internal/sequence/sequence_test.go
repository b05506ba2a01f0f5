package sequence

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/beat"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A world is an oracle and some stores, with queues between them. Each store keeps a vote's Part with it.
type world struct {
	t      testing.TB
	now    time.Duration
	q      *Sequencer[int]
	stores []*store

	round, confirmed uint64
	last             timestamp.TS
	deposed          bool
	window           int // If set, it replaces the one that the oracle gives.
}

type store struct {
	Session[Part]
	heard, promised timestamp.TS
	ups             []*Up
	downs           []*Down
	answers         map[Part]timestamp.TS
	received        int
}

func (w *world) WantRound() uint64 { w.round++; return w.round }
func (w *world) Confirmed() uint64 { return w.confirmed }
func (w *world) Take(count uint32) (timestamp.TS, bool) {
	w.last += timestamp.TS(count)
	return w.last, !w.deposed
}

func newWorld(t testing.TB, stores int) *world {
	w := &world{t: t, now: time.Hour, last: 1 << 20}
	w.q = NewSequencer[int](w)
	for i := range stores {
		w.stores = append(w.stores, &store{Session: Session[Part]{Stores: stores}, answers: map[Part]timestamp.TS{}})
		w.stores[i].Open(w.now)
		w.q.Open(i)
	}
	return w
}

func part(start timestamp.TS, index, count int) Part {
	return Part{Name{Start: start, Digest: [16]byte{1, 15: 2}}, uint8(index), uint8(count)}
}

func (w *world) vote(store int, p Part) {
	w.stores[store].Vote(Vote{Part: p, Mark: w.stores[store].Mark()}, p, w.now)
}

func (w *world) flush(i int) {
	if m := w.stores[i].Flush(w.stores[i].heard, w.now); m != nil {
		w.stores[i].ups = append(w.stores[i].ups, m)
	}
}

func (w *world) deliverUp(i int) {
	if s := w.stores[i]; len(s.ups) > 0 {
		if err := w.q.Hear(i, UpOf(s.ups[0].Proto()), w.now); err != nil {
			w.t.Fatal(err)
		}
		s.ups = s.ups[1:]
	}
}

func (w *world) step() time.Duration {
	return w.q.Step(w.now, func(i int, m *Down) { w.stores[i].downs = append(w.stores[i].downs, m) })
}

func (w *world) deliverDown(i int) {
	s := w.stores[i]
	if len(s.downs) == 0 {
		return
	}
	m := DownOf(s.downs[0].Proto())
	m.Window = cmp.Or(w.window, m.Window)
	s.downs, s.received = s.downs[1:], s.received+1
	s.Receive(m, w.now, func(p Part, commit timestamp.TS) {
		if _, again := s.answers[p]; again || commit != 0 && commit <= s.promised {
			w.t.Fatalf("%v got %d, after the store had promised %d; answered before: %t", p, commit, s.promised, again)
		}
		s.answers[p], s.promised = commit, max(s.promised+1, commit)-1 // Stamps never fall.
	})
	s.hear(m.Fence)
}

func (s *store) hear(fence timestamp.TS) {
	s.heard = max(s.heard, fence)
	s.promised = max(s.promised, s.Limit(s.heard))
}

// run lets everything flow for some time.
func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; w.now += time.Millisecond {
		for i := range w.stores {
			w.flush(i)
			w.deliverUp(i)
		}
		w.confirmed = w.round
		w.step()
		for i := range w.stores {
			w.deliverDown(i)
		}
	}
}

func (w *world) expect(store int, p Part, want string) {
	w.t.Helper()
	got := "unanswered"
	if commit, ok := w.stores[store].answers[p]; commit != 0 {
		got = "stamped"
	} else if ok {
		got = "dropped"
	}
	if got != want {
		w.t.Fatalf("%v is %s, want %s", p, got, want)
	}
}

func TestAllPartsGetOneAnswerAboveEveryWatermarkWhateverTheOrderOfEvents(t *testing.T) {
	const stores = 4
	stamps := 0
	for seed := range uint64(50) {
		w, dice := newWorld(t, stores), rand.New(rand.NewPCG(seed, 1))
		var unvoted []Part
		refused, votes := map[Name]bool{}, 0
		for start := range timestamp.TS(3000) {
			w.now += time.Duration(dice.IntN(500)) * time.Microsecond
			switch i := dice.IntN(stores); dice.IntN(12) {
			case 0:
				count := 1 + dice.IntN(3)
				for index := range count {
					unvoted = append(unvoted, part(start, index, count))
				}
			case 1, 2:
				if len(unvoted) > 0 {
					k := dice.IntN(len(unvoted))
					if p := unvoted[k]; dice.IntN(10) == 0 {
						refused[p.Name] = true
						w.stores[i].Refuse(p, w.now)
					} else {
						w.vote(i, p)
						votes++
					}
					unvoted = slices.Delete(unvoted, k, k+1)
				}
			case 3, 4:
				w.flush(i)
			case 5, 6:
				w.deliverUp(i)
			case 7:
				w.confirmed += dice.Uint64N(w.round - w.confirmed + 1)
				w.step()
			case 8: // A fence that the store has asked for overtakes its session.
				fence, _ := w.Take(1)
				w.stores[i].hear(fence)
			default:
				w.deliverDown(i)
			}
		}
		w.run(2 * maxLate)
		outcomes, owners := map[Name]timestamp.TS{}, map[timestamp.TS]Name{}
		for _, s := range w.stores {
			votes -= len(s.answers)
			for p, commit := range s.answers {
				other, known := outcomes[p.Name]
				owner, used := owners[commit]
				if known && other != commit || commit != 0 && (refused[p.Name] || used && owner != p.Name) {
					t.Fatalf("seed %d: %v got %d, and another part %d", seed, p, commit, other)
				}
				outcomes[p.Name], owners[commit] = commit, p.Name
			}
		}
		if stamps += len(owners); votes != 0 {
			t.Fatalf("seed %d: %d votes were never answered", seed, votes)
		}
	}
	if stamps < 5000 {
		t.Errorf("only %d transactions were stamped", stamps)
	}
}

func TestAStampWaitsForARoundThatBeganAfterAPartArrived(t *testing.T) {
	w := newWorld(t, 1)
	w.vote(0, part(1, 0, 1))
	w.run(10 * time.Millisecond)
	turn := func() {
		w.now += 10 * time.Millisecond
		w.flush(0)
		w.deliverUp(0)
		w.step()
		w.deliverDown(0)
	}
	early, late := part(2, 0, 1), part(3, 0, 1)
	mark := w.stores[0].Mark()
	turn()
	w.confirmed = w.round // While the early part is being locked.
	w.stores[0].Vote(Vote{Part: early, Mark: mark}, early, w.now)
	w.vote(0, late)
	turn()
	w.expect(0, early, "stamped")
	w.expect(0, late, "unanswered")
	w.confirmed = w.round
	turn()
	w.expect(0, late, "stamped")
}

func TestAVoteIsDroppedIfItsStoreOrItsWriterIsAheadOfTheOracle(t *testing.T) {
	w := newWorld(t, 2)
	madeUp := part(w.last+1000, 0, 1)
	w.stores[1].hear(w.last + 1000)
	w.vote(0, madeUp)
	w.vote(0, part(1, 0, 2))
	w.vote(1, part(1, 1, 2))
	w.run(5 * time.Millisecond)
	w.expect(0, madeUp, "dropped")
	w.expect(0, part(1, 0, 2), "dropped")
}

func TestEveryStoreGetsAFenceAboveAStampAndThenAllIsQuiet(t *testing.T) {
	w := newWorld(t, 3)
	w.vote(0, part(1, 0, 1))
	w.run(20 * time.Millisecond)
	bystander, before := w.stores[2], w.stores[2].received
	if commit := w.stores[0].answers[part(1, 0, 1)]; commit == 0 || bystander.promised < commit {
		t.Fatalf("the stamp is %d, and another store has reached %d", commit, bystander.promised)
	}
	rounds := w.round
	w.run(time.Second)
	if again := w.step(); again != 0 || bystander.received != before || w.round != rounds || bystander.Silent(w.now) {
		t.Errorf("at rest there were %d messages and %d rounds, and the next step is in %s", bystander.received-before, w.round-rounds, again)
	}
}

func TestALatePartIsDroppedAtOnceSinceItsDropIsRemembered(t *testing.T) {
	w := newWorld(t, 2)
	w.vote(0, part(1, 0, 3))
	w.run(minLate)
	w.expect(0, part(1, 0, 3), "unanswered")
	if s := w.stores[0]; s.promised < w.last-100 || s.Silent(w.now) {
		t.Fatalf("a lone vote holds its store at %d, and the oracle is at %d", s.promised, w.last)
	}
	w.run(5 * time.Second)
	w.expect(0, part(1, 0, 3), "dropped")
	w.vote(1, part(1, 1, 3))
	w.run(2 * time.Millisecond)
	w.expect(1, part(1, 1, 3), "dropped")
	if w.run(dropMemory); w.q.tally.open.count != 0 {
		t.Error("the drop is never forgotten")
	}
}

func TestPartsMayBeLaterInAClusterWhereAllAreSlow(t *testing.T) {
	const spread, txns = 2 * minLate, 600
	w := newWorld(t, 2)
	for wave := range timestamp.TS(2) {
		for index := range 2 {
			for n := range timestamp.TS(txns) {
				w.vote(index, part(wave*txns+n, index, 2))
			}
			w.run(spread)
		}
	}
	w.expect(0, part(0, 0, 2), "dropped")
	w.expect(0, part(txns, 0, 2), "stamped")
}

func TestAStoreSendsNoMoreThanItsWindowAndRefusesFurtherParts(t *testing.T) {
	const sendable = sendFactor * minWindow
	w := newWorld(t, 1)
	s := w.stores[0]
	for n := range timestamp.TS(sendable + 10) {
		if full := errors.Is(s.Admit(w.now), ErrWindowFull); full != (n >= minWindow) {
			t.Fatalf("with %d votes pending, Admit says %v", n, s.Admit(w.now))
		}
		w.vote(0, part(n, 0, 1))
		s.Refuse(part(10_000+n, 0, 2), w.now)
	}
	w.flush(0)
	if w.flush(0); len(s.ups) != 1 || len(s.ups[0].Votes) != sendable || s.Pending() != sendable+10+minWindow {
		t.Fatalf("%d messages, and %d votes pending", len(s.ups), s.Pending())
	}
	if w.run(10 * time.Millisecond); len(s.answers) != sendable+10 || s.Admit(w.now) != nil || s.against != 0 {
		t.Fatalf("%d votes were answered, %d against are pending, and Admit says %v", len(s.answers), s.against, s.Admit(w.now))
	}
}

// Each store gets 24 windows of parts a second, and a transaction's second part comes 30 ms after its first.
func TestCommitsResumeOnceFullWindowsHaveNoOtherCause(t *testing.T) {
	const stores, stall, calm, end = 8, 200, 1200, 3000 // In milliseconds.
	const perMilli = 3 * stores
	w, dice := newWorld(t, stores), rand.New(rand.NewPCG(1, 1))
	w.window = minWindow
	for ms := range timestamp.TS(end) {
		w.deposed = ms < stall
		for k := range timestamp.TS(perMilli) {
			for _, p := range []Part{part((ms+30)*perMilli+k, 0, 2), part(ms*perMilli+k, 1, 2)} {
				if i := dice.IntN(stores); w.stores[i].Admit(w.now) == nil {
					w.vote(i, p)
				} else {
					w.stores[i].Refuse(p, w.now)
				}
			}
		}
		w.run(time.Millisecond)
	}
	stamped := 0
	for _, s := range w.stores {
		for p, commit := range s.answers {
			if p.Start >= calm*perMilli && commit != 0 {
				stamped++
			}
		}
	}
	if offered := 2 * perMilli * (end - calm); stamped < offered*95/100 {
		t.Errorf("from a second after the stall, %d of %d parts were stamped", stamped, offered)
	}
}

func TestASilentSessionIsGivenUpAndLeavesOnlyItsSentVotesInDoubt(t *testing.T) {
	w := newWorld(t, 1)
	s := w.stores[0]
	w.deposed = true
	silenceOf := func(first timestamp.TS) (silence time.Duration) {
		for n := first; !s.Silent(w.now); n, silence = n+1, silence+10*time.Millisecond {
			w.vote(0, part(n, 0, 1))
			w.run(10 * time.Millisecond)
		}
		return silence
	}
	silence := silenceOf(0)
	if voted := s.Close(); silence > 2*beat.Patience(1) || len(voted) == 0 || len(voted) >= s.Pending() || !errors.Is(s.Admit(w.now), ErrNoSession) {
		t.Fatalf("after %s, %d votes are in doubt and %d unsent", silence, len(voted), s.Pending())
	}
	unsent := s.Pending()
	if len(s.Expire(w.now)) != 0 || len(s.Expire(w.now+maxUnsent+maxSilence)) != unsent {
		t.Fatal("unsent votes must wait for the next session, but not for ever")
	}
	s.Open(w.now)
	if again := silenceOf(100); again < 2*silence {
		t.Errorf("the second session was given up after %s, and the first after %s", again, silence)
	}
}

func TestPartsThatComeDuringAFailoverVoteInTheNextSession(t *testing.T) {
	w := newWorld(t, 1)
	s := w.stores[0]
	s.Expire(w.now)
	if s.Close(); s.Admit(w.now+maxUnsent/2) != nil || !errors.Is(s.Admit(w.now+maxUnsent), ErrNoSession) {
		t.Fatal("parts must be admitted through a failover, and no longer")
	}
	w.vote(0, part(1, 0, 1))
	w.run(maxUnsent / 2)
	w.expect(0, part(1, 0, 1), "unanswered")
	s.Open(w.now)
	w.run(time.Millisecond)
	w.expect(0, part(1, 0, 1), "stamped")
}

func TestAStoreThatWasStalledDoesNotBlameTheOracle(t *testing.T) {
	w := newWorld(t, 1)
	w.vote(0, part(1, 0, 1))
	if w.flush(0); w.stores[0].Silent(w.now + time.Minute) {
		t.Error("the session was given up before the store had read it")
	}
}

func FuzzSessionMessages(f *testing.F) {
	vote, _ := proto.Marshal((&Up{Mark: 2, Votes: []Vote{{Part: part(1, 63, 64), Mark: 1}}}).Proto())
	answer, _ := proto.Marshal((&Down{Answers: []Answer{{0, 5}, {0, 6}, {9, 1}}}).Proto())
	f.Add(vote, answer)
	f.Fuzz(func(t *testing.T, vote, answer []byte) {
		w, up, down := newWorld(t, 1), new(pb.SessionUp), new(pb.SessionDown)
		if proto.Unmarshal(vote, up) != nil || proto.Unmarshal(answer, down) != nil {
			return
		}
		if w.q.Hear(0, UpOf(up), w.now) == nil {
			w.confirmed = w.round
			w.step()
		}
		w.vote(0, part(1, 0, 1))
		w.flush(0)
		answers := 0
		if w.stores[0].Receive(DownOf(down), w.now, func(Part, timestamp.TS) { answers++ }); answers > 1 {
			t.Errorf("one vote got %d answers", answers)
		}
	})
}
