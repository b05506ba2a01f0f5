package timeline

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const clusterID = 7

var allKeys = KeysOf(span.Set{}, change.Partition{})

// disks is all that a cluster keeps. Every change is known in full, which is the
// naive twin of a position's evidence.
type disks struct {
	chain   Chain
	mark    timestamp.TS
	horizon timestamp.TS
	changes []timestamp.TS
}

func (d disks) copy() disks {
	d.changes = slices.Clone(d.changes)
	return d
}

// sum counts what the stores have kept, if every version that they may collect is garbage.
func (d disks) sum(from, until timestamp.TS) (sum change.Sum, _ error) {
	for _, ts := range d.changes {
		if max(from, d.chain.Spare(d.horizon)) < ts && ts <= until {
			sum = sum.Plus(change.Sum{Count: 1, Digest: uint64(ts) * 0x9e3779b97f4a7c15})
		}
	}
	return sum, nil
}

func (d disks) upTo(ts timestamp.TS) []timestamp.TS {
	n, _ := slices.BinarySearch(d.changes, ts+1)
	return d.changes[:n]
}

// judge goes through the history's text, as a capture node does.
func (d disks) judge(t *testing.T, p Position, now timestamp.TS) error {
	t.Helper()
	parsed, err := Parse(p.String())
	if err != nil || parsed != p {
		t.Fatalf("%+v came back as %+v: %v", p, parsed, err)
	}
	c := Cluster{ID: clusterID, Timelines: d.chain, Horizon: d.horizon, Now: now}
	doubt, err := c.Judge(p)
	if doubt == nil {
		return err
	}
	held, err := d.sum(doubt.From, p.TS)
	if err != nil {
		t.Fatal(err)
	}
	return c.Confirm(p, *doubt, held)
}

// A run is a cluster with one consumer, in steps of a tenth of a second.
type run struct {
	*rand.Rand
	disks
	now     timestamp.TS
	tracker *Tracker
	handed  []handed
	busy    bool
}

type handed struct {
	Position
	changes []timestamp.TS
}

func (r *run) start() {
	r.chain = r.chain.Begin(r.Uint64()|1, r.mark)
	r.now = max(r.now, r.mark)
}

func (r *run) step(t *testing.T) {
	r.now = r.now.Add(100 * time.Millisecond)
	r.mark = r.now.Add(time.Second)
	r.chain = r.chain.Raise(r.now.Add(-time.Duration(2000+r.IntN(1800))*time.Millisecond), r.mark)
	r.busy = r.busy != (r.IntN(40) == 0)
	if r.busy && r.IntN(3) == 0 {
		r.changes = append(r.changes, r.now-1)
	}
	switch r.IntN(30) {
	case 0:
		r.tracker = Track(r.chain.At(clusterID, r.now-2), allKeys)
	case 1, 2, 3:
		r.tracker = Track(r.tracker.Position(), allKeys)
	}
	sum, err := r.sum(r.tracker.Position().TS, r.now)
	if err = errors.Join(err, r.tracker.LookBack(r.sum)); err != nil {
		t.Fatal(err)
	}
	p := r.tracker.Advance(r.chain.At(clusterID, r.now), sum)
	if reach := r.now.Sub(p.Older.From); reach > maxLookBack+2*minEvidenceAge {
		t.Fatalf("the evidence reaches back %s", reach)
	}
	r.handed = append(r.handed, handed{p, slices.Clone(r.changes)})
}

func (r *run) steps(t *testing.T, most int) {
	for range r.IntN(most) {
		r.step(t)
	}
}

func TestAPositionIsAcceptedOnlyIfHeldAndAlwaysIfNothingWasSetBackBeforeIt(t *testing.T) {
	for seed := range uint64(400) {
		r := &run{Rand: rand.New(rand.NewPCG(seed, 0)), now: timestamp.At(time.Unix(1000, 0))}
		r.mark = r.now
		r.start()
		r.tracker = Track(r.chain.At(clusterID, r.now), allKeys)
		live := func() {
			for range r.IntN(3) {
				r.steps(t, 100)
				r.start()
			}
			r.steps(t, 1+r.IntN(100))
		}
		live()
		backup, before := r.copy(), len(r.handed)
		live()
		restored, positions := seed%4 != 0, r.handed
		if restored {
			r.disks = backup
		}
		r.start()
		r.tracker = Track(r.chain.At(clusterID, r.now), allKeys)
		live()

		for i, p := range positions {
			d := r.disks
			if seed%2 == 0 { // The position's consumer holds the horizon.
				d.horizon = p.TS
			}
			err := d.judge(t, p.Position, r.now)
			if err == nil && !slices.Equal(p.changes, d.upTo(p.TS)) {
				t.Fatalf("seed %d: %+v is accepted by a cluster that does not hold it", seed, p.Position)
			}
			if err != nil && (!restored || i < before) {
				t.Fatalf("seed %d: %+v is refused: %v", seed, p.Position, err)
			}
		}
	}
}

func at(second int64) timestamp.TS { return timestamp.At(time.Unix(second, 0)) }

func TestPositionsThatTheEvidenceCannotDecide(t *testing.T) {
	chain := Chain{}.Begin(1, at(100)).Raise(at(200), at(204)).Begin(2, at(204))
	position := func(ts timestamp.TS, keys Keys) Position {
		p := Position{Cluster: clusterID, Timeline: 1, TS: ts, Settled: at(196), Mark: ts, Keys: keys}
		if keys != "" {
			p.Older.From, p.Newer.From = at(196), at(201)
		}
		return p
	}
	stale := func(p Position) Position {
		p.Mark = at(204)
		return p
	}
	// Nothing had settled for so long that the feed's evidence does not reach back that far.
	inOutage := position(at(230), allKeys)
	inOutage.Older.From, inOutage.Newer.From = at(220), at(230)
	for name, tc := range map[string]struct {
		p       Position
		horizon timestamp.TS
		changes []timestamp.TS
		refused bool
	}{
		"no evidence, within the oracle's bound":    {p: position(at(204), "")},
		"no evidence, beyond the bound":             {p: position(at(205), ""), refused: true},
		"named by a node that had not heard yet":    {p: stale(position(at(205), allKeys))},
		"the same, at the horizon":                  {p: stale(position(at(206), allKeys)), horizon: at(206)},
		"the same, and the stores differ below it":  {p: stale(position(at(206), allKeys)), horizon: at(206), changes: []timestamp.TS{at(202)}, refused: true},
		"the same, and the stores differ":           {p: stale(position(at(205), allKeys)), changes: []timestamp.TS{at(202)}, refused: true},
		"begun long after the backup, in an outage": {p: inOutage, refused: true},
		"ahead of the oracle":                       {p: stale(position(at(301), allKeys)), refused: true},
		"at the horizon, within the bound":          {p: position(at(204), allKeys), horizon: at(204)},
		"just above it, and the stores differ":      {p: position(at(204), allKeys), horizon: at(200), changes: []timestamp.TS{at(202)}, refused: true},
		"just above it, and beyond the bound":       {p: position(at(205), allKeys), horizon: at(200), refused: true},
		"another cluster with the same timeline id": {p: Position{Cluster: clusterID + 1, Timeline: 2, TS: at(150)}, refused: true},
	} {
		err := disks{chain: chain, horizon: tc.horizon, changes: tc.changes}.judge(t, tc.p, at(300))
		if _, diverged := errors.AsType[*DivergedError](err); diverged != tc.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAChainIsBoundedAndForgetsNoPositionThatItCouldServe(t *testing.T) {
	d := disks{chain: Chain{}.Begin(1, at(100)), changes: []timestamp.TS{at(101)}, horizon: at(102)}
	tracker := Track(d.chain.At(clusterID, at(102)), allKeys)
	if err := tracker.LookBack(d.sum); err != nil {
		t.Fatal(err)
	}
	own, foreign := tracker.Position(), tracker.Position()
	foreign.Timeline = 9999 // Of a history that a restore has left behind, with the same last seconds.
	restart := func(times int) {
		for range times {
			id := d.chain.Current() + 1
			d.chain = d.chain.Trim(d.horizon).Begin(id, at(200+int64(id)))
		}
	}
	restart(MaxTimelines - 1)
	if err := d.judge(t, own, at(9000)); err != nil {
		t.Errorf("with %d timelines: %v", len(d.chain), err)
	}
	if d.judge(t, foreign, at(9000)) == nil {
		t.Error("a position from another timeline is accepted")
	}
	lacking := d
	if lacking.changes = nil; !errors.As(lacking.judge(t, own, at(9000)), new(*DivergedError)) {
		t.Error("a position whose change is gone has not diverged")
	}
	brief := d.chain.At(clusterID, timestamp.TS(d.chain[MaxTimelines-minTimelines].Began)+1)
	restart(1)
	if err := d.judge(t, brief, at(9000)); !errors.As(err, new(*UncheckedError)) || len(d.chain) != MaxTimelines {
		t.Errorf("once its timeline is forgotten, with %d left: %v", len(d.chain), err)
	}
	d.horizon = at(8000)
	if restart(1); !errors.As(d.judge(t, own, at(9000)), new(*timestamp.TooOldError)) || len(d.chain) != minTimelines+1 {
		t.Errorf("%d timelines are kept below the horizon, or its position is not too old", len(d.chain))
	}
}

func TestALoopOfRestartsForgetsOnlyItsOwnTimelines(t *testing.T) {
	d, now := disks{chain: Chain{}.Begin(1, at(100))}, int64(100)
	var positions []Position
	run := func(seconds int64) Position {
		now += seconds
		d.chain = d.chain.Raise(at(now), at(now))
		p := d.chain.At(clusterID, at(now))
		d.chain = d.chain.Begin(d.chain.Current()+1, at(now))
		return p
	}
	var backups []disks
	for range 3 {
		positions = append(positions, run(600))
		for i := range MaxTimelines {
			if run(5); i%100 == 0 {
				backups = append(backups, disks{chain: d.chain.Begin(1<<40, at(now))})
			}
		}
	}
	for _, p := range append(positions, run(5)) {
		if err := d.judge(t, p, at(now)); err != nil || len(d.chain) != MaxTimelines {
			t.Errorf("with %d timelines, the position at %s got %v", len(d.chain), clock(p.TS), err)
		}
	}
	// A replay passes through the times of forgotten timelines.
	for second := int64(101); second <= now; second += 23 {
		p := d.chain.At(clusterID, at(second))
		if err := d.judge(t, p, at(now)); err != nil {
			t.Fatalf("a new position at %s got %v", clock(p.TS), err)
		}
		for _, restored := range backups {
			copied := timestamp.TS(restored.chain[len(restored.chain)-1].Began)
			if p.TS > copied && restored.judge(t, p, at(now)) == nil {
				t.Fatalf("disks from %s accept a position at %s", clock(copied), clock(p.TS))
			}
		}
	}
}

// A checkpoint covers a whole minute, and its evidence is not shortened.
func TestAPositionWhoseEvidenceWasCollectedIsNeitherServedNorCalledDiverged(t *testing.T) {
	d := disks{chain: Chain{}.Begin(1, at(100)).Raise(at(190), at(194)).Raise(at(197), at(201)), changes: []timestamp.TS{at(150), at(199)}}
	tracker := Track(d.chain.At(clusterID, at(140)), allKeys)
	sum, err := d.sum(at(140), at(200))
	if err = errors.Join(err, tracker.LookBack(d.sum)); err != nil {
		t.Fatal(err)
	}
	p := tracker.Advance(d.chain.At(clusterID, at(200)), sum)
	d.chain, d.horizon = d.chain.Begin(2, at(201)), p.TS
	if err := d.judge(t, p, at(300)); !errors.As(err, new(*UncheckedError)) {
		t.Errorf("got %v", err)
	}
}

// Nothing settles during outages, the node hears of control late, and the consumer stalls. At any
// moment the cluster may restart, with the horizon at the consumer's last position.
func TestAClusterThatWasNeverSetBackAcceptsAPositionWhoseEvidenceWouldBeLong(t *testing.T) {
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		now := at(1000)
		d := disks{chain: Chain{}.Begin(1, now)}
		heard, tracker := d.chain, Track(d.chain.At(clusterID, now), allKeys)
		if err := tracker.LookBack(d.sum); err != nil {
			t.Fatal(err)
		}
		var outage, stalled bool
		for range 600 {
			now = now.Add(500 * time.Millisecond)
			outage, stalled = outage != (rng.IntN(40) == 0), stalled != (rng.IntN(20) == 0)
			d.changes, d.chain = append(d.changes, now), d.chain.Raise(0, now.Add(time.Second))
			if !outage {
				d.chain = d.chain.Raise(now.Add(-3*time.Second), 0)
			}
			if rng.IntN(4) == 0 || now > heard.Ceiling() {
				heard = d.chain
			}
			if !stalled {
				sum, _ := d.sum(tracker.Position().TS, now)
				tracker.Advance(heard.At(clusterID, now), sum)
				if _, err := tracker.Shorten(d.sum); err != nil {
					t.Fatal(err)
				}
			}
			p, restarted := tracker.Position(), d
			restarted.chain, restarted.horizon = d.chain.Begin(2, now.Add(time.Second)), p.TS
			if err := restarted.judge(t, p, now.Add(time.Hour)); err != nil {
				t.Fatalf("seed %d: %+v is refused: %v", seed, p, err)
			}
		}
	}
}

func TestNothingSettlesUntilEveryRangeHasBeenHeardFromSince(t *testing.T) {
	var s Settler
	for _, step := range []struct{ resolved, now, want int64 }{
		{10, 10, 0}, {11, 11, 0}, {12, 12, 10},
		// A range's stores fall silent, perhaps with a change that no count covers.
		{12, 13, 0}, {12, 20, 0}, {12, 30, 0},
		{31, 31, 12},
	} {
		if got := s.Observe(at(step.resolved), at(step.now)); got != at(step.want) {
			t.Errorf("%+v: settled %s", step, got.Time())
		}
	}
}

func TestALeapOfTheTimestampsDoesNotEndTheWaitForTheCounts(t *testing.T) {
	var s Settler
	s.Observe(at(10), at(10))
	for _, step := range []struct{ now, want int64 }{{40, 0}, {41, 0}, {42, 40}} {
		s.Leap(at(40))
		if got := s.Observe(at(step.now), at(step.now)); got != at(step.want) {
			t.Errorf("%+v: settled %s", step, got.Time())
		}
	}
}

func TestKeysAreSpelledOutIfShort(t *testing.T) {
	odd := change.Partition{Index: 1, Of: 2}
	for _, set := range []span.Set{{}, span.Prefixes([]byte("load/")), span.Prefixes([]byte("load/"), []byte("invoice/")), span.Only(span.Span{Start: []byte("m")})} {
		got, partition, ok := KeysOf(set, odd).Decode()
		if !ok || partition != odd || !slices.EqualFunc(got.Spans(), set.Spans(), span.Span.Equal) {
			t.Errorf("%v came back as %v of %v", set, got, partition)
		}
	}
	long := func(last string) Keys { return KeysOf(span.Prefixes([]byte(strings.Repeat("k", 4000)+last)), odd) }
	if _, _, ok := long("a").Decode(); ok || len(long("a")) > maxPrefixedBytes || long("a") == long("b") {
		t.Errorf("long keys became %q and %q", long("a"), long("b"))
	}
	var tooMany [][]byte
	for i := range byte(span.MaxPrefixes + 1) {
		tooMany = append(tooMany, []byte{2 * i})
	}
	if _, _, ok := KeysOf(span.Prefixes(tooMany...), odd).Decode(); ok {
		t.Error("a made-up history may have more prefixes counted than a feed may have")
	}
}

func TestPrefixesThatAnEarlierBuildHasAbridgedAreStillKnown(t *testing.T) {
	prefix := strings.Repeat("k", 3000)
	saved := binary.AppendUvarint(appendCounted([]byte("a\x00\x00"), []byte(prefix[:19])), 3000)
	a, ok := Keys(binary.BigEndian.AppendUint64(saved, xxhash.Sum64String(prefix))).Abridgement()
	if !ok || a.Binding || !a.Has([]byte(prefix+"1")) || a.Has([]byte(prefix[1:]+"1")) {
		t.Errorf("it was read as %+v: %t", a, ok)
	}
}

func TestBoundsOfAnyLengthNameExactlyTheirKeys(t *testing.T) {
	stem := strings.Repeat("k", change.MaxKeyBytes-1)
	keys := []string{"a", stem, stem + "a", stem + "b", stem + "\xff", "z"}
	bounds := append([]string{"", stem + "aa", stem + "aaa", stem + "aab", stem + "abz", stem + "a\xff\xff", stem + "b" + stem}, keys...)
	for _, start := range bounds {
		for _, end := range bounds {
			sp := span.Span{Start: []byte(start), End: []byte(end)}
			if sp.Empty() {
				continue
			}
			p, err := Parse(Position{Keys: KeysOf(span.Only(sp), change.Partition{Index: 1 << 30, Of: 1 << 31})}.String())
			set, _, spelled := p.Keys.Decode()
			abridged, ok := p.Keys.Abridgement()
			if err != nil || spelled == ok {
				t.Fatalf("bounds of %d and %d bytes cannot be read back: %v", len(start), len(end), err)
			}
			for i, key := range keys {
				if has := spelled && set.Contains([]byte(key)) || abridged.Has([]byte(key)); has != sp.Contains([]byte(key)) {
					t.Errorf("bounds of %d and %d bytes are wrong about key %d", len(start), len(end), i)
				}
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(Position{TS: 9, Settled: 3}.String(), "b\x00\x00\x01a\x01b")
	f.Add(Position{TS: 9, Keys: allKeys, Newer: Window{From: 5}}.String(), "p\x01\x02\x01a\x01b")
	f.Add(Position{TS: 9, Permit: Secret("s").Permit("x", allKeys, 11)}.String(), "")
	f.Add("k", string(KeysOf(span.Prefixes(make([]byte, 3000)), change.Partition{})))
	f.Fuzz(func(t *testing.T, history, keys string) {
		if set, partition, ok := Keys(keys).Decode(); ok && KeysOf(set, partition) != Keys(keys) {
			t.Fatalf("%q was taken for %v", keys, set)
		}
		if abridged, ok := Keys(keys).Abridgement(); ok {
			abridged.Has([]byte(history)) // It must only return.
		}
		p, err := Parse(history)
		if err != nil {
			return
		}
		if again, err := Parse(p.String()); err != nil || again != p || p.Settled > p.TS || p.Mark > p.TS || p.Newer.From > p.TS {
			t.Fatalf("%+v came back as %+v: %v", p, again, err)
		}
	})
}

// This is all that a checkpoint pays for its history.
func BenchmarkHistoryOfACheckpoint(b *testing.B) {
	chain, now := Chain{}.Begin(1, at(100)), at(100)
	tracker := Track(chain.At(clusterID, now), allKeys)
	if err := tracker.LookBack(disks{}.sum); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		now++
		_ = tracker.Advance(chain.At(clusterID, now), change.Sum{Count: 1, Digest: uint64(now)}).String()
	}
}
