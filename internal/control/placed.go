package control

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// maxPlaced bounds the record of ranges that were placed by hand. A new oracle knows only of the latest.
const maxPlaced = 16 << 10

// recordPlaced has later oracles leave key's range where an operator has just put it.
func (s *server) recordPlaced(ctx context.Context, key []byte) error {
	var id uint64
	s.live.Directory(func(d *directory.Directory) {
		if r := d.Locate(key); r != nil {
			id = r.Id
		}
	})
	return s.keepInPlace(ctx, id, s.quorum.Now().Add(placement.RequestedRest))
}

// inheritPlace leaves the half of a range in place for as long as that range. The half need not exist yet.
func (s *server) inheritPlace(ctx context.Context, parent, half uint64) (placed bool, err error) {
	known := s.placed.Local().Until
	until := time.UnixMilli(known[parent])
	if placed = until.After(s.quorum.Now()); placed && known[half] < known[parent] {
		err = s.keepInPlace(ctx, half, until)
	}
	return placed, err
}

func (s *server) keepInPlace(ctx context.Context, id uint64, until time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, outcomeWait)
	defer cancel()
	now := s.quorum.Now()
	return s.placed.Update(ctx, func(r *pb.PlacedRecord) error {
		if r.Until == nil {
			r.Until = map[uint64]int64{}
		}
		r.Until[id] = max(r.Until[id], until.UnixMilli())
		maps.DeleteFunc(r.Until, func(_ uint64, until int64) bool { return until < now.UnixMilli() })
		if len(r.Until) > maxPlaced {
			delete(r.Until, slices.MinFunc(slices.Collect(maps.Keys(r.Until)), func(a, b uint64) int { return cmp.Compare(r.Until[a], r.Until[b]) }))
		}
		return nil
	})
}

// recallPlaced tells the mover what has been recorded since known, which may be nil, and returns the record.
// An earlier oracle may still be finishing a request.
func (s *server) recallPlaced(known *pb.PlacedRecord) *pb.PlacedRecord {
	record := s.placed.Local()
	if record == known {
		return record
	}
	left, now := map[uint64]time.Duration{}, s.quorum.Now()
	for id, until := range record.Until {
		if until != known.GetUntil()[id] {
			left[id] = time.UnixMilli(until).Sub(now)
		}
	}
	s.mover.Rest(left)
	return record
}
