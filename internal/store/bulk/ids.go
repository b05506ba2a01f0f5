package bulk

import (
	"context"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// LoadIDs implements pb.BulkServer.
func (s *Server) LoadIDs(ctx context.Context, req *pb.LoadRequest) (*pb.LoadResponse, error) {
	return s.checkAndLoad(ctx, req, func(ids []change.Change) txn.Command { return txn.LoadTouches(ids, timestamp.TS(req.Backup)) })
}
