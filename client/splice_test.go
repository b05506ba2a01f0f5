package client

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

type scriptedLeg struct {
	*strand
	feed []Batch
}

// skipping returns a feed as a node sends it to a reader that has had the changes up to last.
func skipping(feed []Batch, last Record) (sent []Batch) {
	for _, b := range feed {
		rest, skipped := b.run(), Sum{}
		for last != nil && !rest.empty() && change.Compare(rest.changes.First(), last) <= 0 {
			r, _ := rest.cut()
			skipped.Add(r)
		}
		b.Changes, b.Before = rest.changes, rest.before
		sent = append(sent, Batch{Skipped: skipped}, b)
	}
	return sent
}

// spliceUntil races two streams, and replaces either at random. It stops after so many steps.
func spliceUntil(rng *rand.Rand, l *lineage, history []Record, steps int) (handed []Batch, err error) {
	s, order := newSplice(l.resume, l.tally.keyOrder), CommitOrder
	if l.tally.keyOrder {
		order = KeyOrder
	}
	if l.last != nil {
		s.skipsTo = l.last.TS()
	}
	legs := []*scriptedLeg{{s.fork(), skipping(randomFeed(rng, history, l.resume, order), l.last)}}
	for turn := 0; steps > 0 && l.resume < lastTS; steps-- {
		switch rng.IntN(12) {
		case 0:
			if len(legs) == 2 {
				i := rng.IntN(2)
				s.forget(legs[i].strand)
				legs = slices.Delete(legs, i, i+1)
			}
			legs = append(legs, &scriptedLeg{s.fork(), randomFeed(rng, history, s.checkpoint, order)})
		case 1, 2, 3:
			turn++
		}
		leg := legs[turn%len(legs)]
		b := leg.feed[0]
		leg.feed = leg.feed[1:]
		b, err = s.take(leg.strand, b, len(leg.feed) > 0 && rng.IntN(10) == 0)
		if err == nil {
			b, err = l.accept(b)
		}
		if err != nil {
			return handed, err
		}
		handed = append(handed, b)
	}
	return handed, nil
}

func TestEachChangeIsHandedOutOnceWhicheverNodeBringsItFirst(t *testing.T) {
	eachSeedAndOrder(t, func(t *testing.T, rng *rand.Rand, order Order) {
		history, l := randomHistory(rng), newLineage(0, Options{Order: order})
		var all []Batch
		for ; l.resume < lastTS; l.reconnected() {
			handed, err := spliceUntil(rng, l, history, 1+rng.IntN(40))
			if all = append(all, handed...); err != nil {
				t.Fatal(err)
			}
		}
		checkFeed(t, history, order, all)
	})
}

// The second node is of a cluster that was restored, and has gone on differently.
func TestNodesOfTwoHistoriesAreNeverSplicedIntoAThird(t *testing.T) {
	refused := 0
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 1))
		ours, parted := randomHistory(rng), Timestamp(rng.IntN(lastTS))
		theirs := slices.DeleteFunc(slices.Clone(ours), func(r Record) bool { return r.TS() > parted })
		theirs = append(theirs, slices.DeleteFunc(randomHistory(rng), func(r Record) bool { return r.TS() <= parted+Timestamp(seed%50) })...)
		s := newSplice(0, false)
		legs := []*scriptedLeg{{s.fork(), randomFeed(rng, ours, 0, CommitOrder)}, {s.fork(), randomFeed(rng, theirs, 0, CommitOrder)}}
		var got Block
		var err error
		for turn := 0; err == nil && s.checkpoint < lastTS; turn += rng.IntN(2) {
			leg, history := legs[turn%2], [][]Record{ours, theirs}[turn%2]
			var b Batch
			b, err = s.take(leg.strand, leg.feed[0], false)
			if leg.feed, got = leg.feed[1:], append(got, b.Changes...); b.empty() {
				if len(leg.feed) == 0 && err == nil {
					t.Fatalf("seed %d: a stream has ended without its last checkpoint being taken or refused", seed)
				}
				continue
			}
			if whole := blockOf(history...); !slices.Equal(got, whole[:min(len(got), len(whole))]) || s.covered != sumOf(history, 0, s.checkpoint) {
				t.Fatalf("seed %d: at checkpoint %d, what was handed out is not what the last node has sent", seed, s.checkpoint)
			}
		}
		if errors.Is(err, errAskAgain) {
			refused++
		} else if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if refused < 100 {
		t.Errorf("only %d of 300 were refused", refused)
	}
}

func TestInKeyOrderNoCheckpointPassesAChangeThatItsNodeLacks(t *testing.T) {
	lost, late := record(5, "a", "lost"), record(3, "b", "of the other history")
	for name, second := range map[string]Batch{
		"its checkpoint leaves out a change":        {Checkpoint: &Checkpoint{TS: 6}},
		"it has a change below the last checkpoint": {Changes: blockOf(late)},
	} {
		s := newSplice(0, true)
		first, other := s.fork(), s.fork()
		if _, err := s.take(first, Batch{Changes: blockOf(lost), Checkpoint: &Checkpoint{TS: 4}}, false); err != nil {
			t.Fatal(err)
		}
		if b, err := s.take(other, second, false); !errors.Is(err, errAskAgain) || !b.empty() {
			t.Errorf("%s: got %+v, %v", name, b, err)
		}
	}
}

// playRace has two nodes send a checkpoint every 5 ms, each with its own delay. It returns the node that is kept, or -1, and since when.
func playRace(t *testing.T, delay func(node int, elapsed time.Duration) time.Duration) (kept int, since time.Duration) {
	const step = 5 * time.Millisecond
	c, err := New(Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	began := time.Unix(1<<30, 0)
	r := &race{conn: &connection{client: c, reconnects: &new(Reader).reconnects}, tempo: tempo{gap: step}}
	legs := []*leg{{stream: &stream{fail: func(error) {}}, strand: r.splice.fork()}, {stream: &stream{fail: func(error) {}}, strand: r.splice.fork()}}
	r.legs = legs[:1:1]
	r.leader.Store(legs[0])
	r.admit(legs[1], nil, began)
	for d := time.Duration(0); d < time.Minute; d += step {
		for i, l := range legs {
			if ts := timestamp.At(began.Add(d - delay(i, d))); ts > l.checkpoint {
				if _, err := r.take(legArrival{leg: l, batch: Batch{Checkpoint: &Checkpoint{TS: ts}}}, began.Add(d)); err != nil {
					t.Fatal(err)
				}
			}
			if len(r.legs) == 2 {
				r.judge(began.Add(d))
			}
			if len(r.legs) == 1 {
				return slices.Index(legs, r.legs[0]), d
			}
		}
	}
	return -1, 0
}

func TestTwoStreamsAreKeptOnlyWhileEachIsSometimesWellAhead(t *testing.T) {
	const ms = time.Millisecond
	stalls := func(d, from, every, length time.Duration) time.Duration {
		if in := (d + every - from) % every; in < length {
			return in
		}
		return 0
	}
	for name, c := range map[string]struct {
		delay  func(node int, elapsed time.Duration) time.Duration
		kept   int
		within time.Duration
	}{
		"the second is only a little quicker": {func(i int, _ time.Duration) time.Duration { return time.Duration(1-i) * 10 * ms }, 0, 3 * time.Second},
		"the first is saturated":              {func(i int, _ time.Duration) time.Duration { return time.Duration(1-i) * 100 * ms }, 1, 3 * time.Second},
		"the first has stalled once": {func(i int, d time.Duration) time.Duration {
			return time.Duration(1-i) * stalls(d, 0, time.Hour, 300*ms)
		}, 0, 11 * time.Second},
		"both stall together": {func(_ int, d time.Duration) time.Duration { return stalls(d, 0, time.Second, 300*ms) }, 0, 3 * time.Second},
		"both stall, each in its own time": {func(i int, d time.Duration) time.Duration {
			return stalls(d, time.Duration(i)*time.Second, 4*time.Second, 100*ms)
		}, -1, 0},
	} {
		if kept, since := playRace(t, c.delay); kept != c.kept || since > c.within {
			t.Errorf("%s: it kept node %d after %s", name, kept, since)
		}
	}
	narrowLink := func(i int, d time.Duration) time.Duration {
		return d/10 + stalls(d, time.Duration(i)*500*ms, time.Second, 100*ms)
	}
	if kept, since := playRace(t, narrowLink); kept < 0 || since > 4*time.Second {
		t.Errorf("on a link that is too narrow for both, it kept node %d after %s", kept, since)
	}
}
