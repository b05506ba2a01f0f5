package publisher

import (
	"fmt"
	"slices"
	"testing"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sequence"
)

type keysPart []string

func (keys keysPart) AppendChanges(b change.Block) change.Block {
	for _, key := range keys {
		b = b.Append(change.Change{Key: []byte(key), Value: make([]byte, 1000)})
	}
	return b
}

func listened(t *testing.T) (*Server, *partStream) {
	s, st := NewServer(nil, nil, Config{}), &partStream{ready: make(chan struct{}, 1)}
	if !s.parts.attach(st) {
		t.Fatal("the first stream was refused")
	}
	return s, st
}

func voteFor(serial uint64) *sequence.Up {
	return &sequence.Up{Votes: []sequence.Vote{{Serial: serial}}}
}

func TestAVoteWaitsOnlyIfItsPartHasNotLeft(t *testing.T) {
	s, st := listened(t)
	s.Offer(1, keysPart{"a"})
	if wait := s.Precede(&sequence.Up{Mark: 1}); wait != 0 || len(st.unsent) != 1 {
		t.Fatalf("a mark waits %s, after %d bundles", wait, len(st.unsent))
	}
	s.Offer(2, keysPart{"b"})
	for _, step := range []func(){func() { s.parts.takeRun(st) }, func() { s.parts.beginSending(st) }} {
		if s.Precede(voteFor(1)) == 0 {
			t.Fatal("a vote overtakes a part that its stream has had no time to send")
		}
		step()
	}
	if wait := s.Precede(voteFor(1)); wait != 0 {
		t.Fatalf("the vote for a part that has left waits %s", wait)
	}
	s.Offer(3, keysPart{"c"})
	if wait := s.Precede(voteFor(3)); wait == 0 || st.unsent[len(st.unsent)-1].next() != 4 {
		t.Fatalf("the vote for a part that had not left waits %s, and the stream has %+v", wait, st.unsent)
	}
	if wait := s.Precede(voteFor(3)); wait != 0 {
		t.Fatalf("a vote waits %s for a stream that capture does not read", wait)
	}
	s.parts.detach(st)
	s.Offer(4, keysPart{"d"})
	if wait := s.Precede(voteFor(4)); wait != 0 {
		t.Fatalf("a vote waits %s though nobody listens", wait)
	}
}

func TestAStreamThatIsNotReadLosesItsOldestParts(t *testing.T) {
	s, st := listened(t)
	const last = 20_000
	for serial := uint64(1); serial <= last; serial++ {
		s.Offer(serial, keysPart{fmt.Sprint(serial)})
		if st.bytes > maxUnsentPartBytes+2*bundleBytes {
			t.Fatalf("%d bytes wait", st.bytes)
		}
	}
	s.Precede(voteFor(last))
	var serials []uint64
	for run := s.parts.takeRun(st); len(run) > 0; run = s.parts.takeRun(st) {
		f := frameOf(run, 1, change.Partition{})
		serial := f.First
		for r := range change.Block(f.Changes).Records() {
			if string(r.Key()) != fmt.Sprint(serial) {
				t.Fatalf("part %d has the key %s", serial, r.Key())
			}
			serials, serial = append(serials, serial), serial+1
		}
	}
	if len(serials) < 1000 || len(serials) == last || serials[0] != uint64(last-len(serials)+1) {
		t.Fatalf("the stream got %d parts, from %v on", len(serials), serials[:min(1, len(serials))])
	}
}

func TestAFrameHasEveryPartButOnlyTheShardsKeys(t *testing.T) {
	s, st := listened(t)
	offered := map[uint64]keysPart{5: {"a", "b", "c", "d"}, 6: {}, 7: {"e"}, 8: {"f", "g"}, 10: {"h"}}
	for _, serial := range []uint64{5, 6, 7, 8, 10} {
		if s.Offer(serial, offered[serial]); serial != 5 {
			s.Precede(voteFor(serial))
		}
	}
	run := s.parts.takeRun(st)
	if after := s.parts.takeRun(st); len(after) != 1 || after[0].first != 10 {
		t.Fatalf("a frame spans a gap in the serials, and leaves %+v", after)
	}
	for index := range uint32(2) {
		shard := change.Partition{Index: index, Of: 2}
		f := frameOf(run, 3, shard)
		if f.Incarnation != 3 || f.First != 5 || len(f.Sizes) != 4 {
			t.Fatalf("shard %d gets %d parts from %d on, of incarnation %d", index, len(f.Sizes), f.First, f.Incarnation)
		}
		rest := f.Changes
		for i, size := range f.Sizes {
			own := slices.DeleteFunc(slices.Clone(offered[f.First+uint64(i)]), func(key string) bool { return !shard.Contains([]byte(key)) })
			if !slices.Equal(rest[:size], own.AppendChanges(nil)) {
				t.Errorf("shard %d gets other keys than %v of part %d", index, own, i)
			}
			rest = rest[size:]
		}
	}
}
