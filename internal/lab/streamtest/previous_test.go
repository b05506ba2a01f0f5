package streamtest

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A valueWatch checks the previous values that one capture is sent.
type valueWatch struct {
	*capture
	got  map[timestamp.TS]bool // No two commits of a world share a timestamp.
	owed map[*store]timestamp.TS
}

func (r *rig) watchValues(sh shard) *valueWatch {
	v := &valueWatch{r.capture(sh, r.now), map[timestamp.TS]bool{}, map[*store]timestamp.TS{}}
	for _, w := range v.wires {
		w.session.WantPrevious(true)
	}
	return v
}

func (v *valueWatch) drain(w *wire) {
	for w.request() || w.send(false) {
		for len(w.frames) > 0 {
			if p := w.frames[0].GetPrevious(); p != nil {
				v.owed[w.store] = timestamp.TS(p.GetOwed())
				v.check(p.GetValues())
			}
			if !w.receive() {
				return
			}
		}
	}
}

func (v *valueWatch) check(values change.Block) {
	for r := range values.Records() {
		got, versions := r.Change(), v.w.history[string(r.Key())]
		i := slices.IndexFunc(versions, func(c change.Change) bool { return c.TS == got.TS })
		want := change.Change{Delete: true}
		if i > 0 {
			want = versions[i-1]
		}
		if i < 0 || !v.shard.has(string(got.Key)) || got.Delete != want.Delete || !bytes.Equal(got.Value, want.Value) {
			v.t.Fatalf("%q at %d was said to replace %+v, want %+v", got.Key, got.TS, got, want)
		}
		v.got[got.TS] = true
	}
}

// checkComplete requires each value up to the checkpoint, unless a store has said that it is to come.
func (v *valueWatch) checkComplete() {
	through := v.core.Checkpoint()
	for _, owed := range v.owed {
		if owed != 0 {
			through = min(through, owed-1)
		}
	}
	for key, versions := range v.w.history {
		for _, c := range versions {
			if c.TS <= through && c.TS > v.w.horizon && v.shard.has(key) && !v.got[c.TS] {
				v.t.Fatalf("the value that %q replaced at %d is neither sent nor owed", key, c.TS)
			}
		}
	}
}

type heldLookup struct {
	*publisher.Lookup
	core *publisher.Core
}

func (r *rig) beginLookups() (begun []heldLookup) {
	for _, s := range r.stores {
		for l := s.core.NextLookup(); l != nil; l = s.core.NextLookup() {
			begun = append(begun, heldLookup{l, s.core})
		}
	}
	return begun
}

func (l heldLookup) finish() {
	l.Run(nil)
	l.core.FinishLookup(l.Lookup)
}

func TestPreviousValuesAreExactThroughRandomSplitsMergesElectionsAndCollection(t *testing.T) {
	for seed := range *seeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 2))
			r := newRig(t, 3, publisher.Limits{FrameBytes: 1 + rng.IntN(200), StepBytes: 50 + rng.IntN(100)})
			watches := []*valueWatch{r.watchValues(shard{}), r.watchValues(shards[rng.IntN(len(shards))])}
			var lookups []heldLookup
			for range 1000 {
				switch n := rng.IntN(100); {
				case n < 50:
					r.churn(rng)
				case n < 51 && seed%2 == 0:
					r.collect(r.now.Add(-time.Duration(rng.IntN(30)) * time.Millisecond))
				case n < 70:
					lookups = append(lookups, r.beginLookups()...)
				case len(lookups) > 0:
					i := rng.IntN(len(lookups))
					lookups[i].finish()
					lookups = slices.Delete(lookups, i, i+1)
				}
				for i, v := range watches {
					for _, w := range v.wires {
						v.drain(w)
					}
					if v.tooOld != nil {
						r.stop(v.capture)
						watches[i] = r.watchValues(v.shard)
						watches[i].got = v.got
					}
				}
			}
			if got := len(watches[0].got); got < 100 {
				t.Errorf("only %d values were sent", got)
			}
		})
	}
}

func TestAWatermarkDoesNotWaitForPreviousValuesButSaysThatTheyAreOwed(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{})
	plain := r.capture(shard{}, 0)
	r.put("a")
	r.watermarks()
	if len(r.beginLookups()) > 0 {
		t.Fatal("a value is read though nobody asks")
	}
	r.settle()

	watches := []*valueWatch{r.watchValues(shard{}), r.watchValues(shard{})}
	r.settle()
	first, last := r.put("a"), r.write("a", nil)
	r.watermarks()
	lookups := r.beginLookups()
	if len(lookups) != 1 {
		t.Fatalf("%d lookups for two subscribers", len(lookups))
	}
	for _, v := range watches {
		v.drain(v.wires[0])
		if owed := v.owed[r.stores[0]]; v.core.Checkpoint() < last || owed != first {
			t.Fatalf("during the read, the checkpoint is %d and %d is owed", v.core.Checkpoint(), owed)
		}
	}
	plain.wires[0].drain()
	lookups[0].finish()
	for _, v := range watches {
		v.drain(v.wires[0])
		if owed := v.owed[r.stores[0]]; !v.got[first] || !v.got[last] || owed != 0 {
			t.Errorf("after the read, %v have come and %d is owed", v.got, owed)
		}
	}
	if plain.wires[0].session.Pending() {
		t.Error("a subscriber that did not ask is sent something")
	}
}

func TestEveryPreviousValueUpToTheCheckpointIsSentOrOwed(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 3))
	r := newRig(t, 3, publisher.Limits{FrameBytes: 50, StepBytes: 200})
	r.split("e", "k")
	r.elect(r.at("e"), r.stores[1])
	r.stores[0].wake()
	v := r.watchValues(shard{})
	r.settle()
	var lookups []heldLookup
	for range 200 {
		for range rng.IntN(20) {
			r.put(keys[rng.IntN(len(keys))])
		}
		r.watermarks()
		lookups = append(lookups, r.beginLookups()...)
		lookups = slices.DeleteFunc(lookups, func(l heldLookup) bool {
			for _, w := range v.wires {
				v.drain(w)
			}
			v.checkComplete()
			done := rng.IntN(2) == 0
			if done {
				l.finish()
			}
			return done
		})
	}
	if len(v.got) < 1000 {
		t.Errorf("only %d values were sent", len(v.got))
	}
}

func TestAReplicaThatIsRemovedBeforeTheReadDoesNotSayThatThereWasNoValue(t *testing.T) {
	r := newRig(t, 1, publisher.Limits{})
	v := r.watchValues(shard{})
	r.put("a")
	r.put("a")
	r.stores[0].engine.DeleteRange(engine.Prefixed(engine.VersionPrefix))
	r.stores[0].engine.Commit()
	r.watermarks()
	r.beginLookups()[0].finish()
	v.drain(v.wires[0])
	if len(v.got) > 0 {
		t.Errorf("%d values came from a store that has no data", len(v.got))
	}
}
