package control

import (
	"context"
	"sync"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/live"
	"github.com/rangefeed/rangefeed/internal/control/quorum"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// rangeIDsPerWrite is how many ids one write reserves. A restart skips the rest.
	rangeIDsPerWrite = 4096
	// rangeIDsPerMilli is far more ranges than a cluster can make in a millisecond. Ids stay exact in JSON for 4,000 years.
	rangeIDsPerMilli = 64
)

// rangeIDFloor returns an id above all that a restore of control's disks may have lost.
// Any timeline but the first may follow one, so from then on ids keep up with the cluster's age.
func (s *server) rangeIDFloor(ctx context.Context) (uint64, error) {
	if err := s.awaitColdStart(ctx, quorumWait); err != nil {
		return 0, err
	}
	if timelines, _ := s.oracle.Timelines(); len(timelines) < 2 {
		return 0, nil
	}
	now, err := s.now(ctx)
	if err != nil {
		return 0, err
	}
	founded, _ := s.oracle.Bounds()
	if s.oracle.Rebuilt() { // The age of the cluster that it was rebuilt from is unknown.
		founded = 0
	}
	return uint64(now.Sub(founded).Milliseconds()) * rangeIDsPerMilli, nil
}

// rangeIDs hands out ids that no control node has handed out before.
type rangeIDs struct {
	record    *quorum.Record[*pb.RangeIDsRecord]
	live      *live.State
	floor     func(context.Context) (uint64, error) // No id at or below it is reserved.
	mu        sync.Mutex
	next, end uint64
}

// skipUnrecorded passes over ids that are in use though the record lacks them, as after control's disks
// were set back. It passes the rest of their reservation too, since not all ranges may have been reported.
func (ids *rangeIDs) skipUnrecorded(ctx context.Context) error {
	var last uint64
	ids.live.Directory(func(d *directory.Directory) { last = d.LastID() })
	if last <= max(ids.record.Local().Reserved, 1) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorumWait)
	defer cancel()
	ids.mu.Lock()
	defer ids.mu.Unlock()
	ids.next = ids.end
	return ids.record.Update(ctx, func(r *pb.RangeIDsRecord) error {
		if last > r.Reserved {
			r.Reserved = last + rangeIDsPerWrite
		}
		return nil
	})
}

// take returns the first of n consecutive ids.
func (ids *rangeIDs) take(ctx context.Context, n int) (uint64, error) {
	if err := ids.skipUnrecorded(ctx); err != nil {
		return 0, err
	}
	ids.mu.Lock()
	defer ids.mu.Unlock()
	if ids.end-ids.next < uint64(n) {
		ctx, cancel := context.WithTimeout(ctx, quorumWait)
		defer cancel()
		floor, err := ids.floor(ctx)
		if err != nil {
			return 0, err
		}
		var first uint64
		count := uint64(max(n, rangeIDsPerWrite))
		err = ids.record.Update(ctx, func(r *pb.RangeIDsRecord) error {
			first = max(r.Reserved, floor, 1) + 1 // The first range has id 1.
			r.Reserved = first + count - 1
			return nil
		})
		if err != nil {
			return 0, err
		}
		ids.next, ids.end = first, first+count
	}
	ids.next += uint64(n)
	return ids.next - uint64(n), nil
}
