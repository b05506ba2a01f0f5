package replica

import (
	"math"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// sweepsPerRetention is how often a range that is being written is swept in the
// time that versions are kept. Garbage thus adds about a tenth to them.
const sweepsPerRetention = 10

// The collector deletes the versions that are hidden below the horizon, one replica after another.
type collector struct {
	*base
	replicas *registry
	storage  *storage

	spared    timestamp.TS // Sweeps stop here, if that is below the horizon.
	sweepFrom []byte       // Where the pass over all replicas goes on.
}

// A Sweep collects one replica's garbage, a piece at a time. Each replica does
// so by itself: no read that a store accepts can tell the difference.
type Sweep struct {
	r       *replica
	table   *txn.Table // A snapshot replaces it, which voids the sweep.
	version uint64
	horizon timestamp.TS
	limit   int

	// It goes over the whole span for changes, and then again for markers.
	whole, rest span.Span
	markers     bool
	view        engine.View
	measure     bool
	found       mvcc.Sweep
	// bytes is the size in the first view, and counted is what the table had counted by then.
	bytes, counted uint64
}

// nextSweep implements [Host.NextSweep].
func (gc *collector) nextSweep() (s *Sweep) {
	horizon := min(gc.clock.Horizon, gc.spared)
	gc.replicas.byKey.AscendGreaterOrEqual(&replica{desc: &pb.Range{Start: gc.sweepFrom}}, func(r *replica) bool {
		t := r.table
		due := t.Swept < min(horizon, t.LastWrite) &&
			(horizon >= t.LastWrite || horizon-t.Swept >= (max(gc.clock.HighestFence, horizon)-horizon)/sweepsPerRetention)
		// A small range's size may be a split's guess, which would keep it from merging once it is quiet and empty.
		measure := t.Unmeasured || horizon >= t.LastWrite && t.Bytes < minRemeasuredBytes
		// Applying entries again could put back what a collected delete was hiding.
		if (due || t.Unmeasured) && r.applied >= r.replayTo {
			s = &Sweep{r: r, table: t, version: r.desc.Version, horizon: horizon, limit: gc.limits.SweepVersions, whole: r.desc.Span(), rest: r.desc.Span(), measure: measure}
		}
		return s == nil
	})
	if gc.sweepFrom = nil; s != nil {
		gc.sweepFrom, s.view = span.Key(s.rest.Start).End, gc.storage.disk.View()
		s.counted = s.table.Bytes
		s.table.Swept = s.horizon // A late commit below the horizon lowers it again.
	}
	return s
}

// Run reads the next piece. It may be called from any goroutine.
func (s *Sweep) Run() (err error) {
	defer s.view.Close()
	if s.measure {
		if s.bytes, err = mvcc.Size(s.view, s.rest); err != nil {
			return err
		}
	}
	find := mvcc.FindGarbage
	if s.markers {
		find = mvcc.FindOldMarkers
	}
	s.found, err = find(s.view, s.rest, s.horizon, s.limit)
	return err
}

// finishSweep implements [Host.FinishSweep].
func (gc *collector) finishSweep(s *Sweep) (more bool) {
	r := s.r
	if r.gone || r.table != s.table || r.desc.Version != s.version {
		for _, heir := range gc.replicas.overlapping(s.whole, math.MaxInt) {
			heir.table.Swept = 0
		}
		return false
	}
	if s.measure {
		written := r.table.Bytes - min(r.table.Bytes, s.counted)
		r.table.Bytes, r.table.Unmeasured, s.measure = s.bytes+written, false, false
	}
	r.table.Bytes -= min(r.table.Bytes, s.found.Bytes)
	gc.counts.GarbageBytes += s.found.Bytes
	if len(s.found.Garbage) > 0 {
		gc.storage.save(r) // So that no entry whose version is deleted here is applied again.
		for _, key := range s.found.Garbage {
			gc.storage.disk.Delete(key)
		}
		gc.storage.disk.Commit()
	}
	switch {
	case s.found.Resume != nil:
		s.rest.Start = s.found.Resume
	case !s.markers:
		s.rest, s.markers = s.whole, true
	default:
		return false
	}
	s.view = gc.storage.disk.View()
	return true
}
