// Package bulk moves whole spans between a store and a backup location.
//
// A backup reads through package history, and so under the store's budget for scans. A restore ingests tables, or submits
// ordinary requests. Compression, the making of tables and all I/O on the location happen on the caller's goroutine, and never on the store's loop.
package bulk

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// maxFiles bounds the data files that a store has in memory. Further calls wait.
const maxFiles = 4

// Config connects a Server to its store.
type Config struct {
	// Check refuses a call that is meant for another store.
	Check func(*pb.StreamTarget) error
	// Read is that of the store's history.Server.
	Read func(context.Context, *pb.HistoryRequest) (*pb.HistoryResponse, error)
	// Submit queues requests for the loop.
	Submit func([]*replica.Request)
	// OnLoop runs a function on the store's loop, and returns its error.
	OnLoop func(func(*replica.Host) error) error
	Fence  *Fence
	// Connection returns that of a call.
	Connection func(context.Context) net.Conn
	// Engine is only for making stages.
	Engine engine.Engine
	// FillUntil returns that of the store's lineage.
	FillUntil func() timestamp.TS
	// Restoring asks control whether the cluster is being restored.
	Restoring func(context.Context) (bool, error)
}

// A Server answers the calls of pb.BulkServer.
type Server struct {
	cfg    Config
	files  *semaphore.Weighted
	pace   *rate.Limiter
	permit permit

	mu     sync.Mutex
	opened *archive.Archive // The last location, which is kept for its connections and credentials.
}

// NewServer returns a Server, which starts no goroutine.
func NewServer(cfg Config) *Server {
	return &Server{cfg: cfg, files: semaphore.NewWeighted(maxFiles), pace: rate.NewLimiter(0, stepBytes)}
}

func (s *Server) open(ctx context.Context, location *pb.Location) (*archive.Archive, error) {
	if err := s.cfg.Fence.check(s.cfg.Connection(ctx), location); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.opened == nil || !proto.Equal(s.opened.Location(), location) {
		opened, err := archive.Open(location.GetUrl(), location.GetS3Endpoint())
		if err != nil {
			return nil, status.Error(codes.Aborted, err.Error())
		}
		s.opened = opened
	}
	return s.opened, nil
}

// locationError tells the caller whether trying again may help.
func locationError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.As(err, new(*archive.FileError)) && !errors.Is(err, fs.ErrNotExist):
		return status.Error(codes.Aborted, err.Error())
	case archive.IsFinal(err):
		return status.Errorf(codes.Aborted, "%v. Each store uses the location itself: a directory must be one shared file system, "+
			"at the same path for the command and for every store, and for S3 every store needs credentials of its own", err)
	}
	return status.Error(codes.Unavailable, err.Error())
}

// readStep reads some of req.Parts, and leaves there what is still to read. If it fails, it has read nothing.
func (s *Server) readStep(ctx context.Context, req *pb.HistoryRequest) (*pb.HistoryResponse, error) {
	resp, err := s.cfg.Read(ctx, req)
	switch {
	case err != nil:
		return nil, err
	case resp.Horizon != 0:
		return nil, status.Errorf(codes.Aborted, "the garbage-collection horizon, %d, has passed the backup's timestamp", resp.Horizon)
	case len(resp.Elsewhere) > 0:
		return nil, status.Error(codes.Unavailable, "it does not lead all of those keys")
	case len(resp.Unresolved) > 0:
		return nil, status.Errorf(codes.Unavailable, "its range is not yet resolved to %d", req.Until)
	}
	req.Parts = resp.Unread
	return resp, nil
}
