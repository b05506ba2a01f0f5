package history

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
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
	maxRecentLookups = 4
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
	resp := &pb.PreviousResponse{}
	oldest, admit := timestamp.TS(slices.Min(stamps)), s.cfg.Budget.Gentle
	if time.Since(oldest.Time()) < recentAge {
		admit = s.admitRecent
	}
	err := s.step(ctx, req.GetTarget(), admit, plan, func(view engine.Reader, horizon timestamp.TS) error {
		// Collection keeps each key's last version at or below the horizon, so the
		// first change above it still has its predecessor.
		if oldest <= horizon {
			resp.Horizon = uint64(horizon)
			return nil
		}
		versions := mvcc.NewGetter(view)
		for i, size := 0, 0; i < len(keys) && size < maxCallBytes; i++ {
			outcome, value, err := previous(versions, homes[i], keys[i], timestamp.TS(stamps[i]))
			if err != nil {
				return errors.Join(err, versions.Close())
			}
			resp.Outcomes, resp.Values = append(resp.Outcomes, outcome), append(resp.Values, value)
			size += len(value)
		}
		return versions.Close()
	})
	return resp, err
}

func previous(versions mvcc.Getter, home *scan.Range, key []byte, ts timestamp.TS) (pb.PreviousResponse_Outcome, []byte, error) {
	if home == nil {
		return pb.PreviousResponse_OUTCOME_UNSPECIFIED, nil, nil
	}
	// The change may be here already, while a lock keeps the range unresolved.
	value, applied, err := versions.Replaced(key, ts)
	switch {
	case err != nil || !applied && home.Resolved < ts-1:
		return pb.PreviousResponse_OUTCOME_UNSPECIFIED, nil, err
	case value == nil:
		return pb.PreviousResponse_OUTCOME_ABSENT, nil, nil
	}
	return pb.PreviousResponse_OUTCOME_FOUND, value, nil
}
