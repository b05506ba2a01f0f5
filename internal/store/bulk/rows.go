package bulk

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// followerPatience is how long a call waits for a follower to apply what its leader had.
const followerPatience = 5 * time.Second

// LoadRows implements pb.BulkServer. Only Raft can bring rows to a replica that is away, so they are ingested only while all are ready.
func (s *Server) LoadRows(ctx context.Context, req *pb.LoadRowsRequest) (*pb.LoadRowsResponse, error) {
	if err := s.cfg.Check(req.Target); err != nil {
		return nil, err
	}
	if err := s.permit.check(ctx, s.cfg.Restoring); err != nil {
		return nil, err
	}
	if err := s.files.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.files.Release(1)
	sp := span.Span{Start: req.Start, End: req.End}
	var leader *pb.LeaderPoint
	if err := s.atReplica(ctx, func(h *replica.Host) (err error) {
		leader, err = h.Reach(sp, req.Leader)
		return err
	}); err != nil {
		return nil, err
	}
	if leader.AllReady {
		return s.ingest(ctx, sp, req)
	}
	var rows change.Block
	first, err := s.scanRows(ctx, sp, req, func(r change.Record) { rows = rows.AppendRecord(r) })
	if err != nil {
		return nil, err
	}
	loaded, err := s.load(ctx, sp, rows, txn.LoadChanges)
	return &pb.LoadRowsResponse{End: loaded.GetEnd(), FirstRow: first}, err
}

// scanRows returns a file's first row, and visits its others that lie in sp.
func (s *Server) scanRows(ctx context.Context, sp span.Span, req *pb.LoadRowsRequest, visit func(change.Record)) (first change.Block, _ error) {
	from, err := s.open(ctx, req.Location)
	if err != nil {
		return nil, err
	}
	err = from.ScanRows(ctx, req.Rows, func(r change.Record) {
		if first == nil {
			first = first.AppendRecord(r)
		} else if sp.Contains(r.Key()) {
			visit(r)
		}
	})
	return first, locationError(err)
}

func (s *Server) ingest(ctx context.Context, sp span.Span, req *pb.LoadRowsRequest) (_ *pb.LoadRowsResponse, err error) {
	in, resp := replica.NewIngestion(s.cfg.Engine, sp), &pb.LoadRowsResponse{End: sp.End}
	defer in.Discard()
	var refused error
	resp.FirstRow, err = s.scanRows(ctx, sp, req, func(r change.Record) { refused = cmp.Or(refused, in.Add(r.Change())) })
	if errors.Is(refused, engine.ErrNoRoom) {
		return nil, errNoRoom
	}
	if err = cmp.Or(err, refused, in.Finish()); err != nil {
		return nil, err
	}
	var awaitSync func()
	if err := s.atReplica(ctx, func(h *replica.Host) (err error) {
		resp.Leader, awaitSync, err = h.Ingest(in, req.Leader)
		return err
	}); err != nil {
		return nil, err
	}
	awaitSync()
	return resp, nil
}

// atReplica runs f on the loop, and again while the replica is behind its leader.
func (s *Server) atReplica(ctx context.Context, f func(*replica.Host) error) error {
	ctx, cancel := context.WithTimeout(ctx, followerPatience)
	defer cancel()
	err := s.cfg.OnLoop(f)
	for errors.Is(err, replica.ErrBehindLeader) && sleep.For(ctx, replica.TickInterval) {
		err = s.cfg.OnLoop(f)
	}
	if tooOld, is := errors.AsType[*timestamp.TooOldError](err); is {
		return tooOldError(tooOld)
	} else if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}
