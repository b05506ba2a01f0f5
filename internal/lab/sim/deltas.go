package sim

import (
	"fmt"
	"maps"
	"time"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// RunWithAbsences simulates a seed in which stores keep almost no entries for their followers, and are often away. So they
// catch up by deltas, amid splits, merges, collections, old disks and power cuts. Every third seed has the real engine.
func RunWithAbsences(seed uint64, logf func(format string, args ...any)) Result {
	w := newStorm(seed, logf)
	if seed%3 == 0 {
		w.powerCuts = powerCutsOf(seed)
	}
	return w.play(func() {
		w.drawLimits()
		w.hostLimits.LogBytes, w.ambushOdds, w.stormEnd = pick(w, 300, 2000), pick(w, 0, 25), stormTime
		w.stepGap = pick(w, w.stepGap, time.Second)
		w.assemble(4)
		w.spawn(w.takeTurnsAway)
		w.spawn(func(a *actor) { a.harmWith(w.crashAll, w.collect, w.collect, w.loseDisk, w.slowDisk, w.delayInbound) })
	}, w.direct)
}

func (w *world) takeTurnsAway(a *actor) {
	for a.sleep(500 * ms); !w.healed; a.sleep(w.upTo(400 * ms)) {
		undo := pick(w, w.crashOne, w.pause, w.isolate)(pick(w, w.machines...))
		a.sleep(w.upTo(800 * ms))
		if w.oneIn(3) && !w.healed {
			w.collect(nil)
			a.sleep(w.upTo(600 * ms))
		}
		if undo != nil {
			undo()
		}
	}
}

// A likeness is every lock, version and marker that an engine has of a span, by its key there.
type likeness map[string]string

func (p *process) likeness(sp span.Span) likeness {
	view, _ := p.host.View()
	defer view.Close()
	all := likeness{}
	for _, prefix := range []byte{engine.LockPrefix, engine.MarkerPrefix, engine.VersionPrefix} {
		it := view.Iter(mvcc.Bounds(prefix, sp))
		for ok := it.First(); ok; ok = it.Next() {
			all[string(it.Key())] = string(it.Value())
		}
		must(it.Close())
	}
	return all
}

// collected returns what every replica must have alike, however far it has come in collecting up to horizon.
func (l likeness) collected(sp span.Span, horizon timestamp.TS) likeness {
	disk, left := engine.NewMemory(), likeness{}
	for key, value := range l {
		if disk.Set([]byte(key), []byte(value)); !mvcc.Older([]byte(key), horizon+1) {
			left[key] = value
		}
	}
	disk.Commit()
	must(mvcc.Rows(disk, sp, horizon, func(key, value []byte) bool {
		left["row "+string(key)] = string(value)
		return true
	}))
	return left
}

// withoutLocks is for replicas that have saved theirs at different times.
func (l likeness) withoutLocks() likeness {
	maps.DeleteFunc(l, func(key, _ string) bool { return key[0] == engine.LockPrefix })
	return l
}

// differs names a key that one has and the other lacks, or returns "".
func (l likeness) differs(other likeness) (first string) {
	both := maps.Clone(l)
	maps.Copy(both, other)
	for key := range both {
		ours, has := l[key]
		if theirs, too := other[key]; has != too || ours != theirs {
			first = max(first, fmt.Sprintf("%q (%t, %t)", key, has, too))
		}
	}
	return first
}

// auditDelta returns what installs a snapshot that p has just opened. A delta must leave its receiver as the whole snapshot would.
func (p *process) auditDelta(s *replica.Snapshot, delta replica.Delta) (install func(to *process, in *replica.Incoming) error) {
	image := s.Header.Image
	// After a restart, the sender may hold versions of later entries.
	if delta.Whole() || s.Header.ReplayTo > image.Index {
		return func(to *process, in *replica.Incoming) error { return to.host.InstallSnapshot(in) }
	}
	sp := image.Range.Span()
	whole := p.likeness(sp)
	return func(to *process, in *replica.Incoming) error {
		before := to.host.Stats().DeltasInstalled
		if err := to.host.InstallSnapshot(in); err != nil || to.host.Stats().DeltasInstalled == before {
			return err
		}
		horizon := to.host.Horizons().Highest(sp)
		if key := whole.collected(sp, horizon).differs(to.likeness(sp).collected(sp, horizon)); key != "" {
			object("a delta is false: store %d and then store %d have %v at entry %d, and differ in %s", p.store, to.store, image.Range, image.Index, key)
		}
		p.w.count("deltas compared with whole ranges", 1)
		return nil
	}
}
