package history

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/scan"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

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
	err := s.step(ctx, req.GetTarget(), plan, func(view engine.Reader, horizon timestamp.TS) error {
		// Collection keeps each key's last version at or below the horizon, so the
		// first change above it still has its predecessor.
		if timestamp.TS(slices.Min(stamps)) <= horizon {
			resp.Horizon = uint64(horizon)
			return nil
		}
		for i, size := 0, 0; i < len(keys) && size < maxCallBytes; i++ {
			outcome, value, err := previous(view, homes[i], keys[i], timestamp.TS(stamps[i]))
			if err != nil {
				return err
			}
			resp.Outcomes, resp.Values = append(resp.Outcomes, outcome), append(resp.Values, value)
			size += len(value)
		}
		return nil
	})
	return resp, err
}

func previous(view engine.Reader, home *scan.Range, key []byte, ts timestamp.TS) (pb.PreviousResponse_Outcome, []byte, error) {
	if home == nil {
		return pb.PreviousResponse_OUTCOME_UNSPECIFIED, nil, nil
	}
	// A key's versions are applied in order, so the change itself shows that its
	// predecessor is here, even while a lock keeps the range unresolved.
	if applied := home.Resolved >= ts-1; !applied {
		err := mvcc.Changes(view, span.Key(key), ts-1, ts, func(change.Change) bool { applied = true; return false })
		if err != nil || !applied {
			return pb.PreviousResponse_OUTCOME_UNSPECIFIED, nil, err
		}
	}
	value, found, err := mvcc.Get(view, key, ts-1)
	if !found {
		return pb.PreviousResponse_OUTCOME_ABSENT, nil, err
	}
	return pb.PreviousResponse_OUTCOME_FOUND, value, err
}
