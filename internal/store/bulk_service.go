package store

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/store/bulk"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func (s *store) newBulkServer() *bulk.Server {
	return bulk.NewServer(bulk.Config{
		Check: func(t *pb.StreamTarget) error { return t.Check(s.cluster, s.id, s.link.Timeline) },
		Read:  s.history.Read, Submit: s.Submit, Restoring: s.closedForRestore, Engine: s.disk, Fence: s.cfg.Backups, Connection: node.Connection,
		FillUntil: func() timestamp.TS { return timestamp.TS(s.Lineage().GetFillUntil()) },
		OnLoop: func(f func(*replica.Host) error) error {
			if err, ran := get(s, func() error { return f(s.host) }); ran {
				return err
			}
			return errNotRunning
		},
	})
}

// Lineage implements tikv.Store.
func (s *store) Lineage() timeline.Lineage {
	view, _ := s.link.View()
	return view.Lineage
}

// closedForRestore admits a load only once this store refuses its clients.
func (s *store) closedForRestore(ctx context.Context) (bool, error) {
	restoring, err := s.link.Restoring(ctx)
	if restoring && !s.Lineage().GetFilling() {
		return false, status.Error(codes.Unavailable, "it has yet to hear of the restore")
	}
	return restoring, err
}

// bulkService passes the calls of backups and restores to whichever store is running.
type bulkService struct {
	pb.UnimplementedBulkServer
	*process
}

func (b bulkService) Export(ctx context.Context, req *pb.ExportRequest) (*pb.ArchiveRows, error) {
	return serve(ctx, b.process, func(ctx context.Context, s *store) (*pb.ArchiveRows, error) { return s.bulk.Export(ctx, req) })
}

func (b bulkService) Load(ctx context.Context, req *pb.LoadRequest) (*pb.LoadResponse, error) {
	return serve(ctx, b.process, func(ctx context.Context, s *store) (*pb.LoadResponse, error) { return s.bulk.Load(ctx, req) })
}

func (b bulkService) LoadRows(ctx context.Context, req *pb.LoadRowsRequest) (*pb.LoadRowsResponse, error) {
	return serve(ctx, b.process, func(ctx context.Context, s *store) (*pb.LoadRowsResponse, error) { return s.bulk.LoadRows(ctx, req) })
}

func (b bulkService) Count(ctx context.Context, req *pb.CountRequest) (*pb.CountResponse, error) {
	return serve(ctx, b.process, func(ctx context.Context, s *store) (*pb.CountResponse, error) { return s.bulk.Count(ctx, req) })
}

func (b bulkService) ExportIDs(ctx context.Context, req *pb.ExportRequest) (*pb.ArchiveRows, error) {
	return serve(ctx, b.process, func(ctx context.Context, s *store) (*pb.ArchiveRows, error) { return s.bulk.ExportIDs(ctx, req) })
}

func (b bulkService) LoadIDs(ctx context.Context, req *pb.LoadRequest) (*pb.LoadResponse, error) {
	return serve(ctx, b.process, func(ctx context.Context, s *store) (*pb.LoadResponse, error) { return s.bulk.LoadIDs(ctx, req) })
}

func (b bulkService) Unload(ctx context.Context, req *pb.LoadRequest) (*pb.LoadResponse, error) {
	return serve(ctx, b.process, func(ctx context.Context, s *store) (*pb.LoadResponse, error) { return s.bulk.Unload(ctx, req) })
}
