package cursor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// addTwins adds readers of the same keys, which may be a group's workers. Each begins and ends by itself.
func (s *story) addTwins() {
	req := Request{Keys: s.subsets[s.rng.IntN(len(s.subsets))], Partition: []change.Partition{{}, {}, {Index: 1, Of: 2}}[s.rng.IntN(3)]}
	part := []*pb.KeyPart{nil, {}, {Parts: 1, Separator: []byte("1")}}[s.rng.IntN(3)]
	for range minSharers + s.rng.IntN(3) {
		req.From, req.Until = s.now-timestamp.TS(s.rng.IntN(1+s.rng.IntN(100)))*tick/2, 0
		if req.Confirmed = s.joined != 0 && s.rng.IntN(2) == 0; s.rng.IntN(6) == 0 {
			req.Until = req.From + timestamp.TS(s.rng.IntN(300))*tick/2
		}
		if part != nil {
			req.Slots = &Slots{Part: part, Mask: s.rng.Uint64()}
		}
		s.readers = slices.Insert(s.readers, s.rng.IntN(len(s.readers)+1), s.read(req))
	}
}

func TestReadersOfTheSameKeysKeepThePromisesWhileTheyShareAStream(t *testing.T) {
	t.Parallel()
	shared := 0
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 1))
		s := &story{world: newWorld(t, []int64{16 << 10, 1 << 20}[rng.IntN(2)]), rng: rng, stuck: -1, subsets: []span.Set{{}, prefixes("a", "d"), prefixes("b1")}}
		for i := range 500 {
			if s.step(); i%200 == 0 {
				s.addTwins()
			}
			if seed%2 == 0 && rng.IntN(10) == 0 {
				s.join()
			}
			r := s.readers[rng.IntN(len(s.readers))]
			if r.next(); r.Cursor.(*cursor).sieve.copies.changes != nil {
				shared++
			}
		}
		s.settle()
		for _, r := range s.readers {
			r.mustReach(max(min(s.now, r.req.Until), r.req.From))
		}
	}
	if shared < 1000 {
		t.Errorf("only %d reads were of a stream's copies", shared)
	}
}

func TestReadersOfTheSameKeysAreGivenOneCopy(t *testing.T) {
	t.Parallel()
	w, _ := tenantsWorld(t)
	var readers []*reader
	for range minSharers {
		readers = append(readers, w.read(Request{From: w.now, Keys: prefixes("a")}).drain())
	}
	for range 100 { // They want nearly all of the log.
		w.commit(170, "a1", "a2")
		w.settle()
		w.source.router.pass()
		places := map[*byte]bool{}
		for _, r := range readers {
			b, err := r.Next(t.Context())
			for ; err == nil && len(b.Changes) == 0; b, err = r.Next(t.Context()) {
				r.check(b)
			}
			w.must(err)
			r.check(b)
			places[unsafe.SliceData(b.Changes)] = true
			r.mustReach(w.now)
		}
		if len(places) != 1 {
			t.Fatalf("%d readers have the changes in %d places", len(readers), len(places))
		}
	}
}

func TestAStreamKeepsLittleForReadersThatHaveStalled(t *testing.T) {
	t.Parallel()
	w, _ := tenantsWorld(t)
	var readers []*reader
	for range minSharers + 1 {
		readers = append(readers, w.read(Request{From: w.now, Keys: prefixes("a")}).drain())
	}
	live, stalled := readers[0], readers[1].Cursor.(*cursor).sieve.inbox
	for i, ended := 0, false; !ended; i++ {
		var keys []string
		for j := range 20 {
			keys = append(keys, fmt.Sprint("a", i, "/", j))
		}
		w.commit(1, keys...)
		w.settle()
		live.Cursor.(*cursor).skipTo(w.now)
		refs, bytes := 0, 0
		w.source.router.mu.Lock()
		for _, c := range stalled.stream.chunks {
			refs, bytes = refs+len(c.Refs), bytes+cap(c.changes)
		}
		ended = stalled.ended
		w.source.router.mu.Unlock()
		if refs > (len(readers)+1)*log.MaxRefs || bytes > (len(readers)/2+8)*blockBytes {
			t.Fatalf("the stream has %d refs and %d bytes", refs, bytes)
		}
	}
	readers[1].mustReach(w.now)
}

// skipTo reads without the checks, which take a pass over all changes.
func (c *cursor) skipTo(ts timestamp.TS) {
	for c.checkpoint < ts {
		c.source.router.pass()
		c.step()
	}
}
