package replica

import (
	"slices"

	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The collector deletes the versions that are hidden below the horizon, one replica after another.
type collector struct {
	*base
	replicas *registry
	storage  *storage

	spared    horizons.Map // Sweeps stop here, if that is below the horizon.
	eager     bool         // Large ranges are swept as often as small ones.
	sweepFrom []byte       // Where the pass over all replicas goes on.
	// sweptLarge says that the last sweep took long enough to pay for a look at all replicas.
	sweptLarge bool
}

// A Sweep collects one replica's garbage, a piece at a time. Each replica does
// so by itself: no read that a store accepts can tell the difference.
type Sweep struct {
	r              *replica
	table          *txn.Table // A snapshot replaces it, which voids the sweep.
	version        uint64
	after, horizon timestamp.TS
	limit          int

	// It goes over the whole span for changes, and then again for markers.
	whole, rest      span.Span
	markers          bool
	view             engine.View
	measure, collect bool
	found            mvcc.Sweep
	// bytes is the size in the first view, and counted is what the table had counted by then.
	bytes, counted uint64
	// owed is the weight that it was expected to meet, and met what it has met so far.
	owed, met uint64
	kept      timestamp.TS
}

// nextSweep implements [Host.NextSweep].
func (gc *collector) nextSweep() (s *Sweep) {
	// Placement acts on sizes, so a split's guess does not wait for a long pass to come round.
	if gc.sweptLarge {
		gc.replicas.byKey.Ascend(func(r *replica) bool {
			if r.table.Unmeasured && r.sweepable() {
				s = gc.begin(r, gc.horizonOf(r), false)
			}
			return s == nil
		})
		if s != nil {
			return s
		}
	}
	gc.sweptLarge = false
	gc.replicas.byKey.AscendGreaterOrEqual(&replica{desc: &pb.Range{Start: gc.sweepFrom}}, func(r *replica) bool {
		t, bytes, horizon := r.table, r.table.Bytes, gc.horizonOf(r)
		if gc.eager {
			bytes = 0
		}
		if due := t.Due(bytes, t.LastWrite, horizon, gc.clock.HighestFence); (due || t.Unmeasured) && r.sweepable() {
			s = gc.begin(r, horizon, due)
		}
		return s == nil
	})
	if gc.sweepFrom = nil; s != nil {
		gc.sweepFrom = span.Key(s.rest.Start).End
	}
	return s
}

// horizonOf returns how far a range may be swept. A range keeps all that any of its keys must, until it has grown and split.
func (gc *collector) horizonOf(r *replica) timestamp.TS {
	return min(gc.clock.History.Lowest(r.desc.Span()), gc.spared.Lowest(r.desc.Span()))
}

// sweepable reports false while entries may be applied again, which could put back what a collected delete was hiding.
func (r *replica) sweepable() bool { return r.applied >= r.replayTo }

func (gc *collector) begin(r *replica, horizon timestamp.TS, collect bool) *Sweep {
	t := r.table
	gc.sweptLarge = t.Bytes >= minRemeasuredBytes
	return &Sweep{
		r: r, table: t, version: r.desc.Version, after: t.BeginSweep(horizon), horizon: horizon, limit: gc.limits.SweepVersions,
		whole: r.desc.Span(), rest: r.desc.Span(), view: gc.storage.disk.View(), counted: t.Bytes, owed: t.Owed(t.LastWrite, horizon),
		// A small range's size may be a split's guess, which would keep it from merging once it is quiet and empty.
		measure: t.Unmeasured || horizon >= t.LastWrite && t.Bytes < minRemeasuredBytes, collect: collect,
	}
}

// Run reads the next piece. It may be called from any goroutine.
func (s *Sweep) Run() (err error) {
	defer s.view.Close()
	if s.measure {
		s.bytes, err = mvcc.Size(s.view, s.rest)
	}
	switch {
	case err != nil || !s.collect:
	case s.markers:
		s.found, err = mvcc.FindOldMarkers(s.view, s.rest, s.horizon, s.limit)
	default:
		s.found, err = mvcc.FindGarbage(s.view, s.rest, s.after, s.horizon, s.limit)
	}
	return err
}

// Pause lets go of the engine between two pieces, so that a compaction can drop what has been deleted. Only [Host.ResumeSweep] may follow.
func (s *Sweep) Pause() { s.view.Close() }

// ResumeSweep lets a sweep that has paused run again.
func (h *Host) ResumeSweep(s *Sweep) { s.view = h.storage.disk.View() }

// Garbage returns the keys that the last Run has found.
func (s *Sweep) Garbage() [][]byte { return s.found.Garbage }

// Measured reports whether the last Run has measured the range.
func (s *Sweep) Measured() bool { return s.measure }

// finishSweep implements [Host.FinishSweep]. A sweep that does not reach its end leaves the debt as it was.
func (gc *collector) finishSweep(s *Sweep) (more bool) {
	r, t := s.r, s.table
	if r.gone || r.table != t || r.desc.Version != s.version {
		return false
	}
	if s.measure {
		written := t.Bytes - min(t.Bytes, s.counted)
		t.Bytes, t.Unmeasured, s.measure = s.bytes+written, false, false
	}
	t.Bytes, t.Freed = t.Bytes-min(t.Bytes, s.found.Bytes), t.Freed+s.found.Bytes
	gc.counts.GarbageBytes += s.found.Bytes
	gc.counts.SweptBytes += s.found.Weight
	if s.met, s.kept = s.met+s.found.Weight, mvcc.Oldest(s.kept, s.found.Kept); s.markers {
		s.met += s.found.Bytes
	}
	switch {
	case !s.collect:
	case s.found.Resume != nil:
		s.rest.Start, more = s.found.Resume, true
	case !s.markers:
		s.rest, s.markers, more = s.whole, true, true
	default:
		t.EndSweep(max(s.owed, s.met), s.kept) // So what a split has guessed too high does not stay for ever.
	}
	if len(s.found.Garbage) > 0 || !more {
		gc.storage.save(r) // So that no entry whose version is deleted here is applied again, and no sweep is repeated.
		for _, key := range s.found.Garbage {
			gc.storage.disk.Delete(key)
		}
		gc.storage.disk.Commit()
	}
	if more {
		s.view = gc.storage.disk.View()
	}
	return more
}

// maxBridgedBytes is how much other data is compacted along with two spans, rather than compact each by itself. It is about a table.
const maxBridgedBytes = 32 << 20

// takeWaste implements [Host.TakeWaste].
func (gc *collector) takeWaste(share uint64) (bounds []engine.Bounds) {
	var spans []span.Span
	var between uint64
	gc.replicas.byKey.Ascend(func(r *replica) bool {
		t := r.table
		switch {
		case t.Freed <= (t.Freed+t.Bytes)/share:
			between += t.Bytes
			return true
		case len(spans) > 0 && between <= maxBridgedBytes:
			spans[len(spans)-1].End = r.desc.End
		default:
			spans = append(spans, r.desc.Span())
		}
		t.Freed, between = 0, 0
		return true
	})
	for _, sp := range slices.Concat(spans, gc.storage.cleared) {
		bounds = append(bounds, boundsOf(sp)...)
	}
	gc.storage.cleared = nil
	return bounds
}
