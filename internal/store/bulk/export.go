package bulk

import (
	"context"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// stepBytes is how much is read from one snapshot of the engine.
	stepBytes = 512 << 10
	// A file holds no more than the rate allows in fileSeconds, so that a slow backup shows progress too.
	fileSeconds = 1
	// maxHeldBytes ends a file of rows that hardly compress, since a store has each file in memory twice as it writes or reads it.
	maxHeldBytes = 8 << 20
)

// Export implements pb.BulkServer.
func (s *Server) Export(ctx context.Context, req *pb.ExportRequest) (*pb.ArchiveRows, error) {
	return s.export(ctx, req, pb.HistoryRequest_KIND_ROWS)
}

// ExportIDs implements pb.BulkServer.
func (s *Server) ExportIDs(ctx context.Context, req *pb.ExportRequest) (*pb.ArchiveRows, error) {
	return s.export(ctx, req, pb.HistoryRequest_KIND_IDS)
}

func (s *Server) export(ctx context.Context, req *pb.ExportRequest, kind pb.HistoryRequest_Kind) (*pb.ArchiveRows, error) {
	sp, ts := span.Span{Start: req.Start, End: req.End}, timestamp.TS(req.Ts)
	if sp.Empty() || req.BytesPerSecond == 0 {
		return nil, status.Error(codes.InvalidArgument, "an export needs some keys and a rate")
	}
	if err := s.cfg.Check(req.Target); err != nil {
		return nil, err
	}
	to, err := s.open(ctx, req.Location)
	if err != nil {
		return nil, err
	}
	// This shows that the path means the same here as it does to the command, before anything is written to it.
	write := to.WriteRows
	if req.OfDemotion {
		write = to.WriteCarried
		_, err = to.Cluster(ctx)
	} else {
		_, err = to.Origin(ctx, ts)
	}
	if err != nil {
		return nil, locationError(err)
	}
	if err := s.files.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.files.Release(1)
	s.pace.SetLimit(rate.Limit(req.BytesPerSecond))

	var rows archive.Builder
	fileBytes := int(min(req.BytesPerSecond, archive.FileBytes/fileSeconds) * fileSeconds)
	read := &pb.HistoryRequest{
		Target: req.Target, Kind: kind, Until: req.Ts,
		Parts: []*pb.HistoryPart{{Start: sp.Start, End: sp.End}}, MaxBytes: uint32(min(stepBytes, fileBytes)),
	}
	for len(read.Parts) > 0 && rows.RawBytes() < fileBytes && rows.HeldBytes() < maxHeldBytes {
		resp, err := s.readStep(ctx, read)
		if err != nil && rows.RawBytes() == 0 {
			return nil, err
		} else if err != nil {
			break // What has been read is kept, or a range that changes leaders often would never be done.
		}
		for r := range change.Block(resp.Changes).Records() {
			rows.Add(r)
		}
		for owed := len(resp.Changes); owed > 0; owed -= stepBytes {
			if err := s.pace.WaitN(ctx, min(owed, stepBytes)); err != nil {
				return nil, err
			}
		}
	}
	if len(read.Parts) > 0 { // Rows are read in order, with no gap. Some later ids may be exported twice.
		sp.End = read.Parts[0].Start
	}
	written, err := write(ctx, ts, sp, &rows)
	return written, locationError(err)
}
