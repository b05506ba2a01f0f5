package history

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/scan"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// Live feeds that the stream does not serve, such as those of a few prefixes, wait for the
// lookups of recent changes, whose number the rate of writes bounds. So those have slots of
// their own, and never queue behind a scan and its rest. The slots are several because a
// lookup may have to wait for the disk.
const (
	recentAge        = 10 * time.Second
	maxRecentLookups = 8
)

func (s *Server) admitRecent(ctx context.Context, step func()) error {
	select {
	case s.lookups <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-s.lookups }()
	step()
	return nil
}

// Previous implements pb.HistoryServer.
func (s *Server) Previous(ctx context.Context, req *pb.PreviousRequest) (*pb.PreviousResponse, error) {
	keys, stamps := req.GetKeys(), req.GetTimestamps()
	if len(keys) == 0 || len(keys) != len(stamps) || slices.Contains(stamps, 0) {
		return nil, status.Error(codes.InvalidArgument, "give one or more keys, each with a timestamp above 0")
	}
	keys = keys[:min(len(keys), maxRangesPerCall)]
	homes := make([]*scan.Range, len(keys)) // Nil where the key is not led.
	plan := func() {
		var last *scan.Range
		for i, key := range keys {
			if last == nil || !last.Span.Contains(key) {
				last = nil
				for led := range s.ranges.Led(span.Key(key)) {
					last = &led
				}
			}
			homes[i] = last
		}
	}
	resp, writtenBy := &pb.PreviousResponse{WrittenBy: req.WrittenBy != nil}, timestamp.Max
	if resp.WrittenBy {
		writtenBy = timestamp.TS(req.GetWrittenBy())
	}
	changes := make([]change.Change, len(keys))
	for i, key := range keys {
		changes[i] = change.Change{Key: key, TS: timestamp.TS(stamps[i])}
	}
	oldest, admit, lanes := timestamp.TS(slices.Min(stamps)), s.cfg.Budget.Gentle, s.cfg.Budget.Old
	if time.Since(oldest.Time()) < recentAge {
		admit, lanes = s.admitRecent, s.cfg.Budget.Live
	}
	err := s.step(ctx, req.GetTarget(), admit, plan, func(view engine.Reader, of horizons.Map) error {
		// Collection keeps each key's last version at or below the horizon, so the
		// first change above it still has its predecessor.
		for _, c := range changes {
			if c.TS <= of.Top() && c.TS <= of.At(c.Key) {
				resp.Horizon = uint64(of.At(c.Key))
				return nil
			}
		}
		found, err := lanes.Previous(view, changes, writtenBy, maxCallBytes)
		for i, old := range found {
			resp.Outcomes, resp.Values = append(resp.Outcomes, outcomeOf(old, homes[i], changes[i].TS)), append(resp.Values, old.Value)
		}
		return err
	})
	return resp, err
}

func outcomeOf(old scan.Replaced, home *scan.Range, ts timestamp.TS) pb.PreviousResponse_Outcome {
	switch {
	case home == nil, !old.Applied && home.Resolved < ts-1: // The change may be here already, while a lock keeps the range unresolved.
		return pb.PreviousResponse_OUTCOME_UNSPECIFIED
	case old.Value == nil:
		return pb.PreviousResponse_OUTCOME_ABSENT
	}
	return pb.PreviousResponse_OUTCOME_FOUND
}
