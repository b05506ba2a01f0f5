package bulk

import (
	"bytes"
	"context"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// maxMarkersPerCall bounds how many markers of any kind a call of ReadIDs steps over. It always finishes a key.
const maxMarkersPerCall = 1 << 20

// ReadIDs implements pb.BulkServer. It is for a cluster that commits nothing, so it is outside the budget for scans.
// Of each key it returns the first commit above the horizon, which is what a repeated request is told.
func (s *Server) ReadIDs(ctx context.Context, req *pb.ReadIDsRequest) (*pb.ReadIDsResponse, error) {
	if _, err := s.readStep(ctx, &pb.HistoryRequest{
		Target: req.Target, Kind: pb.HistoryRequest_KIND_KEPT_SUM, From: req.Until, Until: req.Until,
		Parts: []*pb.HistoryPart{{Start: req.Start, End: req.End}},
	}); err != nil {
		return nil, err
	}
	sp := span.Span{Start: req.Start, End: req.End}
	var view engine.View
	var horizon timestamp.TS
	if err := s.atReplica(ctx, func(h *replica.Host) (err error) {
		if _, err = h.Reach(sp, nil); err == nil {
			view, horizon = h.View()
		}
		return err
	}); err != nil {
		return nil, err
	}
	defer view.Close()
	var commits change.Block
	var key []byte
	end, seen, taken := sp.End, 0, false
	err := mvcc.Markers(view, sp, func(v mvcc.Version) bool {
		if seen++; !bytes.Equal(v.Key, key) {
			if len(commits) >= stepBytes || seen > maxMarkersPerCall {
				end = bytes.Clone(v.Key)
				return false
			}
			key, taken = append(key[:0], v.Key...), false
		}
		if !taken && v.Kind == mvcc.Touch && horizon < v.TS && v.TS <= timestamp.TS(req.Until) {
			commits, taken = commits.Append(change.Change{TS: v.TS, Key: v.Key}), true
		}
		return true
	})
	return &pb.ReadIDsResponse{Ids: &pb.ArchiveIDs{Commits: commits}, End: end}, err
}

// LoadIDs implements pb.BulkServer.
func (s *Server) LoadIDs(ctx context.Context, req *pb.LoadRequest) (*pb.LoadResponse, error) {
	return s.checkAndLoad(ctx, req, txn.LoadTouches)
}
