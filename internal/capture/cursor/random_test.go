package cursor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// FuzzEveryCursorKeepsItsPromises plays a seed's story of commits, repeats, stuck
// ranges, crashes and damage, with readers of every kind and pace.
func FuzzEveryCursorKeepsItsPromises(f *testing.F) {
	for seed := range uint64(60) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		play(t, seed, rangeKeys(0), rangeKeys(3), prefixes("b1"), span.Only(span.Span{Start: []byte("a3"), End: []byte("c2")}))
		play(t, seed, prefixes("a", "d"), prefixes("b1", "b3", "c"), prefixes("d2", "a1", "a12", "c4", "a1"))
	})
}

func play(t *testing.T, seed uint64, subsets ...span.Set) {
	playStory(t, seed, false, subsets)
}

func playStory(t *testing.T, seed uint64, joins bool, subsets []span.Set) {
	rng := rand.New(rand.NewPCG(seed, 0))
	s := &story{world: newWorld(t, []int64{2 << 10, 16 << 10, 1 << 20}[rng.IntN(3)]), rng: rng, stuck: -1, subsets: subsets}
	for range 600 {
		if s.step(); joins && s.rng.IntN(10) == 0 {
			s.join()
		}
	}
	s.settle()
	for _, r := range s.readers {
		r.mustReach(max(min(s.now, r.req.Until), r.req.From))
	}
}

type story struct {
	*world
	rng     *rand.Rand
	stuck   int
	readers []*reader
	subsets []span.Set // What a reader may ask for, other than every key.
}

func (s *story) step() {
	switch n, i := s.rng.IntN(1000), s.rng.IntN(4); {
	case n < 300:
		s.commitSome()
	case n < 350:
		s.send(i)
	case n < 600:
		if i != s.stuck {
			s.resolve(i)
		}
	case n < 650:
		s.must(s.shard.Flush())
	case n < 660:
		s.stuck = s.rng.IntN(8) - 4
	case n < 690:
		s.addReader()
	case n < 697:
		s.damage(s.rng, []string{"log", "spill"}[i%2], false)
	case n < 700:
		s.crash()
	case n < 702:
		s.subscribe(s.now)
	case len(s.readers) > 0:
		// The first readers keep up, and the last ones hardly move.
		r := s.readers[s.rng.IntN(1+s.rng.IntN(len(s.readers)))]
		for range 1 + s.rng.IntN(12) {
			r.next()
		}
	}
}

func (s *story) commitSome() {
	keys, valueBytes := make([]string, 1+s.rng.IntN(3)), s.rng.IntN(40)-4
	switch s.rng.IntN(50) {
	case 0:
		keys = make([]string, 150)
	case 1:
		valueBytes = 3 * blockBytes
	}
	for i := range keys {
		keys[i] = fmt.Sprintf("%c%d", 'a'+s.rng.IntN(4), s.rng.IntN(1+s.rng.IntN(60)))
	}
	s.commit(valueBytes, keys...)
}

func (s *story) addReader() {
	req := Request{From: s.now - timestamp.TS(s.rng.IntN(1+s.rng.IntN(200)))*tick/2, Order: Order(s.rng.IntN(2))}
	req.Confirmed = s.joined != 0 && req.Order == ByCommit && s.rng.IntN(2) == 0
	if s.rng.IntN(4) == 0 {
		req.Until = req.From + timestamp.TS(s.rng.IntN(300))*tick/2
	}
	if s.rng.IntN(2) == 0 {
		req.Keys = s.subsets[s.rng.IntN(len(s.subsets))]
	}
	if s.rng.IntN(4) == 0 {
		req.Partition = change.Partition{Index: 1, Of: 2}
	}
	s.readers = slices.Insert(s.readers, s.rng.IntN(len(s.readers)+1), s.read(req))
}

func (s *story) crash() {
	for _, r := range s.readers {
		r.Close()
	}
	for range s.rng.IntN(3) {
		s.damage(s.rng, "log", true)
	}
	s.open()
	for i, r := range s.readers {
		req := r.req
		req.From = r.checkpoint
		s.readers[i] = s.read(req)
	}
}
