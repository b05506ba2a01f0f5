package join

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

var seeds = flag.Uint64("seeds", 100, "how many worlds each random test visits")

const plenty = 1 << 30

// A node is a capture node in a world. It checks all that its Core hands out.
type node struct {
	*world
	core   *Core
	ref    reference
	shadow bool

	from, checkpoint timestamp.TS
	// had has the changes that were delivered, by the join or by a store.
	had   map[string]bool
	holds [Holds]int
	ahead int
	// tamper, if set, may alter what a store sends.
	tamper func(change.Block) change.Block
}

// startNode starts one in the midst of the world's work. Its first batch may be from well before that.
func startNode(seed uint64, maxBytes int) *node {
	w := newWorld(seed)
	for range w.IntN(600) {
		w.work()
	}
	w.log = w.log[w.IntN(len(w.log)+1):]
	w.unvouched = w.next()
	for _, r := range w.ranges {
		r.frontier = w.now
	}
	return &node{
		world: w, core: New(maxBytes), ref: reference{parts: map[sequence.Serial]timestamp.TS{}}, shadow: w.IntN(3) == 0,
		from: w.now, checkpoint: w.now, had: map[string]bool{},
	}
}

func (n *node) step() error {
	n.work()
	switch r, i := n.anyRange(), n.IntN(100); {
	case i < 30 && len(r.frames) > 0:
		sent := r.frames[0]
		r.frames = r.frames[1:]
		n.ref.takeParts(uint64(r.id), sent)
		frame, err := ReadFrame(uint64(r.id), sent)
		if err != nil {
			return err
		}
		n.core.Parts(frame)
	case i >= 30 && i < 55 && len(n.log) > 0:
		n.ref.takeBatch(n.log[0])
		if n.core.Batch(&n.log[0]); n.IntN(10) > 0 { // Otherwise it comes again.
			n.log = n.log[1:]
		}
	case i >= 55 && i < 70 && n.now >= r.stuckUntil:
		return n.hear(r)
	case i == 70 && n.IntN(10) == 0:
		n.shadow = !n.shadow
	case i > 70:
		return n.advance()
	}
	return nil
}

// hear takes a store's changes and its watermark, or after a long break a slice of its catch-up.
func (n *node) hear(r *worldRange) error {
	upTo, resolved := timestamp.Max, r.resolved
	if n.now.Sub(r.frontier) > 2*time.Second && resolved > r.frontier && n.IntN(2) == 0 {
		resolved = r.frontier + 1 + timestamp.TS(n.Uint64N(uint64(resolved-r.frontier)))
		upTo, n.unvouched, r.stuckUntil = resolved, max(n.unvouched, resolved), n.now.Add(500*time.Millisecond)
	}
	changes := r.take(upTo)
	if n.tamper != nil {
		changes = n.tamper(changes)
	}
	for record := range changes.Records() {
		n.had[string(record)] = true
		n.ref.arrived(record.TS())
	}
	for range 1 + n.IntN(2) { // A catch-up repeats changes.
		if err := n.core.Arrived(changes); err != nil {
			return err
		}
	}
	r.frontier = max(r.frontier, resolved)
	return nil
}

func (n *node) advance() error {
	step, err := n.core.Advance(n.world, n.shadow)
	if err != nil {
		return err
	}
	n.holds[step.Hold]++
	if step.Position > step.Frontier {
		n.ahead++
	}
	got, want := max(step.Position, step.Frontier), n.ref.advance(n.world, n.shadow)
	if got != want && !n.ref.expired && n.core.maxBytes == plenty {
		return fmt.Errorf("the join is at %d, held by %s, and the reference at %d", got, step.Hold, want)
	}
	if step.Position > step.Frontier.Add(5*time.Second) {
		return fmt.Errorf("the join is %s ahead of the frontier", step.Position.Sub(step.Frontier))
	}
	return n.deliver(step)
}

func (n *node) deliver(step Step) error {
	last := n.checkpoint
	for r := range step.Changes.Records() {
		switch {
		case r.TS() < last || r.TS() <= n.checkpoint || r.TS() > step.Checkpoint:
			return fmt.Errorf("a change at %d follows %d, with checkpoint %d", r.TS(), last, step.Checkpoint)
		case !slices.ContainsFunc(n.committed, func(c change.Record) bool { return slices.Equal(c, r) }):
			return fmt.Errorf("the join delivered %q at %d, which was never committed", r.Key(), r.TS())
		}
		last, n.had[string(r)] = r.TS(), true
	}
	if n.checkpoint = max(n.checkpoint, step.Checkpoint, step.Frontier); n.tamper != nil {
		return nil
	}
	for _, r := range n.committed {
		if n.from < r.TS() && r.TS() <= n.checkpoint && !n.had[string(r)] {
			return fmt.Errorf("checkpoint %d lacks %q at %d", n.checkpoint, r.Key(), r.TS())
		}
	}
	n.committed = slices.DeleteFunc(n.committed, func(r change.Record) bool { return r.TS() <= n.checkpoint })
	for _, r := range n.ranges {
		if r.lock != 0 && r.lock <= n.checkpoint && n.checkpoint > n.from {
			return fmt.Errorf("checkpoint %d has passed a lock that may commit at %d", n.checkpoint, r.lock)
		}
	}
	return nil
}

func TestRandomJoinIsCompleteAndAsFarAsTheReference(t *testing.T) {
	t.Parallel()
	var holds [Holds]int
	var total Counts
	for seed := range *seeds {
		n := startNode(seed, plenty)
		for range 4000 {
			if err := n.step(); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		for h, count := range n.holds {
			holds[h] += count
		}
		total.Joined += n.core.Counts().Joined
		total.LateParts += n.core.Counts().LateParts
	}
	if t.Logf("holds %v, %+v", holds, total); slices.Contains(holds[:], 0) || total.Joined == 0 || total.LateParts == 0 {
		t.Fatal("the worlds never reached some case")
	}
}

func TestRandomJoinStaysCompleteWithinLittleMemory(t *testing.T) {
	t.Parallel()
	var shed, ahead int
	for seed := range *seeds {
		maxBytes := 2000 + int(seed%8)*2000
		n := startNode(seed, maxBytes)
		for range 4000 {
			if err := n.step(); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			// What has been joined takes a page of the ledger at worst, where it took a few bytes before.
			if held := n.core.Bytes(); held > 3*maxBytes || n.core.parts.bytes() > maxBytes/4 {
				t.Fatalf("seed %d: the join holds %d bytes, %d of them in parts, and may have %d", seed, held, n.core.parts.bytes(), maxBytes)
			}
		}
		shed, ahead = shed+int(n.core.Counts().Shed), ahead+n.ahead
	}
	if shed == 0 || ahead == 0 {
		t.Fatalf("the join gave something up %d times, and was ahead %d times", shed, ahead)
	}
}

// Each world has one store send something else than what the join has passed.
func TestRandomDifferencesAreAllNoticed(t *testing.T) {
	t.Parallel()
	lies := map[string]func(change.Change) []change.Change{
		"leaves a change out": func(change.Change) []change.Change { return nil },
		"has another value":   func(c change.Change) []change.Change { c.Value = []byte("other"); return []change.Change{c} },
		"has another key":     func(c change.Change) []change.Change { return []change.Change{c, {TS: c.TS, Key: []byte("other")}} },
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			told := 0
			for seed := range *seeds {
				n := startNode(seed, plenty)
				var liedAt timestamp.TS
				n.tamper = func(honest change.Block) (sent change.Block) {
					for r := range honest.Records() {
						if liedAt != 0 || r.TS() > n.core.position || r.TS() <= n.Checkpoint() {
							sent = sent.AppendRecord(r)
							continue
						}
						liedAt = r.TS()
						for _, c := range lie(r.Change()) {
							sent = sent.Append(c)
						}
					}
					return sent
				}
				var err error
				for steps := 0; err == nil && (liedAt == 0 && steps < 4000 || liedAt != 0 && n.core.frontier < liedAt.Add(time.Second)); steps++ {
					err = n.step()
				}
				if d, differs := errors.AsType[*Difference](err); differs && d.TS == liedAt {
					told++
				} else if err != nil || liedAt != 0 {
					t.Fatalf("seed %d: after a lie at %d, the join says %v", seed, liedAt, err)
				}
			}
			if told == 0 {
				t.Fatal("no store got to lie")
			}
		})
	}
}

func TestPartsWithoutADecisionAreForgotten(t *testing.T) {
	t.Parallel()
	w, c := newWorld(1), New(plenty)
	c.Batch(&sequence.Batch{Fence: epoch, Complete: true})
	frame, err := ReadFrame(1, &pb.PartsFrame{First: 1, Sizes: []uint32{0}})
	if err != nil {
		t.Fatal(err)
	}
	c.Parts(frame)
	for _, after := range []time.Duration{partLife, partLife + time.Millisecond} {
		w.setFrontier(epoch.Add(after))
		if _, err := c.Advance(w, false); err != nil || (c.Bytes() > 0) != (after == partLife) {
			t.Fatalf("after %s the join holds %d bytes: %v", after, c.Bytes(), err)
		}
	}
}

func TestAPartCountsAsShedOnlyIfItIsStampedAfterAll(t *testing.T) {
	c := New(40 * frameBytes)
	for serial := range uint64(100) {
		f, err := ReadFrame(1, &pb.PartsFrame{First: serial, Sizes: []uint32{0}})
		if err != nil {
			t.Fatal(err)
		}
		c.Parts(f)
	}
	if shed := c.Counts().Shed; shed != 0 || c.parts.has(sequence.Serial{Store: 1}) {
		t.Fatalf("with no stamp, %d were counted, or the oldest part is still there", shed)
	}
	b := &sequence.Batch{Fence: 10, Complete: true}
	b.Add(sequence.Name{}, 5, []sequence.Serial{{Store: 1, Number: 3}, {Store: 1, Number: 99}, {Store: 1, Number: 100}})
	if c.Batch(b); c.Counts().Shed != 1 || c.Counts().LateParts != 1 {
		t.Errorf("of a part that was given up, one that is there and one that is late, the counts are %+v", c.Counts())
	}
}

// The frames are ten times what the memory for parts could hold whole.
func TestTheSlowPartsOfManyFramesAreAllKept(t *testing.T) {
	t.Parallel()
	const frames, perFrame, valueBytes = 100, 100, 250
	w, c := newWorld(1), New(partsShare*frames*perFrame*valueBytes/10)
	w.setFrontier(epoch)
	c.Batch(&sequence.Batch{Fence: epoch, Complete: true})
	head, stamped := epoch, change.Block(nil)
	changeOf := func(serial uint64) change.Change {
		return change.Change{Key: fmt.Append(nil, serial), Value: bytes.Repeat([]byte{byte(serial)}, valueBytes)}
	}
	stamp := func(serials []uint64) {
		b := &sequence.Batch{After: head, Complete: true}
		stamped = nil
		for _, serial := range serials {
			head++
			b.Add(sequence.Name{}, head, []sequence.Serial{{Store: 1, Number: serial}})
			committed := changeOf(serial)
			committed.TS = head
			stamped = stamped.Append(committed)
		}
		b.Fence = head
		c.Batch(b)
		step, err := c.Advance(w, false)
		if err != nil || step.Checkpoint != head || !bytes.Equal(step.Changes, stamped) {
			t.Fatalf("the join is at %d of %d, held by %s, with %d of %d bytes: %v", step.Checkpoint, head, step.Hold, len(step.Changes), len(stamped), err)
		}
	}
	var slow []uint64
	for n := range uint64(frames) {
		sent := &pb.PartsFrame{First: n * perFrame}
		var quick []uint64
		for i := range uint64(perFrame) {
			part := change.Block(nil).Append(changeOf(sent.First + i))
			sent.Sizes, sent.Changes = append(sent.Sizes, uint32(len(part))), append(sent.Changes, part...)
			if i == n {
				slow = append(slow, sent.First+i)
			} else {
				quick = append(quick, sent.First+i)
			}
		}
		f, err := ReadFrame(1, sent)
		if err != nil {
			t.Fatal(err)
		}
		c.Parts(f)
		stamp(quick)
	}
	stamp(slow)
	if held := c.parts.bytes(); held != 0 {
		t.Errorf("%d bytes of parts are left, though all are decided", held)
	}
}

func FuzzFrameOfParts(f *testing.F) {
	one := change.Block(nil).Append(change.Change{Key: []byte("k"), Value: []byte("v")})
	for _, m := range []*pb.PartsFrame{
		{First: 1, Sizes: []uint32{0, uint32(len(one))}, Changes: one},
		{First: 1, Sizes: []uint32{3, uint32(len(one)) - 3}, Changes: one},
		{First: 1<<64 - 1, Sizes: []uint32{0, 0}},
		{First: 1, Sizes: []uint32{1<<32 - 1, 1}},
		{First: 1},
	} {
		encoded, _ := proto.Marshal(m)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var m pb.PartsFrame
		if proto.Unmarshal(encoded, &m) != nil {
			return
		}
		b := sequence.Batch{After: epoch, Complete: true, Fence: epoch}
		for i := range m.Sizes {
			b.Fence++
			b.Add(sequence.Name{}, b.Fence, []sequence.Serial{{Store: 1, Incarnation: m.Incarnation, Number: m.First + uint64(i)}})
		}
		frame, err := ReadFrame(1, &m)
		if err != nil {
			return
		}
		w, c := newWorld(1), New(plenty)
		w.setFrontier(epoch)
		c.Batch(&sequence.Batch{Fence: epoch, Complete: true})
		c.Parts(frame)
		c.Batch(&b)
		step, err := c.Advance(w, false)
		if err != nil || step.Checkpoint != b.Fence || step.Changes.Check() != nil || len(step.Changes) > len(m.Changes) {
			t.Fatalf("a frame that passed its check gave %+v, %v", step, err)
		}
	})
}
